# For `promtool test rules`. Samples are one minute apart, which is Prometheus's default.
rule_files: [../packaging/prometheus/alerts.yml, ../packaging/prometheus/ledger-alerts.yml]
evaluation_interval: 15s
tests:
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="kupari", instance="a"}', values: 1 1 0 0 0 1}
      - {series: 'up{job="kupari", instance="b"}', values: 1 0 0 0 0 0}
      - {series: 'kupari_ready{job="kupari", instance="a"}', values: 1 1 stale _ _ 1}
      - {series: 'kupari_ready{job="kupari", instance="b"}', values: 1 stale}
    alert_rule_test:
      - {alertname: KupariCannotPay, eval_time: 2m}
      - alertname: KupariCannotPay
        eval_time: 3m
        exp_alerts: &cannot_pay
          - exp_labels: {job: kupari, severity: critical}
            exp_annotations: {summary: No node of the member is ready to pay.}
      - {alertname: KupariCannotPay, eval_time: 5m}

  - name: service discovery finds no node
    interval: 1m
    input_series:
      - {series: 'up{job="kupari", instance="a"}', values: 1 stale}
      - {series: 'kupari_ready{job="kupari", instance="a"}', values: 1 stale}
    alert_rule_test:
      - {alertname: KupariCannotPay, eval_time: 3m, exp_alerts: *cannot_pay}

  - name: one node is not ready, and then neither
    interval: 1m
    input_series:
      - {series: 'up{job="kupari", instance="a"}', values: 1x9}
      - {series: 'up{job="kupari", instance="b"}', values: 1x9}
      - {series: 'kupari_ready{job="kupari", instance="a"}', values: 1x6 0 0 0}
      - {series: 'kupari_ready{job="kupari", instance="b"}', values: 0x9}
    alert_rule_test:
      - {alertname: KupariCannotPay, eval_time: 6m}
      - alertname: KupariNodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: kupari, instance: b, severity: warning}
            exp_annotations: {summary: Node b is not in sync with the other nodes.}
      - {alertname: KupariCannotPay, eval_time: 8m, exp_alerts: *cannot_pay}
      - {alertname: KupariNodeNotReady, eval_time: 8m}

  - name: a busy member always has pending payments, and stalls after 5 minutes
    # As with real scrapes, no range of one minute has a sample at both ends.
    interval: 61s
    input_series:
      - {series: 'kupari_pending_payments{job="kupari"}', values: 20x9}
      - {series: 'kupari_oldest_pending_seconds{job="kupari"}', values: 0x5 60+60x3}
      - {series: 'kupari_next_sequence{job="kupari"}', values: 1+1000x5 5001x3}
    alert_rule_test:
      - {alertname: KupariPaymentsStalled, eval_time: 4m45s}
      - alertname: KupariPaymentsStalled
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: kupari, severity: critical}
            exp_annotations: {summary: Signed payments are not being certified.}

  - name: a thief pays, and the owner then freezes the key
    interval: 1m
    input_series:
      - {series: 'kupari_key_used_elsewhere{job="kupari", instance="a"}', values: 0 1 0}
    alert_rule_test:
      - alertname: KupariKeyUsedElsewhere
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: kupari, instance: a, severity: critical}
            exp_annotations: {summary: Node a has seen another process pay with its node key.}
      - {alertname: KupariKeyUsedElsewhere, eval_time: 2m}

  - name: the ledger restarts briefly, and later settlement stops
    interval: 1m
    input_series:
      - {series: 'kupari_settlement_stalled{job="kupari", instance="a"}', values: 0 1 0 1x9}
    alert_rule_test:
      - {alertname: KupariSettlementStalled, eval_time: 7m}
      - alertname: KupariSettlementStalled
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: kupari, instance: a, severity: critical}
            exp_annotations: {summary: Node a reports that saved payments are not being settled.}

  - name: after a brief wait for funds and one failover, payments fail and leaders alternate
    interval: 1m
    input_series:
      - {series: 'kupari_waiting_for_funds{job="kupari"}', values: 0 1 1 0x7 1x9}
      - {series: 'kupari_refused_payments_total{job="kupari"}', values: 7x10 8x9}
      - {series: 'kupari_expired_payments_total{job="kupari"}', values: 0x10 1x9}
      - {series: 'kupari_leader_terms_total{job="kupari", instance="a"}', values: 1x10 2+1x9}
      - {series: 'kupari_leader_terms_total{job="kupari", instance="b"}', values: 0x4 1x5 2+1x9}
    alert_rule_test:
      - {alertname: KupariPaymentsUnfunded, eval_time: 10m}
      - alertname: KupariPaymentsUnfunded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "Payments are due, but the balance does not cover them."}
      - {alertname: KupariPaymentsRefused, eval_time: 10m}
      - alertname: KupariPaymentsRefused
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "Payments were refused, and will not be paid."}
      - {alertname: KupariPaymentsExpired, eval_time: 10m}
      - alertname: KupariPaymentsExpired
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "Payments expired in the queue, and will not be paid."}
      - {alertname: KupariLeaderFlapping, eval_time: 10m}
      - alertname: KupariLeaderFlapping
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "The leader has changed more than 5 times in 15 minutes."}

  - name: payments fail before the first scrape after an outage, and a node restarts before each term
    interval: 1m
    input_series:
      - {series: 'kupari_expired_payments_total{job="kupari"}', values: 0x19 stale _x19 3x30}
      - {series: 'kupari_last_expiry_timestamp_seconds{job="kupari"}', values: 0x19 stale _x19 2390x30}
      - {series: 'kupari_refused_payments_total{job="kupari"}', values: 1x19 stale _x19 1x30}
      - {series: 'kupari_last_refusal_timestamp_seconds{job="kupari"}', values: 1x19 stale _x19 1x9 2990x20}
      - {series: 'kupari_leader_terms_total{job="kupari"}', values: 1x70}
      - {series: 'kupari_last_leader_term_timestamp_seconds{job="kupari"}', values: 1x49 3000+60x20}
    alert_rule_test:
      - {alertname: KupariPaymentsExpired, eval_time: 39m}
      - alertname: KupariPaymentsExpired
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "Payments expired in the queue, and will not be paid."}
      - {alertname: KupariPaymentsExpired, eval_time: 57m}
      - {alertname: KupariPaymentsRefused, eval_time: 41m}
      - alertname: KupariPaymentsRefused
        eval_time: 51m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "Payments were refused, and will not be paid."}
      - {alertname: KupariLeaderFlapping, eval_time: 53m}
      - alertname: KupariLeaderFlapping
        eval_time: 57m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: "The leader has changed more than 5 times in 15 minutes."}

  - name: 20 and then 60 of 300 members are absent
    interval: 1m
    input_series:
      - {series: 'kupari_absent_members{job="kupari", instance="a"}', values: 20x15 60x15}
      - {series: 'kupari_quorum_margin{job="kupari", instance="a"}', values: 80x15 40x15}
    alert_rule_test:
      - {alertname: KupariMembersAbsent, eval_time: 15m}
      - alertname: KupariMembersAbsent
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: 60 members are not connected.}

  - name: forgotten ids return at once, and later they do not
    interval: 15s
    input_series:
      - {series: 'kupari_holding_payments{job="kupari", instance="a"}', values: 0 1 1 0 1 1 stale}
      - {series: 'kupari_holding_payments{job="kupari", instance="b"}', values: _x6 1x3 0}
    alert_rule_test:
      - {alertname: KupariPaymentsHeld, eval_time: 30s}
      - {alertname: KupariPaymentsHeld, eval_time: 1m45s}
      - alertname: KupariPaymentsHeld
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: kupari, severity: critical}
            exp_annotations:
              summary: The member has lost payment ids, and pays only what is confirmed.
      - {alertname: KupariPaymentsHeld, eval_time: 2m30s}

  - name: the leader's clock is briefly ahead, then behind, and then right
    interval: 1m
    input_series:
      - {series: 'kupari_clock_error_seconds{job="kupari", instance="a"}', values: 0 90 0 -3600x2 0}
    alert_rule_test:
      - {alertname: KupariClockWrong, eval_time: 1m45s}
      - {alertname: KupariClockWrong, eval_time: 4m}
      - alertname: KupariClockWrong
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: The clock of the leading node differs from the network's.}
      - {alertname: KupariClockWrong, eval_time: 6m}

  - name: a format version is due in five days, and then in two
    interval: 1m
    input_series:
      - {series: 'kupari_upgrade_deadline_seconds{job="kupari", instance="a"}', values: 432000x20 172800x20}
    alert_rule_test:
      - {alertname: KupariUpgradeDue, eval_time: 20m}
      - alertname: KupariUpgradeDue
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: kupari, severity: warning}
            exp_annotations: {summary: The network will soon use a format version that a node of this member lacks.}

  - name: the mirror is down, and then the ledger
    interval: 1m
    input_series:
      - {series: 'kupari_mirror_available{job="kupari-ledger", instance="a"}', values: 1 0 0 1 stale}
      - {series: 'up{job="kupari-ledger", instance="a"}', values: 1x3 0x2}
    alert_rule_test:
      - {alertname: KupariMirrorUnavailable, eval_time: 1m45s}
      - alertname: KupariMirrorUnavailable
        eval_time: 2m
        exp_alerts: &mirror_alerts
          - exp_labels: {job: kupari-ledger, instance: a, severity: critical}
            exp_annotations: {summary: "The ledger or its mirror is down, so there are no new blocks."}
      - {alertname: KupariMirrorUnavailable, eval_time: 3m}
      - {alertname: KupariMirrorUnavailable, eval_time: 5m, exp_alerts: *mirror_alerts}
