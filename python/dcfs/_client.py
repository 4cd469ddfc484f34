"""The client. Its methods have the names, parameters and exceptions of those in the os module."""

from __future__ import annotations

import contextlib
import errno
import os
import posixpath
import stat
from collections.abc import Callable, Iterable
from typing import IO, TYPE_CHECKING, Any, BinaryIO, Literal, NamedTuple, TextIO, TypeAlias, TypeVar, overload

from dcfs._connection import Connection, get_shared_connection
from dcfs._file import File, open_file
from dcfs._native import Client as NativeClient

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

AnyPath: TypeAlias = "str | bytes | os.PathLike[str] | os.PathLike[bytes]"
BinaryMode = Literal["rb", "wb", "ab", "xb", "r+b", "w+b", "a+b", "x+b"]
TextMode = Literal["r", "w", "a", "x", "r+", "w+", "a+", "x+"]

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2

_ID_MASK = 0xFFFFFFFF
_Result = TypeVar("_Result")


class DirectoryEntry(NamedTuple):
    name: str
    inode_id: int
    file_type: int  # stat.S_IFREG, stat.S_IFDIR and so on.


class Usage(NamedTuple):
    bytes: int
    inodes: int


class _NullByteError(OSError, ValueError):
    """The os module raises ValueError for it, and libdcfs gives EINVAL."""


def _check_path(path: AnyPath) -> str | bytes:
    if b"\0" in os.fsencode(path):
        raise _NullByteError(errno.EINVAL, "the path contains a null byte", os.fspath(path))
    return os.fspath(path)


def _call_on_paths(function: Callable[..., _Result], paths: list[AnyPath], *arguments: object) -> _Result:
    """Calls `function` with the encoded `paths` and `arguments`. An OSError gets the paths as its file names."""
    names = [_check_path(path) for path in paths]
    try:
        return function(*map(os.fsencode, names), *arguments)
    except OSError as error:
        for attribute, name in zip(("filename", "filename2"), names, strict=False):
            setattr(error, attribute, name)
        raise


def _convert_name(name: str, path: AnyPath) -> Any:
    """Returns `name` as bytes if `path` is bytes."""
    return os.fsencode(name) if isinstance(os.fspath(path), bytes) else name


def resolve_config_path(config: AnyPath | None) -> str:
    config = os.environ.get("DCFS_CONFIG") if config is None else config
    if not config:
        raise ValueError("neither config nor DCFS_CONFIG is set")
    return os.path.abspath(os.fsdecode(config))


def create_shared_client(config_path: AnyPath) -> Client:
    """Returns a client that shares its connection with the others from this function. Each is closed by itself."""
    client = Client.__new__(Client)
    client._connect(get_shared_connection(os.fsencode(config_path)))
    return client


class Client:
    """A connection to a cluster. Paths start at the root of the file system.

    It is thread-safe and releases the GIL while it waits or copies. After fork() or pickling, it connects again in the
    new process.
    """

    def __init__(self, config: AnyPath | None = None) -> None:
        """Connects with the client configuration file `config`, or with $DCFS_CONFIG."""
        self._connect(Connection(os.fsencode(resolve_config_path(config))))

    def _connect(self, connection: Connection) -> None:
        connection.get_client()
        self._config_path = connection.config_path
        self._connection: Connection | None = connection

    def close(self) -> None:
        """Disconnects once the open files are closed too."""
        self._connection = None

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Callable[[bytes], Client], tuple[bytes]]:
        return create_shared_client, (self._config_path,)

    def _get_connection(self) -> Connection:
        if (connection := self._connection) is None:
            raise ValueError("the client is closed")
        return connection

    @property
    def _native(self) -> NativeClient:
        return self._get_connection().get_client()

    @overload
    def open(self, path: AnyPath, mode: BinaryMode = ..., buffering: int = ...) -> BinaryIO: ...
    @overload
    def open(
        self,
        path: AnyPath,
        mode: TextMode,
        buffering: int = ...,
        encoding: str | None = ...,
        errors: str | None = ...,
        newline: str | None = ...,
    ) -> TextIO: ...
    @overload
    def open(
        self,
        path: AnyPath,
        mode: str,
        buffering: int = ...,
        encoding: str | None = ...,
        errors: str | None = ...,
        newline: str | None = ...,
    ) -> IO[Any]: ...
    def open(
        self,
        path: AnyPath,
        mode: str = "rb",
        buffering: int = -1,
        encoding: str | None = None,
        errors: str | None = None,
        newline: str | None = None,
    ) -> IO[Any]:
        """Like the built-in open(), but the default mode is binary, and the default encoding is UTF-8."""
        return open_file(self._get_connection(), _check_path(path), mode, buffering, encoding, errors, newline)

    def open_raw(self, path: AnyPath, flags: int = os.O_RDONLY, mode: int = 0o666) -> File:
        """Returns an unbuffered file, for the flags of os.open(). O_DIRECT bypasses the cache and read-ahead."""
        return File(self._get_connection(), _check_path(path), flags, mode)

    def write_file(self, path: AnyPath, data: ReadableBuffer, mode: int = 0o666, *, exclusive: bool = False) -> None:
        """Like open() with "wb", or "xb" if `exclusive`, write() and close(). It is faster for a small new file."""
        _call_on_paths(self._native.write_file, [path], data, os.O_EXCL if exclusive else 0, mode)

    def read_batch(self, requests: Iterable[tuple[File, WriteableBuffer, int]]) -> list[int]:
        """Fills the buffer of each (file, buffer, offset), concurrently. Returns the byte counts in the same order."""
        return self._native.read_batch([(file._native, buffer, offset) for file, buffer, offset in requests])

    def stat(self, path: AnyPath, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat_result(_call_on_paths(self._native.stat, [path], follow_symlinks))

    def lstat(self, path: AnyPath) -> os.stat_result:
        return self.stat(path, follow_symlinks=False)

    def statvfs(self) -> os.statvfs_result:
        return os.statvfs_result(self._native.statvfs())

    def usage(self, path: AnyPath) -> Usage:
        """Returns the committed file bytes and the inodes of `path` and everything below it, like `dcfs usage`."""
        return Usage(*_call_on_paths(self._native.get_usage, [path]))

    def exists(self, path: AnyPath) -> bool:
        """Unlike os.path.exists(), raises the errors that leave the answer unknown."""
        try:
            self.stat(path)
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def scandir(self, path: AnyPath = "/") -> list[DirectoryEntry]:
        return list(map(DirectoryEntry._make, _call_on_paths(self._native.list_directory, [path])))

    @overload
    def listdir(self, path: str | os.PathLike[str] = ...) -> list[str]: ...
    @overload
    def listdir(self, path: bytes | os.PathLike[bytes]) -> list[bytes]: ...
    def listdir(self, path: AnyPath = "/") -> list[Any]:
        return [_convert_name(name, path) for name, _, _ in _call_on_paths(self._native.list_directory, [path])]

    def mkdir(self, path: AnyPath, mode: int = 0o777) -> None:
        _call_on_paths(self._native.mkdir, [path], mode)

    def makedirs(self, path: AnyPath, mode: int = 0o777, exist_ok: bool = False) -> None:
        parent, name = posixpath.split(os.fsdecode(path).rstrip("/"))
        if parent and not self.exists(parent):
            with contextlib.suppress(FileExistsError):
                self.makedirs(parent, exist_ok=True)
            if name == ".":
                return
        try:
            self.mkdir(path, mode)
        except FileExistsError:
            if not exist_ok or not self.exists(path) or not stat.S_ISDIR(self.stat(path).st_mode):
                raise

    def rmdir(self, path: AnyPath) -> None:
        _call_on_paths(self._native.rmdir, [path])

    def unlink(self, path: AnyPath) -> None:
        _call_on_paths(self._native.unlink, [path])

    def rename(self, source: AnyPath, target: AnyPath, flags: int = 0) -> None:
        """Atomically replaces `target`, unless `flags` is RENAME_NOREPLACE or RENAME_EXCHANGE."""
        _call_on_paths(self._native.rename, [source, target], flags)

    def link(self, existing_path: AnyPath, new_path: AnyPath) -> None:
        _call_on_paths(self._native.link, [existing_path, new_path])

    def symlink(self, target: AnyPath, path: AnyPath) -> None:
        _call_on_paths(self._native.symlink, [target, path])

    @overload
    def readlink(self, path: str | os.PathLike[str]) -> str: ...
    @overload
    def readlink(self, path: bytes | os.PathLike[bytes]) -> bytes: ...
    def readlink(self, path: AnyPath) -> Any:
        return _convert_name(_call_on_paths(self._native.readlink, [path]), path)

    def chmod(self, path: AnyPath, mode: int) -> None:
        _call_on_paths(self._native.chmod, [path], mode)

    def chown(self, path: AnyPath, user_id: int, group_id: int) -> None:
        _call_on_paths(self._native.chown, [path], user_id & _ID_MASK, group_id & _ID_MASK)

    def utime(
        self, path: AnyPath, times: tuple[float, float] | None = None, *, ns: tuple[int, int] | None = None
    ) -> None:
        if times is not None:
            if ns is not None:
                raise ValueError("times and ns are both set")
            access_time, modification_time = (int(time // 1) * 10**9 + int(time % 1 * 1e9) for time in times)
            ns = (access_time, modification_time)
        _call_on_paths(self._native.utime, [path], ns)

    def truncate(self, path: AnyPath, size: int) -> None:
        _call_on_paths(self._native.truncate, [path], size)

    def getxattr(self, path: AnyPath, name: str) -> bytes:
        return _call_on_paths(self._native.getxattr, [path], os.fsencode(name))

    def listxattr(self, path: AnyPath) -> list[str]:
        return _call_on_paths(self._native.listxattr, [path])

    def setxattr(self, path: AnyPath, name: str, value: bytes, flags: int = 0) -> None:
        _call_on_paths(self._native.setxattr, [path], os.fsencode(name), value, flags)

    def removexattr(self, path: AnyPath, name: str) -> None:
        _call_on_paths(self._native.removexattr, [path], os.fsencode(name))
