# A client hedges its calls instead of replacing its relay

## Problem

A client replaced its relay when a probe failed, and aborted its calls. A probe is not the work: a relay could pass it and forward nothing, or fail it and be healthy. Both cost healthy clients their locks.

## Options

| Option | Verdict |
| --- | --- |
| Make the probe stricter | Rejected. Each new fault, such as a path that drops large packets, needs another rule, and a wrong verdict still aborts a renewal. |
| Also call the leader directly when a call is late | Rejected as the first step. Every failover would send all clients to the five replicas, which relays exist to prevent. It remains the last step. |
| Also send the call through other relays, and keep the first that answers | Chosen. The verdict comes from the real call, a wrong suspicion costs only a duplicate, and the new connections are spread over all servers. |

Calls to leaders were idempotent already, and the servers are unchanged, so it works at feature level 4 and with servers of 0.4.0.

## Cost

A failover of over 1 s makes each client open two more connections, and up to four in a longer outage, in which each renewal is sent five times. A client whose renewals
take over 250 ms repeats one of them through two other servers every 10 s. That was not measured with thousands of clients.
