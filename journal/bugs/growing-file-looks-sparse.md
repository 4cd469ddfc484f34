# A file that another client appended to looked sparse

- **Found by** a tester (a model).
- **Symptom.** Up to 3% of the `fstat` calls had too few blocks for their size, and `tar --sparse` wrote archives that could not be extracted.
- **Cause.** The reply had the latest announced size, with the block count of older attributes.
- **Fix.** That of [the late announcement](late-announcement-shows-lost-append.md): `stat` gets the size that came with the other attributes.
- **Cost.** None.
- **Test.** `test_the_block_count_covers_each_append_of_another_mount`.
