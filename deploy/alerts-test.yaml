# Run it with: promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: The only pod is replaced by one that waits for the log.
    interval: 1m
    input_series:
      - {series: 'baton_ready{job="baton", instance="old"}', values: 1x5 stale}
      - {series: 'up{job="baton", instance="old"}', values: 1x5 stale}
      - {series: 'up{job="baton", instance="new"}', values: _x6 0x10}
      - {series: 'up{job="other", instance="other"}', values: 0x16}
    alert_rule_test:
      - {eval_time: 5m, alertname: BatonAbsent}
      - {eval_time: 5m, alertname: BatonWorkerDown}
      - eval_time: 10m
        alertname: BatonAbsent
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No worker can be scraped. A worker opens its port only once the log answers.}
      - eval_time: 10m
        alertname: BatonWorkerDown
        exp_alerts:
          - exp_labels: {severity: page, job: baton, instance: new}
            exp_annotations: {summary: new cannot be scraped.}
  - name: Two workers of three have no target, and the third is unwell.
    interval: 1m
    input_series:
      - {series: 'baton_expected_workers{job="baton", instance="w0"}', values: 3x30}
      - {series: 'baton_workers{job="baton", instance="w0"}', values: 3x5 1x25}
      - {series: 'baton_disk_stalled_millis{job="baton", instance="w0"}', values: 0x20 60000+60000x9}
      - {series: 'baton_standby_snapshots_behind{job="baton", instance="w0"}', values: 0+1x30}
      - {series: 'baton_outdated_code{job="baton", instance="w0"}', values: 0x20 1x9}
    promql_expr_test:
      - {eval_time: 10m, expr: 'ALERTS{alertstate="firing", alertname!="BatonAbsent"}'}
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="BatonAbsent"})
        exp_samples:
          - {labels: '{alertname="BatonWorkersMissing"}', value: 1}
          - {labels: '{alertname="BatonDiskStalled"}', value: 1}
          - {labels: '{alertname="BatonStandbysBehind"}', value: 1}
          - {labels: '{alertname="BatonCodeOutdated"}', value: 1}
  - name: A certificate is not renewed in time.
    interval: 1m
    input_series:
      - {series: 'baton_certificate_renewal_seconds{job="baton", instance="w0", file="peer.pem"}', values: 90-60x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: BatonCertificateNotRenewed}
      - eval_time: 3m
        alertname: BatonCertificateNotRenewed
        exp_alerts:
          - exp_labels: {severity: ticket, job: baton, instance: w0, file: peer.pem}
            exp_annotations: {summary: "w0 uses peer.pem, which expires soon. Renew it, and look at the log nodes' too."}
