# An upgrade forgot that a descriptor had shown `RWF_APPEND` (L140)

- **Found by** a tester (a model), from reading.
- **Symptom.** After an upgrade of the mount, an io_uring append with a reused entry again [filled a hole that a reader had seen](ambiguous-append-fills-seen-hole.md).
- **Cause.** That flag of the handle was neither in the upgrade's tables nor in the restart log.
- **Fix.** It has a record in the restart log, which outlasts both. The state's version is unchanged.
- **Test.** `test_a_descriptor_that_has_appended_before_an_upgrade_fills_no_hole_that_was_read`.
