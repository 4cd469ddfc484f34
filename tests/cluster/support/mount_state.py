"""Reads the tables that a mount passes to its next program (src/fuse/upgrade/mount_tables.cpp)."""

import io
from collections import namedtuple

from harness import DCFS, run_command

# The mount executes this program for the upgrade that it requests. It then copies the state and becomes dcfs.
UPGRADE_PROGRAM = r"""
#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <string>

int main(int, char** arguments) {
  if (const char* value = std::getenv("DCFS_MOUNT_STATE")) {
    std::ofstream(STATE_PATH) << std::ifstream(std::string("/proc/self/fd/") + (std::strchr(value, ' ') + 1)).rdbuf();
    return execv(DCFS_PATH, arguments);
  }
  char error[2048] = {};
  return ioctl(open(arguments[1], O_RDONLY), _IOR(0xDC, 0xF5, error), error) != 0 || error[0] != 0;
}
"""

# A dictionary describes a record, and a list with one type a set or a sequence.
Map = namedtuple("Map", "key value")
Optional = namedtuple("Optional", "value")


def describe_record(names, **types):
    """The fields without a type are numbers."""
    return {name: types.get(name, int) for name in names.split()}


PAIR = describe_record("first second")
STATUS = describe_record("code message", message=bytes)
LOCATION = describe_record("parent name", name=bytes)
SEQUENCES = Map(
    int,
    describe_record(
        "location inode previous", location=LOCATION, previous=describe_record("location inode", location=LOCATION)
    ),
)
TRANSFER = Optional(describe_record("thread_id inode offset length is_write flags appended_length"))
NODE = describe_record(
    "inode reference_count replaced_node location location_version is_location_confirmed", location=LOCATION
)
REPLY = describe_record(
    "kind location call_hash node replaced_node move is_latest_request", location=LOCATION, move=Optional(PAIR)
)
SIZE = describe_record(
    "min_size max_size append_offsets reference_count may_exceed_max_size replied_threads locking_thread epoch "
    "min_epoch_offset zeroed_offset",
    append_offsets=describe_record("generation offsets untracked_end untracked_generation", offsets=Map(int, int)),
    replied_threads=[int],
    epoch=Optional(describe_record("session_id expiry_count truncation_count")),
    zeroed_offset=Optional(int),
)
OWNERSHIP = describe_record(
    "inode reference_count mode user_id group_id size device_number access_time modification_time change_time state"
)
OPEN_FILE = {
    "inode": int,
    "flags": describe_record("is_writable is_append is_direct is_synchronous may_dirty_pages is_executed"),
    "second_handle": Optional(int),
    "asynchronous_appends": {
        "last_append": Optional(describe_record("thread_id next_offset max_end status", status=STATUS)),
        "failed_writes": Map(int, {"end": int, "outcome": {"is_placement_unknown": int, "status": STATUS}}),
        "unfinished_append": TRANSFER,
        "unfinished_overwrite": TRANSFER,
    },
}
# Only for streams that have not filled a chunk of names.
LISTING = {"names": [bytes], "skipped_count": int, "recovered_names": Map(int, bytes), "chunks": {"count": int}}
TABLES = {
    "directory_nodes": {
        "nodes": Map(int, NODE),
        "aliases": Map(int, int),
        "nodes_by_location": Map(LOCATION, int),
        "alias_count": int,
        "version_count": int,
        "replies": Map(int, REPLY),
        "open_nodes": Map(int, describe_record("node handle_count")),
    },
    "renames": {"sequences": SEQUENCES, "older_sequences": SEQUENCES},
    "sizes": {
        "files": Map(int, SIZE),
        "replied_inodes": Map(int, int),
        "page_truncations": Map(int, describe_record("inode size cpu_time has_later_bytes")),
    },
    "ownerships": {"nodes": Map(int, OWNERSHIP)},
    "truncation_guard": {
        "files": Map(
            int, describe_record("handle_count announced_threads has_anonymous_failure", announced_threads=[int])
        )
    },
    "split_calls": {
        "stalled_appends": Map(describe_record("inode thread_id handle is_write"), PAIR),
        "failed_parts": Map(PAIR, describe_record("end request_id is_asynchronous status handle", status=STATUS)),
        "last_request_id": int,
    },
    "lock_attribution": {"later_openers": Map(PAIR, int)},
    "locks": {"record_lock_owners": Map(PAIR, [int]), "openers": Map(PAIR, int)},
    "link_removals": {
        "linked_inodes": Map(int, int),
        "removals": Map(int, describe_record("thread link_count reply_cpu_time", reply_cpu_time=Optional(int))),
    },
    "directories": {"next_handle": int, "listings": Map(int, LISTING)},
    "files": {"open_files": Map(int, OPEN_FILE), "mapped_handles": [int]},
    "nested_mounts": {"vacated_entries": Map(LOCATION, int), "current_threads": [int]},
}
INHERITED_MOUNT = describe_record(
    "lineage_id is_dry_run channel supervisor_id lifetime request_id deferred_requests client_state tables records",
    channel=describe_record(
        "connection init_request max_page_count mount_path device is_block_mount loop backing restart_memory",
        init_request=bytes,
        mount_path=bytes,
    ),
    deferred_requests=[bytes],
    client_state=bytes,
    tables=bytes,
)


def read_number(stream):
    (byte,) = stream.read(1)
    return byte if byte < 128 else byte - 128 + 128 * read_number(stream)


def read_fields(stream, schema, name="", keys=()):
    """Yields each value, after the name of its field and its keys in the enclosing maps and sets."""
    number = read_number(stream)
    if schema in (int, bytes):
        yield (name, keys), stream.read(number) if schema is bytes else number
    elif isinstance(schema, dict):
        assert number == len(schema), f"record {name} has {number} fields, and its description {len(schema)}"
        for field_name, field_schema in schema.items():
            yield from read_fields(stream, field_schema, f"{name}.{field_name}".lstrip("."), keys)
    elif isinstance(schema, Optional):
        yield from read_fields(stream, schema.value, name, keys) if number else ()
    else:
        for _ in range(number):
            entry_keys = (*keys, *(value for _, value in read_fields(stream, schema[0])))
            if isinstance(schema, Map):
                yield from read_fields(stream, schema.value, name, entry_keys)
            else:
                yield (name, entry_keys), True


def read_record(data, schema):
    stream = io.BytesIO(data)
    assert read_number(stream) == 1
    fields = dict(read_fields(stream, schema))
    assert not stream.read()
    return fields


def upgrade_and_read_tables(mount, directory):
    program, state = directory / "upgrade", directory / "state"
    if not program.exists():
        paths = [f'-DSTATE_PATH="{state}"', f'-DDCFS_PATH="{DCFS}"']
        run_command("clang++-19", "-xc++", "-", "-o", program, *paths, input=UPGRADE_PROGRAM)
    run_command(program, mount)
    return read_record(read_record(state.read_bytes(), INHERITED_MOUNT)["tables", ()], TABLES)
