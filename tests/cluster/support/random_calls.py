"""Seeded random system calls, and one interface for making them on a directory or through the library."""

import errno
import fcntl
import mmap
import os
import random
import stat
import struct

import system_calls
from harness import KIB, MIB
from system_calls import switch_user

# The user id, the group id and the supplementary groups.
USERS = [(0, 0, []), (4001, 5001, [5003]), (4002, 5002, [5003]), (4003, 5001, [])]
NAMES = ["a", "b", "c", "d", "e", "f"]
MODES = [0o777] * 6 + [0o666, 0o755, 0o644, 0o770, 0o700, 0o555, 0o333, 0o1777, 0o2777, 0o6777, 0o4755, 0]
OPTIONAL_OPEN_FLAGS = {os.O_CREAT: 0.7, os.O_EXCL: 0.1, os.O_TRUNC: 0.15, os.O_APPEND: 0.2, os.O_NOFOLLOW: 0.1}
MAX_EXPLICIT_TIME_NS = 10**18
SLOT_COUNT = 6


def summarize_status(status):
    """Returns the fields that are the same on every file system."""
    size = None if stat.S_ISDIR(status.st_mode) else status.st_size
    modification_time = status.st_mtime_ns if status.st_mtime_ns < MAX_EXPLICIT_TIME_NS else "recent"
    return oct(status.st_mode), status.st_nlink, status.st_uid, status.st_gid, size, modification_time


class Descriptor:
    """The methods of dcfs.File, and those that only the kernel has."""

    def __init__(self, descriptor):
        self.descriptor = descriptor

    def pread(self, length, offset):
        return os.pread(self.descriptor, length, offset)

    def pwrite(self, data, offset):
        return os.pwrite(self.descriptor, data, offset)

    def read(self, length):
        return os.read(self.descriptor, length)

    def write(self, data):
        return os.write(self.descriptor, data)

    def seek(self, offset, whence):
        return os.lseek(self.descriptor, offset, whence)

    def truncate(self, size):
        os.ftruncate(self.descriptor, size)
        return size

    def stat(self):
        return os.fstat(self.descriptor)

    def fsync(self):
        os.fsync(self.descriptor)

    def flock(self, operation):
        fcntl.flock(self.descriptor, operation)

    def close(self):
        # A mount releases the locks of a description only after close() has returned.
        self.set_record_lock(fcntl.F_UNLCK, 0, 0)
        self.flock(fcntl.LOCK_UN)
        os.close(self.descriptor)

    def fchmod(self, mode):
        os.fchmod(self.descriptor, mode)

    def allocate(self, mode, offset, length):
        system_calls.allocate_range(self.descriptor, mode, offset, length)

    def set_record_lock(self, lock_type, start, length):
        system_calls.set_record_lock(self.descriptor, lock_type, start, length)

    def is_range_locked(self, lock_type, start, length):
        conflict = fcntl.fcntl(self.descriptor, fcntl.F_OFD_GETLK, system_calls.pack_lock(lock_type, start, length))
        return struct.unpack(system_calls.LOCK_FORMAT, conflict)[0] != fcntl.F_UNLCK


class DirectoryClient:
    """The methods of dcfs.Client on a directory."""

    def __init__(self, root):
        self.root = f"{root}/"

    def __getattr__(self, name):
        return lambda path, *arguments, **options: getattr(os, name)(self.root + path, *arguments, **options)

    def open_raw(self, path, flags, mode):
        return Descriptor(os.open(self.root + path, flags, mode))

    def rename(self, source, target, flags):
        system_calls.rename_with_flags(self.root + source, self.root + target, flags)

    def link(self, existing_path, new_path):
        os.link(self.root + existing_path, self.root + new_path, follow_symlinks=False)

    def symlink(self, target, path):
        os.symlink(target, self.root + path)

    def write_through_mapping(self, path, offset, data):
        """Returns the previous contents."""
        with open(self.root + path, "r+b") as file:
            size = os.fstat(file.fileno()).st_size
            if offset + len(data) > size:
                return None
            with mmap.mmap(file.fileno(), size) as mapping:
                contents = mapping[:]
                mapping[offset : offset + len(data)] = data
                mapping.flush()
                return contents


class ReadOnlyMappingClient(DirectoryClient):
    """For a mount that refuses writable shared mappings."""

    def write_through_mapping(self, path, offset, data):
        with open(self.root + path, "r+b") as writer, open(self.root + path, "rb") as reader:
            size = os.fstat(writer.fileno()).st_size
            if offset + len(data) > size:
                return None
            with mmap.mmap(reader.fileno(), size, prot=mmap.PROT_READ) as mapping:
                contents = mapping[:]
                os.pwrite(writer.fileno(), data, offset)
                return contents + mapping[:]


class Subject:
    """One of the two file systems. `get_client` takes a user index and a mount index."""

    def __init__(self, get_client):
        self.get_client = get_client
        self.files = {}

    def run_call(self, user_index, mount_index, name, *arguments):
        """Returns a comparable result, or the name of the errno."""
        try:
            result = self.dispatch(self.get_client(user_index, mount_index), name, *arguments)
        except OSError as error:
            return errno.errorcode[error.errno]
        if isinstance(result, os.stat_result):
            return summarize_status(result)
        return sorted(result) if isinstance(result, list) else result

    def dispatch(self, client, name, *arguments):
        if name == "open":
            slot, *arguments = arguments
            file = client.open_raw(*arguments)
            if stat.S_ISDIR(file.stat().st_mode):
                os.close(file.descriptor)
                raise IsADirectoryError(errno.EISDIR, "only regular files are kept open")
            self.close_file(slot)
            self.files[slot] = file
        elif name == "close":
            self.close_file(*arguments)
        elif name == "utime":
            client.utime(arguments[0], **({"ns": arguments[1]} if arguments[1] else {}))
        elif name.startswith("file."):
            return getattr(self.files[arguments[0]], name.removeprefix("file."))(*arguments[1:])
        else:
            return getattr(client, name)(*arguments)

    def close_file(self, slot):
        if file := self.files.pop(slot, None):
            file.close()

    def list_paths(self, directory="."):
        client = self.get_client(0, 0)
        for path in sorted(f"{directory}/{name}".removeprefix("./") for name in client.listdir(directory)):
            yield path
            if stat.S_ISDIR(client.lstat(path).st_mode):
                yield from self.list_paths(path)

    def describe_tree(self, mount_index, path="."):
        client = self.get_client(0, mount_index)
        status = client.lstat(path)
        if stat.S_ISDIR(status.st_mode):
            contents = {name: self.describe_tree(mount_index, f"{path}/{name}") for name in client.listdir(path)}
        elif stat.S_ISLNK(status.st_mode):
            contents = client.readlink(path)
        else:
            file = client.open_raw(path, os.O_RDONLY, 0)
            contents = file.pread(status.st_size + 1, 0)
            file.close()
        return summarize_status(status), contents


class CallGenerator:
    def __init__(self, seed, has_kernel_calls):
        self.random = random.Random(seed)
        self.has_kernel_calls = has_kernel_calls
        self.known_paths = []

    def draw_names(self):
        return [self.random.choice(NAMES) for _ in range(self.random.choice([1, 1, 1, 1, 2, 2, 3]))]

    def draw_path(self, existing_chance=0.8):
        """Links never contain "..", and it follows only the first name, so no path leaves the root."""
        names = self.draw_names()
        if self.known_paths and self.random.random() < 0.9:
            names = self.random.choice(self.known_paths).split("/")
            if self.random.random() > existing_chance:
                names[len(names) - self.random.randrange(2) :] = [self.random.choice(NAMES)]
        if self.random.random() < 0.05:
            names.insert(1, self.random.choice([".", "..", "", "x" * 256]))
        return "/".join(names) + ("/" if self.random.random() < 0.04 else "")

    def draw_size(self):
        return self.random.randrange(self.random.choice([16, 5 * KIB, 5 * KIB, 200 * KIB, 2 * MIB]))

    def draw_open_flags(self):
        access = self.random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        return access + sum(flag for flag, chance in OPTIONAL_OPEN_FLAGS.items() if self.random.random() < chance)

    def draw_call(self, open_slots):
        choose, path, size = self.random.choice, self.draw_path, self.draw_size
        data = self.random.randbytes(size())
        attribute = choose(["user.x", "user.y"])
        open_call = ("open", self.random.randrange(SLOT_COUNT), path(0.4), self.draw_open_flags(), choose(MODES))
        calls = [
            *[open_call] * 4,
            *[("mkdir", path(0.1), choose(MODES))] * 2,
            *[("rename", path(), path(0.4), choose([0, 0, 0, 1, 2]))] * 2,
            *[(name, path()) for name in ("stat", "lstat", "listdir", "readlink", "unlink", "rmdir", "listxattr")],
            ("link", path(), path(0.1)),
            ("symlink", "/".join(self.draw_names()), path(0.1)),
            ("chmod", path(), choose(MODES)),
            ("chown", path(), choose([-1, -1, 0, 4001, 4002]), choose([-1, 5001, 5002, 5003])),
            ("utime", path(), choose([None, (1, self.random.randrange(MAX_EXPLICIT_TIME_NS))])),
            ("truncate", path(), size()),
            ("setxattr", path(), attribute, data[:100], choose([0, 0, os.XATTR_CREATE, os.XATTR_REPLACE])),
            (choose(["getxattr", "getxattr", "removexattr"]), path(), attribute),
        ]
        if self.has_kernel_calls:
            calls.append(("write_through_mapping", path(), size() // 8, data[:5000] or b"x"))
        if open_slots:
            calls += self.list_file_calls(choose(open_slots), data)
        return choose(calls)

    def list_file_calls(self, slot, data):
        choose, size = self.random.choice, self.draw_size
        calls = [
            *[("file.pread", slot, size(), size() // 4), ("file.pwrite", slot, data, size())] * 2,
            ("file.read", slot, size()),
            ("file.write", slot, data),
            ("file.seek", slot, size() - 100, choose([os.SEEK_SET, os.SEEK_CUR, os.SEEK_END])),
            ("file.truncate", slot, size()),
            ("file.stat", slot),
            ("file.fsync", slot),
            ("file.flock", slot, choose([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]) | fcntl.LOCK_NB),
            ("close", slot),
        ]
        if self.has_kernel_calls:
            punch_hole = system_calls.FALLOC_FL_PUNCH_HOLE | system_calls.FALLOC_FL_KEEP_SIZE
            lock_range = self.random.randrange(20), self.random.randrange(10)
            calls += [
                ("file.fchmod", slot, choose(MODES)),
                ("file.allocate", slot, choose([0, punch_hole]), size(), size()),
                ("file.set_record_lock", slot, choose([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK]), *lock_range),
                ("file.is_range_locked", slot, choose([fcntl.F_RDLCK, fcntl.F_WRLCK]), *lock_range),
            ]
        return calls


def abbreviate(value):
    return f"<{len(value)} bytes, hash {hash(value):x}>" if isinstance(value, bytes) else value


def compare_subjects(expected, actual, generator, call_count):
    """Makes the same calls on both. It changes the ids of the process, so call it in a child."""
    history = []
    slot_users = {}
    for index in range(call_count):
        switch_user(*USERS[0])
        generator.known_paths = list(expected.list_paths())
        name, *arguments = generator.draw_call(sorted(expected.files))
        user_index, mount_index = generator.random.randrange(len(USERS)), generator.random.randrange(2)
        if name.startswith("file.") and not generator.has_kernel_calls:
            user_index = slot_users[arguments[0]]  # A library client keeps its identity.
        switch_user(*USERS[user_index])
        results = [subject.run_call(user_index, mount_index, name, *arguments) for subject in (expected, actual)]
        if name == "open" and results[0] is None:
            slot_users[arguments[0]] = user_index
        call = f"{name}{tuple(map(abbreviate, arguments))}"
        history.append(f"{index}: user {user_index}, mount {mount_index}: {call} = {abbreviate(results[0])}")
        if results[0] != results[1]:
            raise AssertionError("\n".join([*history[-40:], f"but dcfs returned {abbreviate(results[1])}"]))
    switch_user(*USERS[0])
    for subject in (expected, actual):
        for slot in range(SLOT_COUNT):
            subject.close_file(slot)
    assert expected.describe_tree(0) == actual.describe_tree(0) == actual.describe_tree(1)
