"""Commits the files that are still open when a process ends."""

import atexit
import contextlib
import functools
import io
import multiprocessing.util
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable
from typing import IO, Any, NoReturn

from dcfs import _native
from dcfs._file_wrappers import list_with_wrappers, write_pending_data

_FINALIZER_PRIORITY = sys.maxsize  # The first one, because a KeyboardInterrupt in a finalizer skips the later ones.
_FORKING_MODULES = ("multiprocessing.popen_fork", "multiprocessing.forkserver")

_buffered_files: "weakref.WeakValueDictionary[int, IO[Any] | io.IOBase]" = weakref.WeakValueDictionary()


def flush_at_exit(file: IO[Any] | io.IOBase) -> None:
    """The finalizer of `file` is not enough: it runs neither in a worker nor while a daemon thread refers to it."""
    _buffered_files[id(file)] = file


def _is_open(file: Any) -> bool:
    with contextlib.suppress(ValueError):  # The file is detached.
        return file is not None and not file.closed
    return False


def _flush_files() -> None:
    files = [reference() for reference in _buffered_files.valuerefs()]
    for file in list_with_wrappers(list(filter(_is_open, files))):
        try:
            write_pending_data(file)
        except Exception as error:  # A wrapper of another library must not keep the other files from being committed.
            print(f"dcfs: cannot flush {file!r} at exit: {error}", file=sys.stderr, flush=True)


def _commit_and_exit(exit_process: Callable[[int], NoReturn], status: int) -> NoReturn:
    try:
        try:
            _flush_files()
        finally:
            _native.disconnect_all()
    finally:
        exit_process(status)


def _is_forked_worker() -> bool:
    """get_start_method() cannot tell: it applies to the children of this process, and may have been changed."""
    main_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    frames = traceback.walk_stack(main_frame) if main_frame and multiprocessing.parent_process() else ()
    return any(frame.f_globals.get("__name__") in _FORKING_MODULES for frame, _ in frames)


def _handle_exit() -> None:
    """A forked worker still prints its exception and joins its threads, which can fail. Only os._exit() follows that.

    Any other process runs its atexit handlers, and ends with exit(), where libdcfs commits.
    """
    if _is_forked_worker() and getattr(os._exit, "func", None) is not _commit_and_exit:
        os._exit = functools.partial(_commit_and_exit, os._exit)


class _FinalFlush:
    """atexit releases its handlers after it has called all of them, so __del__() runs after the last one.

    It releases one that was registered by another handler too, without calling it.
    """

    def __del__(self) -> None:
        # The interpreter then ends with SIGINT, not exit(). Otherwise a program that embeds it may go on using libdcfs.
        if isinstance(getattr(sys, "last_value", None), KeyboardInterrupt):
            _native.disconnect_all_after_finalization()
        _flush_files()


def _register_finalizer(*_: object) -> None:
    multiprocessing.util.Finalize(None, _handle_exit, exitpriority=_FINALIZER_PRIORITY)
    if multiprocessing.util.is_exiting():  # The finalizers have already run, here or in the parent before the fork.
        _handle_exit()


def _reset_after_fork() -> None:
    _buffered_files.clear()
    _register_finalizer()


# multiprocessing runs its finalizers in the main process too. A starting worker discards those that it already has.
_register_finalizer()
multiprocessing.util.register_after_fork(_register_finalizer, _register_finalizer)
os.register_at_fork(after_in_child=_reset_after_fork)
atexit.register(id, _FinalFlush())
