"""Pairs the sources of copy(), get() and put() with their targets.

Some versions of fsspec sort the sources but not the targets, ignore the trailing slash of a target, give a single match
the name of the target directory, or take an existing name with brackets for a pattern.
"""

import errno
import functools
import inspect
import os
import posixpath
import re
import stat
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass
from glob import has_magic
from pathlib import PurePosixPath
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import NoOpCallback
from fsspec.implementations import local

# Older versions put a directory into an existing target only in put(), and whether or not it has a trailing slash.
_HAS_CP_SEMANTICS = hasattr(local, "trailing_sep")
_HAS_GLOB_DEPTH = "maxdepth" in inspect.signature(AbstractFileSystem.glob).parameters


def list_paths(paths: Any) -> list[str]:
    return [os.fspath(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]


def convert_to_plain_path(path: str | os.PathLike[str]) -> str:
    """Keeps a trailing slash. fsspec flattens a source of another type, and shortens "dcfs:///" to "dcfs:"."""
    return re.sub(r"^dcfs:///*", "/", os.fspath(path))


def remove_nested_paths(paths: list[str]) -> list[str]:
    path_set = set(map(PurePosixPath, paths))
    return [path for path in paths if path_set.isdisjoint(PurePosixPath(path).parents)]


def match_pattern(file_system: Any, pattern: str, maxdepth: int | None = None) -> list[str]:
    """Like glob(), but a name that exists is taken literally, in any component of `pattern`."""
    path = file_system._strip_protocol(pattern)
    if not has_magic(path) or file_system.lexists(path):
        return [path]
    literal_parents = (str(parent) for parent in PurePosixPath(path).parents if has_magic(parent.name))
    prefix = next(filter(file_system.lexists, literal_parents), "")
    # Older versions of glob() cannot escape a character.
    wildcard_path = re.sub(r"[*\[]", "?", prefix) + str(PurePosixPath(path)).removeprefix(prefix)
    matches = file_system.glob(wildcard_path, detail=True, **({"maxdepth": maxdepth} if _HAS_GLOB_DEPTH else {}))
    if maxdepth is not None and "**" in wildcard_path:
        max_slash_count = wildcard_path.partition("**")[0].count("/") + maxdepth - 1
        matches = {match: details for match, details in matches.items() if match.count("/") <= max_slash_count}
    return [
        match
        for match, details in matches.items()
        if match.startswith(prefix + "/")
        and match != posixpath.dirname(path)  # In newer versions, "directory/**" matches the directory too.
        and (details.get("type") == "directory" or not pattern.endswith("/"))
    ]


def make_entry_identifier(file_system: Any) -> Callable[[str], str]:
    """Returns a function that has one value for all paths of a directory entry, such as "c" and "new/../c"."""
    resolve_directory = functools.cache(file_system._resolve_path)
    return lambda path: posixpath.join(resolve_directory(posixpath.dirname(path)), posixpath.basename(path))


def _make_file_identifier(file_system: Any) -> Callable[[str], Hashable]:
    """Like make_entry_identifier(), but all links to a file have one value, even if a copy has yet to create it."""
    identify_entry = make_entry_identifier(file_system)

    def identify_file(path: str) -> Hashable:
        entry = identify_entry(path)
        status: os.stat_result | None = file_system._find_status(entry, follow_symlinks=False)
        if status and stat.S_ISLNK(status.st_mode):
            entry = file_system._resolve_path(entry)
            status = file_system._find_status(entry, follow_symlinks=False)
        return (status.st_dev, status.st_ino) if status else entry

    return identify_file


def _identify_version(file_system: Any, path: str) -> tuple[int, int] | None:
    """Has one value for an unchanged regular file and its path on a mount, whose device number differs."""
    status: os.stat_result | None = file_system._find_status(path, follow_symlinks=True)
    return (status.st_ino, status.st_ctime_ns) if status and stat.S_ISREG(status.st_mode) else None


class LocalFiles(local.LocalFileSystem):  # type: ignore[misc]
    """Has the methods of DcfsFileSystem that a Transfer needs."""

    def lexists(self, path: str, **options: Any) -> bool:
        return os.path.lexists(self._strip_protocol(path))

    def _resolve_path(self, path: str) -> str:
        return os.path.realpath(path)

    def _find_status(self, path: str, follow_symlinks: bool) -> os.stat_result | None:
        is_present = os.path.exists(path) if follow_symlinks else os.path.lexists(path)
        return os.stat(path, follow_symlinks=follow_symlinks) if is_present else None

    def _list_tree(self, path: str, maxdepth: int | None) -> list[str]:
        return list(self.find(path, maxdepth, withdirs=True))


@dataclass
class Transfer:
    source_file_system: Any
    target_file_system: Any
    recursive: bool
    maxdepth: int | None
    ignores_missing_sources: bool = False

    def run(
        self,
        source: Any,
        target: Any,
        transfer_directory: Callable[..., None],
        transfer_file: Callable[..., None],
        callback: Any,
        options: dict[str, Any],
    ) -> None:
        callback = NoOpCallback() if callback is None else callback
        pairs = self.list_pairs(source, target)
        if self.is_single_directory(source, target):
            transfer_directory(
                convert_to_plain_path(source), convert_to_plain_path(target), self.recursive, callback, **options
            )
            return
        callback.set_size(len(pairs))
        for pair in callback.wrap(pairs):
            if hasattr(type(callback), "branched"):  # fsspec 2022 has only branch().
                with callback.branched(*pair) as file_callback:
                    transfer_file(*pair, callback=file_callback, **options)
            else:
                callback.branch(*pair, options)
                transfer_file(*pair, **options)

    def is_single_directory(self, source: Any, target: Any) -> bool:
        """That case is left to fsspec, whose versions differ in whether an existing `target` gets a subdirectory.

        They all mistake a path with brackets for a pattern. With `maxdepth`, they give the only file the name of
        `target`, or ignore the depth. They append a final ".." to `target`.
        """
        if self.maxdepth is not None or not all(isinstance(path, str | os.PathLike) for path in (source, target)):
            return False
        path = self.source_file_system._strip_protocol(source)
        return not has_magic(path) and posixpath.basename(path) != ".." and self.source_file_system.isdir(source)

    def list_pairs(self, source: Any, target: Any) -> list[tuple[str, str]]:
        """Raises ValueError if one file would overwrite another source or target."""
        source = source if isinstance(source, str | os.PathLike) else list_paths(source)
        is_paired = not isinstance(target, str | os.PathLike)
        roots = self._pair_lists(source, list_paths(target)) if is_paired else self._pair_entries(source, target)
        pairs = dict.fromkeys(roots)
        named_sources = {root for root, _ in roots}
        for root, root_target in roots:
            for path in self._list_descendants(root, source):
                if path not in named_sources:
                    pairs[path, posixpath.join(root_target, posixpath.relpath(path, root))] = None
        identify_target = _make_file_identifier(self.target_file_system)
        identify_source = _make_file_identifier(self.source_file_system)
        source_by_target = {}
        if self.source_file_system is self.target_file_system:
            source_by_target = {identify_target(path): path for path, _ in pairs}
        elif self.target_file_system._intrans:  # A transaction replaces a link instead of following it.
            identify_target = make_entry_identifier(self.target_file_system)
        else:
            source_by_target = {identify_target(target): path for target, path in self._find_mounted_sources(pairs)}
        for path, target_path in pairs:
            other_path = source_by_target.setdefault(identify_target(target_path), path)
            if other_path == path or self.source_file_system.isdir(path):
                continue
            if identify_source(other_path) != identify_source(path):
                raise ValueError(f"the target {target_path} of {path} is also another source or target")
        return list(pairs)

    def _find_mounted_sources(self, pairs: Collection[tuple[str, str]]) -> list[tuple[str, str]]:
        """Returns each target that is a source through a mount, with that source."""
        target_by_version = {_identify_version(self.target_file_system, target): target for _, target in pairs}
        target_by_version.pop(None, None)
        versions = ((_identify_version(self.source_file_system, path), path) for path, _ in pairs if target_by_version)
        return [(target_by_version[version], path) for version, path in versions if version in target_by_version]

    def _list_descendants(self, root: str, source: Any) -> list[str]:
        file_system, depth = self.source_file_system, self.maxdepth
        if not self.recursive or not file_system.isdir(root):
            return []
        if root not in map(file_system._strip_protocol, list_paths(source)):  # A pattern has matched it.
            depth = depth and depth - 1
            if depth == 0 or file_system.info(root)["islink"]:
                return []
        return sorted(
            path
            for path in file_system._list_tree(root, depth)
            if len(PurePosixPath(path).relative_to(root).parts) != depth or not file_system.isdir(path)
        )

    def _match_sources(self, source: Any, is_paired: bool = False) -> list[str]:
        """Keeps the order and the duplicates of a list."""
        file_system, sources = self.source_file_system, []
        for pattern in list_paths(source):
            matches = match_pattern(file_system, pattern, self.maxdepth)
            existing_matches: list[str] = sorted(filter(file_system.exists, matches))
            if not existing_matches and not self.ignores_missing_sources:
                raise FileNotFoundError(errno.ENOENT, "no path matches", pattern)
            sources += existing_matches or ([file_system._strip_protocol(pattern)] if is_paired else [])
        if not sources and list_paths(source):
            raise FileNotFoundError(errno.ENOENT, "no path matches", source)
        return sources

    def _resolve_target(self, source: str, target: str, is_entry: bool) -> str:
        path = self.target_file_system._strip_protocol(target)
        is_entry = is_entry or (target.endswith("/") and not self.source_file_system.isdir(source))
        name = posixpath.basename(source)
        return posixpath.join(path, name) if is_entry and name not in (".", "..") else str(path)

    def _pair_lists(self, source: Any, targets: list[str]) -> list[tuple[str, str]]:
        sources = self._match_sources(source, is_paired=True)
        if isinstance(source, str | os.PathLike) and len(sources) != len(targets):
            sources = sorted({*sources, *(path for root in sources for path in self._list_descendants(root, source))})
        if len(sources) != len(targets):
            raise ValueError(f"there are {len(sources)} sources, but {len(targets)} targets")
        return [
            (path, self._resolve_target(path, target, is_entry=False))
            for path, target in zip(sources, targets, strict=True)
        ]

    def _pair_directory(self, source: str, target: str) -> list[tuple[str, str]]:
        """Chooses the target as the installed fsspec does for a `source` without brackets."""
        is_entry = self.target_file_system.isdir(target)
        if _HAS_CP_SEMANTICS:
            is_entry = (is_entry or target.endswith("/")) and not source.endswith("/")
        else:
            is_entry = is_entry and isinstance(self.source_file_system, LocalFiles)
        path = self.source_file_system._strip_protocol(source)
        return [(path, self._resolve_target(path, target, is_entry))] if self.recursive else []

    def _pair_entries(self, source: Any, target: Any) -> list[tuple[str, str]]:
        file_system, target = self.source_file_system, os.fspath(target)
        sources = self._match_sources(source)
        is_list = not isinstance(source, str | os.PathLike)
        if not is_list and sources == [file_system._strip_protocol(source)]:
            if file_system.isdir(source):
                return self._pair_directory(os.fspath(source), target)
            return [(sources[0], self._resolve_target(sources[0], target, self.target_file_system.isdir(target)))]
        if is_list:
            roots = remove_nested_paths(sources) if self.recursive else sources
            return [(path, self._resolve_target(path, target, is_entry=True)) for path in roots]
        parent = posixpath.commonpath([posixpath.dirname(path) for path in sources])
        directory = self.target_file_system._strip_protocol(target)
        return [
            (path, posixpath.join(directory, posixpath.relpath(path, parent)))
            for path in sources
            if self.recursive or not file_system.isdir(path)
        ]
