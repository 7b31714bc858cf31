# Alerts for the nodes of one member, scraped as the job "kupari".
# docs/runbook.md says what to do about each.
groups:
  - name: kupari
    rules:
      - alert: KupariCannotPay
        # A node that is down has no kupari_ready series, and with service discovery not even an up series.
        expr: (count by (job) (up{job="kupari"}) or absent(up{job="kupari"})) unless on (job) kupari_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node of the member is ready to pay.
      - alert: KupariNodeDown
        expr: up{job="kupari"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} does not respond.
      - alert: KupariNodeNotReady
        expr: kupari_ready == 0 and on (job) max by (job) (kupari_ready) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} is not in sync with the other nodes.
      - alert: KupariNodeFault
        expr: max_over_time(kupari_fault[5m]) == 1
        labels: {severity: critical}
        annotations:
          summary: A storage or core error stopped node {{ $labels.instance }}.
      - alert: KupariSingleNode
        expr: kupari_single_node == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: New writes are only on the disk of {{ $labels.instance }}.
      - alert: KupariNodeImpaired
        expr: kupari_impaired == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} has a much worse disk, processor or link than its sibling.
      - alert: KupariDuplicateNode
        expr: kupari_duplicate_nodes > 0
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} refused a second process of a sibling.
      - alert: KupariDiskSpaceLow
        expr: >-
          kupari_disk_free_bytes <= 0.1 * kupari_disk_size_bytes
          or predict_linear(kupari_disk_free_bytes[6h], 86400) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.volume }} volume of {{ $labels.instance }} is running out of space.
      - alert: KupariDiskSlow
        expr: histogram_quantile(0.99, rate(kupari_disk_sync_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a log commit on {{ $labels.instance }} is {{ $value }} s.
      - alert: KupariFinalitySlow
        # Every node counts all of the member's payments.
        expr: max by (job) (histogram_quantile(0.99, rate(kupari_finality_seconds_bucket[5m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 from accepting a payment to saving it is {{ $value }} s.
      - alert: KupariQuorumMarginLow
        expr: max by (job) (kupari_quorum_margin) < 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The connected members exceed the quorum by {{ $value }}.
      - alert: KupariMembersAbsent
        # More than half of the members that the quorum can do without are missing.
        expr: max by (job) (kupari_absent_members) > max by (job) (kupari_quorum_margin)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members are not connected."
      - alert: KupariSiblingAbsent
        expr: kupari_absent_siblings > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} has no link to another node of its member.
      - alert: KupariPaymentsStalled
        # The age alone includes time in the queue. changes() alone is 0 with one sample per minute.
        expr: >-
          max by (job) (kupari_oldest_pending_seconds) > 30
          and max by (job) (changes(kupari_next_sequence[1m])) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Signed payments are not being certified.
      - alert: KupariPaymentsUnfunded
        expr: max by (job) (kupari_waiting_for_funds) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Payments are due, but the balance does not cover them.
      - alert: KupariPaymentsRefused
        # increase() misses what precedes the first scrape after an outage. The timestamp shows that.
        expr: >-
          max by (job) (increase(kupari_refused_payments_total[15m])) > 0
          or (max by (job) (max_over_time(kupari_last_refusal_timestamp_seconds[15m])) > 0
          unless max by (job) (max_over_time(kupari_last_refusal_timestamp_seconds[15m]))
          <= max by (job) (max_over_time(kupari_last_refusal_timestamp_seconds[2d] offset 15m)))
        labels: {severity: warning}
        annotations:
          summary: Payments were refused, and will not be paid.
      - alert: KupariPaymentsExpired
        expr: >-
          max by (job) (increase(kupari_expired_payments_total[15m])) > 0
          or (max by (job) (max_over_time(kupari_last_expiry_timestamp_seconds[15m])) > 0
          unless max by (job) (max_over_time(kupari_last_expiry_timestamp_seconds[15m]))
          <= max by (job) (max_over_time(kupari_last_expiry_timestamp_seconds[2d] offset 15m)))
        labels: {severity: warning}
        annotations:
          summary: Payments expired in the queue, and will not be paid.
      - alert: KupariLeaderFlapping
        # The counter of a node that restarts before each term stays at 1.
        expr: >-
          sum by (job) (increase(kupari_leader_terms_total[15m])) > 5
          or sum by (job) (changes((kupari_last_leader_term_timestamp_seconds > 0)[15m:15s])) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader has changed more than 5 times in 15 minutes.
      - alert: KupariLedgerLagging
        expr: kupari_ledger_lag_blocks > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The latest ledger block of {{ $labels.instance }} is {{ $value }} intervals old.
      - alert: KupariKeyUsedElsewhere
        expr: kupari_key_used_elsewhere == 1
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} has seen another process pay with its node key.
      - alert: KupariSettlementStalled
        expr: kupari_settlement_stalled == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} reports that saved payments are not being settled.
      - alert: KupariChallengeUnanswered
        expr: kupari_unresolved_proofs > 0 or kupari_challenge_deadline_blocks < 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The ledger does not show this member's proof or checkpoint.
      - alert: KupariPaymentsHeld
        expr: max by (job) (kupari_holding_payments) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The member has lost payment ids, and pays only what is confirmed.
      - alert: KupariClockWrong
        expr: max by (job) (abs(kupari_clock_error_seconds)) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of the leading node differs from the network's.
      - alert: KupariUpgradeDue
        expr: min by (job) (kupari_upgrade_deadline_seconds) < 3 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The network will soon use a format version that a node of this member lacks.
      - alert: KupariFeedIncomplete
        expr: max by (job) (kupari_incomplete_feeds) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The event feed lacks saved payments of {{ $value }} payers.
      - alert: KupariApiOverloaded
        expr: rate(kupari_api_responses_total{status="429"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} rejects requests as overloaded.
