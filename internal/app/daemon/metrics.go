package daemon

import (
	"log/slog"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/logqueue"
	"example.com/meshrelay/internal/app/version"
	"example.com/meshrelay/internal/driver/connlimit"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
)

// newMetricsMux returns the handler of listen.metrics.
func (process *Server) newMetricsMux() *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), serverCollector{process})
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	process.mountHealthRoutes(mux)
	return mux
}

// serverCollector reads the machines' own counters at each scrape, so the media path has no metrics code.
type serverCollector struct{ process *Server }

// Describe implements prometheus.Collector. Describing nothing makes the collector unchecked.
func (serverCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collector serverCollector) Collect(metrics chan<- prometheus.Metric) {
	process, sink := collector.process, metricSink{metrics: metrics}
	loaded, status := process.Config, process.GetIngestStatus()
	sink.addLabel("version", version.GetVersion()).addLabel("meeting", loaded.Deployment.Meeting).addLabel("server", loaded.Name).
		addLabel("region", loaded.Deployment.Regions[loaded.ID.Region].Name).putGauge("server_info", "Identity of the server. Always 1.", 1)
	sink.putFlag("ready", "1 if the server admits participants.", status.IsReady && !process.isDraining.Load())
	collectProcess(sink, process.Logger)
	sink.putCounter("overload_refusals_total", "Visits and TLS handshakes refused for lack of processor time.", process.overload.refusedCount.Load())
	process.collectMonitor(sink)
	process.collectReplays(sink)
	sink.putCounter("branding_sent_bytes_total", "Logos and waiting images sent. Like the page's files, they are outside the egress cap.", process.text.branding.GetSentBytes())
	status.ControlHealth.DamagedFileCount += int(process.damagedLogCount.Load())
	collectIngest(sink, &status)
	if meeting := process.mode.meetingRecording; process.mode.rehearsal != nil { // The rehearsal's own store starts empty, and so is complete.
		status.Recording.IsStale, status.Recording.StoredBytes = meeting.IsStale, meeting.StoredBytes
		status.Recording.MissingChunkCount, status.Recording.UnreadableFileCount = meeting.MissingChunkCount, meeting.UnreadableFileCount
	}
	collectRecording(sink, &status, process.text.store.GetHealth(), process.console.GetDamagedReportCount()+process.replays.GetDamagedCount())
	for _, peer := range status.Peers {
		peerSink := sink.addLabel("peer", loaded.Deployment.GetServer(peer.ID).Name)
		peerSink.putFlag("peer_reachable", "1 while messages pass both ways between this server and the peer.", peer.IsReachable)
		peerSink.putGauge("peer_round_trip_seconds", "Round-trip time to another server.", peer.RoundTrip.Seconds())
	}
	collectHost(sink.addLabel("machine", "ingest"), process.IngestHost)
	for shard, host := range process.CellHosts {
		cellSink, statistics := sink.addLabel("machine", "cell-"+strconv.Itoa(shard)), process.GetCellStatistics(shard)
		collectHost(cellSink, host)
		collectCell(cellSink, &statistics)
		collectAudience(cellSink, statistics.Sites)
	}
}

func collectProcess(sink metricSink, logger *slog.Logger) {
	sink.putCounter("log_dropped_lines_total", "Log lines that standard error did not take in time.", logqueue.GetDroppedLineCount(logger))
	connections := connlimit.GetProcessLimiter().GetStatistics()
	sink.putGauge("tcp_connections", "Open connections that clients have made.", float64(connections.OpenCount))
	sink.putGauge("tcp_connection_limit", "Connections that the descriptor limit allows.", float64(connections.MaxCount))
	sink.putCounter("tcp_evicted_connections_total", "Connections closed to make room for a new one.", connections.EvictedCount)
}

func collectIngest(sink metricSink, status *ingest.Status) {
	presentCount := 0
	for _, speaker := range status.Speakers {
		if speaker.IsPresent {
			presentCount++
		}
	}
	sink.putGauge("speakers", "Speakers of all regions that are present.", float64(presentCount))
	counters := &status.Counters
	sink.putCounters("live_chunks_total", "Chunks on the live path, by outcome.", "outcome", map[string]uint64{
		"published": counters.PublishedChunkCount, "expired": counters.ExpiredChunkCount, "lost": counters.LostChunkCount,
		"recovered": counters.RecoveredChunkCount, "rate_limited": counters.LimitedChunkCount,
	})
	sink.putCounters("backbone_sent_bytes_total", "Message bytes sent to other regions.", "kind", map[string]uint64{
		"first_copy": counters.FirstCopyBytes, "resend": counters.ResentBytes, "parity": counters.ParityBytes,
	})
	sink.putCounter("backbone_shed_chunks_total", "Video chunks that a narrow link to another region did not get.", counters.ShedChunkCount)
	health := status.ControlHealth
	sink.putFlag("control_log_healthy", "1 unless the control log is damaged or cannot be written.", !health.IsDamaged && !health.IsDiskFailing)
	sink.putCounter("control_log_damaged_files_total", "Control log files that were found damaged.", uint64(health.DamagedFileCount))
	sink.addLabel("machine", "ingest").putInvalidInput(counters.RejectedPacketCount, counters.MalformedMessageCount+status.Recording.MalformedMessageCount)
}

func collectRecording(sink metricSink, status *ingest.Status, text textlog.Health, otherDamagedCount uint64) {
	store := &status.Recording
	isHealthy := store.Health == recording.Healthy || store.Health == recording.Deleted && store.DiskError == ""
	sink.putFlag("recording_healthy", "1 if the disk takes writes in time, and no chunk of the current meeting is missing.", isHealthy && !text.IsFailing)
	sink.putFlag("recording_stale", "1 from the start until the recording is reconciled with the region's other servers.", store.IsStale)
	sink.putGauge("recording_stored_bytes", "Size of the current meeting's recording on this server.", float64(store.StoredBytes))
	sink.putGauge("recording_pending_bytes", "Size of the chunks that wait for the disk.", float64(store.PendingBytes))
	sink.putGauge("recording_missing_chunks", "Acknowledged chunks of any meeting that this server lacks.", float64(store.MissingChunkCount))
	sink.putGauge("recording_unreadable_files", "Segments that this server cannot read.", float64(store.UnreadableFileCount))
	sink.putCounter("recording_damaged_files_total", "Recording, text, report and replay files that were found damaged or removed.", store.DamagedFileCount+text.DamagedFileCount+otherDamagedCount)
	sink.putCounters("recording_chunks_total", "Chunks offered to the recording, by outcome. A dropped chunk is sent again.", "outcome", map[string]uint64{
		"stored": store.StoredChunkCount, "repaired": store.RepairedChunkCount, "dropped": store.DroppedChunkCount,
	})
}

func collectCell(sink metricSink, statistics *cell.Statistics) {
	sink.putCounter("joins_total", "Attendees that joined the cell, also after a failover.", statistics.Joins)
	sink.putCounter("egress_bytes_total", "Bytes sent to attendees, with all headers.", statistics.EgressBytes)
	sink.putGauge("egress_budget_bytes_per_second", "Rate at which the cap lets the cell send.", statistics.AllowedRate)
	sink.putGauge("attendees_over_cap", "Attendees that receive nothing, since no peer can supply them and the cap has no room.", float64(statistics.CapWaitingCount))
	sink.putCounter("egress_dropped_packets_total", "Packets not sent because the budget was spent.", statistics.DroppedPackets)
	mediaBytes := map[string]uint64{"rewind": statistics.RewindBytes}
	for cause, byteCount := range statistics.MediaBytes {
		mediaBytes[wire.Cause(cause).String()] = byteCount
	}
	sink.putCounters("egress_media_bytes_total", "Media bytes sent to attendees, by cause.", "cause", mediaBytes)
	sink.putCounters("rescues_total", "Rescue requests, by outcome.", "outcome", map[string]uint64{
		"audio": statistics.AudioRescues, "video": statistics.VideoRescues, "refused": statistics.Refusals,
	})
	sink.putCounters("handshakes_total", "Handshakes of attendees, by outcome.", "outcome", map[string]uint64{
		"accepted": statistics.Sessions.Accepted, "refused": statistics.Sessions.Refused, "overloaded": statistics.Sessions.Overloaded,
	})
	sink.putInvalidInput(statistics.Sessions.GetRejectedPacketCount(), statistics.MalformedMessages)
}

// collectAudience sums over sites, whose number is unbounded. The console shows each site.
func collectAudience(sink metricSink, sites []cell.SiteStatistics) {
	var total cell.SiteStatistics
	for _, site := range sites {
		total.Add(&site)
	}
	for sharing, count := range total.AttendeeCounts {
		sink.addLabel("sharing", cell.Sharing(sharing).String()).putGauge("attendees", "Present attendees, by whether they can upload or why not.", float64(count))
	}
	sink.putGauge("attendees_limited_by_cap", "Attendees that get less than their links sustain, since the cap has no room.", float64(total.CapLimitedCount))
	sink.putCounter("delivered_bytes_total", "Payload that attendees report as played on time.", total.DeliveredBytes)
	played := total.SumDelivery()
	sink.putCounters("due_chunks_total", "Chunks that attendees were owed.", "kind", map[string]uint64{"audio": played.AudioOwedChunks})
	sink.putCounters("on_time_chunks_total", "Chunks that attendees played on time, or were sent in time by WHEP.", "kind", map[string]uint64{"audio": played.AudioOnTimeChunks})
	sink.putCounters("picture_seconds_total", "Time in which attendees were owed the picture, had it, and had it as main video.", "state",
		map[string]uint64{
			"owed": played.PictureOwedMilliseconds / 1000, "on_time": played.PictureOnTimeMilliseconds / 1000,
			"main_on_time": played.MainOnTimeMilliseconds / 1000,
		})
}

func collectHost(sink metricSink, host *native.Host) {
	sink.putGauge("fallback_connections", "Open connections of the TCP fallback.", float64(host.Streams.GetConnectionCount()))
	for name, counters := range map[string]*native.Counters{"udp": &host.Socket.Counters, "tcp": &host.Streams.Counters} {
		transportSink := sink.addLabel("transport", name)
		transportSink.putCounters("packets_total", "Packets, by outcome. A dropped packet met a full send queue or had no route.", "outcome", map[string]uint64{
			"sent": counters.SentPackets.Load(), "received": counters.ReceivedPackets.Load(),
			"dropped": counters.DroppedPackets.Load(), "malformed": counters.MalformedPackets.Load(),
		})
		transportSink.putCounters("packet_bytes_total", "Bytes of packets, without IP, UDP, TCP and TLS headers.", "direction", map[string]uint64{
			"sent": counters.SentBytes.Load(), "received": counters.ReceivedBytes.Load(),
		})
	}
}
