# The survey of a drive with a group that is too wide never ended (U17)

- **Found by** a developer (a model), from reading the code.
- **Symptom.** The backup had five servers. One of seven later ones returned after the restore, with pieces of stripes of ten. The cluster stayed `degraded`.
- **Cause.** A group needs a member in a different failure domain for each slot.
- **Fix.** The manager asks the shards about such a group, and ignores its pieces if no stripe is in it. It does not if the server has pieces of an unknown shard.
- **Test.** `WideGroupSurveyTest`.
- **Open.** If a shard has stripes in the group, the survey waits for enough servers, and those files give `EIO` until then. A slot without a member would need a new record in the manager's state.
