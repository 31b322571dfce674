# Prometheus alert rules for meshrelay servers. They expect the job name "meshrelay" and a scrape interval of at most 15 s.
# docs/operations/runbooks.md has a section for each alert.
groups:
  # A server confirms each problem over three rounds of its checks, so these rules do not wait again.
  - name: meshrelay-problems
    rules:
      - alert: MeshrelayEgressCapBinds
        expr: max by (region, subject) (meshrelay_problem{kind="egress_cap"})
        labels: {severity: warning}
        annotations:
          summary: "The egress cap limits the attendees of site {{ $labels.subject }} in {{ $labels.region }}."
          runbook: runbooks.md#meshrelayegresscapbinds
      - alert: MeshrelaySiteVideoReduced
        expr: max by (region, subject) (meshrelay_problem{kind="site_video_reduced"})
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.subject }} in {{ $labels.region }} lacks main video."
          runbook: runbooks.md#meshrelaysitevideoreduced
      - alert: MeshrelaySitePeersBlocked
        expr: max by (region, subject) (meshrelay_problem{kind="site_peers_blocked"})
        labels: {severity: warning}
        annotations:
          summary: "Attendees of site {{ $labels.subject }} in {{ $labels.region }} reach no peer."
          runbook: runbooks.md#meshrelaysitepeersblocked
      - alert: MeshrelaySpeakerUplinkBad
        expr: max by (region, subject) (meshrelay_problem{kind="speaker_uplink"})
        labels: {severity: critical}
        annotations:
          summary: "The uplink of speaker {{ $labels.subject }} in {{ $labels.region }} is lossy, too slow or down."
          runbook: runbooks.md#meshrelayspeakeruplinkbad
      - alert: MeshrelaySpeakerEncoderWrong
        expr: max by (region, subject) (meshrelay_problem{kind="speaker_encoder"})
        labels: {severity: warning}
        annotations:
          summary: "The encoder of speaker {{ $labels.subject }} in {{ $labels.region }} has wrong settings."
          runbook: runbooks.md#meshrelayspeakerencoderwrong
      - alert: MeshrelayLinkDown
        expr: max by (region, subject) (meshrelay_problem{kind="link_down"})
        labels: {severity: critical}
        annotations:
          summary: "Servers of {{ $labels.region }} cannot reach {{ $labels.subject }}."
          runbook: runbooks.md#meshrelaylinkdown
      - alert: MeshrelayLinkLossy
        expr: max by (region, subject) (meshrelay_problem{kind="link_loss"})
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.region }} to {{ $labels.subject }} loses over 5% of its packets."
          runbook: runbooks.md#meshrelaylinklossy
      - alert: MeshrelayNoAudience
        expr: max by (subject) (meshrelay_problem{kind="no_audience"})
        labels: {severity: critical}
        annotations:
          summary: "The live meeting {{ $labels.subject }} has lost its whole audience."
          runbook: runbooks.md#meshrelaynoaudience
      - alert: MeshrelayRegionLost
        expr: max by (subject) (meshrelay_problem{kind="region_lost"})
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.subject }} is using its fallback region."
          runbook: runbooks.md#meshrelayregionlost
      - alert: MeshrelayPortBlocked
        expr: max by (region, subject) (meshrelay_problem{kind="port_blocked"})
        labels: {severity: critical}
        annotations:
          summary: "The port {{ $labels.subject }} does not answer."
          runbook: runbooks.md#meshrelayportblocked
      - alert: MeshrelayURLFailing
        expr: max by (region, subject) (meshrelay_problem{kind="url_failing"})
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.subject }} runs, but its URL fails."
          runbook: runbooks.md#meshrelayurlfailing
      - alert: MeshrelayConfigurationDiffers
        expr: max by (server, subject) (meshrelay_problem{kind="configuration_differs"})
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} differs from the others in {{ $labels.subject }}."
          runbook: runbooks.md#meshrelayconfigurationdiffers
      - alert: MeshrelayCertificateExpiring
        expr: max by (server, subject) (meshrelay_problem{kind="certificate_expiry"})
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.server }} is valid only until {{ $labels.subject }}."
          runbook: runbooks.md#meshrelaycertificateexpiring
      - alert: MeshrelayDiskFull
        expr: max by (server, subject) (meshrelay_problem{kind="disk_space"})
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} has under 1 GiB free in {{ $labels.subject }}."
          runbook: runbooks.md#meshrelaydiskfull
      - alert: MeshrelayDiskStalled
        expr: max by (server, subject) (meshrelay_problem{kind="disk_stalled"})
        labels: {severity: critical}
        annotations:
          summary: "Writes of {{ $labels.server }} to {{ $labels.subject }} fail or hang."
          runbook: runbooks.md#meshrelaydiskstalled
  - name: meshrelay-figures
    rules:
      - alert: MeshrelayServerDown
        expr: up{job="meshrelay"} == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "The server at {{ $labels.instance }} does not answer Prometheus."
          runbook: runbooks.md#meshrelayserverdown
      - alert: MeshrelayServerNotReady
        expr: (meshrelay_ready == 0) * on (instance) group_left (server, region) meshrelay_server_info
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} admits nobody."
          runbook: runbooks.md#meshrelayservernotready
      - alert: MeshrelayVersionsDiffer
        expr: count(count by (version) (meshrelay_server_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The servers run {{ $value }} different versions."
          runbook: runbooks.md#meshrelayversionsdiffer
      - alert: MeshrelayRecordingAtRisk
        expr: sum by (region) (meshrelay_recording_healthy * on (instance) group_left (server, region) meshrelay_server_info) < 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has fewer than two healthy recordings."
          runbook: runbooks.md#meshrelayrecordingatrisk
      # A start counts damage before the first scrape, which increase does not see.
      - alert: MeshrelayFilesDamaged
        expr: |
          (
            increase(meshrelay_recording_damaged_files_total[15m]) + increase(meshrelay_control_log_damaged_files_total[15m]) > 0
            or
            meshrelay_recording_damaged_files_total + meshrelay_control_log_damaged_files_total > 0
              and on (instance) time() - process_start_time_seconds < 15 * 60
          ) * on (instance) group_left (server, region) meshrelay_server_info
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has found damaged files."
          runbook: runbooks.md#meshrelayfilesdamaged
      - alert: MeshrelayChunksMissing
        expr: (meshrelay_recording_missing_chunks > 0) * on (instance) group_left (server, region) meshrelay_server_info
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} lacks saved chunks."
          runbook: runbooks.md#meshrelaychunksmissing
      - alert: MeshrelayControlLogFailing
        expr: (meshrelay_control_log_healthy == 0) * on (instance) group_left (server, region) meshrelay_server_info
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} cannot store commands."
          runbook: runbooks.md#meshrelaycontrollogfailing
      - alert: MeshrelayAudioGaps
        expr: |
          sum by (region) (rate(meshrelay_on_time_chunks_total{kind="audio"}[1m]) * on (instance) group_left (server, region) meshrelay_server_info)
          / sum by (region) (rate(meshrelay_due_chunks_total{kind="audio"}[1m]) * on (instance) group_left (server, region) meshrelay_server_info)
          < 0.99
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Attendees in {{ $labels.region }} hear under 99% of the audio."
          runbook: runbooks.md#meshrelayaudiogaps
      - alert: MeshrelayLiveChunksLost
        expr: |
          sum by (region) (rate(meshrelay_live_chunks_total{outcome=~"expired|lost"}[1m]) * on (instance) group_left (server, region) meshrelay_server_info)
          / sum by (region) (rate(meshrelay_live_chunks_total{outcome="published"}[1m]) * on (instance) group_left (server, region) meshrelay_server_info)
          > 0.01
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the media does not reach {{ $labels.region }} in time."
          runbook: runbooks.md#meshrelaylivechunkslost
      - alert: MeshrelaySendQueueFull
        expr: |
          sum by (instance) (rate(meshrelay_packets_total{transport="udp",outcome="dropped"}[1m]) > 0)
          * on (instance) group_left (server, region) meshrelay_server_info
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} drops packets at its send queue."
          runbook: runbooks.md#meshrelaysendqueuefull
      - alert: MeshrelayConnectionLimitNear
        expr: (meshrelay_tcp_connections / meshrelay_tcp_connection_limit > 0.8) * on (instance) group_left (server, region) meshrelay_server_info
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} uses over 80% of its TCP connections."
          runbook: runbooks.md#meshrelayconnectionlimitnear
