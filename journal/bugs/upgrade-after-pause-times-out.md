# An upgrade just after a pause timed out with 15,000 files open for reading (E125)

- **Found by** the tester of the connectors (a model). It was a regression of [the raised sizes](paused-mount-gives-false-end.md).
- **Cause.** The mount lowers those sizes one after another, and an upgrade waits for a moment without a notification.
- **Fix.** An upgrade suspends that work, and the new program repeats it. With 17,000 files, the upgrade took 0.5 s instead of failing after 10 s.
- **Test.** `test_upgrades_with_many_open_files_are_quick`. Without the fix, it fails only on a loaded machine.
