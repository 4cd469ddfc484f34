# Three wrong statements of `dcfs status` around outages

**Found by** a tester (a model), on 13 throttled servers. The tests are in `StatusTextTest`.

| Statement | Cause | Fix |
| --- | --- | --- |
| Delete the files, for a second after their servers had returned | No needed server was down any more, but the count came from the last task | It says to wait until a task and a search have followed the return |
| A rebuild time that included unavailable stripes | It divided all lost bytes by the rate | Only stripes with enough pieces and a destination count |
| "Everything is readable", when 5 of 13 servers had restarted | A new leader takes silent servers for `up` until their timeout | It makes no such claim while reports are missing |
