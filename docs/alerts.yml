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
      - alert: RowshipLinkDown
        expr: max by (office) (rowship_link_connected) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} is cut off from its parent"}
      - alert: RowshipLagHigh
        expr: max by (office) (rowship_office_lag_seconds > 120 and rowship_office_reachable == 1)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.office }} is connected, but {{ $value | humanizeDuration }} behind"}
      - alert: RowshipLaneBlocked
        expr: max by (office) (rowship_office_blocked_seconds > 300 and rowship_office_reachable == 1)
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.office }} cannot apply some changes; rowship status names the cause"}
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
