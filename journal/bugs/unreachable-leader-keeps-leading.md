# A leader that accepted no connections kept leading

- **Found by** the metadata tester and the history tester (models).
- **Symptom.** One inbound firewall rule, or a path that dropped large packets, made every call give `EIO` for as long as it lasted. After 4.5 s of it, the leader fenced healthy clients, and a manager marked every server down.
- **Cause.** A leader judged its quorum by the responses on the connections that it had opened, and took the silence of its callers for their fault.
- **Fix.** Followers ping the leader's address with 2 KiB and report the result in their append responses. A quorum of failures counts as a slow interval, so the leader hands over under the existing back-off. While it lasts, the state machine counts the time like a stall of its own.
- **Cost.** Five pings a second from each follower. The manager's leader still waits 30 ms for each server before it hands over, because a burst of handshakes looks the same.
- **Test.** `ALeaderHandsOverAndCallsKeepTheirBounds`, `ALeaderThatCannotHandOverRevokesNoLease`.
