# File capabilities survived a write

- **Found by** the mount tester (a model).
- **Symptom.** A user overwrote a file that had `security.capability`, and the attribute stayed. Through libdcfs it also survived truncations and `chown`.
- **Cause.** The kernel's direct write path does not remove privileges, and dcfs emulated that only for the set-id bits.
- **Fix.** `SetAttributes` has `clear_capabilities`. The leader sets it on every change of the contents, and the client on a change of owner and
  before the first write under a lease whose grant reports the attribute. Setting the attribute recalls the write leases. Old log entries lack
  the field, so they apply as before.
- **Cost.** One read of the store for each write lease on a file that has extended attributes.
- **Test.** `test_a_change_of_the_contents_or_the_owner_removes_the_capabilities`.
