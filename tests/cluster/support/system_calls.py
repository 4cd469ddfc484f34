"""System calls that the os module lacks, and running them as other users."""

import contextlib
import ctypes
import errno
import fcntl
import multiprocessing
import os
import re
import struct
import traceback

import pytest

LIBC = ctypes.CDLL(None, use_errno=True)
BLOCK_SIZE = 4096
NOBODY = 65534
AT_FDCWD = -100
CLONE_FS = 0x200
CLONE_NEWNS = 0x20000
CLONE_NEWPID = 0x20000000
MNT_DETACH = 2
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
IOCB_CMD_PREADV = 7
LOCK_FORMAT = "hhqqi4x"
KERNEL_VERSION = [int(number) for number in re.findall(r"\d+", os.uname().release)[:2]]
# Whether a mount by root gets sync(2) and syncfs(2).
HAS_SYNCFS = os.access("/dev/loop-control", os.W_OK)
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the user id")
# Also runs a test with the options that make a mount behave as on a kernel before 6.6.
in_each_kernel_mode = pytest.mark.parametrize(
    "common_mount_options", [(), ("readonly_mmap", "loop_syncfs")], ids=["default", "old_kernel"], indirect=True
)


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def expect_errno(error_number):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == error_number


def find_torn_block(data):
    """Returns the index of the first block whose bytes are not all equal."""
    blocks = (data[start : start + BLOCK_SIZE] for start in range(0, len(data), BLOCK_SIZE))
    return next((index for index, block in enumerate(blocks) if block.count(block[0]) != len(block)), None)


def rename_with_flags(source, target, flags):
    if LIBC.renameat2(AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def sync_file_system(descriptor):
    if LIBC.syncfs(descriptor) != 0:
        raise OSError(ctypes.get_errno(), "syncfs")


def allocate_range(descriptor, mode, offset, length):
    if LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


def transfer_asynchronously(
    descriptor, is_write, buffer, offset, flags=0, repeat_count=1, request_count=1, segment_size=None
):
    """Submits requests for consecutive ranges with io_submit(2), and returns their least result. x86-64 only.

    With a `repeat_count`, a request is vectored, and has `buffer` in each of that many vectors. With a `segment_size`,
    `buffer` is split into vectors of that size.
    """
    io_setup, io_destroy, io_getevents, io_submit = 206, 207, 208, 209
    context, events = ctypes.c_ulong(), ctypes.create_string_buffer(32 * request_count)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    step = segment_size or len(buffer)
    segments = [
        (address + start, min(step, len(buffer) - start)) for start in range(0, len(buffer), step)
    ] * repeat_count
    vectors = ctypes.create_string_buffer(b"".join(struct.pack("QQ", *segment) for segment in segments))
    opcode, size, length = is_write, len(buffer), len(buffer) * repeat_count
    if len(segments) > 1:
        opcode, address, size = IOCB_CMD_PREADV + is_write, ctypes.addressof(vectors), len(segments)
    requests = [
        ctypes.create_string_buffer(struct.pack("12xIH2xIQQq16x", flags, opcode, descriptor, address, size, start))
        for start in range(offset, offset + request_count * length, length)
    ]
    pointers, count = (ctypes.c_void_p * request_count)(*map(ctypes.addressof, requests)), ctypes.c_long(request_count)
    assert LIBC.syscall(io_setup, request_count, ctypes.byref(context)) == 0
    assert LIBC.syscall(io_submit, context, count, pointers) == request_count
    assert LIBC.syscall(io_getevents, context, count, count, events, None) == request_count
    LIBC.syscall(io_destroy, context)
    return min(result for (result,) in struct.iter_unpack("16xq8x", events.raw))


def pack_lock(lock_type, start, length):
    return struct.pack(LOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)


def set_record_lock(descriptor, lock_type, start, length):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, pack_lock(lock_type, start, length))


def try_lock(lock_function):
    try:
        lock_function()
    except BlockingIOError:
        return False
    return True


def switch_user(user, group, groups=()):
    """Changes the effective ids of a process that was started by root. It can be called again."""
    os.seteuid(0)
    os.setgroups(groups)
    os.setegid(group)
    os.seteuid(user)


def run_in_children(function, argument_lists):
    """Calls `function` once for each list, concurrently in forked processes. Returns the results or raises an error."""
    context = multiprocessing.get_context("fork")

    def send_result(sender, arguments):
        try:
            sender.send((None, function(*arguments)))
        except Exception as error:
            traceback.print_exc()
            sender.send((error, None))

    children = []
    for arguments in argument_lists:
        receiver, sender = context.Pipe(duplex=False)
        children.append((context.Process(target=send_result, args=(sender, arguments)), receiver))
        children[-1][0].start()
        sender.close()
    outcomes = [receiver.recv() for _, receiver in children]
    for process, _ in children:
        process.join()
    for error, _ in outcomes:
        if error is not None:
            raise error
    return [result for _, result in outcomes]


def run_in_child(function, *arguments):
    return run_in_children(function, [arguments])[0]


def run_as_process_1(function):
    """Calls `function` in the first process of a new PID namespace."""

    def fork_into_namespace():
        assert LIBC.unshare(CLONE_NEWPID) == 0
        return run_in_child(function)

    return run_in_child(fork_into_namespace)


def forbid_system_call(call_number):
    """Installs a seccomp filter that fails `call_number` with EPERM in this thread and its later children."""
    load_call_number, jump_if_equal, return_value = 0x20, 0x15, 0x06
    fail_call, allow_call = 0x50000 | errno.EPERM, 0x7FFF0000
    pr_set_no_new_privs, pr_set_seccomp, seccomp_mode_filter = 38, 22, 2
    instructions = [
        (load_call_number, 0, 0, 0),
        (jump_if_equal, 0, 1, call_number),
        (return_value, 0, 0, fail_call),
        (return_value, 0, 0, allow_call),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert LIBC.prctl(pr_set_no_new_privs, 1, 0, 0, 0) == 0
    assert LIBC.prctl(pr_set_seccomp, seccomp_mode_filter, program) == 0
