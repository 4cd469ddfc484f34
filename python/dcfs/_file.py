"""Unbuffered files."""

from __future__ import annotations

import errno
import io
import os
from typing import TYPE_CHECKING

from dcfs import _native
from dcfs._connection import Connection

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

_MIN_READ_ALL_SIZE = 64 * 1024


class File(io.RawIOBase):
    """An unbuffered binary file. Reads are short only at the end of the file, and writes never.

    pread() and pwrite() may be called from several threads at once. A forked child reopens a read-only file by its
    path, with a position of its own. On any other file that it inherited, calls raise ChildProcessError.
    """

    def __init__(self, connection: Connection, path: bytes, flags: int, mode: int) -> None:
        self._file: _native.File | None = None
        self._connection = connection
        self._flags = flags
        self._position = 0
        self._process_id = os.getpid()
        self.name = os.fsdecode(path)
        self._file = connection.get_client().open(path, flags, mode)
        self._inode_id = None if self.writable() else self._file.stat()[1]

    def readable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_WRONLY

    def writable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_RDONLY

    def seekable(self) -> bool:
        return True

    def pread(self, length: int, offset: int) -> bytes:
        return self._get_native().read_bytes(length, offset)

    def pread_into(self, buffer: WriteableBuffer, offset: int) -> int:
        return self._get_native().read_into(buffer, offset)

    def pwrite(self, data: ReadableBuffer, offset: int) -> int:
        return self._get_native().write(data, offset)

    def read(self, size: int | None = -1) -> bytes:
        if size is None or size < 0:
            return self.readall()
        data = self.pread(size, self._position)
        self._position += len(data)
        return data

    def readall(self) -> bytes:
        parts = [self.read(max(self.stat().st_size - self._position, 0))]
        while part := self.read(_MIN_READ_ALL_SIZE):
            parts.append(part)
        return b"".join(parts)

    def readinto(self, buffer: WriteableBuffer) -> int:
        count = self.pread_into(buffer, self._position)
        self._position += count
        return count

    def write(self, data: ReadableBuffer) -> int:
        if not self._flags & os.O_APPEND:
            count = self.pwrite(data, self._position)
            self._position += count
        elif count := self._get_native().write(data, None):
            self._position = self._get_native().seek(0, os.SEEK_CUR)
        return count

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if whence == os.SEEK_CUR:
            offset, whence = self._position + offset, os.SEEK_SET
        self._position = self._get_native().seek(offset, whence)
        return self._position

    def tell(self) -> int:
        return self._position

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else size
        self._get_native().truncate(size)
        return size

    def stat(self) -> os.stat_result:
        return os.stat_result(self._get_native().stat())

    def fsync(self) -> None:
        """Makes the writes so far durable. close() does so too."""
        self._get_native().sync()

    def flock(self, operation: int) -> None:
        """Takes or releases a lock as fcntl.flock() does. It excludes mounts too."""
        self._get_native().flock(operation)

    def close(self) -> None:
        file, self._file = self._file, None
        super().close()
        if file is not None and self._process_id == os.getpid():
            file.close()

    def _get_native(self) -> _native.File:
        if (file := self._file) is None:
            raise ValueError(f"the file {self.name} is closed")
        if self._inode_id is None or self._process_id == os.getpid():
            return file
        file = self._connection.get_client().open(os.fsencode(self.name), self._flags & os.O_DIRECT, 0)
        if file.stat()[1] != self._inode_id:
            raise OSError(errno.ESTALE, "the file was replaced after the parent process opened it", self.name)
        self._file, self._process_id = file, os.getpid()
        return file
