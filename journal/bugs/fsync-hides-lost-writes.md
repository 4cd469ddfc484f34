# fsync and read hid lost writes

**Found by** the mount, client and recovery testers (models).

**Symptom.** After a client was fenced, `fsync` succeeded on another descriptor of the file, and reads returned the old data. After a
restore, the writer's own `fsync` succeeded over zeros.

**Cause.** A loss failed only the writes and syncs of the handles that had written. Writes that were committed in the background counted as safe.

**Fix.** A loss fails all I/O on every open handle. It stays recorded by inode until an application has seen it, and fails one `fsync` of each
later handle. A recovery stores each inode's version in `recovered_version`. In a new generation, the client compares that with the version of
its last change before it uses the file. An append that fails with its data buffered fails its handle, so that it is not repeated.

**Cost.** `fsync` needs a valid session even if everything was committed in the background, so it can fail in an outage that lost nothing.
A mapping of a file that has lost writes raises `SIGBUS` instead of showing the old bytes.

**Tests.** `LossTest`. `FencingFailsTheHandlesThatWereOpenAndNoLaterOne` replaces `FencingFailsExactlyTheHandlesThatLostWrites`, which
required the wrong behaviour.
