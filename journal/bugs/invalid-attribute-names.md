# Invalid attribute names were accepted

- **Found by** the client-leads tester (a model).
- **Symptom.** `setxattr` stored "foo.bar" and "user.", for which Linux gives `EOPNOTSUPP` and `EINVAL`.
- **Cause.** The mount refused only the "system." namespace, and libdcfs checked only the prefix.
- **Fix.** A new name needs a known namespace and a suffix. A mount still reads and removes the names that are stored already.
- **Test.** `test_an_attribute_name_needs_a_known_namespace_and_a_suffix`, which fails without the fix.
