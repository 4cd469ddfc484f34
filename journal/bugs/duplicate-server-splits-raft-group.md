# A refused duplicate of a server gave a minority a quorum

- **Found by** the core tester (a model), before the release.
- **Symptom.** Two of five servers were cut off, and a process with a copy of a third one's `directory` started beside them. Both sides elected leaders and acknowledged changes.
- **Cause.** Replicas followed any sender's address, and counted the process there as the member, although the manager refused it.
- **Fix.** A replica at another address than its membership's counts toward no election, commit or read, until the manager has accepted the move.
- **Cost.** One or two moved replicas need the other three to be up.
- **The first fix** exempted a group in which most voters had moved, so copies of three servers passed for a move. That now takes `dcfs metadata confirm-addresses`.
- **Tests.** `ADuplicateOfALiveServerGivesAMinorityNoQuorum`, `CopiedServersTest`.
