# The nodes that hold the directory each report their whole region (homeport_region_*),
# so those rules merge them.
# A runbook is a path in Homeport's repository.
groups:
  - name: homeport
    rules:
      - alert: HomeportRegionDown
        expr: max by (site) (up{job="homeport", site!="witness"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.site }} answers."
          runbook: docs/runbooks/region-died.md

      # Without this, the rules below would all fall silent when the directory's machines do.
      - alert: HomeportRegionUnreported
        expr: max by (site) (up{job="homeport", site!="witness"}) == 1 unless on (site) homeport_region_state
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some nodes of {{ $labels.site }} answer, but none that holds its directory does. It cannot renew its lease."
          runbook: docs/runbooks/disk-lost.md

      - alert: HomeportRegionFenced
        expr: min by (site) (homeport_region_state{state="fenced"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} is fenced and takes no writes."
          runbook: docs/runbooks/region-back.md

      - alert: HomeportRegionTakenOver
        expr: max by (site) (homeport_region_other_deposed) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} has taken over the other region's tenants."
          runbook: docs/runbooks/region-died.md

      - alert: HomeportRejoinSlow
        expr: max by (site) (homeport_region_state{state="rejoining"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} has been rejoining for 15 minutes."
          runbook: docs/runbooks/region-back.md

      - alert: HomeportLinkDown
        expr: max by (site) (homeport_region_link_up) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} does not hear the other region."
          runbook: docs/runbooks/link-cut.md

      - alert: HomeportTenantsInTransit
        expr: max by (site) (homeport_region_tenants_in_transit) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} tenants that {{ $labels.site }} was handing over may have no writer."
          runbook: docs/runbooks/tenants-in-transit.md

      - alert: HomeportLagHigh
        expr: min by (site) (homeport_region_lag_seconds) > 5 and max by (site) (homeport_region_link_up) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} is {{ if lt $value 1e9 }}{{ $value | humanizeDuration }}{{ else }}an unknown time{{ end }} behind, with the link up."
          runbook: docs/runbooks/link-cut.md

      - alert: HomeportStrandedWrites
        expr: max(homeport_region_stranded_open + homeport_region_creations_open) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} stranded writes wait for a decision."
          runbook: docs/runbooks/reconciling.md

      - alert: HomeportPossibleLoss
        expr: max(homeport_region_losses_open) > 0
        labels: {severity: page}
        annotations:
          summary: "Acknowledged writes may have been lost, in {{ $value }} loss windows."
          runbook: docs/runbooks/possible-loss.md

      - alert: HomeportWitnessDown
        expr: min by (site) (homeport_region_witness{state="down"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.site }} does not reach the witness. A cut would now stop its writes."
          runbook: docs/runbooks/witness-gone.md

      - alert: HomeportNodeDown
        expr: up{job="homeport", site!="witness"} == 0 and on (site) max by (site) (up{job="homeport"}) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks/disk-lost.md

      - alert: HomeportNodeNotReady
        expr: homeport_ready{site!="witness"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has replicas that are behind, or its region is catching up."
          runbook: docs/runbooks/disk-lost.md

      - alert: HomeportNodeSick
        expr: homeport_node_sick == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is far slower than the other nodes of its cell, or cannot be dialled."
          runbook: docs/runbooks/node-sick.md

      - alert: HomeportShardsWithoutLeader
        expr: min by (site) (homeport_region_shards_silent) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.site }} have no leader."
          runbook: docs/runbooks/disk-lost.md

      - alert: HomeportShardsStalled
        expr: max by (site) (homeport_region_shards_stalled) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.site }} cannot commit writes."
          runbook: docs/runbooks/disk-lost.md

      - alert: HomeportShardHalted
        expr: sum by (site) (homeport_shards_halted) > 0
        labels: {severity: page}
        annotations:
          summary: "A shard of {{ $labels.site }} has halted."
          runbook: docs/runbooks/shard-halted.md

      - alert: HomeportDamageNotRepaired
        expr: homeport_values_unrepairable + homeport_copies_held > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has damaged data that it has not been able to repair."
          runbook: docs/runbooks/damaged-data.md

      - alert: HomeportDiskDamagesData
        expr: increase(homeport_values_repaired[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged data, which was repaired."
          runbook: docs/runbooks/damaged-data.md

      - alert: HomeportDiskFilling
        expr: homeport_disk_free_bytes / homeport_disk_size_bytes < 0.25 or predict_linear(homeport_disk_free_bytes[15m], 3600) < 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over three quarters full, or will be full within an hour."
          runbook: docs/runbooks/disk-filling.md

      - alert: HomeportBacklogFilling
        expr: homeport_disk_rejoin_bytes > homeport_disk_free_bytes / 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Writes that the other region lacks are filling the disk of {{ $labels.instance }}, which will refuse more."
          runbook: docs/runbooks/disk-filling.md

      - alert: HomeportDiskFull
        expr: sum by (site) (rate(homeport_requests_total{code="disk_full"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} refuses writes for lack of disk."
          runbook: docs/runbooks/disk-filling.md

      - alert: HomeportCertificateExpiring
        expr: homeport_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days."
          runbook: docs/runbooks/certificates.md

      - alert: HomeportArchiveBehind
        expr: homeport_archive_lag_seconds > 60 or up{job="homeport-archive"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The archive at {{ $labels.instance }} is down or behind, so the latest writes cannot be restored."
          runbook: docs/runbooks/bad-deploy.md

      - alert: HomeportArchiveFlawed
        expr: increase(homeport_archive_gaps_total[1h]) > 0 or increase(homeport_archive_failures_total[1h]) > 0 or homeport_archive_damaged_tenants > 0
        labels: {severity: ticket}
        annotations:
          summary: "The archive at {{ $labels.instance }} has a gap, or has met a fault in its folder."
          runbook: docs/runbooks/bad-deploy.md
