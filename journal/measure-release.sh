#!/usr/bin/env bash
# Usage, from a built checkout: PATH/measure-release.sh [all]
# Takes one round of the figures in baseline.md. Without `all`, it uses only commands that the tag `baseline` has.
# It needs 32 idle cores, 64 GiB of memory, fio and jq.
set -uo pipefail

dcfs=$PWD/build/release/bin/dcfs
directory=$(mktemp --directory /dev/shm/measure-XXXXXX)
mount_count=16
rounding='def r: if type == "number" then (if . < 10 then (. * 100 | round) / 100 else (. * 10 | round) / 10 end) else . end;
  def list: map(r | tostring) | join("/");'

# Arguments: the name of the row, the timeout in seconds, a jq filter, and the command.
run_benchmark() {
  timeout --kill-after 8 "$2" "${@:4}" --json >"$directory/$1.json" 2>"$directory/$1.log"
  local status=$?
  ((status == 0)) || echo "$1 exit $status: $(tail -n 1 "$directory/$1.log" | cut -c -110)"
  jq --raw-output "$rounding \"$1 \" + ($3)" "$directory/$1.json" 2>/dev/null
}

# The latencies are in the order healthy, server down, rebuild, healthy checkpoint.
# shellcheck disable=SC2016
run_ride_through() {
  run_benchmark "$1" "$2" '[.phases | .healthy, .server_down, .rebuild, .healthy_checkpoint] as $phases |
    "exp \(.exposure_seconds | r) lim \(.limit_ratio | r) p99 \($phases | map(.p99_ms) | list)" +
    " p999 \($phases | map(.p999_ms) | list) max \(.phases.all.max_ms | r) imb \(.survivor_imbalance.server | r)" +
    " ckpt \(.checkpoint_ratio | r) \(.valid)" +
    (if .second_loss then " second \([.second_loss | .seconds, .limit_seconds] | list)" else "" end)' \
    "$dcfs" bench ride-through "${@:3}"
}

run_both_codecs() {
  run_ride_through "$1-clay" "${@:2}" &
  run_ride_through "$1-rs" "${@:2}" --set layout.codec=reed-solomon --base-port 8000
  wait
}

count_busy_ticks() { awk '/^cpu / { print $2 + $3 + $4 + $7 + $8 }' /proc/stat; }

# Arguments: read or write, the file prefix, the stream count, and the offset from a file's index to its mount's.
# Prints GB/s and the whole machine's CPU-s/GB. A read verifies the checksums that the write stored.
run_fio() {
  local arguments=(--rw="$1") index ticks
  [[ $1 == read ]] || arguments+=(--do_verify=0 --end_fsync=1 --create_on_open=1)
  for ((index = 0; index < $3; ++index)); do
    arguments+=(--name="job$index" --filename="$directory/mount$(((index + $4) % mount_count))/$2$index")
  done
  ticks=$(count_busy_ticks)
  timeout --kill-after 3 20 fio --output-format=json --output="$directory/fio.json" --thread --group_reporting \
    --ioengine=psync --fallocate=none --bs=4M --size=512M --verify=crc32c --verify_state_save=0 "${arguments[@]}" \
    &>/dev/null || printf 'FAILED:'
  jq --raw-output --argjson ticks $(($(count_busy_ticks) - ticks)) \
    "$rounding .jobs[0].$1 | [.bw_bytes / 1e9, \$ticks * 1e7 / .io_bytes] | list" "$directory/fio.json" 2>/dev/null
}

time_command() {
  local TIMEFORMAT=%2R
  { time timeout --kill-after 3 15 "$@" &>/dev/null || printf 'FAILED:'; } 2>&1
}

measure_mounts() {
  local index tree=/usr/include/linux
  timeout 30 "$dcfs" cluster up --dir "$directory/cluster" --servers 24 --drive-size 2GiB --base-port 9000 >/dev/null ||
    return
  for ((index = 0; index < mount_count; ++index)); do
    mkdir "$directory/mount$index"
    timeout 10 "$dcfs" mount --config "$directory/cluster/client.toml" "$directory/mount$index" >/dev/null
  done
  printf 'fio first-write %s' "$(run_fio write first 16 0)"
  timeout 10 find "$directory/mount0" -name 'first*' -delete
  sleep 2
  printf ' write %s' "$(run_fio write second 16 0)"
  printf ' read %s' "$(run_fio read second 16 1)"
  printf ' one %s\n' "$(run_fio read second 1 2)"
  printf '%s files cp %s' "$(find $tree -type f | wc -l)" "$(time_command cp -a $tree "$directory/mount0/tree")"
  printf ' diff %s\n' "$(time_command diff -r $tree "$directory/mount1/tree")"
  for ((index = 0; index < mount_count; ++index)); do timeout 5 fusermount3 -uz "$directory/mount$index" & done
  wait
  timeout 20 "$dcfs" cluster down --dir "$directory/cluster"
  rm -rf "$directory/cluster"
}

run_ride_through main 120 --bytes-per-server 1GiB --healthy-duration 10s
measure_mounts 2>"$directory/mounts.log"
if [[ ${1:-} == all ]]; then
  medium=(--bytes-per-server 512MiB --healthy-duration 5s --grace-period 4s)
  small=(--checkpoint-size 128MiB --healthy-duration 3s --grace-period 3s)
  run_ride_through load50 65 "${medium[@]}" --read-load 0.5 &
  run_ride_through rs 65 "${medium[@]}" --set layout.codec=reed-solomon --base-port 8000
  wait
  run_both_codecs two 45 "${small[@]}" --bytes-per-server 256MiB --second-loss-delay 500ms
  run_both_codecs slow 45 "${small[@]}" --bytes-per-server 128MiB --survivor-slowdown 10
  run_benchmark throughput 35 '.workloads | map([.gb_per_second, .cpu_seconds_per_gb, .p99_ms // empty] | list) | join(" ")' \
    taskset -c 0-19 "$dcfs" bench throughput write read read-one random --file-size 512MiB
  run_benchmark small-files 15 '.phases | map(.operations_per_second | round) | list' \
    taskset -c 0-19 "$dcfs" bench small-files --counts 1000
fi
jq --raw-output "$rounding"'"rebuild_seconds \(.exposure_seconds - .grace_period_seconds | r)"' "$directory/main.json"
rm -rf --one-file-system "$directory"
