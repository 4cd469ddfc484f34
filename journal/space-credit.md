# ENOSPC with a third of the cluster free

## Problem

Sixteen mounts wrote at full speed, unmounted, and were replaced by new ones. On 24 servers of 400 MiB, with 88 MiB per mount and
round, the third and fourth rounds failed with `ENOSPC` while `df` showed 66% used. Each departed client left up to 1/64 of the cluster
reserved for 30 s, and a client turned any 4 s without credit into `ENOSPC`, without knowing why it had none.

## Options

| Option | Result |
| --- | --- |
| Return credit on unmount | In use, but crashed clients need more. |
| Let all credit of a silent client lapse in 3 s | Not built. A paused client's buffered writes could then meet a full cluster. |
| Cap all spare credit at 2% of the cluster, and do not count it | Not built. On a small, fast cluster that is 50 ms of writing, so each election would stall writers. |
| **Spare credit lapses in 3 s, and that of buffered writes in 25 s. The manager alone ends a wait.** | In use. The same run fails only in its fifth round, with 318 KiB available. |

The parts were not timed separately. `DepartedClientsTest` covers clients that exit and clients that crash.

No record has a shard's dead bytes, and adding one is a format change. So a blocked write has the shards skip their quiet period, and
waits while their compaction queues are not empty. A cluster that is simply full still refuses in one second.

A full cluster stays `healthy`, because `health` is defined as redundancy and programs wait for it. Its explanation says `full`.

## Uneven fill

The simulation's "full cluster" fault then lost buffered writes in 2 of 20 seeds on six servers (1500 and 1509). After a rebuild
into the reserve, three of four live drives were more than 4 points above the mean, and so took no writes, with a fifth of each still
free. The limit now also follows the fill of the emptiest domains that one stripe needs. Both seeds pass.
