# A leader with a slow processor kept leading

- **Found by** the fault simulation.
- **Symptom.** A server needed 3.5 to 5 ms for each message. Its shard's leader stayed for up to 8 s, and operations exceeded their 5 s.
- **Cause.** A leader that uses over half of a core never counts as slow, because its load would follow the leadership. A slow processor looks the same.
- **Fix.** The endpoint keeps the shortest recent time to send a control request. Above 0.5 ms, processor time does not count as load.
- **Cost.** Two clock reads for each batch of control requests.
- **Test.** `ALeaderThatIsLateBecauseOfItsSlowProcessorHandsOver`.
