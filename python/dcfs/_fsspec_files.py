"""The files and transactions of the fsspec file system."""

from __future__ import annotations

import contextlib
import errno
import io
import os
import posixpath
import re
import stat
import sys
import traceback
import uuid
from typing import IO, Any

from fsspec.core import OpenFile
from fsspec.transaction import Transaction

from dcfs import _native
from dcfs._client import Client
from dcfs._file_wrappers import list_with_wrappers, write_pending_data

_TEMPORARY_NAME = re.compile(r"\.dcfs-transaction-[0-9a-f]{32}\.tmp")
# A symbolic link with one of these errors is replaced like a missing file.
_ABSENCE_ERRORS = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP}


def is_temporary_name(name: str) -> bool:
    return _TEMPORARY_NAME.fullmatch(name) is not None


def _list_calling_open_files() -> list[OpenFile]:
    """Returns each OpenFile that this thread is entering. It adds its compressor after the file system's open()."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return [frame.f_locals["self"] for frame in frames if frame.f_code is OpenFile.__enter__.__code__]


class CompressedWriter(io.BufferedIOBase):
    """Closes `file` after `compressor`. Most compressors leave that to a finalizer, which cannot raise its error."""

    def __init__(self, compressor: IO[bytes], file: IO[bytes]) -> None:
        self._compressor = compressor
        self._file = file

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file if name in ("commit", "discard") else self._compressor, name)

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._compressor.write(data)

    def flush(self) -> None:
        self._compressor.flush()
        self._file.flush()

    def seekable(self) -> bool:
        return self._compressor.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._compressor.seek(offset, whence)

    def tell(self) -> int:
        return self._compressor.tell()

    @property
    def closed(self) -> bool:
        return self._file.closed

    def close(self) -> None:
        """Like __del__(), it uses no global, because the exiting interpreter may have cleared them."""
        try:
            self._compressor.close()
        finally:
            self._file.close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)  # type: ignore[attr-defined]

    def __del__(self, reported_error: type[OSError] = OSError) -> None:
        self._dealloc_warn(self)
        try:
            self.close()
        except reported_error:
            return


class TransactionFile(io.BufferedWriter):
    """Is written under a temporary name, and renamed when its transaction commits."""

    def __init__(self, client: Client, path: str) -> None:
        self._client = client
        self._process_key = _native.get_process_key()
        self._path = path
        self._temporary_path = posixpath.join(posixpath.dirname(path), f".dcfs-transaction-{uuid.uuid4().hex}.tmp")
        self._has_failed = self._is_prepared = self._is_finished = False
        self.outermost_file: IO[Any] | io.IOBase | None = None  # The text file or compressor that writes to this one.
        self._open_files = _list_calling_open_files()  # Keeps them alive for list_with_wrappers().
        self.ignore_current_exception()
        self._target_status = self._check_target()
        mode = 0o666 if self._target_status is None else 0o600
        self._raw = client.open_raw(self._temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        super().__init__(self._raw)

    def _check_target(self) -> os.stat_result | None:
        """Raises the error of opening the target for writing. Returns its status, if it exists."""
        try:
            with self._client.open_raw(self._path, os.O_WRONLY) as target:
                return target.stat()
        except OSError as error:
            if error.errno not in _ABSENCE_ERRORS:
                raise
            return None

    def ignore_current_exception(self) -> None:
        self._ignored_exception = sys.exc_info()[1]

    def close(self) -> None:
        """Fails the file if an OSError is leaving its `with` block, such as a failed read of the source of a copy.

        __exit__() cannot do that: text files, compressors and fsspec.open() call only close().
        """
        if not self.closed and (exception := sys.exc_info()[1]) is not self._ignored_exception:
            self._has_failed |= isinstance(exception, OSError)
        super().close()

    def prepare(self) -> None:
        """Does all of commit() but the rename."""
        if _native.get_process_key() != self._process_key:
            raise ChildProcessError(errno.ECHILD, "a forked child cannot commit a file of its parent", self._path)
        if self._is_prepared or self._is_finished:
            return
        self.ignore_current_exception()
        (self.outermost_file or self).close()
        if self._has_failed or self._raw._native.has_failed_write:
            raise OSError(errno.EIO, "the transaction cannot commit a file that was not written completely", self._path)
        self._client.lstat(self._temporary_path)  # Another client may have removed or renamed its directory.
        if status := self._check_target() or self._target_status:
            self._check_sticky_directory()
            self._copy_attributes(status)
        self._is_prepared = True

    def _check_sticky_directory(self) -> None:
        directory = self._client.stat(posixpath.dirname(self._path))
        if directory.st_mode & stat.S_ISVTX and self._client.exists(self._path):
            permitted_users = (0, directory.st_uid, self._client.lstat(self._path).st_uid)
            if self._client.stat(self._temporary_path).st_uid not in permitted_users:
                raise PermissionError(
                    errno.EPERM, "cannot replace another user's file in a sticky directory", self._path
                )

    def _copy_attributes(self, status: os.stat_result) -> None:
        client, path, mode = self._client, self._temporary_path, status.st_mode & 0o777
        with contextlib.suppress(FileNotFoundError, PermissionError):
            for name in client.listxattr(self._path):
                if name.startswith("user."):
                    client.setxattr(path, name, client.getxattr(self._path, name))
        try:
            client.chown(path, -1, status.st_gid)
        except PermissionError:
            mode &= ~stat.S_IRWXG  # They would apply to another group.
        client.chmod(path, mode)
        with contextlib.suppress(PermissionError):
            client.chown(path, status.st_uid, -1)

    def commit(self) -> None:
        self.prepare()
        if not self._is_finished:
            self._client.rename(self._temporary_path, self._path)
            self._is_finished = True

    def discard(self) -> None:
        if self._is_finished or _native.get_process_key() != self._process_key:
            return
        self._is_finished = True
        with contextlib.suppress(OSError):
            (self.outermost_file or self).close()
        with contextlib.suppress(FileNotFoundError):
            self._client.unlink(self._temporary_path)


def _flush_wrappers(files: list[TransactionFile]) -> None:
    for file in files:
        file.ignore_current_exception()
    for wrapper in list_with_wrappers(files):
        write_pending_data(wrapper)


class FileTransaction(Transaction):  # type: ignore[misc]
    """Renames no file unless all are complete."""

    def start(self) -> None:
        if self.fs._intrans:
            raise RuntimeError("a transaction is already active on this file system, and transactions cannot be nested")
        super().start()
        self._process_key = _native.get_process_key()

    def check_process(self, path: str) -> None:
        """Refuses `path` in a forked child, because the parent would never commit it."""
        if self.fs._intrans and _native.get_process_key() != self._process_key:
            raise ChildProcessError(errno.ECHILD, "a forked child cannot write in the transaction of its parent", path)

    def complete(self, commit: bool = True) -> None:
        files = list(self.files)
        self.files.clear()
        try:
            with contextlib.ExitStack() as stack:
                for file in files:
                    stack.callback(file.discard)
                if commit:
                    _flush_wrappers([file for file in files if isinstance(file, TransactionFile) and not file.closed])
                    for file in files:
                        if isinstance(file, TransactionFile):
                            file.prepare()
                    for file in files:
                        file.commit()
        finally:
            self.fs._intrans = False
