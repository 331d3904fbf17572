# Alert rules for Prometheus. Scrape every replica's /metrics in a job named
# "referendum", and give each target the label "office". docs/reference/network.md has an example.
groups:
  - name: referendum
    rules:
      - alert: OfficeDown
        # A replica that is silent has no has_leader, so "up" stands in for it.
        expr: |
          sum by (office) (referendum_has_leader or up{job="referendum"} * 0)
            <= count by (office) (up{job="referendum"}) / 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} has no working majority, and takes no votes or seals."
          action: Run "referendum monitor --office {{ $labels.office }}" for the cause.

      - alert: ReplicaDown
        expr: up{job="referendum"} == 0 or referendum_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is silent or not ready."
          action: Start it, or read at /healthz what it waits for.

      - alert: ReplicaAlarm
        expr: referendum_alarm == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} raises an alarm."
          action: Its /healthz says what is wrong and what to do.

      - alert: NoRelay
        # Only a municipal office has relays, and this metric.
        expr: |
          max by (office) (referendum_relays_reachable) == 0
            and on (office) referendum_closes_timestamp_seconds > time()
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} reaches no relay, so its voters can only lodge their ballots."
          action: See that it can reach the replicas of other offices.

      - alert: AboutToStrandVoters
        # Half of the voting time has passed, and at the rate so far the held ballots will not reach the floor.
        expr: |
          max by (office, referendum) (referendum_ballots_held > 0)
            < max by (office, referendum) (
              0.5 <= (time() - referendum_opens_timestamp_seconds)
                / (referendum_closes_timestamp_seconds - referendum_opens_timestamp_seconds) < 1
            ) * on (office) group_left max by (office) (referendum_batch_floor)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} holds {{ $value }} ballots in {{ $labels.referendum }}, which may miss the floor."
          action: Ask more residents to vote, or run "referendum extend".

      - alert: FloorMissed
        # The online polls have closed below the floor, and no count is out yet.
        expr: |
          max by (office, referendum) (referendum_ballots_held) > 0
            and max by (office, referendum) (referendum_embargoed) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} will drop {{ $value }} ballots in {{ $labels.referendum }} unless their voters vote on paper."
          action: Tell the residents. If they need longer, run "referendum extend --paper" before the paper polls close.

      - alert: RunsDoNotFinish
        expr: |
          max by (office) (increase(referendum_runs_total{outcome="void"}[5m])) >= 3
            and max by (office) (increase(referendum_runs_total{outcome="issued"}[5m])) == 0
        labels: {severity: critical}
        annotations:
          summary: "Every run at {{ $labels.office }} in the last five minutes was void."
          action: Read the leader's log for the cause.

      - alert: VotersTurnedAway
        expr: |
          increase(referendum_connections_refused_total{use="voters"}[2m]) > 0
            or increase(referendum_handshakes_refused_total[2m]) > 0
            or increase(referendum_dials_dropped_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more voters than it can take, and they must come back."
          action: Look at its processor, its network and its limit of open files.

      - alert: WaitsForHolders
        expr: max by (office, referendum) (referendum_holders_awaited) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} cannot count {{ $labels.referendum }} without the offices that hold its keys."
          action: Run "referendum monitor --office {{ $labels.office }}" for their names.

      - alert: SealOverdue
        # The wait is the default overtime. Change it with the manifest's.
        expr: |
          max by (office, referendum) (referendum_closes_timestamp_seconds) < time()
            and max by (office, referendum) (referendum_sealed) == 0
            unless max by (office, referendum) (referendum_embargoed) == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.office }} has not sealed {{ $labels.referendum }}, and every total above waits for it."
          action: Run "referendum monitor --office {{ $labels.office }}" for the cause.
