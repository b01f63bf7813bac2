# Prometheus's rules for one Shoal cluster, scraped as the job "shoal". See docs/operating.md.
groups:
  - name: shoal
    rules:
      - alert: ShoalCoordinatorDown
        expr: up{job="shoal"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't be scraped."

      - alert: ShoalAllDown
        expr: max by (job) (up{job="shoal"}) == 0 or absent(up{job="shoal"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator can be scraped, so no other alert can fire.

      - alert: ShoalNoLeader
        expr: max by (job) (shoal_cluster_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator reaches a leader. No leases are granted, and no version moves.

      - alert: ShoalFrontNotReady
        expr: shoal_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} can't answer. Its /readyz says why."

      - alert: ShoalStoreAway
        expr: shoal_store_answers == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store does not answer {{ $labels.process }}. Requests are refused, and credit waits."

      - alert: ShoalSlicesUncovered
        expr: max by (job) (shoal_cluster_uncovered_slices) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} slices have no holder, and chats wait for them. See `shoal status`."

      - alert: ShoalCoordinatorLeft
        expr: max by (job) (shoal_coordinators) < max by (job) (max_over_time(shoal_coordinators[1h]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator has stayed away, and {{ $value }} are left."

      # An engine may have several threads, so its own figure says when it is full.
      - alert: ShoalProcessFull
        expr: >-
          avg_over_time(shoal_busy_share[5m]) > 0.9
          or rate(shoal_cpu_seconds_total{process!~".*/engine-[0-9]+"}[5m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} uses all the CPU that it can."

      - alert: ShoalCertificateExpires
        expr: shoal_certificate_seconds_left < 1e6
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} has under 12 days left. Renew it."

      - alert: ShoalDiskShort
        expr: shoal_missing_disk_bytes > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanize }}B more disk to copy the model."
