#!/usr/bin/env bash
# Times backup, recover-quorum, restore and fsck with a million files. Usage: DCFS_BINARY FILE_SIZE [BASE_PORT]
set -euo pipefail
dcfs=$1
directory=$(mktemp -d /dev/shm/dcfs-recovery-XXXXXX)
trap '"$dcfs" cluster down --dir "$directory"; rm -rf "$directory"' EXIT
export DCFS_CONFIG=$directory/client.toml

measure() {
  python3 -c '
import resource, subprocess, sys, time
start = time.monotonic()
subprocess.run(sys.argv[1:], check=True)
peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
print("==", *sys.argv[2:4], f"{time.monotonic() - start:.1f} s, {peak} MiB", flush=True)' "$dcfs" "$@"
}
restart_without() {
  "$dcfs" cluster down --dir "$directory"
  rm -rf "$@"
  seq 0 11 | xargs -I{} "$dcfs" cluster start --dir "$directory" --server {}
}

"$dcfs" cluster up --dir "$directory" --servers 12 --drive-size 3GiB --base-port "${3:-7000}" --set metadata.shards=2
"$dcfs" bench metadata --cluster-dir "$directory" --files 1000000 --file-size "$2" --directories 100
for _ in 1 2 3; do measure metadata backup "$directory/backup"; done
for _ in 1 2 3; do
  stores=("$directory"/server-*/raft/1-*)
  restart_without "${stores[@]:0:3}"
  measure metadata recover-quorum
  restart_without "$directory"/server-*/raft
  measure metadata restore "$directory/backup"
done
until "$dcfs" status | grep -q 'Health *healthy'; do sleep 1; done
measure fsck
