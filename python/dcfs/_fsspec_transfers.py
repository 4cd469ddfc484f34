"""Pairs the sources of copy(), get() and put() with their targets.

Some versions of fsspec sort the sources but not the targets, ignore the trailing slash of a target, give a single match
the name of the target directory, or take an existing name with brackets for a pattern.
"""

import errno
import os
import posixpath
from collections.abc import Callable
from dataclasses import dataclass
from glob import has_magic
from pathlib import PurePosixPath
from typing import Any

from fsspec.callbacks import NoOpCallback
from fsspec.implementations.local import LocalFileSystem


def list_paths(paths: Any) -> list[str]:
    return [os.fspath(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]


def remove_nested_paths(paths: list[str]) -> list[str]:
    path_set = set(map(PurePosixPath, paths))
    return [path for path in paths if path_set.isdisjoint(PurePosixPath(path).parents)]


class LocalFiles(LocalFileSystem):  # type: ignore[misc]
    """Has the methods of DcfsFileSystem that a Transfer needs."""

    def _match_pattern(self, pattern: str, **options: Any) -> list[str]:
        path = self._strip_protocol(pattern)
        return list(self.glob(path, **options)) if has_magic(path) and not os.path.lexists(path) else [path]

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
        if self.is_single_directory(source, target):
            transfer_directory(source, target, self.recursive, callback, **options, **self.get_depth_option())
            return
        pairs = self.list_pairs(source, target)
        callback.set_size(len(pairs))
        for pair in callback.wrap(pairs):
            if hasattr(type(callback), "branched"):  # fsspec 2022 has only branch().
                with callback.branched(*pair) as file_callback:
                    transfer_file(*pair, callback=file_callback, **options)
            else:
                callback.branch(*pair, options)
                transfer_file(*pair, **options)

    def get_depth_option(self) -> dict[str, int]:
        return {} if self.maxdepth is None else {"maxdepth": self.maxdepth}

    def is_single_directory(self, source: Any, target: Any) -> bool:
        """That case is left to fsspec, whose versions differ in whether an existing `target` gets a subdirectory."""
        if not all(isinstance(path, str | os.PathLike) for path in (source, target)):
            return False
        is_local_pattern = isinstance(self.source_file_system, LocalFiles) and has_magic(os.fspath(source))
        return not is_local_pattern and self.source_file_system.isdir(source)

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
        source_by_target = {}
        if self.source_file_system is self.target_file_system:
            source_by_target = {path: path for path, _ in pairs}
        for path, target_path in pairs:
            other_path = source_by_target.setdefault(target_path, path)
            if other_path != path and not self.source_file_system.isdir(path):
                raise ValueError(f"the target {target_path} of {path} is also another source or target")
        return list(pairs)

    def _list_descendants(self, root: str, source: Any) -> list[str]:
        file_system, depth = self.source_file_system, self.maxdepth
        if not self.recursive or not file_system.isdir(root):
            return []
        if root not in map(file_system._strip_protocol, list_paths(source)):  # A pattern has matched it.
            depth = depth and depth - 1
            if depth == 0 or file_system.info(root)["islink"]:
                return []
        return sorted(file_system._list_tree(root, depth))

    def _match_sources(self, source: Any, is_paired: bool = False) -> list[str]:
        """Keeps the order and the duplicates of a list."""
        file_system, sources = self.source_file_system, []
        for pattern in list_paths(source):
            matches = file_system._match_pattern(pattern, **self.get_depth_option())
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
        return posixpath.join(path, posixpath.basename(source)) if is_entry else str(path)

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

    def _pair_entries(self, source: Any, target: Any) -> list[tuple[str, str]]:
        file_system, target = self.source_file_system, os.fspath(target)
        sources = self._match_sources(source)
        is_list = not isinstance(source, str | os.PathLike)
        if not is_list and sources == [file_system._strip_protocol(source)]:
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
