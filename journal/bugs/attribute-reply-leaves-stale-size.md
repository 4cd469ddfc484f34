# An extension returned before another mount's kernel had the size (U3)

- **Found by** a rare failure of `test_an_attribute_change_that_returns_late_discards_no_store`, which a tester (a model) explained.
- **Symptom.** After `ftruncate` had returned on one mount, an access to the new page raised `SIGBUS` on another.
- **Cause.** That mount had learned the size before its announcement, and put it in the reply to a `utime`. `CachedSizes` counted the size as applied while the thread still waited for a processor, so the announcement raised nothing.
- **Fix.** The mount raises the size before each reply to SETATTR. Such a reply then never makes the kernel zero the pages after the old size either.
- **Cost.** One notification for each extending `ftruncate` of an open file.
- **Test.** `test_an_extension_is_visible_beside_attribute_changes_that_return_late`.
