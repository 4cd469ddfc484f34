# The test of discarding failed now and then

- **Found by** CI, after the test had passed locally.
- **Symptom.** After a file was deleted, a loop device's image did not shrink below 20 MiB within 60 s. It was not known whether live data had been discarded.
- **Cause.** Only wholly free, aligned chunks of 1 MiB were discarded. When rebalancing moved the kept file's pieces in between those of
  the other, each piece of just over 1 MiB held two or three chunks. This showed in 2 of 16 runs: 20.3 and 22.5 MiB stayed allocated for 9.0 and 10.0 MiB
  in use. In all 16, `fsck` was clean and the kept file was intact.
- **Fix.** Discarding was never released, and is taken out with its test. It was the only code that destroyed blocks outside the
  journal's order, and nothing showed what a device does with a discard that outlives a hang or a reset.
- **Cost.** Flash learns of free space only when it is overwritten, as in 0.1.0.
