# A mapped reader and a writer of a fragmented file blocked each other for 5 s

- **Found by** the client tester (a model).
- **Symptom.** A log's appender and another mount's `mmap` or `sendfile` of it hung for 5 s, four times in 30 s.
- **Cause.** A read of pages held its read lease while it asked for further extents. That request waited behind the writer, whose recall waited for the hold.
- **Fix.** The read releases its hold before it asks the shard. If a writer then outdates it, it is repeated under the write lease.
- **Cost.** Pages that were read so are cached by one mount at a time, until their next recall.
- **Test.** `AReadOfPagesWithManyExtentsDoesNotStallAWriter`.
