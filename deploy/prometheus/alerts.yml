# docs/alerts.md says what to do about each alert, under the alert's name.
#
# Every node reports the whole reserve as it sees it, and one that is cut off
# sees nothing armed. So these rules take the best view, and never add nodes up.
# They expect one cluster, in a job named prearm.
groups:
  - name: prearm-reserve
    rules:
      - alert: PrearmContractShort
        expr: |
          max(sum by (instance) (prearm_region_floor_watts))
            / max(sum by (instance) (prearm_region_share_watts)) < 0.97
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the contract is surely armed.

      - alert: PrearmRegionShort
        expr: max by (region) (prearm_region_floor_watts) / max by (region) (prearm_region_share_watts) < 0.97
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} has armed {{ $value | humanizePercentage }} of its share."

      - alert: PrearmRegionSilent
        expr: max by (region) (prearm_region_silent_shards) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The devices in {{ $labels.region }} have fallen silent, and their leases are running out."

      - alert: PrearmDevicesOverdue
        expr: max by (region) (prearm_region_overdue_watts / (prearm_region_ceiling_watts > 0)) > 0.2
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the power in {{ $labels.region }} is with devices that have missed two check-ins."

      - alert: PrearmDevicesOnFallback
        expr: 1 - max by (region) (prearm_region_leased_devices / (prearm_region_enrolled_devices > 0)) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the devices in {{ $labels.region }} may have no plan."

      - alert: PrearmSuspectDevices
        expr: max by (region) (prearm_region_suspect_devices) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} devices in {{ $labels.region }} have broken a bound."

      - alert: PrearmDevicesBarred
        expr: max(prearm_barred_devices) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} devices are barred, and can save no report."

      - alert: PrearmContractStuck
        expr: min(prearm_contract_changing) == 1
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: A change of contract is still waiting for shards to shrink.

      - alert: PrearmMeterSilent
        expr: max(up{job="prearm"}) == 1 unless min(prearm_meter_age_seconds) < 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Nothing is heard from the reference meter, so no event is being recorded.

      - alert: PrearmDipRefused
        expr: max(prearm_meter_holds_refused) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The reference meter holds a dip that could not be dated, so it may have no event.

  - name: prearm-cluster
    rules:
      - alert: PrearmNotScraped
        expr: absent(up{job="prearm"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Prometheus can read no node, so no other alert can fire.

      - alert: PrearmNoLeader
        expr: count(max by (group) (prearm_group_has_leader) == 0)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have no leader. Their devices' leases are running out."

      - alert: PrearmNoSpareNode
        expr: max(prearm_cluster_spare_nodes) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Losing one more node would stop a group.

      - alert: PrearmRestartWouldWait
        expr: count(prearm_restart_would_wait == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: If any of {{ $value }} nodes loses power, its groups stay stopped until the absent nodes are back.

      - alert: PrearmZoneNeeded
        expr: max by (zone) (prearm_zone_loss_stops_groups and on (instance) prearm_cluster_spare_nodes == scalar(max(prearm_cluster_spare_nodes))) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Losing zone {{ $labels.zone }} would stop {{ $value }} groups.

      - alert: PrearmNodeUnreachable
        expr: avg by (peer) (prearm_peer_reachable) < 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Most nodes cannot reach node {{ $labels.peer }}.

      - alert: PrearmHomesImpersonated
        expr: max(prearm_homes_impersonated) > 0
        labels: { severity: critical }
        annotations:
          summary: Someone is sending requests in homes' names, so a node has probably been stolen. prearm status says from where.

      - alert: PrearmKeysNotRenewed
        expr: max(prearm_keys_not_renewed) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Many homes still use a secret that is due to be destroyed.

      - alert: PrearmSeatBehind
        expr: min by (instance) (prearm_seat_caught_up) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up, and does not count towards a majority."

      - alert: PrearmSeatHalted
        expr: max by (group) (prearm_seat_halted_index) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.group }} cannot apply log entry {{ $value | printf "%.0f" }}. prearm status gives the cause and the remedy.'

      - alert: PrearmSeatDiverged
        expr: increase(prearm_seat_divergences_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: The state of {{ $labels.group }} on {{ $labels.instance }} differed from the majority's, and was refilled.

      - alert: PrearmStatesDisputed
        expr: max by (group) (prearm_seat_disputed) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The seats of {{ $labels.group }} differ, and no three agree. Its answers may be wrong.

      - alert: PrearmGatewayDropping
        expr: |
          sum by (instance) (rate(prearm_gateway_packets_total{outcome=~"overflow|unheard"}[1m]))
            / sum by (instance) (rate(prearm_gateway_packets_total{outcome!~"forged|malformed"}[1m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} leaves {{ $value | humanizePercentage }} of check-ins unanswered."

      - alert: PrearmBadPackets
        expr: sum(rate(prearm_gateway_packets_total{outcome=~"forged|malformed|refused"}[1m])) > 100
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} packets a second are forged, malformed or from refused devices."

      - alert: PrearmDiskLow
        expr: prearm_disk_free_bytes < 5e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B free. A node stops when its disk is full."

      - alert: PrearmClockOff
        expr: abs(prearm_clock_offset_seconds) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from cluster time.

      - alert: PrearmTimeInDoubt
        expr: max(abs(prearm_time_stepped_seconds)) > 1 or max(abs(prearm_meter_clock_offset_seconds)) > 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Cluster time has leapt, or differs from the reference meter's, by {{ $value | humanizeDuration }}.

      - alert: PrearmTokenExpiring
        expr: max by (token, role) (prearm_token_ends_soon) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The token {{ $labels.token }}, with the role {{ $labels.role }}, expires soon or has expired.

      - alert: PrearmUnauthorized
        expr: sum(rate(prearm_api_unauthorized_total[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Someone keeps calling the API with a token that is unknown, expired or too weak.

      # Any alarm that has no rule of its own, as the nodes with the best view see it.
      - alert: PrearmAlarm
        expr: |
          max by (code, severity, region, subject) (
            prearm_alarm{alert="PrearmAlarm", severity!="notice"} and on (instance) prearm_cluster_spare_nodes == scalar(max(prearm_cluster_spare_nodes)))
        for: 1m
        annotations:
          summary: "The alarm {{ $labels.code }} stands. prearm status gives its cause and its remedy."
