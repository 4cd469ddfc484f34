# Stalls and syncs of a store blocked every Raft group of the server

- **Found by** a reviewer of the code (a model).
- **Symptom.** Found by reading: one slow sync or write stall would delay all replicas of its server.
- **Cause.** RocksDB's write stalls, and syncs that had been fast so far, ran on the event loop.
- **Fix.** Write stalls are off, and every sync runs on a worker ([store-faults.md](../store-faults.md#stalls)).
- **Cost.** The gain of syncs under 100 µs on the event loop.
- **Reads** that miss the cache are [prefetched](../store-prefetch.md).
- **Test.** None stalls a real store.
