# fsync left the writes of other clients in their buffers

- **Found by** the client tester (a model).
- **Symptom.** A worker on one mount wrote its part of a shared file, and a coordinator on another called `fsync` with success. The worker's mount crashed within a second, and its part read as zeros.
- **Cause.** `fsync` flushed only its own client's pipeline, although on Linux it covers the file.
- **Fix.** It then asks the shard to have the other holders of write leases commit, as `stat` does. A read lease, or a write lease on the whole file, shows that there are none.
- **Cost.** On a file with other writers, `fsync` takes one more round trip and waits for their buffers: 3 s for a paused one, which is then fenced. Beside two mounts that streamed to the file on drives of 2 MiB/s, the tester of the client fixes (a model) measured up to 21 s instead of 0.3 s, during which that mount's writes to the file wait too. The fix stays, because the old bug lost data. Nothing was tried against the delay: it is the time that the drives need for the buffered bytes, so only a smaller write-behind would shorten it. `close` is unchanged.
- **Open (U8).** The lost writes of a client that crashed before the `fsync` are not reported. A prototype failed the `fsync` whose wait ended in the revocation of a write lease. Seeds 17 and 19 of the first 20 of
  `fault_simulation` then failed, because a healthy client's call gave `EIO`, which P2 and P3 forbid. That error would also be false whenever the holder had buffered nothing: the shard sees the same messages in both cases, unless the first
  `write` after each commit waits for a log entry. The prototype was dropped.
  A second prototype avoided the loss instead: a mount committed each write before its reply while another mount had the file open. That kept the write if the coordinator had opened the file first,
  but `fsync` still succeeded without the write if it opened the file after the crash, which is the usual order. On a loaded machine, 1,000 writes of 100 bytes beside one reader took 4.9 s instead of 0.9 s, in 1,000 stripes instead of one,
  and 128 of 1 MiB took 1.9 s instead of 0.5 s. It was dropped too. A writer cannot know who will open its file, so only `O_SYNC` or `-o sync` for all writes avoids the loss, and any report of it fails a call that P3 promises to succeed.
  Expected failure: `RemoteSyncTest.ASyncReportsTheWritesThatAnotherClientHasLost`.
- **Test.** `RemoteSyncTest`. The delay: `test_an_fsync_beside_another_mounts_stream_takes_at_most_5_seconds`, an expected failure.
