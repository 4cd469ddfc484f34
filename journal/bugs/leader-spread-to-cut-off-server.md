# The manager gave a leadership to a server that could not reach a voter

- **Found by** `CutOffSpareTest.ALostReplicaIsReplaced`, with 4 of 16 cluster seeds.
- **Symptom.** A shard lost a replica's redundancy again, seconds after its repair.
- **Cause.** The manager's leader remembered the failed link only in memory. When it moved its own leadership because of that link, its successor did not know it, and spread a shard's leadership to that server.
- **Fix.** Before such a transfer, the manager pings every member through the proposed leader. It remembers no link.
- **Cost.** Four pings for each proposed transfer.
- **Test.** The same test, which now has further seeds.
