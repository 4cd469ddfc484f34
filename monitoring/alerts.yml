# Prometheus alert rules for the metrics of `dcfs monitor`, scraped under the job name dcfs.
groups:
  - name: dcfs
    rules:
      - alert: DcfsDataUnavailable
        expr: dcfs_health == 3
        labels: {severity: critical}
        annotations:
          summary: Some data or metadata cannot be read.
          description: Bring back the servers that `dcfs status` lists. `dcfs fsck` names the affected files.
      - alert: DcfsNoSpareRedundancy
        expr: dcfs_health == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more loss can destroy data.
          description: Stop all maintenance, and bring back the servers that `dcfs status` lists.
      - alert: DcfsManagerUnreachable
        expr: dcfs_manager_up == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The manager does not answer, so the cluster's health is unknown.
          description: Run `dcfs status` for the cause.
      - alert: DcfsMonitorDown
        expr: absent(up{job="dcfs"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No `dcfs monitor` answers, so no other dcfs alert can fire.
      - alert: DcfsClientErrors
        expr: increase(dcfs_client_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Programs got errors from {{ $labels.operation }} requests.
          description: The clients' logs have the causes.
      - alert: DcfsNotAcceptingWrites
        expr: dcfs_accepts_writes == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster is full, or too few failure domains are up for writes.
      # Restriping rebuilds no piece. It writes in a rebuild's traffic class, and lowers the remaining bytes.
      - alert: DcfsRebuildStalled
        expr: >-
          min_over_time(dcfs_rebuild_remaining_bytes[10m]) > 0 and increase(dcfs_rebuilt_bytes_total[10m]) == 0
          unless on (job, instance) (delta(dcfs_rebuild_remaining_bytes[10m]) < 0
          and on (job, instance) increase(dcfs_server_written_bytes_total{class=~".*_rebuild"}[10m]) > 0)
          unless on (job, instance) (dcfs_server_mode == 1 and dcfs_server_state == 1)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Pieces are lost, and none is being rebuilt.
          description: The cluster may lack space or failure domains. `dcfs events` has the cause.
      - alert: DcfsMetadataUnderReplicated
        expr: >-
          dcfs_metadata_fully_replicated == 0
          unless on (job, instance) (dcfs_server_mode == 1 and dcfs_server_state == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A Raft group has lacked a replica for 15 minutes.
      - alert: DcfsGarbageCollectionOff
        expr: dcfs_garbage_collection_off == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No space is freed after a metadata recovery.
          description: Run `dcfs fsck`.
      - alert: DcfsServerOut
        expr: dcfs_server_state == 2
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.server }} ({{ $labels.address }}) is out, and its pieces are rebuilt elsewhere.
          description: Repair it, or run `dcfs remove`.
      - alert: DcfsDriveFailed
        expr: dcfs_drive_state == 2 and on (job, instance, server) dcfs_server_state == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Drive {{ $labels.drive }} of server {{ $labels.server }} has failed.
          description: Replace it. `dcfs status` has the error.
      - alert: DcfsCorruptPieces
        expr: increase(dcfs_drive_corrupt_pieces_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Drive {{ $labels.drive }} of server {{ $labels.server }} returned corrupt pieces.
          description: They are repaired without an operator. Replace the drive if it happens again.
      - alert: DcfsMetadataDiskFault
        expr: dcfs_server_metadata_disk_fault == 1
        labels: {severity: warning}
        annotations:
          summary: The metadata disk of server {{ $labels.server }} ({{ $labels.address }}) has failed or is nearly full.
          description: "`dcfs status` has the cause."
      - alert: DcfsNearlyFull
        expr: dcfs_available_bytes / dcfs_usable_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 10% of the usable capacity is free.
      - alert: DcfsSlowReads
        expr: histogram_quantile(0.99, rate(dcfs_client_latency_seconds_bucket{operation="read"}[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The readers' p99 latency is above 0.5 s.
      - alert: DcfsBackupOverdue
        expr: dcfs_backup_age_seconds > 2 * 3600
        for: 1h30m
        labels: {severity: warning}
        annotations:
          summary: The last metadata backup is over three hours old, or there is none.
          description: Check `systemctl status dcfs-backup.timer dcfs-backup.service` on the backup host.
      - alert: DcfsClientLostWrites
        expr: increase(dcfs_lost_writers_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A client crashed or stopped responding while it wrote, so its unsynced writes may be lost.
          description: "`dcfs events` names the client and its host."
