# A rehearsal on the cluster's own drives lifted the revocation of `client.pem` (L114)

- **Found by** a tester (a model), from reading the code. It was shown only on the marks, not with a restore.
- **Symptom.** `credential extend shared-client` in the rehearsal replaced the revocation in the drives' marks, so a later real restore would enable the key.
- **Cause.** A copy inherits the marks of its original, and a drive cannot tell whether it is a copy.
- **Fix.** A rehearsal stores no extension of `client.pem`.
- **Cost.** A restore within a rehearsal disables it again. The revocations of a rehearsal on those drives still apply to a real restore, as its deletions do.
- **Test.** `OmitAnExtensionOfTheSharedClientInARehearsal`.
