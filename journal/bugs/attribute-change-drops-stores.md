# An attribute change discarded stores to a mapping

- **Found by** the client tester (a model).
- **Symptom.** While one process called `utimes` or `link` on a busy processor and another mount extended the file, 13 to 23 of about 80 stores were lost, although `msync` succeeded.
- **Cause.** The kernel applies the size in those replies without a version check, when the caller next runs, and discards the pages beyond it.
- **Fix.** After such a reply the mount raises the size, and so serves a page beyond it, only once the thread's state shows that it has run.
- **Cost.** Another client's extension can wait for that thread to get a processor.
- **Test.** `test_an_attribute_change_that_returns_late_discards_no_store`.
