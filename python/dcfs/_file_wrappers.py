"""Finds and flushes the text files, buffers and compressors that write to a file, whoever created them."""

import collections
import contextlib
import gc
import io
import itertools
import sys
from collections.abc import Collection
from typing import Any

# Of CompressedWriter, TextIOWrapper, the buffered files, GzipFile and tar archives, BZ2File and LZMAFile, a member of a
# ZipFile, and ZipFile.
_INNER_FILE_ATTRIBUTES = ("_file", "_compressor", "buffer", "raw", "fileobj", "_fp", "_zipfile", "fp")
# The modules and names of the wrappers that are not derived from IOBase.
_OTHER_WRAPPER_TYPES = (
    ("zipfile", "ZipFile"),
    ("zipfile", "_Tellable"),
    ("tarfile", "TarFile"),
    ("tarfile", "_Stream"),
)
_NATIVE_FILE_BASE: Any = io.IOBase.__base__  # A subclass check against it runs no Python code.


def _find_types(*names: tuple[str, str]) -> tuple[type, ...]:
    """Imports nothing: a module that is not loaded has no instances."""
    candidates = (getattr(sys.modules.get(module), name, None) for module, name in names)
    return tuple(candidate for candidate in candidates if isinstance(candidate, type))


def _list_inner_ids(file: Any) -> list[int]:
    inner_ids = []
    for name in _INNER_FILE_ATTRIBUTES:
        with contextlib.suppress(Exception):  # `file` may be any library's, and detached.
            inner_ids.append(id(getattr(file, name)))
    return inner_ids


def _find_layers(files: Collection[Any]) -> tuple[dict[int, Any], dict[int, list[int]]]:
    """Returns each object that may wrap a file, and the ids of those that wrap it directly. Both are by id."""
    file_types = (_NATIVE_FILE_BASE, *_find_types(*_OTHER_WRAPPER_TYPES))
    open_file_types = _find_types(("fsspec.core", "OpenFile"))
    layers: dict[int, Any] = {id(file): file for file in files}
    outer_ids = collections.defaultdict(list)
    for item in gc.get_objects():
        if issubclass(type(item), file_types):
            layers[id(item)] = item
        elif issubclass(type(item), open_file_types):
            # Only this list has the file of a compressor such as that of the package zstandard.
            for inner, outer in itertools.pairwise(tuple(getattr(item, "fobjects", ()))):
                layers[id(outer)] = outer
                outer_ids[id(inner)].append(id(outer))
    for key, layer in layers.items():
        for inner_id in _list_inner_ids(layer):
            if inner_id in layers:
                outer_ids[inner_id].append(key)
    return layers, outer_ids


def list_with_wrappers(files: Collection[Any]) -> list[Any]:
    """Returns `files` and their wrappers, each before the files that it writes to. Scans the heap."""
    if not files:
        return []
    gc.unfreeze()  # get_objects() omits frozen objects. Freezing again would also keep all current garbage for good.
    layers, outer_ids = _find_layers(files)
    visited_ids, ordered = set(), []

    def add_after_wrappers(key: int) -> None:
        if key not in visited_ids:
            visited_ids.add(key)
            for outer_id in outer_ids[key]:
                add_after_wrappers(outer_id)
            ordered.append(layers[key])

    for file in files:
        add_after_wrappers(id(file))
    return ordered


def write_pending_data(file: Any) -> None:
    """Closes a compressor, whose flush() does not end the stream, and flushes any other file."""
    with contextlib.suppress(ValueError):  # The file is closed or detached.
        if isinstance(file, io.TextIOBase | io.BufferedWriter | io.BufferedRandom | io.RawIOBase):
            file.flush()
        else:
            file.close()
