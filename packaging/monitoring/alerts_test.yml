# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one gateway is enough, and one that is catching up is none
    interval: 1m
    input_series:
      - series: 'tickrec_gateway_caught_up{instance="a"}'
        values: 1+0x10 stale
      - series: 'tickrec_gateway_caught_up{instance="b"}'
        values: 0+0x20
    alert_rule_test:
      - {eval_time: 10m, alertname: TickrecNoGateway, exp_alerts: []}
      - eval_time: 14m
        alertname: TickrecNoGateway
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No gateway answers, so most other alerts cannot fire."}

  - name: other jobs' targets are not ours
    interval: 1m
    input_series:
      - series: 'up{job="tickrec", instance="a"}'
        values: 1 0+0x10
      - series: 'up{job="other", instance="b"}'
        values: 0+0x10
    alert_rule_test:
      - {eval_time: 5m, alertname: TickrecGatewayDown, exp_alerts: []}
      - eval_time: 7m
        alertname: TickrecGatewayDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Check a, and the scraper's token."}

  - name: a quorum that one gateway hears exists
    interval: 1m
    input_series:
      - series: 'tickrec_ledger_confirmed{instance="a"}'
        values: 1+0x5 0+0x5
      - series: 'tickrec_ledger_confirmed{instance="b"}'
        values: 0+0x10
    alert_rule_test:
      - {eval_time: 5m, alertname: TickrecNoLedger, exp_alerts: []}
      - eval_time: 9m
        alertname: TickrecNoLedger
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The ledger has no quorum. Run tickrec status."}

  - name: a recorder that one gateway hears is up
    interval: 1m
    input_series:
      - series: 'tickrec_recorder_up{instance="a", recorder="r", machine="m"}'
        values: 1+0x6 0+0x9
      - series: 'tickrec_recorder_up{instance="b", recorder="r", machine="m"}'
        values: 0+0x15
    alert_rule_test:
      - {eval_time: 11m, alertname: TickrecRecorderDown, exp_alerts: []}
      - eval_time: 13m
        alertname: TickrecRecorderDown
        exp_alerts:
          - exp_labels: {severity: warning, recorder: r, machine: m}
            exp_annotations: {summary: "No gateway hears the recorder on m."}

  - name: a lost mark
    interval: 1m
    input_series:
      - series: 'tickrec_marks{state="lost"}'
        values: 0+0x3 1+0x5
      - series: 'tickrec_marks{state="held"}'
        values: 9+0x9
    alert_rule_test:
      - {eval_time: 3m, alertname: TickrecMarksUnreadable, exp_alerts: []}
      - eval_time: 6m
        alertname: TickrecMarksUnreadable
        exp_alerts:
          - exp_labels: {severity: critical, state: lost}
            exp_annotations: {summary: "Run tickrec marks --state lost."}

  - name: a quick repair is no news
    interval: 1m
    input_series:
      - series: 'tickrec_marks{state="short"}'
        values: 4 4 0 4+0x5
    alert_rule_test:
      - {eval_time: 1m, alertname: TickrecMarksShortOfCopies, exp_alerts: []}
      - {eval_time: 4m, alertname: TickrecMarksShortOfCopies, exp_alerts: []}
      - eval_time: 6m
        alertname: TickrecMarksShortOfCopies
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Repair is behind, or has no room. Run tickrec status."}

  - name: a diverged mark, until it is released
    interval: 1m
    input_series:
      - series: 'tickrec_diverged_marks'
        values: 0 1 0
    alert_rule_test:
      - {eval_time: 0m, alertname: TickrecMarksDiverged, exp_alerts: []}
      - eval_time: 1m
        alertname: TickrecMarksDiverged
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Run tickrec marks --proof diverged."}
      - {eval_time: 2m, alertname: TickrecMarksDiverged, exp_alerts: []}

  - name: one refusal fires, and a gateway's restart does not
    interval: 1m
    input_series:
      - series: 'tickrec_presses_total{outcome="refused"}'
        values: 0+0x4 1+0x20 0+0x9
      - series: 'tickrec_presses_total{outcome="saved"}'
        values: 0+5x35
    alert_rule_test:
      - {eval_time: 4m, alertname: TickrecPressesRefused, exp_alerts: []}
      - eval_time: 5m
        alertname: TickrecPressesRefused
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "F8 was refused. The room's log says why."}
      - {eval_time: 28m, alertname: TickrecPressesRefused, exp_alerts: []}

  - name: no presses, then quick ones, then one in five slow
    interval: 1m
    input_series:
      - series: 'tickrec_press_seconds_bucket{le="2"}'
        values: 0+0x10 0+10x10 100+8x30
      - series: 'tickrec_press_seconds_bucket{le="5"}'
        values: 0+0x10 0+10x10 100+10x30
      - series: 'tickrec_press_seconds_bucket{le="+Inf"}'
        values: 0+0x10 0+10x10 100+10x30
    alert_rule_test:
      - {eval_time: 10m, alertname: TickrecPressesSlow, exp_alerts: []}
      - {eval_time: 21m, alertname: TickrecPressesSlow, exp_alerts: []}
      - eval_time: 45m
        alertname: TickrecPressesSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over a tenth of F8's answers take over 2 s."}

  - name: a recorder counts once, however many gateways report it
    interval: 1m
    input_series:
      - series: 'tickrec_recorder_held_bytes{instance="a", recorder="r"}'
        values: 100+0x20
      - series: 'tickrec_recorder_share_bytes{instance="a", recorder="r"}'
        values: 100+0x20
      - series: 'tickrec_recorder_held_bytes{instance="b", recorder="r"}'
        values: 100+0x20
      - series: 'tickrec_recorder_share_bytes{instance="b", recorder="r"}'
        values: 100+0x20
      - series: 'tickrec_recorder_held_bytes{instance="a", recorder="s"}'
        values: 50+0x10 70+0x10
      - series: 'tickrec_recorder_share_bytes{instance="a", recorder="s"}'
        values: 100+0x20
    alert_rule_test:
      - {eval_time: 10m, alertname: TickrecMarkShareFilling, exp_alerts: []}
      - eval_time: 17m
        alertname: TickrecMarkShareFilling
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "F8 will soon be refused. Release marks, or add disk."}

  - name: short history matters only once the recorder evicts
    interval: 1m
    input_series:
      - series: 'tickrec_recorder_history_seconds{recorder="r", machine="m"}'
        values: 0+60x20 7200
      - series: 'tickrec_recorder_evicted_bytes_total{recorder="r", machine="m"}'
        values: 0+0x10 1+1x10
    alert_rule_test:
      - {eval_time: 10m, alertname: TickrecHistoryShort, exp_alerts: []}
      - eval_time: 17m
        alertname: TickrecHistoryShort
        exp_alerts:
          - exp_labels: {severity: warning, recorder: r, machine: m}
            exp_annotations: {summary: "m keeps under an hour of history."}
      - {eval_time: 21m, alertname: TickrecHistoryShort, exp_alerts: []}
