"""The fsspec file system for URLs such as dcfs:///data/shard-0.tar."""

from __future__ import annotations

import contextlib
import datetime
import errno
import os
import posixpath
import re
import shutil
import stat
from collections.abc import Callable, Hashable, Iterator
from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import IO, Any

import fsspec
from fsspec.callbacks import NoOpCallback
from fsspec.compression import compr
from fsspec.config import apply_config
from fsspec.core import get_compression

from dcfs import _native
from dcfs._client import AnyPath, Client, create_shared_client, resolve_config_path
from dcfs._fsspec_files import CompressedWriter, FileTransaction, TransactionFile, is_temporary_name
from dcfs._fsspec_mapper import register_mapper
from dcfs._fsspec_transfers import (
    LocalFiles,
    Transfer,
    convert_to_plain_path,
    list_paths,
    make_entry_identifier,
    match_pattern,
    remove_nested_paths,
)
from dcfs._process_exit import flush_at_exit

_COPY_BUFFER_SIZE = 4 * 1024 * 1024
_MAX_LINK_COUNT = 40  # A path with more symbolic links gives ELOOP.
_CHARACTER_CLASS = re.compile(r"\[(?:!|(?!!))(?:\]|(?!\]))[^\]/]*\]")
_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory"}
# fsspec's base classes take any error for a missing path, also the EIO of an outage.
_ABSENCE_ERRORS = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG}
_PATH_ERRORS = _ABSENCE_ERRORS | {errno.EISDIR, errno.EACCES}


def _raise_unless_absent(error: OSError) -> None:
    if error.errno not in _ABSENCE_ERRORS:
        raise error


def _claim_target(used_entries: set[Hashable], identify: Callable[[str], Hashable], source: str, target: str) -> None:
    entry = identify(target)
    if entry in used_entries and entry != identify(source):
        raise ValueError(f"the target {target} of {source} is also another source or target")
    used_entries.add(entry)


def _check_not_empty(paths: list[str]) -> None:
    """fsspec takes "" for the root, but it is more likely an unset variable."""
    if "" in paths:
        raise FileNotFoundError(errno.ENOENT, "the path is empty", "")


def _match_components(names: list[str], patterns: list[str]) -> bool:
    if not patterns:
        return not names
    counts = range(len(names) + 1) if "**" in patterns[0] else [1] if names else []
    return any(
        fnmatchcase("/".join(names[:count]), patterns[0]) and _match_components(names[count:], patterns[1:])
        for count in counts
    )


class _InstanceCache(type(fsspec.AbstractFileSystem)):  # type: ignore[misc]
    """fsspec caches and pickles instances by their arguments, which must therefore identify the cluster."""

    def __call__(cls, config: AnyPath | None = None, **options: Any) -> Any:
        options = apply_config(cls, options)
        default_config = options.pop("config", None)
        config = resolve_config_path(default_config if config is None else config)
        if options.get("skip_instance_cache"):
            options.setdefault("share_connection", False)
        return super().__call__(config=config, **options)


class DcfsFileSystem(fsspec.AbstractFileSystem, metaclass=_InstanceCache):  # type: ignore[misc]
    """The storage option `config` is the client configuration file. It defaults to $DCFS_CONFIG.

    With `auto_mkdir`, opening a file for writing creates its directory. fsspec caches one instance for each thread.
    They have one connection, unless `share_connection` is false or `skip_instance_cache` is true.
    """

    protocol = "dcfs"
    root_marker = "/"
    transaction_type = FileTransaction

    def __init__(
        self, config: AnyPath | None = None, *, auto_mkdir: bool = False, share_connection: bool = True, **options: Any
    ) -> None:
        super().__init__(**options)
        self.auto_mkdir = auto_mkdir
        self.client = create_shared_client(resolve_config_path(config)) if share_connection else Client(config)
        self._transaction: FileTransaction | None = None

    # fsspec 2022 has no transaction_type.
    @property
    def transaction(self) -> FileTransaction:
        if self._transaction is None:
            self._transaction = FileTransaction(self)
        return self._transaction

    def start_transaction(self) -> FileTransaction:
        self.transaction.start()
        return self.transaction

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        return "/" + os.fspath(path).removeprefix("dcfs://").strip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        return self._describe_path(self._strip_protocol(path), follow_symlinks=True)

    def _describe_path(self, path: str, follow_symlinks: bool) -> dict[str, Any]:
        """The size of a symbolic link is that of its target in any case, as with LocalFileSystem."""
        status = target_status = self.client.lstat(path)
        link: dict[str, Any] = {"islink": stat.S_ISLNK(status.st_mode)}
        if link["islink"]:
            link["destination"] = self.client.readlink(path)
            with contextlib.suppress(PermissionError):
                target_status = self._find_status(path) or status
            status = target_status if follow_symlinks else status
        return link | {
            "name": path,
            "size": target_status.st_size,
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
            _raise_unless_absent(error)
            return None

    def _check_path_errors(self, errors: list[Exception]) -> None:
        """Raises unless each error concerns only its own path."""
        error_numbers = set()
        for error in errors:
            if not isinstance(error, OSError) or error.errno not in _PATH_ERRORS:
                raise error
            error_numbers.add(error.errno)
        if errno.EACCES in error_numbers:
            self.client.statvfs()  # A refused credential gives EACCES too, and the manager is the first to refuse it.

    def exists(self, path: str, **options: Any) -> bool:
        return self._find_status(path) is not None

    def lexists(self, path: str, **options: Any) -> bool:
        return self._find_status(path, follow_symlinks=False) is not None

    def isdir(self, path: str) -> bool:
        status = self._find_status(path)
        return status is not None and stat.S_ISDIR(status.st_mode)

    def isfile(self, path: str) -> bool:
        status = self._find_status(path)
        return status is not None and stat.S_ISREG(status.st_mode)

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        """An entry that is a symbolic link has the type "other", so walk(), find() and glob() do not enter it."""
        path = self._strip_protocol(path)
        if not stat.S_ISDIR(self.client.stat(path).st_mode):
            return [self.info(path) if detail else path]
        paths = [posixpath.join(path, name) for name in self.client.listdir(path) if not is_temporary_name(name)]
        if not detail:
            return paths
        details = []
        for entry_path in paths:
            try:
                details.append(self._describe_path(entry_path, follow_symlinks=False))
            except FileNotFoundError:
                continue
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
            elif on_error == "raise":
                raise
            else:
                self._check_path_errors([error])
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

    def glob(self, path: str, *arguments: Any, detail: bool = False, **options: Any) -> Any:
        """Matches character classes itself, because fsspec 2022 takes [!a] for "!" or "a"."""
        wildcard_path, class_count = _CHARACTER_CLASS.subn("?", os.fspath(path))
        matches = super().glob(wildcard_path, *arguments, detail=True, **options)
        if class_count:
            patterns = list(PurePosixPath(self._strip_protocol(path)).parts)
            matches = {
                match: details
                for match, details in matches.items()
                if _match_components(list(PurePosixPath(match).parts), patterns)
            }
        return matches if detail else list(matches)

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        if truncate or not self.exists(path):
            self.open(path, "wb" if truncate or self._intrans else "ab", **options).close()
        else:
            self.client.utime(self._strip_protocol(path))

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
        """Follows no symbolic link that is named, matched or inside a removed directory."""
        if maxdepth is not None:
            raise ValueError(f"maxdepth is {maxdepth}, but only None is supported")
        patterns = list_paths(path)
        _check_not_empty(patterns)
        for pattern in patterns:
            # rmdir() refuses these too, but only after the directory has been emptied.
            if (name := posixpath.basename(self._strip_protocol(pattern))) in ("", ".", ".."):
                error_number = errno.EINVAL if name else errno.EBUSY
                raise OSError(error_number, "the root, '.' and '..' cannot be removed", pattern)
        matches = sorted({match for pattern in patterns for match in self._expand_pattern(pattern)}, reverse=True)
        if matches and self._remove_paths(matches, recursive) == 0:
            raise FileNotFoundError(errno.ENOENT, "another caller has removed every match", path)

    def _resolve_path(self, path: str) -> str:
        """Like os.path.realpath(), it takes a missing component for a directory, which a transfer would create."""
        resolved_path, names, link_count = "/", path.split("/"), 0
        while names:
            resolved_path = posixpath.normpath(posixpath.join(resolved_path, names.pop(0)))
            status = self._find_status(resolved_path, follow_symlinks=False)
            if status and stat.S_ISLNK(status.st_mode) and link_count < _MAX_LINK_COUNT:
                link_count += 1
                destination = self.client.readlink(resolved_path)
                resolved_path = "/" if destination.startswith("/") else posixpath.dirname(resolved_path)
                names[:0] = destination.split("/")
        return resolved_path

    def _expand_pattern(self, pattern: str) -> list[str]:
        """Children come before their parents."""
        if matches := set(match_pattern(self, pattern)) - {"/"}:
            return sorted(matches, reverse=True)
        raise FileNotFoundError(errno.ENOENT, "no path below the root matches", pattern)

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        """Selects the sources of cat(), copy() and get(). A name that exists is taken literally.

        With `recursive`, it omits the symbolic links that have no target, and raises if it cannot list a directory.
        """
        paths: set[str] = set()
        for pattern in list_paths(path):
            matches = match_pattern(self, pattern, maxdepth)
            if not recursive:
                paths.update(matches)
                continue
            depth = maxdepth if maxdepth is None or matches == [self._strip_protocol(pattern)] else maxdepth - 1
            for match in matches:
                if match in paths or not self.exists(match):
                    continue
                paths.add(match)
                is_matched_link = match != self._strip_protocol(pattern) and self.info(match)["islink"]
                if depth != 0 and not is_matched_link:
                    paths.update(self._list_tree(match, depth))
        if not paths:
            raise FileNotFoundError(errno.ENOENT, "no path matches", path)
        return sorted(paths)

    def _list_tree(self, path: str, maxdepth: int | None) -> list[str]:
        entries = self.find(path, maxdepth, withdirs=True, detail=True, on_error=_raise_unless_absent)
        return [name for name, entry in entries.items() if not entry.get("islink") or self.exists(name)]

    def _remove_paths(self, paths: list[str], recursive: bool) -> int:
        """Returns how many of `paths` it has removed. It skips those that another caller removes first."""
        removed_count = 0
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                if recursive and stat.S_ISDIR(self.client.lstat(path).st_mode):
                    self._remove_paths([posixpath.join(path, name) for name in self.client.listdir(path)], recursive)
                    self.client.rmdir(path)
                else:
                    self.client.unlink(path)
                removed_count += 1
        return removed_count

    def mv(
        self,
        path1: str | list[str],
        path2: str | list[str],
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Renames each source atomically, with its subtree. Two lists are paired.

        `path2` receives the sources as entries if it is a directory, if `path1` is a list or a pattern, or if it ends
        with a slash and `path1` is not a directory.
        """
        if maxdepth is not None:
            raise ValueError(f"maxdepth is {maxdepth}, but only None is supported")
        patterns, targets = list_paths(path1), list_paths(path2)
        _check_not_empty(patterns + targets)
        if not isinstance(path2, str | os.PathLike):
            if len(patterns) != len(targets):
                raise ValueError(f"path1 has {len(patterns)} paths, but path2 has {len(targets)}")
            if len(set(self._strip_protocol(patterns))) < len(patterns):
                raise ValueError("path1 lists a path twice")
            pairs = zip(self._strip_protocol(patterns), targets, strict=True)
            self._rename_all({source: self._resolve_new_name(source, target) for source, target in pairs})
            return
        target = self._strip_protocol(path2)
        matches = [match for pattern in patterns for match in self._expand_pattern(pattern)]
        if isinstance(path1, str | os.PathLike) and matches == [source := self._strip_protocol(path1)]:
            is_new_name = not self.isdir(target) and self._resolve_new_name(source, targets[0]) == target
            if source == target or is_new_name:
                self.client.rename(source, target)
                return
        # A match inside another one moves with it.
        roots = remove_nested_paths(matches)
        self._rename_all({root: posixpath.join(target, posixpath.basename(root)) for root in roots})

    def _resolve_new_name(self, source: str, target: str) -> str:
        """A trailing slash makes `target` the directory of `source`, unless that is a directory itself."""
        if target.endswith("/") and not stat.S_ISDIR(self.client.lstat(source).st_mode):
            target += posixpath.basename(source)
        return str(self._strip_protocol(target))

    def _rename_all(self, target_by_source: dict[str, str]) -> None:
        """Renames nothing if one source would replace another.

        If a target leads to a source only through an earlier rename, it stops before that target.
        """
        identify_entry = make_entry_identifier(self)
        used_paths: set[Hashable] = set(map(identify_entry, target_by_source))
        for source, target in target_by_source.items():
            _claim_target(used_paths, identify_entry, source, target)
        used_entries: set[Hashable] = set(map(self._identify_by_parent, target_by_source))
        for source, target in target_by_source.items():
            self.client.makedirs(posixpath.dirname(target), exist_ok=True)
            _claim_target(used_entries, self._identify_by_parent, source, target)
            self.client.rename(source, target)

    def _identify_by_parent(self, path: str) -> Hashable:
        """Has one value for a directory entry, even after a rename of its parent."""
        parent_status = self._find_status(posixpath.dirname(path))
        return (parent_status.st_ino, posixpath.basename(path)) if parent_status else path

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        ignores_missing_sources = recursive if on_error is None else on_error != "raise"
        transfer = Transfer(self, self, recursive, maxdepth, ignores_missing_sources)
        pairs = transfer.list_pairs(path1, path2)
        if transfer.is_single_directory(path1, path2):
            super().copy(
                convert_to_plain_path(path1), convert_to_plain_path(path2), recursive, on_error=on_error, **options
            )
            return
        for source, target in pairs:
            try:
                self.cp_file(source, target, **options)
            except FileNotFoundError:
                if not ignores_missing_sources:
                    raise

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = None,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        transfer = Transfer(self, LocalFiles(), recursive, maxdepth)
        transfer.run(rpath, lpath, super().get, self.get_file, callback, options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = None,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        transfer = Transfer(LocalFiles(), self, recursive, maxdepth)
        transfer.run(lpath, rpath, super().put, self.put_file, callback, options)

    def get_file(self, rpath: str, lpath: Any = None, *arguments: Any, **options: Any) -> None:
        if not self.isdir(rpath):
            self._open(rpath).close()  # fsspec 2022 truncates the local file before it opens the source.
            if isinstance(lpath, str | os.PathLike):
                os.makedirs(os.path.dirname(lpath) or ".", exist_ok=True)
                self._check_distinct_files(lpath, rpath)
        super().get_file(rpath, lpath, *arguments, **options)

    def put_file(self, lpath: Any, rpath: str, *arguments: Any, **options: Any) -> None:
        if os.path.isfile(lpath):
            self.makedirs(self._parent(os.fspath(rpath)), exist_ok=True)
        self._check_distinct_files(lpath, rpath)
        is_plain = not self._intrans and not arguments and options.keys() <= {"callback"}
        if not is_plain or not os.path.isfile(lpath) or os.path.getsize(lpath) > _COPY_BUFFER_SIZE:
            super().put_file(lpath, rpath, *arguments, **options)
            return
        with open(lpath, "rb") as source:
            data = source.read()
        callback = options.get("callback") or NoOpCallback()
        callback.set_size(len(data))
        self.pipe_file(rpath, data)
        callback.relative_update(len(data))

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        """fsspec refuses a path-like `path`, such as the name of a write-only file."""
        super().pipe(os.fspath(path) if isinstance(path, os.PathLike) else path, value, **options)

    def pipe_file(self, path: str, value: Any, *arguments: Any, **options: Any) -> None:
        if self._intrans or arguments or options:
            super().pipe_file(path, value, *arguments, **options)
            return
        path = self._strip_protocol(path)
        if self.auto_mkdir:
            self.makedirs(self._parent(path), exist_ok=True)
        self.client.write_file(path, value)

    def _check_distinct_files(self, lpath: Any, rpath: str) -> None:
        """`lpath` may be `rpath` on a mount, and opening the target would then truncate the source.

        The target's directories must exist, because a path such as "new/../source" leads nowhere without them.
        """
        if not os.path.isfile(lpath):
            return
        before, status = os.stat(lpath), self._find_status(rpath)
        # A mount of feature level 2 reports the inode id.
        if status is None or before.st_ino not in (status.st_ino, _native.get_inode_id(status.st_ino)):
            return
        # The change time tells two files of one inode number apart, unless a writer has changed it meanwhile.
        if status.st_ctime_ns == before.st_ctime_ns or os.stat(lpath).st_ctime_ns != before.st_ctime_ns:
            raise shutil.SameFileError(f"{lpath} and {rpath} are the same file")

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
            return
        with self._open(path1) as source:
            self.makedirs(self._parent(path2), exist_ok=True)
            if self.exists(path2) and self.info(path1)["ino"] == self.info(path2)["ino"]:
                raise shutil.SameFileError(f"{path1} and {path2} are the same file")
            with self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, _COPY_BUFFER_SIZE)

    def cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """`on_error` applies only to errors about a path, so that an outage does not look like missing files."""
        results = super().cat(path, recursive, "raise" if on_error == "raise" else "return", **options)
        if not isinstance(results, dict):
            return results
        errors = {name: result for name, result in results.items() if isinstance(result, Exception)}
        self._check_path_errors(list(errors.values()))
        return {name: result for name, result in results.items() if on_error != "omit" or name not in errors}

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        with self.client.open_raw(self._strip_protocol(path)) as file:
            while True:
                size = file.stat().st_size
                offset = slice(start, None).indices(size)[0]
                if (start or 0) >= 0 and end is not None and 0 <= end <= size:
                    return file.pread(max(end - offset, 0), offset)
                # The range depends on the size, which may change before the read.
                file.seek(offset)
                data = file.readall()
                first, last, _ = slice(start, end).indices(offset + len(data))
                if first >= offset:
                    return data[first - offset : max(last - offset, 0)]

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        compression = get_compression(path, compression)
        is_writable = mode[0] != "r" or "+" in mode
        if compression is not None and is_writable and "b" in mode:
            inner_file = super().open(path, mode, block_size, cache_options, **options)
            file: Any = CompressedWriter(compr[compression](inner_file, mode=mode[0]), inner_file)
        else:
            file = super().open(path, mode, block_size, cache_options, compression, **options)
            inner_file = getattr(file, "buffer", file)
        inner_file = inner_file._file if isinstance(inner_file, CompressedWriter) else inner_file
        if isinstance(inner_file, TransactionFile):
            inner_file.outermost_file = None if file is inner_file else file
        elif is_writable:
            flush_at_exit(file)
        return file

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> IO[bytes]:
        path = self._strip_protocol(path)
        if self.auto_mkdir and mode[0] != "r":
            self.makedirs(self._parent(path), exist_ok=True)
        if autocommit or mode == "rb":
            file = self.client.open(path, mode)
            if mode == "rb":
                # fsspec's generic functions expect this attribute.
                vars(file)["size"] = file.seek(0, os.SEEK_END)
                file.seek(0)
            return file
        if mode != "wb":
            raise ValueError(f"mode is {mode!r}, but a transaction supports only 'rb' and 'wb'")
        self.transaction.check_process(path)
        return TransactionFile(self.client, path)


fsspec.register_implementation("dcfs", DcfsFileSystem, clobber=True)
register_mapper(DcfsFileSystem)
