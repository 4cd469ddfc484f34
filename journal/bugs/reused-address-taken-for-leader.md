# A server of another cluster at a dead leader's address was taken for the leader

- **Found by** the assumptions tester (a model).
- **Symptom.** Mounts failed with `EACCES` for good. If the address was reused before the election ended, no server found the new manager.
- **Cause.** A rejected handshake has the same error codes as a handler's refusal, and `call_leader` took it for the leader's final answer.
- **Fix.** After `kPermissionDenied` or `kUnsupported` it pings the same route. If that fails too, it searches for the leader.
- **Cost.** One ping after each such refusal.
- **Test.** `RejectsForeignClusterListenerAtLeaderAddress`.
