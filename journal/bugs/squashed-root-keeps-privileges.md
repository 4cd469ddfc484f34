# Squashed root kept some privileges

- **Found by** a tester (a model).
- **Symptom.** Its writes kept set-id bits. It read `trusted.` and removed `security.` attributes, linked any file, and passed private directories that their owner had just used.
- **Cause.** The kernel sees root's capabilities. The mount left these checks to it, and did not squash writes.
- **Fix.** The mount makes these checks, and grants no entry timeout in a directory that user 65534 may not search. The shard refuses the attributes too.
- **Cost.** On a squashed mount, each walk through such a directory sends a `LOOKUP`, and the `chmod` that makes it private waits for its timeouts.
- **Test.** `test_a_write_clears_the_set_user_id_bit`, `test_protected_attributes_and_links_need_privileges`, `test_the_walks_of_a_user_do_not_open_its_directory_to_root`.
- **Later.** [`access`, `chdir` and the timeouts](squashed-root-passes-access.md).
