# Records instead of TLS

Costs are CPU-s/GB, over loopback TCP with tmpfs drives, on a Xeon with VAES whose 32 cores had a load average of 50 to 90.

## Problem

Encryption tripled the cost of a rebuild. In the profile, OpenSSL took 20% and its copies 9%, and it made a system call for each 16 KiB.
A rebuilt byte passes the cipher nine times.

## Cipher

| GB/s on one core, input in the cache | AES-128-GCM | AES-128-OCB |
| --- | --- | --- |
| OpenSSL 3.0 | 3.7 | 5.9 |
| libgcrypt 1.10 | 4.7 | **12.1**, and 6.0 to 7.5 from memory |

Intel's ipsec-mb exists only for x86-64, and was not tried. A record of 72 bytes takes 166 ns.

## Format

| Question | Rejected | Chosen |
| --- | --- | --- |
| Record boundaries | A length and at most 16 KiB, as in TLS. The tags inside a payload force a staging buffer on the receiver, which must parse an unauthenticated length. | One record for each part of a frame. A payload is received at its final address and decrypted there, and each size is authenticated before its use. |
| Key updates | A message, which needs a record type and its own states | Both sides count bytes. |
| Connections | Only those for pieces | All. The others then also need no TLS session, and no `epoll_ctl` for each read. |
| Negotiation | The feature level, which a new connection does not know yet | A bit in the hello, which TLS authenticates and earlier releases ignore |

## The link estimator

A frame's send time precedes its encryption, so a busy sender looked like a queue. The header cannot have a later time, because it leaves before the payload is encrypted.
A trailer now has the sender's processing time. Subtracting it would hide real queues, since the link transmits meanwhile, so it only raises the expected delay.

| `bench full-server`, 3 cores, two runs | The server's estimate for loopback, GB/s | Fragments per message |
| --- | --- | --- |
| Trailer of 0 | About 0.7; 0.45 to 1.6 | 0.56; 0.43 |
| **Trailer** | The maximum, in both | 0.02; 0.02 |

## Results

Three alternating runs each. The server is `bench full-server --cores 3 --drives 6 --servers 16 --read-rate 0`, without its device threads.
The cluster has 13 servers and two mounts on 8 cores, and its figures include the mounts, the copies of tmpfs and the handshakes.

| Cost | TLS | Records | Plain text | Roofline with OCB |
| --- | --- | --- | --- | --- |
| Server, rebuild | 16.4, 14.7, 12.6 | 6.3, 7.4, 7.8 | 5.0, 4.5, 3.9 | 4.1, 4.1, 3.7 |
| Cluster, write | 6.1, 6.3, 5.3 | 3.6, 3.1, 3.3 | | |
| Cluster, read | 4.2, 4.2, 3.8 | 2.4, 2.1, 2.2 | | |
| Cluster, first rebuild of 0.3 GB | 24.6, 26.2, 20.6 | 12.9, 16.7, 16.1 | | |
| Cluster, second rebuild | 18.8, 21.7, 19.0 | 12.7, 11.7, 11.3 | | |

The roofline is a program that only encrypts, sends, receives, decrypts, checksums and decodes. The goals were a third of the cost and 1.5 times the roofline.
**Both are missed:** the medians give a half and 1.8 times. The server's profile now has 29% in tmpfs, 14% in the cipher, 13% in sends, 11% in receives and 5% in wake-ups.
Another 16% is user code for requests. In the cluster's profile no function of that has 1%, apart from the allocator, so it needs fewer requests and not faster ones.

The first touch of pool pages took 28% of the cluster's first rebuild, and 11% of the second, because the pool keeps only 128 MiB of free pages. `retain_buffer_memory` and `populate_buffer_memory` exist for that.

## Failed ideas

Commit 867d44e4 has their switches. The second column comes from a program with one sender and one receiver.

| Idea | Alone | In the server |
| --- | --- | --- |
| Splice the ciphertext | A send costs 0.23 to 0.33, against 0.27 to 0.39 for a copy of 64 or 128 KiB. | Sends fell from 14% to 8 or 12%, and the cipher rose from 15% to 20%: it then writes to memory that is not in the cache. |
| Buffers of 66 or 260 KiB instead of 132 | Copies of 512 KiB cost 0.40 to 0.43. | Within the noise |
| Prefetch the cipher's input | 8.9 instead of 7.5 GB/s from memory, and 4% slower from the cache | Not measured: that switch crashes. Projected: 1 to 2%. |
| Receive into a staging buffer, and decrypt into the payload | 0.31 to 0.41, against 0.33 to 0.41 | Not built |

**Wrong guess:** that splicing would gain as much as it does in plain text. It would also need a pool that never holds plain text, because a queued retransmission can still refer to a page after the peer's acknowledgement.

## Encryption by clients

If clients encrypt each stripe with its own key, servers can splice ciphertext, and a destination needs one keyed pass to verify a rebuilt piece.
Commit cce8729f models only that cost: plain-text connections, and a key schedule and one cipher pass for each rebuilt piece. It stores no keys or tags, and its clients do not encrypt.

The server then takes 4.6, 4.5 and 4.1, in the runs of the table above: 40% less than with records, and the same as plain text. It is not enabled, because it changes stored data for good,
a lost key loses its stripe, and existing stripes need the records in any case.
