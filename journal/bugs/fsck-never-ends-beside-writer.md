# `fsck` never ended while a client kept writing

- **Found by** the history tester (a model), with one mount that replaced two files on drives of 20 MiB/s.
- **Cause.** It listed stripes in ascending order until a page was empty, and new stripes have higher ids. The manager's search for stripes without a piece had the same loop.
- **Fix.** Both use `StripeLister`. At the second page it finds the highest id by bisection, and stops there.
- **Options.** A field in the response would save the search, but changes a message, and would not work with shards of 0.2.0.
- **Cost.** About 50 small calls for each shard with more than one page. Later stripes, including compaction's copies, wait for the next run.
- **Test.** `FileSystemCheckTest.EndsBesideAWriterAndVerifiesEveryEarlierStripe`.
