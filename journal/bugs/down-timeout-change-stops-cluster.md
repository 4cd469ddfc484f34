# A change of leader after a change of `membership.down_timeout` stopped writes

- **Found by** the operations tester (a model).
- **Symptom.** At 10 minutes, writes failed after each handover of the manager. After lowering it again, a handover marked every server down.
- **Cause.** Servers slept for a quarter of the timeout between heartbeats, and a new leader needs their heartbeats. A silent server kept the deadline of the old timeout.
- **Fix.** Heartbeats are at most 1 s apart, and a lowered timeout shortens the existing deadlines.
- **Cost.** A timeout above 4 s no longer lowers the rate of heartbeats.
- **Test.** `DownTimeoutTest`.
