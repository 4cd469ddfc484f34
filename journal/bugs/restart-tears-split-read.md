# A mount's restart tore the block at which a read was split

**Symptom:** A mount crashed between two requests of one large `read`, and another client overwrote the file. The split block had parts of both versions.

**Cause:** The rest of that block was only in the crashed process, and the successor took the second request for a new call.

**Fix:** Before it answers the first request, the mount puts the returned bytes of that block into the restart log. The successor reads the whole block,
and fails the second request unless those bytes are unchanged. The kernel then returns a short count.

**Rejected:** Failing each first unaligned read after a restart gives false errors. A checksum instead of the bytes can miss a change.

**Cost:** A copy of under 4 KiB for each request that may continue inside a block. Not measured. If an uninspected call had just ended at the crash, the thread's next
read at that offset gets `EIO` once, provided that another client has changed the preceding bytes of the block.

**Test:** `test_a_split_read_returns_no_torn_block_across_a_restart`, which failed for all three call shapes.
