# `fallocate` reserves no space

**Found by** a reading of the documents (by a model).

**Symptom.** It succeeded for any length, and a later write to the range could get `ENOSPC`.

**Cause.** Stripes are immutable, so every write needs new space, also in a range that holds data.

**Fix.** Partly open. It now fails with `ENOSPC` if the holes in the range exceed the available space. Nothing was built for a guarantee. It needs a
reservation in the inode that every overwrite draws on and refills, and so a new record and command. Holding the client's credit instead would end with
the descriptor or the mount, and would give other writers `EIO` after 26 s rather than `ENOSPC`. `EOPNOTSUPP` would not help:
`posix_fallocate` then writes zeros, whose overwrite needs space again.

**Cost.** One call to the manager for each `fallocate` that punches no hole.

**Test.** `test_fallocate_refuses_more_than_is_available`, and the expected failure
`test_a_write_to_an_allocated_range_succeeds_in_a_full_cluster`.
