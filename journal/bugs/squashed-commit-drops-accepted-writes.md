# Root's `chown` or `chmod` discarded the accepted writes of a squashed client

- **Found by** a tester (a model).
- **Symptom.** `write` succeeded for about 1 s after the change. Those bytes were then lost, with `EIO`.
- **Cause.** The request for the next write lease was checked before it waited for the change, and the commit after it.
- **Fix.** The check is repeated under the claim. A lease for reading tells the client to ask again before a write. The announcement of a size that is already committed needs no write permission.
- **Cost.** One more read of the inode for each lease of a squashed client.
- **Test.** `test_a_change_of_the_ownership_loses_no_accepted_write`.
