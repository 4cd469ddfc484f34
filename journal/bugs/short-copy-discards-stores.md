# A `copy_file_range` whose source had shrunk discarded stores to its target

- **Found by** a tester of an earlier round (a model), by reading. The mount's developer (a model) reproduced it.
- **Symptom.** A counter in a mapping of the target lost increments. It was behind the end of the copy, in the same page.
- **Cause.** After the reply, `__fuse_copy_file_range` discards each page that the copy overlaps, even a dirty one. The mount copies only lengths that end with a page or with the target,
  but the source can have shrunk since the kernel limited the length.
- **Fix.** If the mount allows writable shared mappings and the target continues behind such an end, the copy stops at the page boundary before it. If that leaves nothing, the kernel's fallback copies it.
- **Cost.** One more call for the rest. On a mount that [cannot lower the source's size](user-mount-cannot-open-its-files.md), that fallback pads with zeros, as for any small copy.
- **Variant.** The first fix applied only to a target that had been faulted on, and lost a first store during the copy's commit:
  `test_a_copy_from_a_source_that_shrinks_keeps_the_first_store_behind_its_end`, which failed on 0.2.2.
- **Test.** `test_a_copy_from_a_source_that_has_shrunk_keeps_the_stores_behind_its_end`, which failed in 3 of 3 runs without the fix.
