# A full cluster restriped slowly if one shard had all files

**Found by** the tester of the storage fixes (a model). Beside two exhausted drives, 54 of 182 stripes still lacked a piece two minutes after a loss.

**Cause.** A full cluster copies 2% of its capacity per second, and each shard got an equal part of that, whatever it held.

**Fix.** Each shard copies 2% of its own files' bytes. The tester's case ends within its two minutes. With eight shards, the simulation takes 77 s instead of 349 s.

**Cost.** None.

**Test.** `ExhaustedDriveTest.OneShardThatHasAllFilesRestripesAtTheRateOfTheCluster`.
