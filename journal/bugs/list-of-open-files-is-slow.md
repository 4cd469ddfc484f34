# `client list --files` took 20 s for 64,000 files (O29)

- **Found by** a tester (a model).
- **Cause.** For each page of 256 files, the leader collected all of the client's files, and then looked up the paths in turn, with a quorum round for each component.
- **Fix.** It reads only the page, and looks up its paths concurrently. One run then took 0.9 s.
- **Cost.** None.
- **Test.** `test_the_list_of_files_has_all_pages` checks the paging, not the time.
