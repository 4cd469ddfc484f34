"""One native client per process, so that objects survive fork()."""

import errno
import os
import threading
import weakref

from dcfs import _native

_IDENTITY_FIELDS = (b"Umask:", b"Uid:", b"Gid:", b"Groups:")
_ABSENCE_ERRORS = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.EISDIR}

_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()
_shared_connections: "weakref.WeakValueDictionary[object, Connection]" = weakref.WeakValueDictionary()
_sharing_lock = threading.RLock()


class Connection:
    """Disconnects when the last Client or File that refers to it is closed."""

    def __init__(self, config_path: bytes) -> None:
        self.config_path = config_path
        self._client: _native.Client | None = None
        self._is_inherited = False
        self._lock = threading.RLock()  # Reentrant for signal handlers.
        _connections.add(self)

    def get_client(self) -> _native.Client:
        """Connects on the first call in each process."""
        if (client := self._client) is not None:
            return client
        with self._lock:
            if self._client is None:
                self._client = self._connect()
            return self._client

    def _connect(self) -> _native.Client:
        """A forked child connects inside any call, which must not take a missing local file for its own path."""
        try:
            return _native.Client(self.config_path)
        except OSError as error:
            if not self._is_inherited or error.errno not in _ABSENCE_ERRORS:
                raise
            raise OSError(errno.ENOTCONN, f"cannot connect after fork(): {error.strerror}") from error

    def reset_after_fork(self) -> None:
        self._is_inherited |= self._client is not None
        self._client = None
        self._lock = threading.RLock()


def get_shared_connection(config_path: bytes) -> Connection:
    """Returns one connection for all callers with the same configuration, user, groups and umask."""
    with open(config_path, "rb") as config, open("/proc/thread-self/status", "rb") as status:
        key = (config_path, config.read(), *(line for line in status if line.startswith(_IDENTITY_FIELDS)))
    with _sharing_lock:
        return _shared_connections.setdefault(key, Connection(config_path))


def _reset_connections() -> None:
    global _sharing_lock
    _sharing_lock = threading.RLock()
    _shared_connections.clear()
    for connection in _connections:
        connection.reset_after_fork()


os.register_at_fork(after_in_child=_reset_connections)
