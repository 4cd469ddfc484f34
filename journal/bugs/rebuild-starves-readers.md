# A rebuild starved readers on real links, disks and processors

- **Found by** a fault tester (a model).
- **Symptom.** The readers' p99 rose 6 to 132 times. One read took 9 s, and a live server was declared down.
- **Cause.** Traffic was scheduled only under dcfs's own throttles. Any other bottleneck filled its queue with rebuild data.
- **Fix.** The rebuild is paced by the measured [links](../network-pacing.md), [disks](../drive-isolation.md#caps) and
  [processors](../processor-scheduling.md).
- **Cost.** A rebuild is slower while clients read.
- **Still open.** The p99 ratio is 1.52 to 1.60 on limited links and 3.2 on 1,000 servers, against a goal of 1.5.
- **Tests.** `LinkPacingTest`, `IoScheduler.StaysBelowAnUnknownCapThatAllowsBursts`,
  `BackgroundLimiter.ACappedThreadUsesMostOfItsQuotaAndIsRarelyStopped`.
