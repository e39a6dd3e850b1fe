# Example Prometheus alert rules. See monitoring.md.
groups:
  - name: rowship
    rules:
      - alert: RowshipAgentDown
        expr: up{job="rowship"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The agent on {{ $labels.instance }} does not respond"}
      - alert: RowshipNotReady
        expr: rowship_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The agent on {{ $labels.instance }} has no working database"}
      - alert: RowshipDatabaseDown
        expr: max by (office) (rowship_office_database_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The database of {{ $labels.office }} is down or does not respond, so its users cannot work"}
      - alert: RowshipOfficeOffline
        expr: max by (office) (rowship_link_connected) == 0 unless max by (office) (rowship_office_database_up) == 0
        for: 15m
        labels: {severity: info}
        annotations: {summary: "{{ $labels.office }} is cut off from its parent. Its edits are kept until the link returns."}
      - alert: RowshipLinkDown
        expr: max by (office) (rowship_link_connected) == 0 unless max by (office) (rowship_office_database_up) == 0
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} has been cut off from its parent for 12 hours"}
      - alert: RowshipLinkTooSlow
        expr: max by (office, direction) (rowship_link_too_slow) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The link of {{ $labels.office }} is too slow for the edit rate; rowship status names the speed that it needs"}
      - alert: RowshipOnFallback
        expr: max by (office) (rowship_office_on_fallback) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} has used a fallback instead of its parent for 30 minutes"}
      - alert: RowshipFallbackNotReady
        expr: max by (office, peer) (rowship_fallback_ready) == 0
        for: 1h
        labels: {severity: info}
        annotations: {summary: "{{ $labels.office }} could not fail over to {{ $labels.peer }}; rowship doctor names the cause"}
      - alert: RowshipUplinkFlaps
        expr: max by (office) (increase(rowship_office_uplink_changes_total[1h])) > 6
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} has switched its uplink {{ $value | humanize }} times in an hour"}
      - alert: RowshipLagHigh
        expr: max by (office) (rowship_office_lag_seconds > 120 and rowship_office_reachable == 1)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} is connected, but {{ $value | humanizeDuration }} behind"}
      - alert: RowshipLaneBlocked
        expr: max by (office) (rowship_office_blocked_seconds > 300 and rowship_office_reachable == 1)
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.office }} cannot apply some changes; rowship status names the cause"}
      - alert: RowshipWaitLong
        expr: max by (office) (rowship_office_wait_seconds) > 300
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} waits for a lock, a connection or a migration; rowship status names the cause"}
      - alert: RowshipWalRetained
        expr: max by (office) (rowship_office_retained_wal_bytes) > 4e9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The slot of {{ $labels.office }} retains {{ $value | humanize }}B of WAL"}
      - alert: RowshipCertificateExpires
        expr: min by (office, certificate) (rowship_office_certificate_expiry_seconds) < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate at {{ $labels.office }} expires in {{ $value | humanizeDuration }}"}
      - alert: RowshipMergeStopped
        expr: max by (office) (rowship_merge_failed_conflicts + rowship_merge_suspended) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Merge functions fail or are suspended; rowship status names the cause"}
      - alert: RowshipTokensSuspended
        expr: max by (office) (rowship_office_tokens_suspended * rowship_office_reachable) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} cannot use its edit tokens"}
      - alert: RowshipConflictsOpen
        expr: max(rowship_open_conflicts) > 0
        for: 1d
        labels: {severity: info}
        annotations: {summary: "{{ $value }} conflicts are open"}
      - alert: RowshipCopiesDiffer
        expr: max by (office) (rowship_anti_entropy_differences) > 0
        labels: {severity: warning}
        annotations: {summary: "The rows or the schema of {{ $labels.office }} differ from a neighbor's. Run 'rowship verify'."}
