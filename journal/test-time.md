# Shortening `scripts/test`

**Problem.** The script took 39 minutes on 32 cores. Samples put most of its processor time in clang-tidy (19,400 core-seconds, estimated) and in the builds (22,400).
Six workers ran the 1,200 cluster cases, and each step waited for the previous one. The first failure ended the run, so each run revealed one.

The figures below are from a machine with a load average of 100 to 250 on 32 cores, so only processor times carry over to an idle one.

## Lint

| Option | Result |
| --- | --- |
| clang-tidy 19 on each source | 18 to 33 s each, mostly spent matching the standard and Protobuf headers |
| clang-tidy on the build's merged sources | Not used: `misc-unused-using-decls` and `-Wunused-const-variable` ignore included files |
| clang-tidy 22 on the concatenated sources of each directory (chosen) | 1,840 core-seconds in all |

Version 22 skips system headers, and Debian 12 has it. Its gain and that of the concatenation were not measured apart on the whole tree.
Six of its new `bugprone` checks reported code that is intended, such as seeded generators, and are off. Every check of version 19 is still on, and the headers in `tools/` are now checked too.
In a concatenation, one source's use hides another's unused `using` declaration, so the script also looks for each name in its own source.
Planted violations were all reported at their original lines: an unused declaration, constant and function, a wrong name, and a `0` for `nullptr` in a source and in a header.

## Cluster tests

- **Workers.** 16 workers ran 1,126 cases in 818 s under that load. The script now uses 20 on 32 cores, and 1 on 2.
- **Namespaces.** Each worker has its own network, mounts and `/dev/shm`. The test that downloads packages enters the original network namespace.
  A PID namespace was rejected untried: the mount treats callers outside its namespace differently, so no test would cover the usual case.
- **Order.** xdist's default scheduler sends batches of neighbouring cases. `--dist loadgroup` sends single ones, and those marked `slow` go first.
  It also spread the six tests of the Debian package over six workers, each of which built the package, for 3 minutes at the end of the run. They now form a group.
- **Pinned cores.** Tests pinned their busy loops to the first or last core, where those of different workers met. Each worker now has its own.
- **Process ids** wrap around several times in a run where `pid_max` is 32,768. `destroy_servers` killed the recorded id of a server that could have ended long before, so it now compares the start time. No such failure was seen.

## Schedule

The unit tests run first and at normal priority, because some use the real clock. The simulations and linters run beside the cluster tests at nice 19, and the sanitizer builds at `SCHED_IDLE`.
The simulations have a timeout of 600 s, and on the loaded machine one got 23 s of processor time in 300 s. So they use only as many jobs as the cluster tests leave cores.

Not tried: precompiled headers, and starting the cluster tests before the test executables are linked. The largest units take over 80 s, so the latter could gain a minute from a cold cache.
