# Root squash refused a punch in a write-only file

- **Found by** a tester (a model), on real processes.
- **Symptom.** `EACCES` for root's file with mode 0622. Two other fixes had caused this together, and no release had it.
- **Cause.** A punch takes a lease for reading, for which the shard demanded the read bit.
- **Fix.** The write bit suffices too. The extents still need the read bit.
- **Tests.** `test_squashed_root_can_punch_a_file_that_it_may_only_write`.
