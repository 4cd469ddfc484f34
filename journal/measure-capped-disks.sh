#!/usr/bin/env bash
# Runs the main job on loop devices that the kernel caps. dcfs has its default settings and is not told the cap.
# Needs root, iproute2 and the blkio controller of cgroup v1.
#
# usage: measure-capped-disks.sh [FLAG of dcfs bench ride-through]...
# Environment: DCFS, SERVER_COUNT (24), DISK_MIB (10 per second, each way), SERVER_MIB (256 of pieces).
set -euo pipefail
server_count=${SERVER_COUNT:-24} disk_mib=${DISK_MIB:-10} server_mib=${SERVER_MIB:-256}

if [[ ! ${DEVICES:-} ]]; then
  devices=()
  export CGROUP=/sys/fs/cgroup/blkio/dcfs-capped-$$
  mkdir "$CGROUP"
  trap 'losetup --detach "${devices[@]}"; sleep 1; rmdir "$CGROUP"' EXIT
  for ((id = 0; id < server_count; ++id)); do
    file=$(mktemp -p /dev/shm)
    truncate -s "$((4 * server_mib + 2048))M" "$file"
    devices+=("$(losetup --find --show "$file")")
    rm "$file"
  done
  DEVICES="${devices[*]}" unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
  exit
fi

read -ra devices <<<"$DEVICES"
dcfs=$(realpath "${DCFS:-build/release/bin/dcfs}")
mount -t tmpfs tmpfs /mnt
cd /mnt
ip link set dev lo up
"$dcfs" credentials --dir . >/dev/null
addresses=$(for ((id = 0; id < server_count; ++id)); do printf '"127.0.0.1:%d",' $((7000 + 4 * id)); done)
server_pids=()
for ((id = 0; id < server_count; ++id)); do
  cat >"server$id.toml" <<TOML
id = $id
address = "127.0.0.1:$((7000 + 4 * id))"
servers = [$addresses]
credential = "server.pem"
directory = "server$id"
drives = ["${devices[id]}"]
TOML
  (echo 0 >"$CGROUP/cgroup.procs" && exec "$dcfs" server --config "server$id.toml" &>"server$id.log") &
  server_pids+=($!)
done
cat >client.toml <<TOML
servers = [$addresses]
credential = "client.pem"
administrator_credential = "administrator.pem"
TOML
sleep 2
"$dcfs" init --config client.toml >/dev/null
"$dcfs" config set --config client.toml rebuild.grace_period 6s >/dev/null
mounts=()
for index in {0..7}; do
  mkdir "mount$index"
  "$dcfs" mount --config client.toml "mount$index" >/dev/null
  mounts+=("$PWD/mount$index")
done

# The caps start once the dataset is written.
(
  sleep 11
  for device in "${devices[@]}"; do
    for direction in read write; do
      echo "$(stat -c %Hr:%Lr "$device") $((disk_mib << 20))" >"$CGROUP/blkio.throttle.${direction}_bps_device"
    done
  done
) &
IFS=,
"$dcfs" bench ride-through --mounts "${mounts[*]}" --config client.toml --fault-command "kill -STOP ${server_pids[-1]}" \
  --servers "$server_count" --drive-bandwidth "${disk_mib}MiB" --bytes-per-server "${server_mib}MiB" --read-size 256KiB \
  --start-delay 12s --grace-period 6s --healthy-duration 8s "$@"
