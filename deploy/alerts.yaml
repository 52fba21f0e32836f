# Prometheus alert rules for one Baton cluster for each job. Every worker must be scraped.
groups:
  - name: baton
    rules:
      - alert: BatonNotServing
        expr: max by (job) (baton_ready) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No worker of {{ $labels.job }} serves transactions.
      - alert: BatonAbsent # With several clusters, copy this for each, as absent(baton_ready{job="NAME"}).
        expr: absent(baton_ready)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No worker can be scraped. A worker opens its port only once the log answers.
      - alert: BatonWorkerNotServing
        expr: baton_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running, but is not a serving member."
      - alert: BatonWorkerDown
        expr: up == 0 and on (job) max_over_time(baton_ready[1d])
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: BatonWorkersMissing # A pod that is pending has no target, and so no `up`.
        expr: max by (job) (baton_expected_workers) - max by (job) (baton_workers) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} has {{ $value }} fewer workers than --expect-workers."
      - alert: BatonDiskStalled
        expr: baton_disk_stalled_millis >= 2000
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} makes no progress.
      - alert: BatonStandbysBehind
        expr: baton_standby_snapshots_behind > 5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up as a standby, so the next failover may be slow."
      - alert: BatonCodeOutdated
        expr: max by (job) (baton_outdated_code) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The deployed code is too old to run calls. `baton status` says what to do.
      - alert: BatonLogNodeDown
        expr: max by (job, node) (baton_log_node_up) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No worker can reach log node {{ $labels.node }}. Losing another stops the cluster.
      - alert: BatonLogNodeBehind
        expr: min by (job, node) (baton_log_node_streams - baton_log_node_streams_in_sync) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Log node {{ $labels.node }} is behind on {{ $value }} streams.
      - alert: BatonRefusingCalls
        expr: >
          sum by (job) (rate(baton_calls_total{status="retry"}[5m]))
          / sum by (job) (rate(baton_calls_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls are told to retry."
      - alert: BatonWorkflowAborting
        expr: >
          sum by (job, workflow) (rate(baton_workflow_aborts_total[10m]))
          / sum by (job, workflow) (rate(baton_workflow_answers_total[10m])) > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.workflow }} aborts. The console says why."
      - alert: BatonSnapshotsStalled
        expr: max by (job) (baton_snapshot_age_millis) > 30000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Snapshots are not finishing, so the next recovery will be slow.
      - alert: BatonTrimsFailing
        expr: sum by (job) (increase(baton_trims_failed_total[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The log confirms no trim of some stream, so its disks may fill. Check the links among the log nodes.
      - alert: BatonBasesStalled
        expr: >
          sum by (job) (increase(baton_snapshots_during_bases_total[5m])) > 0
          and sum by (job) (increase(baton_base_committed_total[5m]) + increase(baton_layers_committed_total[5m])) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: A base or a layer does not finish, so the log keeps growing. Check the bucket and the log's disks.
      - alert: BatonBucketShared
        expr: sum by (job) (increase(baton_bucket_sweeps_refused_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Old bases stay in the bucket, since a copy of the cluster may need them, or all log nodes have rebooted. `baton purge` says why.
      - alert: BatonMembershipUnstable
        expr: max by (job) (changes(baton_generation[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: Workers keep leaving or being replaced.
      - alert: BatonEffectsFailing
        expr: >
          sum by (job, effect) (baton_effects_failing) > 0
          and max by (job, effect) (baton_effects_age_millis) > 300000
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} effects of {{ $labels.effect }} keep failing. `baton pending` says why."
      - alert: BatonEffectsLate
        expr: max by (job, effect) (baton_effects_age_millis) > 3600000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: An effect of {{ $labels.effect }} has had no answer for over an hour.
      - alert: BatonRequestInQuarantine
        expr: max by (job) (baton_quarantined_requests) > 0
        labels: {severity: ticket}
        annotations:
          summary: A request or a workflow was running when workers crashed, and is refused for a while.
      - alert: BatonCertificateNotRenewed
        expr: baton_certificate_renewal_seconds < 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $labels.file }}, which expires soon. Renew it, and look at the log nodes' too."
