#!/bin/bash
# Runs a third of the experiments on each call.
d=$PWD/build/release/bin/dcfs
n=$(cat /tmp/round 2>/dev/null || echo 0); echo $((n + 1)) >/tmp/round
f() { c=$1; shift; echo -n "$c $*: "; env "$@" timeout 50 $d bench full-server --json --cores $c --servers 24 --clients 500 --task-stripes 32 --warm-up 3s --duration 2500ms --connect-timeout 3s 2>/tmp/err | jq -c '[.phases.rebuild.rebuilt_gb_per_second,(.phases[].read_latency.p99_ms),(.phases[].server_cores),.cpu_seconds_per_rebuilt_gb,(.phases.rebuild|.device_cores,.reader_core_utilization,.peer_core_utilization)]|map(.*100|round/100)' | grep . || tail -n1 /tmp/err; }
g() { echo -n "shared $*: "; env "$@" timeout 70 taskset -c 0-7 $d bench ride-through --json --servers 12 --drives 2 --drive-bandwidth 0 --read-rate 600MiB --bytes-per-server 768MiB --checkpoint-size 32MiB --writers 4 --healthy-duration 3s --grace-period 3s 2>/tmp/err | jq -c '[.rebuild_seconds,.phases.healthy.p99_ms,.reader_p99_ratio]|map(.*100|round/100)' | grep . || tail -n1 /tmp/err; }
old="X_LIM=0 X_BAL=99 X_MIN=0 X_PRE=0"
case $n in
0) f 10 $old; f 10 A=1; f 16 $old; f 16 A=1; g $old; g A=1;;
1) f 10 X_MIN=0; f 10 A=1; f 16 X_LIM=0; f 16 A=1; g X_LIM=0 X_MIN=0; g X_MIN=0;;
2) f 10 $old; f 10 X_LIM=0; f 16 $old; f 16 X_MIN=0; g $old; g A=1;;
esac
