# Prometheus's alert rules for one cluster, whose gateways are scraped as the job "tickrec".
# Every gateway reports on the whole cluster, so these take the max over gateways, never the sum.
groups:
  - name: tickrec
    rules:
      - alert: TickrecNoGateway
        expr: absent(tickrec_gateway_caught_up == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No gateway answers, so most other alerts cannot fire."}

      - alert: TickrecGatewayDown
        expr: max by (instance) (up{job="tickrec"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Check {{ $labels.instance }}, and the scraper's token."}

      - alert: TickrecNoLedger
        expr: max(tickrec_ledger_confirmed) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The ledger has no quorum. Run tickrec status."}

      - alert: TickrecRecorderDown
        expr: max by (recorder, machine) (tickrec_recorder_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No gateway hears the recorder on {{ $labels.machine }}."}

      - alert: TickrecMarksUnreadable
        expr: max by (state) (tickrec_marks{state=~"unreachable|lost"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Run tickrec marks --state {{ $labels.state }}."}

      - alert: TickrecMarksShortOfCopies
        expr: max(tickrec_marks{state="short"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Repair is behind, or has no room. Run tickrec status."}

      - alert: TickrecMarksDiverged
        expr: max(tickrec_diverged_marks) > 0
        labels: {severity: warning}
        annotations: {summary: "Run tickrec marks --proof diverged."}

      - alert: TickrecPressesRefused
        expr: max(increase(tickrec_presses_total{outcome="refused"}[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: "F8 was refused. The room's log says why."}

      - alert: TickrecPressesSlow
        expr: max(histogram_quantile(0.9, rate(tickrec_press_seconds_bucket[15m])) > 2)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over a tenth of F8's answers take over 2 s."}

      - alert: TickrecMarkShareFilling
        expr: >
          sum(max by (recorder) (tickrec_recorder_held_bytes{recorder!=""}))
          / sum(max by (recorder) (tickrec_recorder_share_bytes{recorder!=""})) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "F8 will soon be refused. Release marks, or add disk."}

      # A new recorder has little history too, but evicts nothing.
      - alert: TickrecHistoryShort
        expr: >
          max by (recorder, machine) (tickrec_recorder_history_seconds{recorder!=""} < 3600
          and increase(tickrec_recorder_evicted_bytes_total[1h]) > 0)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.machine }} keeps under an hour of history."}
