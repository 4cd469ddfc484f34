# A chmod that had succeeded was undone

**Found by** the mount and client testers (models).

**Symptom.** `chmod` succeeded on a file with buffered writes. After a pause or a crash of the client the old mode was back.

**Cause.** The change was buffered like a write, and only writable descriptors learned of its loss. A call by path has none.

**Fix.** No change of attributes is buffered any more. `utimes` had the same fault.

**Cost.** `cp -p` and `tar` wait for each file's commit and for one more log entry per call.

**Test.** `AChangeOfAttributesIsDurableWhenItReturns`, which replaces `ALostAttributeChangeFailsClose`.
