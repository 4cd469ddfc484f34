# A client that was slow and then cut off blocked others beyond its session

- **Found by** the tester of the fixes' histories (a model), by reading.
- **Symptom.** A change that waited for its client's confirmation kept its names for up to 20 s, where a cut-off client may cost others 3 s.
- **Cause.** The wait ended at the request's deadline, which includes two round trips of the last renewal. One renewal across a pause or a failover makes those long.
- **Fix.** A request of a silent session has no current deadline. The exception is a session that was silent before its last renewal too, because a client whose round trips all exceed 3 s could otherwise never confirm a change.
- **Cost.** A client that returns from 3 s of silence may repeat a request once more.
- **Test.** `LateSessionTest.AChangeWithALongDeadlineBlocksOthersOnlyUntilItsSessionIsSilent`.
