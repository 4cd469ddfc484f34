"""One native client per process, so that objects survive fork()."""

import multiprocessing.util
import os
import threading
import weakref

from dcfs import _native

_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()


class Connection:
    def __init__(self, config_path: bytes) -> None:
        self.config_path = config_path
        self._client: _native.Client | None = None
        self._is_closed = False
        self._lock = threading.Lock()
        _connections.add(self)

    def get_client(self) -> _native.Client:
        """Connects on the first call in each process."""
        if (client := self._client) is not None:
            return client
        with self._lock:
            if self._is_closed:
                raise ValueError("the client is closed")
            if self._client is None:
                self._client = _native.Client(self.config_path)
                # Workers of multiprocessing end with _exit(). Other clients would wait for their leases to expire.
                if multiprocessing.parent_process() is not None:
                    multiprocessing.util.Finalize(self, self._client.close, exitpriority=-100)
            return self._client

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            client, self._client = self._client, None
        if client is not None:
            client.close()

    def reset_after_fork(self) -> None:
        self._client = None
        self._lock = threading.Lock()


def _reset_connections() -> None:
    for connection in _connections:
        connection.reset_after_fork()


os.register_at_fork(after_in_child=_reset_connections)
