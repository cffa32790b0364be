# A check with no exp_alerts says that the alert must be silent.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a node dies, and later its region
    interval: 1m
    input_series:
      - {series: 'up{job="homeport",site="east",instance="e0"}', values: 1x1 0x20}
      - {series: 'up{job="homeport",site="east",instance="e1"}', values: 1x9 0x12}
      - {series: 'up{job="homeport",site="witness",instance="x"}', values: 0x22}
      - {series: 'homeport_region_other_deposed{site="west",instance="w0"}', values: 0x10 1x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: HomeportNodeDown}
      - eval_time: 6m
        alertname: HomeportNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0, job: homeport}
            exp_annotations: {summary: "e0 does not answer.", runbook: docs/runbooks/disk-lost.md}
      - {eval_time: 6m, alertname: HomeportRegionDown}
      - {eval_time: 6m, alertname: HomeportRegionTakenOver}
      - eval_time: 15m
        alertname: HomeportRegionDown
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "No node of east answers.", runbook: docs/runbooks/region-died.md}
      - {eval_time: 15m, alertname: HomeportNodeDown}
      - eval_time: 15m
        alertname: HomeportRegionTakenOver
        exp_alerts:
          - exp_labels: {severity: page, site: west}
            exp_annotations: {summary: "west has taken over the other region's tenants.", runbook: docs/runbooks/region-died.md}

  - name: the nodes that hold the directory die
    interval: 1m
    input_series:
      - {series: 'up{job="homeport",site="east",instance="e0"}', values: 1x2 0x10}
      - {series: 'up{job="homeport",site="east",instance="e5"}', values: 1x13}
      - {series: 'homeport_region_state{site="east",instance="e0",state="serving"}', values: 1x2 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: HomeportRegionUnreported}
      - eval_time: 5m
        alertname: HomeportRegionUnreported
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations:
              summary: "Some nodes of east answer, but none that holds its directory does. It cannot renew its lease."
              runbook: docs/runbooks/disk-lost.md

  - name: a possible loss pages until it is cleared
    interval: 1m
    input_series:
      - {series: 'homeport_region_losses_open{site="east",instance="e0"}', values: 0x2 48x5 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: HomeportPossibleLoss}
      - eval_time: 4m
        alertname: HomeportPossibleLoss
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Acknowledged writes may have been lost, in 48 loss windows.", runbook: docs/runbooks/possible-loss.md}
      - {eval_time: 11m, alertname: HomeportPossibleLoss}

  - name: a cut catches a move
    interval: 1m
    input_series:
      - {series: 'homeport_region_tenants_in_transit{site="east",instance="e0"}', values: 0x2 3x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: HomeportTenantsInTransit}
      - eval_time: 5m
        alertname: HomeportTenantsInTransit
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "3 tenants that east was handing over may have no writer.", runbook: docs/runbooks/tenants-in-transit.md}

  - name: one node's view alone raises nothing about its region
    interval: 1m
    input_series:
      - {series: 'homeport_region_link_up{site="east",instance="e0"}', values: 0x20}
      - {series: 'homeport_region_link_up{site="east",instance="e1"}', values: 1x20}
      - {series: 'homeport_region_state{site="east",instance="e0",state="fenced"}', values: 1x20}
      - {series: 'homeport_region_state{site="east",instance="e1",state="fenced"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: HomeportLinkDown}
      - {eval_time: 15m, alertname: HomeportRegionFenced}

  - name: a cut, and then a drain that does not end
    interval: 1m
    input_series:
      - {series: 'homeport_region_link_up{site="east",instance="e0"}', values: 0x15 1x30}
      - {series: 'homeport_region_lag_seconds{site="east",instance="e0"}', values: 0+60x15 900x30}
    alert_rule_test:
      - eval_time: 14m
        alertname: HomeportLinkDown
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "east does not hear the other region.", runbook: docs/runbooks/link-cut.md}
      - {eval_time: 14m, alertname: HomeportLagHigh}
      - {eval_time: 20m, alertname: HomeportLinkDown}
      - {eval_time: 20m, alertname: HomeportLagHigh}
      - eval_time: 30m
        alertname: HomeportLagHigh
        exp_alerts:
          - exp_labels: {severity: ticket, site: east}
            exp_annotations: {summary: "east is 15m 0s behind, with the link up.", runbook: docs/runbooks/link-cut.md}

  - name: a lag that no node knows is high, and one that only one node does not know is not
    interval: 1m
    input_series:
      - {series: 'homeport_region_link_up{site="east",instance="e0"}', values: 1x12}
      - {series: 'homeport_region_link_up{site="west",instance="w0"}', values: 1x12}
      - {series: 'homeport_region_lag_seconds{site="east",instance="e0"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
      - {series: 'homeport_region_lag_seconds{site="west",instance="w0"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
      - {series: 'homeport_region_lag_seconds{site="west",instance="w1"}', values: 0.1x12}
    alert_rule_test:
      - eval_time: 11m
        alertname: HomeportLagHigh
        exp_alerts:
          - exp_labels: {severity: ticket, site: east}
            exp_annotations: {summary: "east is an unknown time behind, with the link up.", runbook: docs/runbooks/link-cut.md}

  - name: a region comes back fenced, rejoins, and leaves a ledger
    interval: 1m
    input_series:
      - {series: 'homeport_region_state{site="east",instance="e0",state="fenced"}', values: 1x3 0x30}
      - {series: 'homeport_region_state{site="east",instance="e0",state="rejoining"}', values: 0x3 1x30}
      - {series: 'homeport_region_stranded_open{site="east",instance="e0"}', values: 0x5 11x30}
      - {series: 'homeport_region_stranded_open{site="west",instance="w0"}', values: 0x5 11x30}
      - {series: 'homeport_region_creations_open{site="east",instance="e0"}', values: 0x5 1x30}
      - {series: 'homeport_region_creations_open{site="west",instance="w0"}', values: 0x5 1x30}
    alert_rule_test:
      - eval_time: 2m
        alertname: HomeportRegionFenced
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "east is fenced and takes no writes.", runbook: docs/runbooks/region-back.md}
      - {eval_time: 10m, alertname: HomeportRejoinSlow}
      - eval_time: 25m
        alertname: HomeportRejoinSlow
        exp_alerts:
          - exp_labels: {severity: ticket, site: east}
            exp_annotations: {summary: "east has been rejoining for 15 minutes.", runbook: docs/runbooks/region-back.md}
      - {eval_time: 4m, alertname: HomeportStrandedWrites}
      - eval_time: 15m
        alertname: HomeportStrandedWrites
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "12 stranded writes wait for a decision.", runbook: docs/runbooks/reconciling.md}

  - name: a node has a bad moment, and later stays sick
    interval: 1m
    input_series:
      - {series: 'homeport_node_sick{site="east",instance="e0"}', values: 0 1 0 0 1x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: HomeportNodeSick}
      - eval_time: 8m
        alertname: HomeportNodeSick
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0}
            exp_annotations: {summary: "e0 is far slower than the other nodes of its cell, or cannot be dialled.", runbook: docs/runbooks/node-sick.md}

  - name: a witness restarts, and later is gone
    interval: 1m
    input_series:
      - {series: 'homeport_region_witness{site="west",instance="w0",state="down"}', values: 0 1 0 0 1x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: HomeportWitnessDown}
      - eval_time: 12m
        alertname: HomeportWitnessDown
        exp_alerts:
          - exp_labels: {severity: ticket, site: west}
            exp_annotations: {summary: "west does not reach the witness. A cut would now stop its writes.", runbook: docs/runbooks/witness-gone.md}

  - name: replicas wait for disks that are lost, and a shard halts
    interval: 1m
    input_series:
      - {series: 'homeport_ready{site="east",instance="e0"}', values: 1 0x30}
      - {series: 'homeport_region_shards_silent{site="east",instance="e0"}', values: 0 3x30}
      - {series: 'homeport_region_shards_stalled{site="east",instance="e0"}', values: 0 2x30}
      - {series: 'homeport_shards_halted{site="east",instance="e0"}', values: 0 1x30}
    alert_rule_test:
      - {eval_time: 0m, alertname: HomeportShardsWithoutLeader}
      - eval_time: 3m
        alertname: HomeportShardsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "3 shards of east have no leader.", runbook: docs/runbooks/disk-lost.md}
      - {eval_time: 0m, alertname: HomeportShardsStalled}
      - eval_time: 1m
        alertname: HomeportShardsStalled
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "2 shards of east cannot commit writes.", runbook: docs/runbooks/disk-lost.md}
      - {eval_time: 0m, alertname: HomeportShardHalted}
      - eval_time: 10m
        alertname: HomeportShardHalted
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "A shard of east has halted.", runbook: docs/runbooks/shard-halted.md}
      - {eval_time: 10m, alertname: HomeportNodeNotReady}
      - eval_time: 20m
        alertname: HomeportNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0}
            exp_annotations: {summary: "e0 has replicas that are behind, or its region is catching up.", runbook: docs/runbooks/disk-lost.md}

  - name: a disk that is half empty fills quickly
    interval: 1m
    input_series:
      - {series: 'homeport_disk_size_bytes{site="east",instance="e0"}', values: 1000x60}
      - {series: 'homeport_disk_free_bytes{site="east",instance="e0"}', values: 800x20 800-20x39}
      - {series: 'homeport_requests_total{site="east",instance="e0",operation="commit",code="disk_full"}', values: 0x55 0+100x5}
    alert_rule_test:
      - {eval_time: 18m, alertname: HomeportDiskFilling}
      - eval_time: 38m
        alertname: HomeportDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0}
            exp_annotations: {summary: "The disk of e0 is over three quarters full, or will be full within an hour.", runbook: docs/runbooks/disk-filling.md}
      - {eval_time: 50m, alertname: HomeportDiskFull}
      - eval_time: 59m
        alertname: HomeportDiskFull
        exp_alerts:
          - exp_labels: {severity: page, site: east}
            exp_annotations: {summary: "east refuses writes for lack of disk.", runbook: docs/runbooks/disk-filling.md}

  - name: a cut's backlog grows
    interval: 1m
    input_series:
      - {series: 'homeport_disk_free_bytes{site="east",instance="e0"}', values: 800-20x20}
      - {series: 'homeport_disk_rejoin_bytes{site="east",instance="e0"}', values: 0+10x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: HomeportBacklogFilling}
      - eval_time: 15m
        alertname: HomeportBacklogFilling
        exp_alerts:
          - exp_labels: {severity: page, site: east, instance: e0}
            exp_annotations: {summary: "Writes that the other region lacks are filling the disk of e0, which will refuse more.", runbook: docs/runbooks/disk-filling.md}

  - name: a disk damages a record that is repaired, and then one that is not
    interval: 1m
    input_series:
      - {series: 'homeport_values_repaired{site="east",instance="e0"}', values: 0x4 1x15}
      - {series: 'homeport_values_unrepairable{site="east",instance="e0"}', values: 0x9 1x10}
      - {series: 'homeport_copies_held{site="east",instance="e0"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: HomeportDiskDamagesData}
      - eval_time: 7m
        alertname: HomeportDiskDamagesData
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0}
            exp_annotations: {summary: "The disk of e0 has damaged data, which was repaired.", runbook: docs/runbooks/damaged-data.md}
      - {eval_time: 9m, alertname: HomeportDamageNotRepaired}
      - eval_time: 15m
        alertname: HomeportDamageNotRepaired
        exp_alerts:
          - exp_labels: {severity: page, site: east, instance: e0}
            exp_annotations: {summary: "e0 has damaged data that it has not been able to repair.", runbook: docs/runbooks/damaged-data.md}

  - name: a certificate nears its end
    interval: 1m
    input_series:
      - {series: 'homeport_certificate_expiry_timestamp_seconds{site="east",instance="e0"}', values: 2592300x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: HomeportCertificateExpiring}
      - eval_time: 8m
        alertname: HomeportCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, site: east, instance: e0}
            exp_annotations: {summary: "The certificate of e0 ends within 30 days.", runbook: docs/runbooks/certificates.md}

  - name: an archive falls behind, and then has a gap
    interval: 1m
    input_series:
      - {series: 'homeport_archive_lag_seconds{job="homeport-archive",instance="a"}', values: 2x4 2+60x10 2x10}
      - {series: 'homeport_archive_gaps_total{job="homeport-archive",instance="a"}', values: 0x15 3x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: HomeportArchiveBehind}
      - {eval_time: 14m, alertname: HomeportArchiveFlawed}
      - eval_time: 14m
        alertname: HomeportArchiveBehind
        exp_alerts:
          - exp_labels: {severity: ticket, job: homeport-archive, instance: a}
            exp_annotations: {summary: "The archive at a is down or behind, so the latest writes cannot be restored.", runbook: docs/runbooks/bad-deploy.md}
      - {eval_time: 20m, alertname: HomeportArchiveBehind}
      - eval_time: 20m
        alertname: HomeportArchiveFlawed
        exp_alerts:
          - exp_labels: {severity: ticket, job: homeport-archive, instance: a}
            exp_annotations: {summary: "The archive at a has a gap, or has met a fault in its folder.", runbook: docs/runbooks/bad-deploy.md}
