# A long libdcfs append blocked other clients, and then showed them its first part

**Found by:** the tester of the client fixes (a model).

**Symptom:** Another client's `stat` waited 58 s for one append of 512 MiB on drives of 3 MiB/s. After the first fix, which inserted it in parts of
16 MiB, other clients could read those parts before the call had ended, and a crash kept them.

**Cause:** The append took the lease first, so it had to either delay others or commit in parts.

**Fix:** Its stripes need no file offset. They are stored first, without a lease. The append then takes the lease and its offset, and one commit adds all of it.

**Cost:** Such an append returns only when it is durable. Its stripes are not aligned with the file's blocks. An append of over 32,768 stripes gives `EFBIG`,
because a log entry is limited. If the shard closes the ranges of its stripe ids, after 20 s without progress, it is [stored again](long-append-stored-again-under-lease.md).

**Tests:** `WholeAppendTest`. Its two earlier cases asserted a partial size, and that a cancelled call appends everything. The new ones assert
that no part is ever visible, with a limit of 5 s instead of 20 s, and that a cancelled, failed or crashed call appends nothing.
