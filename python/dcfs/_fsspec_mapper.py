"""The key-value view of the fsspec file system."""

from collections.abc import Iterable
from typing import Any

import fsspec


class Mapper(fsspec.FSMap):  # type: ignore[misc]
    """Unlike its base class, takes no key for a pattern, and no other error for a missing key."""

    def __getitem__(self, key: str, default: Any = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    def getitems(self, keys: Iterable[str], on_error: str = "raise") -> dict[str, Any]:
        values = {}
        for key in keys:
            try:
                values[key] = self[key]
            except KeyError as error:
                if on_error == "raise":
                    raise
                if on_error == "return":
                    values[key] = error
        return values

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def delitems(self, keys: Iterable[str]) -> None:
        for key in keys:
            self.fs.rm_file(self._key_to_str(key))

    def clear(self) -> None:
        if self.fs.isdir(self.root):
            self.fs._remove_paths(self.fs.ls(self.root), recursive=True)


def register_mapper(file_system_type: type) -> None:
    """Makes FSMap() return a Mapper for `file_system_type`. fsspec.get_mapper() and pickle construct FSMap directly."""

    def create_mapper(cls: type, root: object = None, fs: object = None, *arguments: object, **options: object) -> Any:
        return object.__new__(Mapper if cls is fsspec.FSMap and isinstance(fs, file_system_type) else cls)

    fsspec.FSMap.__new__ = staticmethod(create_mapper)
