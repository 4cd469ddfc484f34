# A refused credential gave `EIO` after a change of the leader (E112)

- **Found by** a tester (a model).
- **Symptom.** After a recovery had suspended a team credential, the calls of its mount failed after 25 s with `EIO`, and not with `EACCES`.
- **Cause.** The leader that the client knew was lost. The other servers refused its requests for the map and for the new leader, and the search took that for silence.
- **Fix.** If no replica answers a search, and a server of this cluster has refused the credential, the calls go to that server and return its error. This covers revoked and expired credentials too.
- **Test.** `RefusedClientTest`.
