"""The client. Its methods have the names, parameters and exceptions of those in the os module."""

from __future__ import annotations

import io
import os
import posixpath
import stat
from collections.abc import Iterable
from typing import IO, TYPE_CHECKING, Any, BinaryIO, Literal, NamedTuple, TextIO, TypeAlias, overload

from dcfs._connection import Connection
from dcfs._file import File
from dcfs._native import Client as NativeClient

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

AnyPath: TypeAlias = "str | bytes | os.PathLike[str] | os.PathLike[bytes]"
BinaryMode = Literal["rb", "wb", "ab", "xb", "r+b", "w+b", "a+b", "x+b"]
TextMode = Literal["r", "w", "a", "x", "r+", "w+", "a+", "x+"]

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2

_BUFFER_SIZE = 256 * 1024
_CREATION_FLAGS = {"r": 0, "w": os.O_CREAT | os.O_TRUNC, "a": os.O_CREAT | os.O_APPEND, "x": os.O_CREAT | os.O_EXCL}
_ID_MASK = 0xFFFFFFFF


class DirectoryEntry(NamedTuple):
    name: str
    inode_id: int
    file_type: int  # stat.S_IFREG, stat.S_IFDIR and so on.


def _parse_mode(mode: str) -> int:
    """Returns the flags of open(2)."""
    kind = mode.replace("+", "", 1).replace("b" if "b" in mode else "t", "", 1)
    if kind not in _CREATION_FLAGS:
        raise ValueError(f"mode {mode!r} is invalid")
    return _CREATION_FLAGS[kind] | (os.O_RDWR if "+" in mode else os.O_RDONLY if kind == "r" else os.O_WRONLY)


class Client:
    """A connection to a cluster. Paths start at the root of the file system.

    It is thread-safe and releases the GIL while it waits or copies. After fork() or pickling, it connects again in the
    new process.
    """

    def __init__(self, config: AnyPath | None = None) -> None:
        """Connects with the client configuration file `config`, or with $DCFS_CONFIG."""
        config = os.environ.get("DCFS_CONFIG") if config is None else config
        if not config:
            raise ValueError("neither config nor DCFS_CONFIG is set")
        self._connection = Connection(os.path.abspath(os.fsencode(config)))
        self._connection.get_client()

    def close(self) -> None:
        """Disconnects once the open files are closed too."""
        self._connection.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[type[Client], tuple[bytes]]:
        return Client, (self._connection.config_path,)

    @property
    def _native(self) -> NativeClient:
        return self._connection.get_client()

    @overload
    def open(self, path: AnyPath, mode: BinaryMode = ..., buffering: int = ...) -> BinaryIO: ...
    @overload
    def open(self, path: AnyPath, mode: TextMode, buffering: int = ..., encoding: str = ...) -> TextIO: ...
    @overload
    def open(self, path: AnyPath, mode: str, buffering: int = ..., encoding: str = ...) -> IO[Any]: ...
    def open(self, path: AnyPath, mode: str = "rb", buffering: int = _BUFFER_SIZE, encoding: str = "utf-8") -> IO[Any]:
        """Returns a buffered file, as the built-in open() does. The default mode is binary."""
        if buffering <= 0:
            raise ValueError(f"buffering is {buffering}, expected a size in bytes; open_raw() is unbuffered")
        raw = self.open_raw(path, _parse_mode(mode))
        if "a" in mode:
            raw.seek(0, os.SEEK_END)
        buffer_type = io.BufferedRandom if "+" in mode else io.BufferedWriter if raw.writable() else io.BufferedReader
        buffered: BinaryIO = buffer_type(raw, buffering)
        if "b" in mode:
            return buffered
        return io.TextIOWrapper(buffered, encoding)

    def open_raw(self, path: AnyPath, flags: int = os.O_RDONLY, mode: int = 0o666) -> File:
        """Returns an unbuffered file, for the flags of os.open(). O_DIRECT bypasses the cache and read-ahead."""
        return File(self._connection, os.fsencode(path), flags, mode)

    def read_batch(self, requests: Iterable[tuple[File, WriteableBuffer, int]]) -> list[int]:
        """Fills the buffer of each (file, buffer, offset), concurrently. Returns the byte counts in the same order."""
        return self._native.read_batch([(file._get_native(), buffer, offset) for file, buffer, offset in requests])

    def stat(self, path: AnyPath, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat_result(self._native.stat(os.fsencode(path), follow_symlinks))

    def lstat(self, path: AnyPath) -> os.stat_result:
        return self.stat(path, follow_symlinks=False)

    def statvfs(self) -> os.statvfs_result:
        return os.statvfs_result(self._native.statvfs())

    def exists(self, path: AnyPath) -> bool:
        """Unlike os.path.exists(), raises the errors that leave the answer unknown."""
        try:
            self.stat(path)
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def scandir(self, path: AnyPath = "/") -> list[DirectoryEntry]:
        return list(map(DirectoryEntry._make, self._native.list_directory(os.fsencode(path))))

    def listdir(self, path: AnyPath = "/") -> list[str]:
        return [name for name, _, _ in self._native.list_directory(os.fsencode(path))]

    def mkdir(self, path: AnyPath, mode: int = 0o777) -> None:
        self._native.mkdir(os.fsencode(path), mode)

    def makedirs(self, path: AnyPath, mode: int = 0o777, exist_ok: bool = False) -> None:
        parent = posixpath.dirname(os.fsencode(path).rstrip(b"/"))
        if parent and not self.exists(parent):
            self.makedirs(parent, exist_ok=True)
        try:
            self.mkdir(path, mode)
        except FileExistsError:
            if not exist_ok or not stat.S_ISDIR(self.stat(path).st_mode):
                raise

    def rmdir(self, path: AnyPath) -> None:
        self._native.rmdir(os.fsencode(path))

    def unlink(self, path: AnyPath) -> None:
        self._native.unlink(os.fsencode(path))

    def rename(self, source: AnyPath, target: AnyPath, flags: int = 0) -> None:
        """Atomically replaces `target`, unless `flags` is RENAME_NOREPLACE or RENAME_EXCHANGE."""
        self._native.rename(os.fsencode(source), os.fsencode(target), flags)

    def link(self, existing_path: AnyPath, new_path: AnyPath) -> None:
        self._native.link(os.fsencode(existing_path), os.fsencode(new_path))

    def symlink(self, target: AnyPath, path: AnyPath) -> None:
        self._native.symlink(os.fsencode(target), os.fsencode(path))

    def readlink(self, path: AnyPath) -> str:
        return self._native.readlink(os.fsencode(path))

    def chmod(self, path: AnyPath, mode: int) -> None:
        self._native.chmod(os.fsencode(path), mode)

    def chown(self, path: AnyPath, user_id: int, group_id: int) -> None:
        self._native.chown(os.fsencode(path), user_id & _ID_MASK, group_id & _ID_MASK)

    def utime(self, path: AnyPath, *, ns: tuple[int, int] | None = None) -> None:
        self._native.utime(os.fsencode(path), ns)

    def truncate(self, path: AnyPath, size: int) -> None:
        self._native.truncate(os.fsencode(path), size)

    def getxattr(self, path: AnyPath, name: str) -> bytes:
        return self._native.getxattr(os.fsencode(path), os.fsencode(name))

    def listxattr(self, path: AnyPath) -> list[str]:
        return self._native.listxattr(os.fsencode(path))

    def setxattr(self, path: AnyPath, name: str, value: bytes, flags: int = 0) -> None:
        self._native.setxattr(os.fsencode(path), os.fsencode(name), value, flags)

    def removexattr(self, path: AnyPath, name: str) -> None:
        self._native.removexattr(os.fsencode(path), os.fsencode(name))
