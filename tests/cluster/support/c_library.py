"""The C API of libdcfs through ctypes."""

import ctypes
from ctypes import c_int, c_int64, c_size_t, c_uint64, c_void_p

from harness import LIBRARY


class ReadRequest(ctypes.Structure):
    _fields_ = [
        ("file", c_void_p),
        ("buffer", c_void_p),
        ("length", c_size_t),
        ("offset", c_int64),
        ("user_data", c_uint64),
    ]


class Completion(ctypes.Structure):
    _fields_ = [("user_data", c_uint64), ("result", c_int64)]


def load_library():
    library = ctypes.CDLL(str(LIBRARY))
    library.dcfs_get_error_message.restype = ctypes.c_char_p
    library.dcfs_pread.argtypes = library.dcfs_pwrite.argtypes = [c_void_p, c_void_p, c_size_t, c_int64]
    library.dcfs_read.argtypes = library.dcfs_write.argtypes = [c_void_p, c_void_p, c_size_t]
    library.dcfs_create_read_queue.argtypes = [c_void_p, c_size_t, c_void_p]
    library.dcfs_submit_reads.argtypes = [c_void_p, c_void_p, c_size_t]
    library.dcfs_wait_for_reads.argtypes = [c_void_p, c_void_p, c_size_t, c_size_t, c_int]
    return library


def connect_client(library, config):
    client = c_void_p()
    assert library.dcfs_connect(bytes(config), ctypes.byref(client)) == 0, library.dcfs_get_error_message()
    return client


def open_file(library, client, path, flags):
    file = c_void_p()
    assert library.dcfs_open(client, path, flags, 0o644, ctypes.byref(file)) == 0, library.dcfs_get_error_message()
    return file
