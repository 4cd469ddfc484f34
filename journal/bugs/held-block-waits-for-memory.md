# Unaligned asynchronous writes and a remote reader deadlocked a mount

- **Found by** the tester of the mount's fixes (a model).
- **Symptom.** With `memory_limit = '64MiB'`, 40 unaligned `io_submit` writes and a reader on another mount made no progress for 25 s. The mount then lost its leases and writes.
- **Cause.** The part that completes a held block waited for memory. That belonged to writes which waited for a lease, whose recall waited for the hold.
- **Fix.** Such a part reserves its space, completes the block beyond the memory limit, releases the hold, and only then waits for the memory of its rest.
- **Cost.** Under 4 KiB above the limit for each such call.
- **Appends.** The same tester showed it with a large `O_APPEND` write too. Its later parts now take their memory at once, and pacing bounds it: one part for each call.
- **Appends that cannot be inspected** are not paced. Their next part waits outside the queue, and only while sealed data is draining. That bounds it by one part too.
- **Open.** By reading: while 32 MiB wait for memory, the mount reads no request, so the next part may not arrive before the hold ends. Nothing was tried, because reading on
  would take 1 MiB for each waiting thread.
- **Tests.** `AHeldBlockIsCompletedWhileAWriteThatWaitsForItHasAllMemory`, `AnAppendContinuesWhileAWriteThatWaitsForItNeedsAllMemory`,
  `AnUninspectedAppendContinuesWhileAWriteThatWaitsForItNeedsAllMemory`.
