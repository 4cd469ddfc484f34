"""Finds and flushes the text files, buffers and compressors that write to a file, whoever created them."""

import contextlib
import gc
import io
from collections.abc import Collection
from typing import Any

# Of CompressedWriter, TextIOWrapper, the buffered files, GzipFile, and BZ2File and LZMAFile.
_INNER_FILE_ATTRIBUTES = ("_file", "buffer", "raw", "fileobj", "_fp")
_NATIVE_FILE_BASE: Any = io.IOBase.__base__  # A subclass check against it runs no Python code.


def _get_inner_file(file: Any) -> Any:
    for name in _INNER_FILE_ATTRIBUTES:
        with contextlib.suppress(Exception):  # `file` may be any library's, and detached.
            if isinstance(inner_file := getattr(file, name), _NATIVE_FILE_BASE):
                return inner_file
    return None


def _list_layer_ids(file: Any) -> list[int]:
    layers = {}
    while file is not None and id(file) not in layers:
        layers[id(file)] = file
        file = _get_inner_file(file)
    return list(layers)


def list_with_wrappers(files: Collection[Any]) -> list[Any]:
    """Returns `files` and their wrappers, each before the file that it writes to. Scans the heap."""
    if not files:
        return []
    gc.unfreeze()  # get_objects() omits frozen objects. Freezing again would also keep all current garbage for good.
    file_ids = set(map(id, files))
    candidates = {id(item): item for item in (*files, *gc.get_objects()) if issubclass(type(item), _NATIVE_FILE_BASE)}
    layer_ids = {key: _list_layer_ids(candidate) for key, candidate in candidates.items()}
    keys = [key for key in candidates if not file_ids.isdisjoint(layer_ids[key])]
    return [candidates[key] for key in sorted(keys, key=lambda key: -len(layer_ids[key]))]


def write_pending_data(file: Any) -> None:
    """Closes a compressor, whose flush() does not end the stream, and flushes any other file."""
    with contextlib.suppress(ValueError):  # The file is closed or detached.
        if isinstance(file, io.TextIOBase | io.BufferedWriter | io.BufferedRandom | io.RawIOBase):
            file.flush()
        else:
            file.close()
