# Tests the failover rules of docs/alerts.yml, and that all rules parse. AlertRulesIT runs it.
rule_files: [../../../../docs/alerts.yml]
tests:
  - name: A short failover raises nothing, and a long one does
    interval: 1m
    input_series:
      - {series: 'rowship_office_on_fallback{office="depot-1"}', values: 1x60}
      - {series: 'rowship_office_on_fallback{office="depot-2"}', values: 1x20 0x40}
      - {series: 'rowship_link_connected{office="depot-1"}', values: 1x60}
    alert_rule_test:
      - {alertname: RowshipOnFallback, eval_time: 20m}
      - {alertname: RowshipOfficeOffline, eval_time: 40m}
      - alertname: RowshipOnFallback
        eval_time: 40m
        exp_alerts:
          - exp_labels: {office: depot-1, severity: warning}
            exp_annotations: {summary: depot-1 has used a fallback instead of its parent for 30 minutes}

  - name: A fallback counts as ready if any scraped office says so
    interval: 1m
    input_series:
      - {series: 'rowship_fallback_ready{instance="a",office="depot-1",peer="hub-2"}', values: 0x90}
      - {series: 'rowship_fallback_ready{instance="a",office="depot-1",peer="hub-3"}', values: 0x90}
      - {series: 'rowship_fallback_ready{instance="b",office="depot-1",peer="hub-3"}', values: 1x90}
    alert_rule_test:
      - {alertname: RowshipFallbackNotReady, eval_time: 50m}
      - alertname: RowshipFallbackNotReady
        eval_time: 70m
        exp_alerts:
          - exp_labels: {office: depot-1, peer: hub-2, severity: info}
            exp_annotations: {summary: depot-1 could not fail over to hub-2; rowship doctor names the cause}

  - name: Flapping raises an alert, and a restarted counter does not
    interval: 1m
    input_series:
      - {series: 'rowship_office_uplink_changes_total{office="depot-1"}', values: 0x20 2+2x3 8x60}
      - {series: 'rowship_office_uplink_changes_total{office="depot-2"}', values: 50x20 0x10 2x60}
    alert_rule_test:
      - alertname: RowshipUplinkFlaps
        eval_time: 61m
        exp_alerts:
          - exp_labels: {office: depot-1, severity: warning}
            exp_annotations: {summary: depot-1 has switched its uplink 8 times in an hour}

  - name: A stopped database is not also reported as a lost link
    interval: 1m
    input_series:
      - {series: 'rowship_link_connected{office="depot-1"}', values: 0x30}
      - {series: 'rowship_link_connected{office="hub-1"}', values: 0x30}
      - {series: 'rowship_office_database_up{office="hub-1"}', values: 0x30}
    alert_rule_test:
      - alertname: RowshipOfficeOffline
        eval_time: 20m
        exp_alerts:
          - exp_labels: {office: depot-1, severity: info}
            exp_annotations: {summary: depot-1 is cut off from its parent. Its edits are kept until the link returns.}
      - alertname: RowshipDatabaseDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {office: hub-1, severity: critical}
            exp_annotations: {summary: "The database of hub-1 is down or does not respond, so its users cannot work"}
