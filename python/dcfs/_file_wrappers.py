"""Finds and flushes the text files, buffers and compressors that write to a file, whoever created them."""

import contextlib
import gc
import io
import sys
from collections.abc import Collection
from typing import Any

# Of CompressedWriter, TextIOWrapper, the buffered files, GzipFile and tar archives, BZ2File and LZMAFile, a member of a
# ZipFile, and ZipFile.
_INNER_FILE_ATTRIBUTES = ("_file", "buffer", "raw", "fileobj", "_fp", "_zipfile", "fp")
# The modules and names of the wrappers that are not derived from IOBase.
_OTHER_WRAPPER_TYPES = (("zipfile", "ZipFile"), ("tarfile", "TarFile"), ("tarfile", "_Stream"))
_NATIVE_FILE_BASE: Any = io.IOBase.__base__  # A subclass check against it runs no Python code.


def _find_types(*names: tuple[str, str]) -> tuple[type, ...]:
    """Imports nothing: a module that is not loaded has no instances."""
    candidates = (getattr(sys.modules.get(module), name, None) for module, name in names)
    return tuple(candidate for candidate in candidates if isinstance(candidate, type))


def _get_inner_file(file: Any, file_types: tuple[type, ...]) -> Any:
    with contextlib.suppress(Exception):
        if not issubclass(type(file), file_types):
            # An OpenFile of fsspec. Only it can tell the file of a compressor such as that of the package zstandard.
            return file.fobjects[0] if file.compression is not None else None
    for name in _INNER_FILE_ATTRIBUTES:
        with contextlib.suppress(Exception):  # `file` may be any library's, and detached.
            if isinstance(inner_file := getattr(file, name), file_types):
                return inner_file
    return None


def _list_layer_ids(file: Any, file_types: tuple[type, ...]) -> list[int]:
    layers = {}
    while file is not None and id(file) not in layers:
        layers[id(file)] = file
        file = _get_inner_file(file, file_types)
    return list(layers)


def list_with_wrappers(files: Collection[Any]) -> list[Any]:
    """Returns `files` and their wrappers, each before the file that it writes to. Scans the heap."""
    if not files:
        return []
    gc.unfreeze()  # get_objects() omits frozen objects. Freezing again would also keep all current garbage for good.
    file_ids = set(map(id, files))
    file_types = (_NATIVE_FILE_BASE, *_find_types(*_OTHER_WRAPPER_TYPES))
    wrapper_types = (*file_types, *_find_types(("fsspec.core", "OpenFile")))
    candidates = {id(item): item for item in (*files, *gc.get_objects()) if issubclass(type(item), wrapper_types)}
    layer_ids = {key: _list_layer_ids(candidate, file_types) for key, candidate in candidates.items()}
    keys = [key for key in candidates if not file_ids.isdisjoint(layer_ids[key])]
    return [candidates[key] for key in sorted(keys, key=lambda key: -len(layer_ids[key]))]


def write_pending_data(file: Any) -> None:
    """Closes a compressor, whose flush() does not end the stream, and flushes any other file."""
    with contextlib.suppress(ValueError):  # The file is closed or detached.
        if isinstance(file, io.TextIOBase | io.BufferedWriter | io.BufferedRandom | io.RawIOBase):
            file.flush()
        else:
            file.close()
