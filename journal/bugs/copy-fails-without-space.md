# `sendfile` could not read a file in a full cluster or volume (E76)

- **Found by** a tester (a model). The first [fix of L25](full-cluster-loses-stores.md) caused the case of the full cluster.
- **Symptom.** While any process on the mount had the file open with `O_RDWR`, `shutil.copyfile` gave `ENOSPC`, or `EDQUOT` for a hole.
- **Cause.** A mapping can store to any cached page without a request, so each read of pages needed credit, and a lease that the quota permits.
- **Fix.** If those are refused, a read still succeeds if it comes through a descriptor without `O_RDWR`, or from a thread in `sendfile`, `splice` or `copy_file_range`.
  No process may have a writable mapping of the file, and the file no write-back so far. A later `mmap` drops the pages. Until a descriptor of a handle is closed, each process with a mapping of it has such a descriptor, so the mount inspects those.
  After a close, or if it cannot tell, the read fails as before. In case an `mmap` or a close races with the inspection, stores are kept, and the pages without credit are limited to 16 MiB and 1 s.
- **Then** a tester (a model) loaded each page through a read-only mapping and stored to it through another, which the first version permitted. That exceeded a quota of 8 MiB by 744 MiB, and nine mounts filled the drives. Hence the two conditions. Inspecting only the openers missed their children.
- **Cost.** Each such read lists the descriptors of all processes.
- **Remains.** A load through a mapping of an `O_RDWR` descriptor sends the same READ as a store. Serving those without credit would let every mount exceed the budget. So would any load beside such a mapping.
- **Tests.** `test_a_file_that_is_open_for_stores_can_be_copied_from_a_full_cluster`, `test_sendfile_reads_a_hole_in_a_full_volume`, `test_no_load_lets_the_mapping_of_a_child_fill_a_hole_in_a_full_volume`.
