# Where the metrics and the status page are served

**Problem.** Operators need one view of health, rebuild progress and reader latency. Health is known only to the manager's leader,
which moves. Reader latency is known only to clients, and 2,000 of them come and go, many as library users inside a training job.

| Option | Verdict |
| --- | --- |
| An HTTP port on every server | Rejected without building it. Cluster-wide series would either exist 240 times or move between targets with the leader. The page would die with the server that the operator is looking at. Every server would carry HTTP threads and an unauthenticated port. |
| An HTTP port on every client | Rejected. A library cannot pick a port, and the page could not show the sum. |
| Servers measure their own read latency | Rejected. It misses what matters in a failure: timeouts, hedges and reconstruction. |
| One process, `dcfs monitor`, that polls the manager; clients send histograms to the manager | Chosen. It needs only a client credential, and a flood of HTTP requests cannot reach the cluster. |

A busy client sends one report a second, so the manager gets at most as many small calls per second as there are clients. The reporter
lives in `ClientRuntime`, outside the simulated code, so it does not change the timing of simulation seeds. Reports are not deduplicated:
a retry after a lost reply counts twice. That is acceptable for rates, and saves a table of clients in the manager.

CivetWeb serves HTTP because it bounds the size and the duration of a request by configuration, and prometheus-cpp already depends on
it. The charts are 40 lines of SVG, so the page loads nothing from other hosts and works on a closed network.

The first version of `status` said `idle` throughout the grace period, although stripes were at risk. It now says when the rebuild starts.
The progress bar needed a total. Counting from the start of `--watch` would show 0% to an operator who looks late, so the manager keeps
the peak of the lost bytes.
