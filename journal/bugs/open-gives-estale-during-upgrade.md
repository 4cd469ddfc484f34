# `open` of a replaced name gave `ESTALE` during an upgrade (E95)

- **Found by** the history tester (a model).
- **Symptom.** `dcfs mount --upgrade` waited for a slow `close` while another mount kept replacing a file by `rename`. 2 of 658 opens failed.
- **Cause.** The gate released deferred requests in batches up to 640 ms apart, so an `OPEN` came one batch after its `LOOKUP`, which keeps the inode for 100 ms. The kernel's one repetition met the same delay.
- **Fix.** From the start of an upgrade, up to four requests that can follow a `LOOKUP` in its call pass the gate. The change of the program can still split a call, but only once.
- **Cost.** Each batch can run four more requests for each thread.
- **Test.** `RequestGateTest`. The tester's script then had no failure in 3,816 opens.
