# ThreadSanitizer reported a false race inside RocksDB

- **Found by** a full run of CI on a loaded machine, once.
- **Symptom.** A server opened two stores on different worker threads. One thread's `memcmp` in a string map raced with the other's earlier `memcpy`. Both calls came from `librocksdb.so`.
- **Cause.** By the library's disassembly, the write is beside `GetRocksVersionAsString`, where the static map of build properties is filled. Debian's RocksDB is not
  instrumented, so ThreadSanitizer misses the inline check of that variable's guard, which orders the two accesses. The same holds for all of the library's atomic operations.
- **Fix.** The `tsan` build suppresses races that have a frame in that library.
- **Tried instead.** Filling the map before the threads start, with no suppression: under load, 3 of 12 smoke tests then had other false reports. A compaction frees a table or a version
  that a finished read had used, which RocksDB's atomic reference counts order. Those reports pass through our file wrappers, so `called_from_lib`, which covers only the library's own calls, would leave them.
- **Cost.** A race in dcfs code that RocksDB calls is no longer reported. Building RocksDB with the sanitizer would restore that, and was not tried.
- **Test.** None fails every time without the fix.
