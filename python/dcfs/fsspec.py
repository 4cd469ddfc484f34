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
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import IO, Any

import fsspec

from dcfs._client import AnyPath, Client

_COPY_BUFFER_SIZE = 4 * 1024 * 1024
_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory"}
# Errors that describe the path. fsspec's base classes take any error for a missing path, also the EIO of an outage.
_PATH_ERRORS = {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.EACCES}


def _is_path_error(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in _PATH_ERRORS


class _Mapper(fsspec.FSMap):  # type: ignore[misc]
    """Reports the deletions that fail."""

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def clear(self) -> None:
        if self.fs.isdir(self.root):
            self.fs.rm(self.fs.ls(self.root), recursive=True)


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
            status = self._find_status(path) or status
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

    def _find_status(self, path: str, follow_symlinks: bool = True) -> os.stat_result | None:
        try:
            return self.client.stat(self._strip_protocol(path), follow_symlinks=follow_symlinks)
        except OSError as error:
            if not _is_path_error(error):
                raise
            return None

    def exists(self, path: str, **options: Any) -> bool:
        return self.client.exists(self._strip_protocol(path))

    def lexists(self, path: str, **options: Any) -> bool:
        return self._find_status(path, follow_symlinks=False) is not None

    def isdir(self, path: str) -> bool:
        status = self._find_status(path)
        return status is not None and stat.S_ISDIR(status.st_mode)

    def isfile(self, path: str) -> bool:
        status = self._find_status(path)
        return status is not None and stat.S_ISREG(status.st_mode)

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

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] = "omit",
        detail: bool = False,
        **options: Any,
    ) -> Iterator[tuple[str, Any, Any]]:
        """`on_error="omit"` skips only the directories that are missing or not permitted."""
        path = self._strip_protocol(path)
        try:
            entries = self.ls(path, detail=True)
        except OSError as error:
            if callable(on_error):
                on_error(error)
            elif on_error == "raise" or not _is_path_error(error):
                raise
            return
        directories: dict[str, Any] = {}
        files: dict[str, Any] = {}
        for entry in entries:
            name = "" if entry["name"] == path else posixpath.basename(entry["name"])
            (directories if entry["type"] == "directory" else files)[name] = entry
        level: tuple[str, Any, Any] = (path, directories, files) if detail else (path, list(directories), list(files))
        if topdown:
            yield level
        if maxdepth is None or maxdepth > 1:
            for name in level[1]:
                yield from self.walk(posixpath.join(path, name), maxdepth and maxdepth - 1, topdown, on_error, detail)
        if not topdown:
            yield level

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

    def mv(self, path1: str | list[str], path2: str | list[str], *arguments: Any, **options: Any) -> None:
        """Renames each source atomically, with its subtree. Two lists are paired.

        `path2` receives the sources as entries if it is a directory or if `path1` is a list or a pattern.
        """
        sources, targets = self._strip_protocol(path1), self._strip_protocol(path2)
        patterns = sources if isinstance(sources, list) else [sources]
        if isinstance(targets, list):
            if len(patterns) != len(targets):
                raise ValueError(f"path1 has {len(patterns)} paths, but path2 has {len(targets)}")
            self._rename_all(dict(zip(patterns, targets, strict=True)))
            return
        matches = [match for pattern in patterns for match in self._expand_pattern(pattern)]
        if matches == [sources] and (sources == targets or not self.isdir(targets)):
            self.client.rename(sources, targets)
            return
        # A match inside another one moves with it.
        matched_paths = set(map(PurePosixPath, matches))
        roots = [match for match in matches if matched_paths.isdisjoint(PurePosixPath(match).parents)]
        self._rename_all({root: posixpath.join(targets, posixpath.basename(root)) for root in roots})

    def _rename_all(self, target_by_source: dict[str, str]) -> None:
        """Renames nothing if one source would replace another."""
        used_paths = set(target_by_source)
        for source, target in target_by_source.items():
            if target != source and target in used_paths:
                raise ValueError(f"the target {target} of {source} is also another source or target")
            used_paths.add(target)
        for source, target in target_by_source.items():
            self.client.makedirs(posixpath.dirname(target), exist_ok=True)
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

    def cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """`on_error` applies only to errors about a path, because the mapper takes the others for missing keys too."""
        results = super().cat(path, recursive, "raise" if on_error == "raise" else "return", **options)
        if not isinstance(results, dict):
            return results
        for name, result in list(results.items()):
            if isinstance(result, Exception):
                if not _is_path_error(result):
                    raise result
                if on_error == "omit":
                    del results[name]
        return results

    def get_mapper(self, root: str = "", *arguments: Any, **options: Any) -> _Mapper:
        return _Mapper(root, self, *arguments, **options)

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
