"""Commits the files that are still open when a process ends."""

import contextlib
import io
import multiprocessing.util
import os
import sys
import threading
import weakref
from typing import IO, Any

from dcfs import _native

_FINALIZER_PRIORITY = -1000  # After the application's finalizers.

_buffered_files: "weakref.WeakValueDictionary[int, IO[Any] | io.IOBase]" = weakref.WeakValueDictionary()


def flush_at_exit(file: IO[Any] | io.IOBase) -> None:
    """The finalizer of `file` is not enough: it runs neither in a worker nor while a daemon thread refers to it."""
    _buffered_files[id(file)] = file


def _flush_files() -> None:
    for reference in _buffered_files.valuerefs():
        try:
            with contextlib.suppress(ValueError):  # The file is closed or detached.
                if (file := reference()) is not None:
                    file.flush()
        except OSError as error:
            print(f"dcfs: cannot flush {file!r} at exit: {error}", file=sys.stderr, flush=True)


def _list_running_threads() -> list[threading.Thread]:
    excluded = (threading.main_thread(), threading.current_thread())
    return [thread for thread in threading.enumerate() if not thread.daemon and thread not in excluded]


def _finish_worker() -> None:
    while threads := _list_running_threads():
        with contextlib.suppress(RuntimeError):  # The thread is still starting.
            threads[0].join()
    _flush_files()
    _native.disconnect_all()


def _handle_exit() -> None:
    is_worker = multiprocessing.parent_process() is not None
    if not is_worker or multiprocessing.get_start_method(allow_none=True) not in ("fork", "forkserver"):
        _flush_files()  # The process ends with exit(), where libdcfs commits.
    elif _list_running_threads():
        # A worker runs its finalizers, then joins its threads, and then calls _exit().
        threading.Thread(target=_finish_worker, daemon=False).start()
    else:
        _finish_worker()


def _register_finalizer(*_: object) -> None:
    multiprocessing.util.Finalize(None, _handle_exit, exitpriority=_FINALIZER_PRIORITY)


def _reset_after_fork() -> None:
    _buffered_files.clear()
    _register_finalizer()


# multiprocessing runs its finalizers in the main process too. A starting worker discards those that it already has.
_register_finalizer()
multiprocessing.util.register_after_fork(_register_finalizer, _register_finalizer)
os.register_at_fork(after_in_child=_reset_after_fork)
