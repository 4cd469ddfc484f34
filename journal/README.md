# Journal

The files here record design decisions and measurements, and [bugs/](bugs) has one file for each bug.

Many commit hashes in them are not in this repository: the work between `3edd1cc` and `611794d` was squashed into `611794d`.

## Figures and large runs

- [Figures of release 0.5.3](figures-0.5.3.md)
- [Earlier figures](figures-before-0.5.md)
- [Figures of release 0.1.0](figures-0.1.0.md)
- [Baseline](baseline.md)
- [Where the main job's time goes](time-breakdown.md)
- [Measuring a rebuild's waits in the product](wait-accounting.md)
- [The main job on capped machines](real-bottlenecks.md)
- [One full-size server](full-server.md)
- [A fair mode for the full-server benchmark](fair-benchmark.md)
- [The limiter of cores, and delays that a rebuild does not cause](limiter-and-foreign-delays.md)
- [Projection: 20 PB without the hardware](projection.md)
- [The main job with 4,096 writer processes on separate machines](many-writers.md)
- [A fair main job on 120 to 1,000 servers](fair-large-runs.md)
- [The main job on large clusters, at 3edd1cc](large-cluster-runs.md)
- [Large clusters: what broke between 128 and 1,000 servers](large-clusters.md)
- [Large clusters after the correctness fixes](scale-after-fixes.md)

## Rebuild and placement

- [Layout: the group table and the rebuild plan](layout.md)
- [Rebuilding faster than Reed-Solomon allows](clay.md)
- [Rebuild speed and reader latency](rebuild-speed.md)
- [One load signal, and the bytes of a rebuild](load-signal.md)
- [The rebuild worker](rebuild-worker.md)
- [Ranges, assistants and the balancing of tasks](ranges.md)
- [Preparing a rebuild during the grace period](rebuild-preparation.md)
- [The processor cost of a rebuilt piece](piece-cost.md)
- [The idle cores of a rebuild beside readers](idle-cores.md)
- [Members that are swapped out while the inventories cannot be trusted](unlisted-holders.md)
- [Growth, draining and losses beyond the code](growth.md)
- [Surviving a rack with few racks](racks.md)
- [Faults that the manager hid, prolonged or repeated](local-faults.md)
- [A manager whose cost does not follow the traffic](manager-load.md)

## Scheduling and overload

- [The I/O scheduler](io-scheduler.md)
- [A rebuild when the cores are the limit](processor-scheduling.md)
- [Several data threads in one server](data-threads.md)
- [Stripe I/O: hedging and rewriting without feedback](stripe-io.md)
- [Overload costs only time](overload.md)
- [What overload still cost on real processes](overload-causes.md)
- [Restores that neither starve other readers nor feed their own congestion](bulk-reads.md)
- [Overload in the simulation, and the third sweep](overload-simulation.md)

## Network

- [Runtime: cancellation, connection recovery and the cost of the data path](runtime.md)
- [Connections under load](connections.md)
- [Pacing the network without knowing its speed](network-pacing.md)
- [Filling a link without a queue](link-estimator.md)
- [The link estimator under stalls, bursts and new connections](link-estimator-noise.md)
- [Traffic classes on shared uplinks](dscp.md)
- [Records instead of TLS](record-layer.md)
- [The cluster map and finding leaders](cluster-map.md)
- [Clients fetch placement groups on demand](groups-on-demand.md)
- [Clients renew through relays](relays.md)
- [A client hedges its calls instead of replacing its relay](hedged-relays.md)

## Drives and space

- [The piece store](piece-store.md)
- [Loading the index of a full drive](index-loading.md)
- [Discarding freed extents](discards.md)
- [One drive's fault, and caps that allow bursts](drive-isolation.md)
- [One ledger for space](space-ledger.md)
- [ENOSPC with a third of the cluster free](space-credit.md)
- [Lost servers use the reserve, and do not renew it (U25)](reserve-after-losses.md)
- [Compaction and full clusters](compaction.md)

## Raft

- [Consensus](consensus.md)
- [One rule for elections after restarts](election-rule.md)
- [The wait for a slow voter after a power cut](starved-voter.md)
- [Commit marks on the data drives](commit-marks.md)
- [Rollbacks that no survivor can show (L18)](undetectable-rollbacks.md)
- [Changed addresses, lost seeds and slow leaders](finding-replicas.md)
- [Errors and stalls in the RocksDB stores](store-faults.md)
- [Cold reads leave the Raft thread](store-prefetch.md)

## Metadata

- [Metadata service](metadata.md)
- [Metadata and small-file speed](metadata-speed.md)
- [A checkpoint in one directory](shard-load.md)
- [Round trips of small files](small-file-round-trips.md)
- [Inode numbers](inode-numbers.md)
- [Idle sessions close sooner on a crowded shard](idle-sessions.md)
- [Which unlinked files a new leader keeps for a silent client](orphan-holders.md)
- [Fencing one file, and timeouts that measure silence](fencing.md)

## Backup and recovery

- [Recovering lost Raft groups](recovery.md)
- [A recovery takes options instead of inferring the intent](explicit-recovery.md)
- [Compaction and metadata backups](backup-pins.md)
- [Confirming deletions with a quorum that recoveries fence](deletion-witnesses.md)
- [A recovery infers nothing from silence](silence-in-recoveries.md)
- [Suspending the replicas that a recovery replaces](replica-suspension.md)
- [Facts that outlast a restore are kept in the drives' superblocks](restore-marks.md)
- [A process without a lineage is told from a rehearsal's by its addresses](copy-isolation.md)
- [What a server behind a partition cannot know (L47, E71, U5, U11)](partitioned-servers.md)
- [fsck on the servers](parallel-fsck.md)

## Client and libraries

- [The client's write path](write-path.md)
- [Many writers](write-concurrency.md)
- [The speed of the bulk data path](throughput.md)
- [The throughput of one client](one-client-throughput.md)
- [Waiting through an outage](io-timeout.md)
- [libdcfs and the Python package](library.md)
- [A client that needs only glibc](self-contained-client.md)
- [Why several bugs of clients are open](open-client-limits.md)

## Mount

- [The FUSE mount](fuse.md)
- [The speed of a mount](mount-speed.md)
- [The kernel's caches under the leases](kernel-cache.md)
- [Which limits of a mount are the kernel's](kernel-limits.md)
- [A lock on a mapped file outlasts no lost write](release-order.md)
- [Reads through the page cache](cached-reads.md)
- [Zeros from the page cache beside truncations](padded-pages.md)
- [The mount option `readonly_mmap`](read-only-mappings.md)
- [Kernel timeouts for directories](directory-timeouts.md)
- [Calls that the kernel cuts inside a block](split-calls.md)
- [Requests whose call cannot be inspected](caller-inspection.md)
- [File systems that are mounted inside a moved directory](nested-mounts.md)
- [Dropping the pages of a paused mount](supervisor.md)
- [Upgrading a mount, and surviving its crash](mount-takeover.md)
- [Why some bugs of a mount stay open](open-mount-limits.md)

## Operation and teams

- [Deployment: devices, the package and encryption](deployment.md)
- [Feature levels and rolling upgrades](feature-levels.md)
- [Where the metrics and the status page are served](monitoring.md)
- [Listing, ranking and evicting clients](client-visibility.md)
- [Volumes, quotas and usage](volumes.md)
- [Credentials for teams](team-credentials.md)
- [Trash](trash.md)
- [Measuring the trash's retention](trash-retention.md)

## Tests and audits

- [Expected failures, and tests that depend on their seed](test-tiers.md)
- [Shortening `scripts/test`](test-time.md)
- [Fault simulation](fault-simulation.md)
- [A sweep of 20,000 fault seeds](fault-sweep.md)
- [The last failures in 20,000 seeds](rare-seeds.md)
- [An hour of faults on real processes](fault-hours.md)
- [Independent audit](audit.md)
- [The code against its dependencies](dependency-review.md)
- [Events of release 0.2.2 without a reproducer](unexplained-events.md)
- [Leads that nobody has followed](open-leads.md)

## Releases

- [Existing tests that release 0.5.0 changed](changed-tests-of-0.5.0.md)
- [Existing tests that release 0.5.1 changed](changed-tests-of-0.5.1.md)
- [Existing tests that the fixes of lost data in release 0.6.0 changed](changed-tests-of-0.6.0-losses.md)
- [How release 0.5.2 was checked](checks-of-0.5.2.md)
- [How release 0.5.3 was checked](checks-of-0.5.3.md)
- [What the fixes of release 0.5.0 cost](cost-of-0.5.0.md)
- [What the fixes of release 0.5.1 cost](cost-of-0.5.1.md)
- [What the fixes of release 0.5.2 cost](cost-of-0.5.2.md)
- [What the fixes of releases 0.5.0 to 0.5.3 cost](cost-of-0.5.3.md)
