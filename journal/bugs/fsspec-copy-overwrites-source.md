# A copy in fsspec overwrote one of its sources

- **Found by** a tester (a model), on real processes.
- **Symptom.** `copy("/data/images/", "/data", recursive=True)` replaced `images/labels` with `images/images/labels` before copying it. A target that was a link to another source did the same.
- **Cause.** The copy of a single directory skipped the check of the pairs, and that check compared entries, although a copy follows links.
- **Fix.** Every copy is checked, and an existing file is identified by its inode.
- **Cost.** One more `stat` for each source and target, and a second listing of a single directory.
- **Tests.** `test_a_copy_of_a_directory_into_its_parent_overwrites_no_source`, `test_a_copy_overwrites_no_source_through_a_link`.
