# Facts that outlast a restore are kept in the drives' superblocks

## Problem

A recovery must know of backups, revocations and evictions that are later than its source. Every `directory` may be lost.

## Options

| Option | Result |
| --- | --- |
| New fields in the manager's state | Not built. They need a feature level, and are rolled back with the manager. |
| Suspend `client.pem` in every restore | Not built. Each restore would stop all mounts, and evictions would still be lost. |
| Commit marks with reserved ids | Not built. Active replicas displace them, and they hold only two numbers. |
| A list of the revoked keys | Not built. 10,000 do not fit, and a truncated list revives keys. |
| **622 bytes in each superblock** | Chosen. They list as many revoked keys as fit. A Bloom filter has all, but also valid ones, so it [only warns](bugs/filter-revokes-valid-keys.md). It needs no feature level, because no command changes. |

The servers copy the credentials from the map, so new drives get them too. The commands also send them, because a revocation has to be durable when it returns.

## Cost

The free bytes of the superblock did not suffice, so it has 101 commit marks instead of 128.
