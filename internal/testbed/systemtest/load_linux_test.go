package systemtest_test

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/testutil"
)

// loadSpec describes a deployment. The first server of the first region tracks all attendees.
type loadSpec struct {
	// regionCount, serverCount per region, and the first server's cellCount are at least 1.
	regionCount, serverCount, cellCount int
	assignments                         []string
	usesTLS                             bool
}

// load is server processes, with speakers and WHEP clients in the benchmark's own process.
type load struct {
	b       *testing.B
	meeting *meeting
	cluster *config.Cluster
	// servers has the order of cluster.Servers.
	servers []*process
	// attendeeCount numbers the tokens and the loopback addresses.
	attendeeCount int
}

func startLoad(b *testing.B, spec loadSpec) *load {
	started := &load{b: b}
	var regionNames []string
	for index := range max(spec.regionCount, 1) {
		regionNames = append(regionNames, fmt.Sprint("region", index))
	}
	started.meeting, started.cluster = writeLoopbackRegions(b, regionNames, max(spec.serverCount, 1), func(cluster *config.Cluster) {
		if spec.usesTLS {
			enableTLS(b, cluster)
		}
		subnetMapFile := filepath.Join(b.TempDir(), "subnets.csv")
		testutil.CheckNoError(b, os.WriteFile(subnetMapFile, formatLANMap(), 0o600))
		for index := range cluster.Servers {
			cluster.Servers[index].SubnetMapFile = subnetMapFile
		}
		server := &cluster.Deployment.Regions[0].Servers[0]
		for address := server.CellAddresses[0]; len(server.CellAddresses) < spec.cellCount; {
			address = netip.AddrPortFrom(address.Addr().Next(), address.Port())
			server.CellAddresses = append(server.CellAddresses, address)
		}
		testutil.CheckNoError(b, cluster.Deployment.Settings.ApplyAssignments(slices.Concat(spec.assignments, strings.Fields(os.Getenv(settingsVariable)))))
	})
	for _, server := range started.cluster.Servers {
		started.servers = append(started.servers, startProcess(b, nil, "server", "--log-level=info", "--config", config.GetServerConfigPath(started.meeting.directory, server.Name)))
	}
	waitForReadiness(b, started.cluster, 0, http.StatusOK)
	return started
}

// enableTLS gives every server of cluster an RSA certificate, which the default HTTP client and child processes trust.
func enableTLS(b *testing.B, cluster *config.Cluster) {
	certificateFile, keyFile, _ := testutil.WriteCertificate(b)
	b.Setenv("SSL_CERT_FILE", certificateFile)
	client, err := httpapi.NewClient(certificateFile)
	testutil.CheckNoError(b, err)
	http.DefaultClient.Transport, cluster.Agent.CAFile = client.Transport, certificateFile
	b.Cleanup(func() { http.DefaultClient.Transport = nil })
	for index := range cluster.Servers {
		server := &cluster.Servers[index]
		advertised := cluster.Deployment.GetServer(server.ID)
		server.TLS = config.TLS{CertificateFile: certificateFile, KeyFile: keyFile}
		advertised.URL = strings.Replace(advertised.URL, "http:", "https:", 1)
	}
	for index, url := range cluster.Agent.Servers {
		cluster.Agent.Servers[index] = strings.Replace(url, "http:", "https:", 1)
	}
}

// settingsVariable holds further KEY=VALUE settings for the benchmarks, separated by spaces.
const settingsVariable = "MESHRELAY_BENCHMARK_SETTINGS"

// readMetric is sumMetric for the first server.
// readMetric returns the sum over the servers of the audience's region.
func (load *load) readMetric(pattern string) (sum float64) {
	for index := range load.cluster.Deployment.Regions[0].Servers {
		sum += readServerMetric(load.b, load.cluster, index, pattern)
	}
	return sum
}

func (load *load) issueToken(claims auth.Claims) string {
	claims.Meeting, claims.Expiry = load.cluster.Deployment.Meeting, time.Now().Add(time.Hour)
	token, err := auth.IssueToken(suite.Standard{}, load.cluster.AuthorityKey, claims)
	testutil.CheckNoError(load.b, err)
	return token
}

func (load *load) issueAttendeeToken() string {
	load.attendeeCount++
	return load.issueToken(auth.Claims{Subject: fmt.Sprint("load-", load.attendeeCount), Role: auth.Attendee})
}

// startSpeakers starts speakerCount speakers in the regions in turn, of whom the first talks. Their
// synthetic frames are labelled as Opus and H.264, so that WHEP carries them.
func (load *load) startSpeakers(speakerCount media.SpeakerID, hasVideo bool) {
	regions := load.cluster.Deployment.Regions
	for id := media.SpeakerID(1); id <= speakerCount; id++ {
		token := load.issueToken(auth.Claims{Subject: fmt.Sprint("speaker-", id), Role: auth.Speaker, Speaker: id, Region: regions[int(id)%len(regions)].Name})
		participant, err := daemon.ResolveParticipant(load.b.Context(), load.cluster.Agent, token)
		testutil.CheckNoError(load.b, err)
		encoder := synthetic.NewEncoder(synthetic.EncoderConfig{Profile: synthetic.GetDefaultProfile(), Speaker: id, IsTalking: func(time.Duration) bool { return id == 1 }}, 0)
		agent, err := daemon.StartSpeaker(participant, daemon.SpeakerOptions{
			DataDirectory: load.b.TempDir(), RequestKeyFrame: func(_ clock.Instant, kind media.Kind) { encoder.RequestKeyFrame(kind) },
		}, slog.New(slog.DiscardHandler))
		testutil.CheckNoError(load.b, err)
		load.b.Cleanup(agent.Host.Close)
		go agent.PublishSyntheticFrames(load.b.Context(), encoder, func(now clock.Instant, frame media.Frame) error {
			if frame.Codec = media.Opus; frame.Kind != media.Audio {
				if !hasVideo {
					return nil
				}
				frame.Codec = media.H264
				copy(frame.Payload, []byte{0, 0, 0, 1, map[bool]byte{true: 0x65, false: 0x41}[frame.IsKey]})
			}
			return agent.Machine.PublishFrame(now, frame)
		})
	}
}

// watchByWHEP plays one audio and five video tracks from baseURL, and adds their payload to receivedBytes.
func watchByWHEP(b *testing.B, baseURL, token string, receivedBytes *atomic.Int64) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetRemoteIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	client, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	testutil.CheckNoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
	for _, kind := range append(slices.Repeat([]webrtc.RTPCodecType{webrtc.RTPCodecTypeVideo}, 5), webrtc.RTPCodecTypeAudio) {
		_, err := client.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		testutil.CheckNoError(b, err)
	}
	client.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			receivedBytes.Add(int64(len(packet.Payload)))
		}
	})
	offer, err := client.CreateOffer(nil)
	testutil.CheckNoError(b, err)
	testutil.CheckNoError(b, client.SetLocalDescription(offer))
	request, err := http.NewRequest(http.MethodPost, baseURL+"/whep", strings.NewReader(offer.SDP))
	testutil.CheckNoError(b, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}}
	var answer []byte
	testutil.WaitUntil(b, "the viewer is admitted", func() bool {
		request.Body = io.NopCloser(strings.NewReader(offer.SDP))
		response, err := http.DefaultClient.Do(request)
		testutil.CheckNoError(b, err)
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusCreated
	})
	testutil.CheckNoError(b, client.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)}))
}
