# An upgrade of a mount left writable pages without credit

- **Found by** a tester (a model), on real processes.
- **Symptom.** A mount with 40 MiB of loaded pages was upgraded in a nearly full cluster, which another client then filled. 0.2 MiB of the later stores survived, and `msync` gave `ENOSPC`.
- **Cause.** The new program asked for [that credit](full-cluster-loses-stores.md) while the manager still counted the old program's, waited, and then ignored the refusal.
- **Fix.** If it does not get the credit at once, it drops the writable pages. The old program's credit, which lasts 25 s, covers their write-backs.
- **Cost.** Those pages are loaded again, also if the manager only takes over 0.5 s to answer.
- **Test.** `test_an_upgrade_that_gets_no_credit_for_its_pages_drops_them`.
