# Shared mappings lost stores without an error

- **Found by** a fault tester (a model).
- **Symptom.** Two processes on different mounts updated disjoint halves of a mapped array, and some elements kept their old values. A
  repeated store was dropped, and a store zeroed another mount's append in the last page.
- **Cause.** Pages were outside the leases. Write-backs were merged byte by byte, which cannot be exact, because the kernel reports dirty
  pages and not stores.
- **Fix.** A page that the kernel could dirty is cached under a write lease, and written back before that ends
  ([kernel-cache.md](../kernel-cache.md#pages)).
- **Cost.** Eight mounts that only read a file mapped read-write take 29 to 36 random samples a second each, instead of over 20,000.
- **Fixed later** [on a full cluster](full-cluster-loses-stores.md).
- **Tests.** `test_counters_in_shared_pages_survive_truncations_appends_and_syncs_on_both_mounts`,
  `test_a_store_of_the_earlier_value_replaces_the_write_of_another_mount`, `test_a_store_keeps_the_append_of_another_mount`.
