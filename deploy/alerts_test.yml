# Run with: promtool test rules deploy/alerts_test.yml
# In each case, office A is in trouble and office B is not.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="referendum",office="A",instance="a0"}', values: 1x12}
      - {series: 'up{job="referendum",office="A",instance="a1"}', values: 0x12}
      - {series: 'up{job="referendum",office="A",instance="a2"}', values: 0x12}
      - {series: 'referendum_has_leader{job="referendum",office="A",instance="a0"}', values: 1x12}
      - {series: 'up{job="referendum",office="B",instance="b0"}', values: 1x12}
      - {series: 'up{job="referendum",office="B",instance="b1"}', values: 1x12}
      - {series: 'up{job="referendum",office="B",instance="b2"}', values: 0x12}
      - {series: 'referendum_has_leader{job="referendum",office="B",instance="b0"}', values: 1x12}
      - {series: 'referendum_has_leader{job="referendum",office="B",instance="b1"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, office) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="OfficeDown",office="A"}', value: 1}
          - {labels: '{alertname="ReplicaDown",office="A"}', value: 2}
          - {labels: '{alertname="ReplicaDown",office="B"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'referendum_closes_timestamp_seconds{office="A",referendum="rail"}', values: 600x25}
      - {series: 'referendum_closes_timestamp_seconds{office="B",referendum="rail"}', values: 36000x25}
      - {series: 'referendum_opens_timestamp_seconds{office="A",referendum="rail"}', values: 0x25}
      - {series: 'referendum_opens_timestamp_seconds{office="B",referendum="rail"}', values: 0x25}
      - {series: 'referendum_ballots_held{office="A",referendum="rail"}', values: 4x25}
      - {series: 'referendum_ballots_held{office="B",referendum="rail"}', values: 4x25}
      - {series: 'referendum_batch_floor{office="A"}', values: 30x25}
      - {series: 'referendum_batch_floor{office="B"}', values: 30x25}
      - {series: 'referendum_alarm{office="A"}', values: 1x10 0x15}
      - {series: 'referendum_alarm{office="B"}', values: 0x25}
      - {series: 'referendum_relays_reachable{office="A"}', values: 0x25}
      - {series: 'referendum_relays_reachable{office="B"}', values: 1x25}
      - {series: 'referendum_runs_total{office="A",outcome="void"}', values: 0+2x10 20x15}
      - {series: 'referendum_runs_total{office="A",outcome="issued"}', values: 7x25}
      - {series: 'referendum_runs_total{office="B",outcome="void"}', values: 0+2x25}
      - {series: 'referendum_runs_total{office="B",outcome="issued"}', values: 0+9x25}
      - {series: 'referendum_dials_dropped_total{office="A"}', values: 0+50x10 500x15}
      - {series: 'referendum_dials_dropped_total{office="B"}', values: 50x25}
      - {series: 'referendum_holders_awaited{office="A",referendum="rail"}', values: 0x10 2x15}
      - {series: 'referendum_sealed{office="A",referendum="rail"}', values: 0x25}
      - {series: 'referendum_sealed{office="B",referendum="rail"}', values: 0x25}
    promql_expr_test:
      - expr: count by (alertname, office) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AboutToStrandVoters",office="A"}', value: 1}
          - {labels: '{alertname="ReplicaAlarm",office="A"}', value: 1}
          - {labels: '{alertname="NoRelay",office="A"}', value: 1}
          - {labels: '{alertname="RunsDoNotFinish",office="A"}', value: 1}
          - {labels: '{alertname="VotersTurnedAway",office="A"}', value: 1}
      - expr: count by (alertname, office) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="WaitsForHolders",office="A"}', value: 1}
          - {labels: '{alertname="SealOverdue",office="A"}', value: 1}

  # Both offices have closed online, and their paper polls are open.
  - interval: 1m
    input_series:
      - {series: 'referendum_closes_timestamp_seconds{office="A",referendum="rail"}', values: 60x25}
      - {series: 'referendum_closes_timestamp_seconds{office="B",referendum="rail"}', values: 60x25}
      - {series: 'referendum_ballots_held{office="A",referendum="rail"}', values: 4x25}
      - {series: 'referendum_ballots_held{office="B",referendum="rail"}', values: 0x25}
      - {series: 'referendum_embargoed{office="A",referendum="rail"}', values: 0 1x24}
      - {series: 'referendum_embargoed{office="B",referendum="rail"}', values: 0 1x24}
      - {series: 'referendum_sealed{office="A",referendum="rail"}', values: 0x25}
      - {series: 'referendum_sealed{office="B",referendum="rail"}', values: 0x25}
    promql_expr_test:
      - expr: count by (alertname, office) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="FloorMissed",office="A"}', value: 1}
