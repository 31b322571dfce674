# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 10s
tests:
  # europe-1 has every fault. asia-1 and asia-2 are healthy, and just within each threshold.
  - interval: 10s
    input_series:
      - {series: 'meshrelay_server_info{instance="a",server="europe-1",region="europe",version="1"}', values: 1x400}
      - {series: 'meshrelay_server_info{instance="b",server="asia-1",region="asia",version="2"}', values: 1x400}
      - {series: 'meshrelay_server_info{instance="c",server="asia-2",region="asia",version="2"}', values: 1x400}
      - {series: 'meshrelay_recording_healthy{instance="c"}', values: 1x400}
      - {series: 'up{job="meshrelay",instance="a"}', values: 0x400}
      - {series: 'up{job="meshrelay",instance="b"}', values: 1x400}
      - {series: 'meshrelay_ready{instance="a"}', values: 0x400}
      - {series: 'meshrelay_ready{instance="b"}', values: 1x400}
      - {series: 'meshrelay_recording_healthy{instance="a"}', values: 0x400}
      - {series: 'meshrelay_recording_healthy{instance="b"}', values: 1x400}
      - {series: 'meshrelay_recording_damaged_files_total{instance="a"}', values: 0x390 1x9}
      - {series: 'meshrelay_recording_damaged_files_total{instance="b"}', values: 2x400}
      - {series: 'meshrelay_control_log_damaged_files_total{instance="a"}', values: 0x400}
      - {series: 'meshrelay_control_log_damaged_files_total{instance="b"}', values: 0x400}
      - {series: 'meshrelay_recording_missing_chunks{instance="a"}', values: 5x400}
      - {series: 'meshrelay_recording_missing_chunks{instance="b"}', values: 0x400}
      - {series: 'meshrelay_control_log_healthy{instance="a"}', values: 0x400}
      - {series: 'meshrelay_control_log_healthy{instance="b"}', values: 1x400}
      - {series: 'meshrelay_due_chunks_total{kind="audio",instance="a"}', values: 0+1000x400}
      - {series: 'meshrelay_due_chunks_total{kind="audio",instance="b"}', values: 0+1000x400}
      - {series: 'meshrelay_on_time_chunks_total{kind="audio",instance="a"}', values: 0+980x400}
      - {series: 'meshrelay_on_time_chunks_total{kind="audio",instance="b"}', values: 0+995x400}
      - {series: 'meshrelay_live_chunks_total{outcome="published",instance="a"}', values: 0+1000x400}
      - {series: 'meshrelay_live_chunks_total{outcome="published",instance="b"}', values: 0+1000x400}
      - {series: 'meshrelay_live_chunks_total{outcome="lost",instance="a"}', values: 0+20x400}
      - {series: 'meshrelay_live_chunks_total{outcome="lost",instance="b"}', values: 0+5x400}
      - {series: 'meshrelay_packets_total{transport="udp",outcome="dropped",instance="a"}', values: 0+1x400}
      - {series: 'meshrelay_packets_total{transport="udp",outcome="dropped",instance="b"}', values: 7x400}
      - {series: 'meshrelay_tcp_connections{instance="a"}', values: 900x400}
      - {series: 'meshrelay_tcp_connections{instance="b"}', values: 700x400}
      - {series: 'meshrelay_tcp_connection_limit{instance="a"}', values: 1000x400}
      - {series: 'meshrelay_tcp_connection_limit{instance="b"}', values: 1000x400}
    alert_rule_test:
      - {eval_time: 10s, alertname: MeshrelayServerDown, exp_alerts: []}
      - {eval_time: 20s, alertname: MeshrelayServerNotReady, exp_alerts: []}
      - eval_time: 66m
        alertname: MeshrelayServerDown
        exp_alerts:
          - exp_labels: {instance: a, job: meshrelay, severity: critical}
            exp_annotations: {summary: "The server at a does not answer Prometheus.", runbook: "runbooks.md#meshrelayserverdown"}
      - eval_time: 66m
        alertname: MeshrelayServerNotReady
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: critical}
            exp_annotations: {summary: "Server europe-1 admits nobody.", runbook: "runbooks.md#meshrelayservernotready"}
      - eval_time: 66m
        alertname: MeshrelayVersionsDiffer
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The servers run 2 different versions.", runbook: "runbooks.md#meshrelayversionsdiffer"}
      - eval_time: 66m
        alertname: MeshrelayRecordingAtRisk
        exp_alerts:
          - exp_labels: {region: europe, severity: critical}
            exp_annotations: {summary: "Region europe has fewer than two healthy recordings.", runbook: "runbooks.md#meshrelayrecordingatrisk"}
      - eval_time: 66m
        alertname: MeshrelayFilesDamaged
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: warning}
            exp_annotations: {summary: "Server europe-1 has found damaged files.", runbook: "runbooks.md#meshrelayfilesdamaged"}
      - eval_time: 66m
        alertname: MeshrelayChunksMissing
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: critical}
            exp_annotations: {summary: "Server europe-1 lacks saved chunks.", runbook: "runbooks.md#meshrelaychunksmissing"}
      - eval_time: 66m
        alertname: MeshrelayControlLogFailing
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: critical}
            exp_annotations: {summary: "Server europe-1 cannot store commands.", runbook: "runbooks.md#meshrelaycontrollogfailing"}
      - eval_time: 66m
        alertname: MeshrelayAudioGaps
        exp_alerts:
          - exp_labels: {region: europe, severity: critical}
            exp_annotations: {summary: "Attendees in europe hear under 99% of the audio.", runbook: "runbooks.md#meshrelayaudiogaps"}
      - eval_time: 66m
        alertname: MeshrelayLiveChunksLost
        exp_alerts:
          - exp_labels: {region: europe, severity: warning}
            exp_annotations: {summary: "Over 1% of the media does not reach europe in time.", runbook: "runbooks.md#meshrelaylivechunkslost"}
      - eval_time: 66m
        alertname: MeshrelaySendQueueFull
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: warning}
            exp_annotations: {summary: "Server europe-1 drops packets at its send queue.", runbook: "runbooks.md#meshrelaysendqueuefull"}
      - eval_time: 66m
        alertname: MeshrelayConnectionLimitNear
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: warning}
            exp_annotations: {summary: "Server europe-1 uses over 80% of its TCP connections.", runbook: "runbooks.md#meshrelayconnectionlimitnear"}
  # Two servers report each problem, and those about a third party raise one alert.
  - interval: 10s
    input_series:
      - {series: 'meshrelay_problem{kind="egress_cap",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="egress_cap",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="site_video_reduced",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="site_video_reduced",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="site_peers_blocked",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="site_peers_blocked",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="speaker_uplink",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="speaker_uplink",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="speaker_encoder",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="speaker_encoder",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="link_down",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="link_down",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="link_loss",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="link_loss",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="no_audience",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="no_audience",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="region_lost",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="port_blocked",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="port_blocked",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="url_failing",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="url_failing",subject="S",server="europe-2",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="configuration_differs",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="certificate_expiry",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="disk_space",subject="S",server="europe-1",region="europe"}', values: 1x1}
      - {series: 'meshrelay_problem{kind="disk_stalled",subject="S",server="europe-1",region="europe"}', values: 1x1}
    alert_rule_test:
      - eval_time: 10s
        alertname: MeshrelayEgressCapBinds
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: warning}
            exp_annotations: {summary: "The egress cap limits the attendees of site S in europe.", runbook: "runbooks.md#meshrelayegresscapbinds"}
      - eval_time: 10s
        alertname: MeshrelaySiteVideoReduced
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: warning}
            exp_annotations: {summary: "Site S in europe lacks main video.", runbook: "runbooks.md#meshrelaysitevideoreduced"}
      - eval_time: 10s
        alertname: MeshrelaySitePeersBlocked
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: warning}
            exp_annotations: {summary: "Attendees of site S in europe reach no peer.", runbook: "runbooks.md#meshrelaysitepeersblocked"}
      - eval_time: 10s
        alertname: MeshrelaySpeakerUplinkBad
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: critical}
            exp_annotations: {summary: "The uplink of speaker S in europe is lossy, too slow or down.", runbook: "runbooks.md#meshrelayspeakeruplinkbad"}
      - eval_time: 10s
        alertname: MeshrelaySpeakerEncoderWrong
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: warning}
            exp_annotations: {summary: "The encoder of speaker S in europe has wrong settings.", runbook: "runbooks.md#meshrelayspeakerencoderwrong"}
      - eval_time: 10s
        alertname: MeshrelayLinkDown
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: critical}
            exp_annotations: {summary: "Servers of europe cannot reach S.", runbook: "runbooks.md#meshrelaylinkdown"}
      - eval_time: 10s
        alertname: MeshrelayLinkLossy
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: warning}
            exp_annotations: {summary: "The link from europe to S loses over 5% of its packets.", runbook: "runbooks.md#meshrelaylinklossy"}
      - eval_time: 10s
        alertname: MeshrelayNoAudience
        exp_alerts:
          - exp_labels: {subject: S, severity: critical}
            exp_annotations: {summary: "The live meeting S has lost its whole audience.", runbook: "runbooks.md#meshrelaynoaudience"}
      - eval_time: 10s
        alertname: MeshrelayRegionLost
        exp_alerts:
          - exp_labels: {subject: S, severity: critical}
            exp_annotations: {summary: "Region S is using its fallback region.", runbook: "runbooks.md#meshrelayregionlost"}
      - eval_time: 10s
        alertname: MeshrelayPortBlocked
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: critical}
            exp_annotations: {summary: "The port S does not answer.", runbook: "runbooks.md#meshrelayportblocked"}
      - eval_time: 10s
        alertname: MeshrelayURLFailing
        exp_alerts:
          - exp_labels: {region: europe, subject: S, severity: critical}
            exp_annotations: {summary: "Server S runs, but its URL fails.", runbook: "runbooks.md#meshrelayurlfailing"}
      - eval_time: 10s
        alertname: MeshrelayConfigurationDiffers
        exp_alerts:
          - exp_labels: {server: europe-1, subject: S, severity: warning}
            exp_annotations: {summary: "Server europe-1 differs from the others in S.", runbook: "runbooks.md#meshrelayconfigurationdiffers"}
      - eval_time: 10s
        alertname: MeshrelayCertificateExpiring
        exp_alerts:
          - exp_labels: {server: europe-1, subject: S, severity: warning}
            exp_annotations: {summary: "The certificate of europe-1 is valid only until S.", runbook: "runbooks.md#meshrelaycertificateexpiring"}
      - eval_time: 10s
        alertname: MeshrelayDiskFull
        exp_alerts:
          - exp_labels: {server: europe-1, subject: S, severity: critical}
            exp_annotations: {summary: "Server europe-1 has under 1 GiB free in S.", runbook: "runbooks.md#meshrelaydiskfull"}
      - eval_time: 10s
        alertname: MeshrelayDiskStalled
        exp_alerts:
          - exp_labels: {server: europe-1, subject: S, severity: critical}
            exp_annotations: {summary: "Writes of europe-1 to S fail or hang.", runbook: "runbooks.md#meshrelaydiskstalled"}
  # europe-1 starts after 30 minutes, and counts a damaged file before its first scrape. europe-2 starts without one.
  - interval: 1m
    input_series:
      - {series: 'meshrelay_server_info{instance="a",server="europe-1",region="europe"}', values: _x30 1x30}
      - {series: 'meshrelay_server_info{instance="b",server="europe-2",region="europe"}', values: _x30 1x30}
      - {series: 'process_start_time_seconds{instance="a"}', values: _x30 1795x30}
      - {series: 'process_start_time_seconds{instance="b"}', values: _x30 1795x30}
      - {series: 'meshrelay_recording_damaged_files_total{instance="a"}', values: _x30 1x30}
      - {series: 'meshrelay_recording_damaged_files_total{instance="b"}', values: _x30 0x30}
      - {series: 'meshrelay_control_log_damaged_files_total{instance="a"}', values: _x30 0x30}
      - {series: 'meshrelay_control_log_damaged_files_total{instance="b"}', values: _x30 0x30}
    alert_rule_test:
      - eval_time: 32m
        alertname: MeshrelayFilesDamaged
        exp_alerts:
          - exp_labels: {instance: a, server: europe-1, region: europe, severity: warning}
            exp_annotations: {summary: "Server europe-1 has found damaged files.", runbook: "runbooks.md#meshrelayfilesdamaged"}
      - eval_time: 50m
        alertname: MeshrelayFilesDamaged
        exp_alerts: []
