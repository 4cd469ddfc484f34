# The main job with 4,096 writer processes on 120 and 240 machines

## The question

Is the main job valid, with default settings, on 240 servers with 4,096 writer processes on many hosts? Is its rebuild 1.8 times as fast as on 120,
with a loss that takes at least 20 s on 240? Does everything read back after two more losses?

One machine cannot answer it. 120 throttled servers [already use most of its cores](fair-large-runs.md#the-rebuild-on-1000-servers) in a rebuild, so twice as many
would measure the processor, and `dcfs bench clients` shares a few threads among its clients. The [last runs on separate machines](fair-large-runs.md#separate-machines)
lost only 512 MiB, had 32 mounts as clients, and preceded encryption, relays and prepared rebuilds.

The smallest cluster that answers it has 240 machines of two cores for the servers, and 16 of eight cores for 256 writer processes each. It starts with half of the servers.
