# Long round trips marked live servers down

- **Found by** the fault simulation, on saturated links.
- **Symptom.** With a round trip of 600 ms, nine of twelve servers went `down`. With 2 s, every Raft group lost its leader, and calls gave `EIO`.
- **Cause.** Callers used the interval after which they try again as the timeout of the call, so a steady stream of late answers looked like silence.

| From a round trip of | What was lost | Fix |
| --- | --- | --- |
| 0.5 s, since the leader also confirms its term | The reply to a heartbeat. The manager took that for a one-way partition. | The call stays open for 10 s, without retries, while the next heartbeats go out. |
| 0.6 s | Every call to a leader, because a relayed and a direct answer kept replacing each other's route | A relay does not replace a route that has answered meanwhile. |
| 0.7 s | Every election, because the candidate started the next before the votes arrived | Its timeout includes 1 to 4 measured round trips, and a new leader waits one more for its first responses. |
| 2 s | The responses to a Raft leader's heartbeats | They count for 5 s, like those to appends. Ticks still detect silence after 0.8 s. |
| 2 s | The pings between servers, which then reported healthy peers as unreachable | A late answer resets the count of failures. |
| Between 3 and 4 s | The polls for the map | Their timeout includes two measured round trips while all answers are late. |

- **Wrong guesses.** The first fix alone changed nothing at 600 ms, because of the second cause. A test with equal delays everywhere passed at 1.2 s without any fix:
  followers then report the leader as unreachable, and it marks nobody down. Only a fast manager with congested servers showed the fourth cause.
- **Not built.** Heartbeats at the full rate while replies are late. They would double the load on an overloaded manager.
- **Still open.** A vote request times out after 2 s, so a group that loses its leader on slower links elects none until they recover. A delay that jumps by 0.8 s at once is silence.
  While all of the manager's replicas are congested, a crashed server stays `up`. With 2 s between all servers, a write waited without an error until the links recovered. Client reads are not paced.
- **Not reproduced.** `EIO` under a starved leader of the manager: neither with one simulated turn in 60 to 400 ms for 40 s, nor, after the fixes, with a real process stopped for 30 s.
- **Test.** `CongestedNetworkTest` and `CongestedElectionTest`, which add delay and do not fill a queue.
