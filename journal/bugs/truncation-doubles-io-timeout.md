# A truncation gave `EIO` after 50 s in an outage (E111)

- **Found by** the history tester (a model).
- **Symptom.** With a buffered write or a dirty page, `ftruncate` or a punch on a mount waited for two timeouts.
- **Cause.** The kernel first asks for `security.capability`, and ignores the error. Only requests to the shard shared the timeout of a request that had just failed, and the truncation first waits for its file's commit.
- **Fix.** `ShardSession::check_reachable`, which all such waits use, applies the same rule. The tester's script then took 27 s.
  It first compared only the latest timeout, which a tester (a model) defeated with a second caller. The client now keeps those of the last 5 s.
- **Cost.** None.
- **Test.** `OutageTest.ATruncationWithBufferedWritesSharesItsTimeoutWithThePrecedingRequest`.
