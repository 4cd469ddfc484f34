# Run with `promtool test rules`. Each test lists the alerts that fire at a time, so it also shows that no other does.
rule_files: [alerts.yml]
tests:
  - name: A healthy cluster is silent
    interval: 1m
    input_series:
      - {series: 'up{job="dcfs"}', values: 1x30}
      - {series: dcfs_manager_up, values: 1x30}
      - {series: dcfs_health, values: 0x30}
      - {series: dcfs_accepts_writes, values: 1x30}
      - {series: dcfs_metadata_fully_replicated, values: 1x30}
      - {series: dcfs_rebuild_remaining_bytes, values: 0x30}
      - {series: dcfs_rebuilt_bytes_total, values: 5x30}
      - {series: dcfs_available_bytes, values: 11x30}
      - {series: dcfs_usable_bytes, values: 100x30}
      - {series: dcfs_client_errors_total, values: 3x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: Maintenance is silent
    interval: 1m
    input_series:
      - {series: 'up{job="dcfs"}', values: 1x30}
      - {series: dcfs_health, values: 1x30}
      - {series: 'dcfs_server_mode{server="1"}', values: 1x30}
      - {series: 'dcfs_server_state{server="1"}', values: 1x30}
      - {series: dcfs_metadata_fully_replicated, values: 0x30}
      - {series: dcfs_rebuild_remaining_bytes, values: 9x30}
      - {series: dcfs_rebuilt_bytes_total, values: 5x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: A server that was lost in maintenance silences nothing
    interval: 1m
    input_series:
      - {series: 'up{job="dcfs"}', values: 1x30}
      - {series: 'dcfs_server_mode{server="1"}', values: 1x30}
      - {series: 'dcfs_server_state{server="1"}', values: 2x30}
      - {series: dcfs_metadata_fully_replicated, values: 0x30}
      - {series: dcfs_rebuild_remaining_bytes, values: 9x30}
      - {series: dcfs_rebuilt_bytes_total, values: 5x30}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"DcfsRebuildStalled|DcfsMetadataUnderReplicated"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 2}]

  - name: A server that is back but was left in maintenance silences nothing
    interval: 1m
    input_series:
      - {series: 'up{job="dcfs"}', values: 1x30}
      - {series: 'dcfs_server_mode{server="1"}', values: 1x30}
      - {series: 'dcfs_server_state{server="1"}', values: 0x30}
      - {series: dcfs_metadata_fully_replicated, values: 0x30}
      - {series: dcfs_rebuild_remaining_bytes, values: 9x30}
      - {series: dcfs_rebuilt_bytes_total, values: 5x30}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~"DcfsRebuildStalled|DcfsMetadataUnderReplicated"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 2}]

  - name: Restriping is progress, but neither deletions nor repeated writes alone are
    interval: 1m
    input_series:
      - {series: 'dcfs_rebuild_remaining_bytes{instance="restriping"}', values: 900-1x30}
      - {series: 'dcfs_rebuilt_bytes_total{instance="restriping"}', values: 5x30}
      - {series: 'dcfs_server_written_bytes_total{instance="restriping", class="gentle_rebuild"}', values: 0+9x30}
      - {series: 'dcfs_rebuild_remaining_bytes{instance="deleting"}', values: 900-1x30}
      - {series: 'dcfs_rebuilt_bytes_total{instance="deleting"}', values: 5x30}
      - {series: 'dcfs_server_written_bytes_total{instance="deleting", class="client_write"}', values: 0+9x30}
      - {series: 'dcfs_rebuild_remaining_bytes{instance="failing"}', values: 900x30}
      - {series: 'dcfs_rebuilt_bytes_total{instance="failing"}', values: 5x30}
      - {series: 'dcfs_server_written_bytes_total{instance="failing", class="urgent_rebuild"}', values: 0+9x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="DcfsRebuildStalled"})
        eval_time: 30m
        exp_samples:
          - {labels: '{instance="deleting"}', value: 1}
          - {labels: '{instance="failing"}', value: 1}

  - name: Each fault has its alert, and the drives of a lost server have none
    interval: 1m
    input_series:
      - {series: 'dcfs_manager_up{instance="b"}', values: 0x30}
      - {series: 'dcfs_health{instance="a"}', values: 2x30}
      - {series: 'dcfs_health{instance="c"}', values: 3x30}
      - {series: dcfs_accepts_writes, values: 0x30}
      - {series: dcfs_metadata_fully_replicated, values: 0x30}
      - {series: dcfs_rebuild_remaining_bytes, values: 9x30}
      - {series: dcfs_rebuilt_bytes_total, values: 5x30}
      - {series: dcfs_garbage_collection_off, values: 1x30}
      - {series: dcfs_available_bytes, values: 9x30}
      - {series: dcfs_usable_bytes, values: 100x30}
      - {series: dcfs_client_errors_total, values: 0+1x30}
      - {series: 'dcfs_server_state{server="1"}', values: 2x30}
      - {series: 'dcfs_drive_state{server="1", drive="0"}', values: 2x30}
      - {series: 'dcfs_server_state{server="2"}', values: 0x30}
      - {series: 'dcfs_drive_state{server="2", drive="0"}', values: 2x30}
      - {series: 'dcfs_client_latency_seconds_bucket{operation="read", le="0.5"}', values: 0+90x30}
      - {series: 'dcfs_client_latency_seconds_bucket{operation="read", le="1"}', values: 0+100x30}
      - {series: 'dcfs_client_latency_seconds_bucket{operation="read", le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="DcfsClientErrors"}', value: 1}
          - {labels: '{alertname="DcfsDataUnavailable"}', value: 1}
          - {labels: '{alertname="DcfsDriveFailed"}', value: 1}
          - {labels: '{alertname="DcfsGarbageCollectionOff"}', value: 1}
          - {labels: '{alertname="DcfsManagerUnreachable"}', value: 1}
          - {labels: '{alertname="DcfsMetadataUnderReplicated"}', value: 1}
          - {labels: '{alertname="DcfsMonitorDown"}', value: 1}
          - {labels: '{alertname="DcfsNearlyFull"}', value: 1}
          - {labels: '{alertname="DcfsNoSpareRedundancy"}', value: 1}
          - {labels: '{alertname="DcfsNotAcceptingWrites"}', value: 1}
          - {labels: '{alertname="DcfsRebuildStalled"}', value: 1}
          - {labels: '{alertname="DcfsServerOut"}', value: 1}
          - {labels: '{alertname="DcfsSlowReads"}', value: 1}
  - name: An overdue backup and a lost writer fire, and hourly backups do not
    interval: 1m
    input_series:
      - {series: 'dcfs_backup_age_seconds{instance="overdue"}', values: 0+60x240}
      - {series: 'dcfs_backup_age_seconds{instance="hourly"}', values: 0+60x60 0+60x60 0+60x120}
      - {series: 'dcfs_lost_writers_total{instance="recent"}', values: 0x230 1x10}
      - {series: 'dcfs_lost_writers_total{instance="earlier"}', values: 0x100 1x140}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="DcfsBackupOverdue", instance="overdue"}', value: 1}
          - {labels: '{alertname="DcfsClientLostWrites", instance="recent"}', value: 1}
