"""The fsspec file system for URLs such as dcfs:///data/shard-0.tar."""

from __future__ import annotations

import contextlib
import datetime
import errno
import io
import os
import posixpath
import shutil
import stat
import uuid
from typing import IO, Any

import fsspec

from dcfs._client import AnyPath, Client

_COPY_BUFFER_SIZE = 4 * 1024 * 1024
_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory"}


class _TransactionFile(io.BufferedWriter):
    """Is written under a temporary name, and renamed when its transaction commits."""

    def __init__(self, client: Client, path: str) -> None:
        self._client = client
        self._path = path
        self._temporary_path = posixpath.join(posixpath.dirname(path), f".{uuid.uuid4().hex}.tmp")
        super().__init__(client.open_raw(self._temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))

    def commit(self) -> None:
        self.close()
        self._client.rename(self._temporary_path, self._path)

    def discard(self) -> None:
        self.close()
        self._client.unlink(self._temporary_path)


class DcfsFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """The storage option `config` is the client configuration file. It defaults to $DCFS_CONFIG."""

    protocol = "dcfs"
    root_marker = "/"

    def __init__(self, config: AnyPath | None = None, **options: Any) -> None:
        super().__init__(**options)
        self.client = Client(config)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        return "/" + os.fspath(path).removeprefix("dcfs://").strip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        status = self.client.lstat(path)
        link: dict[str, Any] = {"islink": stat.S_ISLNK(status.st_mode)}
        if link["islink"]:
            link["destination"] = self.client.readlink(path)
            with contextlib.suppress(FileNotFoundError):
                status = self.client.stat(path)
        return link | {
            "name": path,
            "size": status.st_size,
            "type": _TYPE_NAMES.get(stat.S_IFMT(status.st_mode), "other"),
            "mode": status.st_mode,
            "uid": status.st_uid,
            "gid": status.st_gid,
            "ino": status.st_ino,
            "mtime": status.st_mtime,
        }

    def exists(self, path: str, **options: Any) -> bool:
        # The base class would report a cluster that cannot be reached as a missing file.
        return self.client.exists(self._strip_protocol(path))

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        is_directory = stat.S_ISDIR(self.client.stat(path).st_mode)
        paths = [posixpath.join(path, name) for name in self.client.listdir(path)] if is_directory else [path]
        if not detail:
            return paths
        details = []
        for entry_path in paths:
            with contextlib.suppress(FileNotFoundError):
                details.append(self.info(entry_path))
        return details

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.UTC)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.makedirs(path)
        else:
            self.client.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self.client.makedirs(self._strip_protocol(path), exist_ok=exist_ok)

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        self.client.unlink(self._strip_protocol(path))

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        """Never follows symbolic links."""
        if maxdepth is not None:
            raise ValueError(f"maxdepth is {maxdepth}, but only None is supported")
        for pattern in path if isinstance(path, list) else [path]:
            for match in self._expand_pattern(self._strip_protocol(pattern)):
                self._remove_tree(match) if recursive else self.client.unlink(match)

    def _expand_pattern(self, pattern: str) -> list[str]:
        """A name that exists is taken literally. Children come before their parents."""
        if not any(character in pattern for character in "*?[") or self.exists(pattern):
            return [pattern]
        if matches := self.glob(pattern):
            return sorted(matches, reverse=True)
        raise FileNotFoundError(errno.ENOENT, "no path matches", pattern)

    def _remove_tree(self, path: str) -> None:
        if not stat.S_ISDIR(self.client.lstat(path).st_mode):
            self.client.unlink(path)
            return
        for name in self.client.listdir(path):
            self._remove_tree(posixpath.join(path, name))
        self.client.rmdir(path)

    def mv(self, path1: str, path2: str, **options: Any) -> None:
        """Renames atomically. An existing directory `path2` receives `path1` as an entry."""
        source, target = self._strip_protocol(path1), self._strip_protocol(path2)
        if source != target and self.isdir(target):
            target = posixpath.join(target, posixpath.basename(source))
        self.client.rename(source, target)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
            return
        if self.exists(path2) and self.info(path1)["ino"] == self.info(path2)["ino"]:
            raise shutil.SameFileError(f"{path1} and {path2} are the same file")
        with self._open(path1) as source:
            self.makedirs(self._parent(path2), exist_ok=True)
            with self._open(path2, "wb") as target:
                shutil.copyfileobj(source, target, _COPY_BUFFER_SIZE)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        with self.client.open_raw(self._strip_protocol(path)) as file:
            start, end, _ = slice(start, end).indices(file.stat().st_size)
            return file.pread(max(end - start, 0), start)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> IO[bytes]:
        path = self._strip_protocol(path)
        if autocommit or mode == "rb":
            file = self.client.open(path, mode)
            if mode == "rb":
                # fsspec's generic functions expect this attribute.
                vars(file)["size"] = file.seek(0, os.SEEK_END)
                file.seek(0)
            return file
        if mode != "wb":
            raise ValueError(f"mode is {mode!r}, but a transaction supports only 'rb' and 'wb'")
        return _TransactionFile(self.client, path)


fsspec.register_implementation("dcfs", DcfsFileSystem, clobber=True)
