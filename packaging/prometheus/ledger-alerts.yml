# For the ledger's operator, who scrapes the ledger in a job named kupari-ledger.
groups:
  - name: kupari-ledger
    rules:
      - alert: KupariMirrorUnavailable
        expr: kupari_mirror_available == 0 or up{job="kupari-ledger"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The ledger or its mirror is down, so there are no new blocks.
      - alert: KupariMirrorIncomplete
        expr: kupari_mirror_pending_files > 0 or kupari_mirror_lost_files > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some of the ledger's files are not intact on both machines.
