#!/usr/bin/env bash
# One machine's part of the main job on separate machines. many-writers.md has the order of the steps. Needs root.
#
# usage: run-on-machines.sh start-server ID | init | start-client INDEX [FLAG of dcfs bench ride-through]... | unmount
# Environment: DCFS, SERVER_HOSTS (in the order of their ids), CREDENTIAL_DIRECTORY, DATA_DIRECTORY, LOG_DIRECTORY.
set -euo pipefail
read -ra hosts <<<"$SERVER_HOSTS"
mounts=("$LOG_DIRECTORY"/mount{0,1})
mkdir -p "$LOG_DIRECTORY"
cd "$LOG_DIRECTORY"

write_client_config() {
  cat >client.toml <<TOML
servers = [$(printf '"%s:7000",' "${hosts[@]}")]
credential = "$CREDENTIAL_DIRECTORY/client.pem"
administrator_credential = "$CREDENTIAL_DIRECTORY/administrator.pem"
TOML
}

case $1 in
  start-server)
    mkdir -p "$DATA_DIRECTORY"
    cat >server.toml <<TOML
id = $2
address = "${hosts[$2]}:7000"
listen_host = "0.0.0.0"
servers = [$(printf '"%s:7000",' "${hosts[@]:0:5}")]
credential = "$CREDENTIAL_DIRECTORY/server.pem"
directory = "$DATA_DIRECTORY/metadata"
drives = ["$DATA_DIRECTORY/drive"]
drive_size = "${DRIVE_SIZE:-6GiB}"
TOML
    "$DCFS" server --config server.toml &>server.log &
    echo $! >server.pid
    ;;
  init)
    write_client_config
    "$DCFS" init --config client.toml
    ;;
  start-client)
    write_client_config
    for mount in "${mounts[@]}"; do
      mkdir -p "$mount"
      mountpoint -q "$mount" || "$DCFS" mount --config client.toml --log "$mount.log" "$mount"
    done
    "$DCFS" bench ride-through --mounts "${mounts[0]},${mounts[1]}" --config client.toml --external-fault \
      --client-index "$2" --servers "${#hosts[@]}" --drive-bandwidth 0 --read-size 256KiB --writers 8 \
      --grace-period 60s --start-file start --json "${@:3}" >report.json 2>benchmark.log &
    ;;
  unmount) umount --lazy "${mounts[@]}" ;;
  *) echo "unknown command '$1'" >&2 && exit 2 ;;
esac
