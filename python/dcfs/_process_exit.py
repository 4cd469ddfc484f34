"""Commits the files that are still open when a process ends."""

import atexit
import contextlib
import io
import multiprocessing.util
import os
import sys
import threading
import traceback
import weakref
from typing import IO, Any

from dcfs import _native
from dcfs._file_wrappers import list_with_wrappers, write_pending_data

_FINALIZER_PRIORITY = -1000  # After the application's finalizers.
_FORKING_MODULES = ("multiprocessing.popen_fork", "multiprocessing.forkserver")
_FINISHING_THREAD_NAME = "dcfs-exit"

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


def _list_running_threads() -> list[threading.Thread]:
    excluded = (threading.main_thread(), threading.current_thread())
    threads = [thread for thread in threading.enumerate() if thread.name != _FINISHING_THREAD_NAME]
    return [thread for thread in threads if not thread.daemon and thread not in excluded]


def _finish_worker() -> None:
    while threads := _list_running_threads():
        with contextlib.suppress(RuntimeError):  # The thread is still starting.
            threads[0].join()
    _flush_files()
    _native.disconnect_all()


def _finish_worker_after_main_thread() -> None:
    threading.main_thread().join()
    _finish_worker()


def _start_finishing_thread() -> None:
    """A worker runs its finalizers, then joins its threads, and then calls _exit()."""
    threading.Thread(target=_finish_worker_after_main_thread, name=_FINISHING_THREAD_NAME, daemon=False).start()


def _is_forked_worker() -> bool:
    """get_start_method() cannot tell: it applies to the children of this process, and may have been changed."""
    main_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    frames = traceback.walk_stack(main_frame) if main_frame and multiprocessing.parent_process() else ()
    return any(frame.f_globals.get("__name__") in _FORKING_MODULES for frame, _ in frames)


def _handle_exit() -> None:
    if not _is_forked_worker():
        return  # The process runs its atexit handlers, and ends with exit(), where libdcfs commits.
    # A worker prints its exception after its finalizers, and sys.stderr may be a dcfs file.
    if _list_running_threads() or sys.exception() is not None:
        with contextlib.suppress(RuntimeError):  # The limit of threads has been reached.
            _start_finishing_thread()
            return
    _finish_worker()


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


def _reset_after_fork() -> None:
    _buffered_files.clear()
    _register_finalizer()


# multiprocessing runs its finalizers in the main process too. A starting worker discards those that it already has.
_register_finalizer()
multiprocessing.util.register_after_fork(_register_finalizer, _register_finalizer)
os.register_at_fork(after_in_child=_reset_after_fork)
atexit.register(id, _FinalFlush())
if multiprocessing.util.is_exiting() and _is_forked_worker():  # The finalizers have already run.
    _start_finishing_thread()
