# A fair mode for the full-server benchmark

## Problem

`dcfs bench full-server` gave 0.5 to 0.7 GB/s on 20 cores. A prototype that removed the relaying peers and the drive files gave 1.3 to 1.4 with the same rebuild code,
on an idle 32-core Zen 3 virtual machine. Their copies run on other cores, but take the same memory bandwidth. On 10 cores, one run each:

| Prototype | CPU-s per rebuilt GB |
| --- | --- |
| The benchmark as it was | 9.8 |
| Without relaying peers | 8.5 |
| And with model drives | 6.8 |

**That is a correction and no gain.** Both modes stay, and every report names its mode.

## Options

| Part | Option | Assessment |
| --- | --- | --- |
| Sources | Change `StripeFetch` to read from the server itself | The prototype. It puts the benchmark into the servers' program. |
| | **A transport that leads rebuild connections back to the server, and rewrites each read's drive and group** | Each peer still has its own connection and handshake. The rewrite parses one small message per read, on the server's cores. |
| Drives | Map the drive files | The prototype. tmpfs has 4 KiB pages unless an administrator changes that. |
| | **A model device on anonymous huge pages** | The servers' program gets `ServerDevices` and `BlockDevice::get_mapped_contents`, and nothing else. |
| Pacing | Delay reads, or throttle the drives | Not built. The link and drive estimators would react, and change the cost that is to be measured. |
| | **Start tasks at fixed intervals** | The server is unaware of it. Each task runs at full speed, so the load is burstier than a limit in the server would make it. |

## What is still not real

- Tasks of 4,000 stripes would need about 280 GiB, since checksums are bound to the stripe id and every rebuilt piece is stored. 256 stripes need 18 GiB.
- The model's 15 us for an operation come from direct reads of a virtual disk. The fair mode runs no io_uring code.
- A popular piece can be in the processor's cache, which after a real transfer it may not be.
- The server's control thread has no Raft replica, and loopback has no network card's work.
