"""Inode numbers are small, and equal wherever a user sees them."""

import os
import re

import pytest
from harness import import_package


def test_inode_numbers_of_many_shards_fit_32_bits_and_agree_everywhere(prepare_cluster):
    cluster = prepare_cluster()
    cluster.create("--set", "metadata.shards=4", servers=5, drive_size="64MiB")
    writer, reader = cluster.mount(), cluster.mount()
    numbers = []
    with import_package().Client(cluster.config) as client:
        for index in range(12):
            (writer / str(index)).mkdir()
            (writer / f"{index}/file").touch()
            directory_number, file_number = (os.stat(writer / path).st_ino for path in (f"{index}", f"{index}/file"))
            numbers += [directory_number, file_number]
            assert [entry.inode() for entry in os.scandir(reader / str(index))] == [file_number]
            assert [entry.inode_id for entry in client.scandir(f"/{index}")] == [file_number]
            assert (reader / f"{index}/file").stat().st_ino == client.stat(f"/{index}/file").st_ino == file_number
            with pytest.raises(OSError) as error:
                client.rmdir(f"/{index}")
            assert re.findall(r"directory (\d+)", str(error.value)) == [str(directory_number)]
    assert len(set(numbers)) == len(numbers)
    assert max(numbers) < 2**32
