package browsertest

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const chairID media.SpeakerID = 1

// pageMeeting is a meeting whose attendees are pages on an emulated internet. Its chair speaks from a page across the backbone.
type pageMeeting struct {
	t       *testing.T
	cluster *localcluster.Cluster
	network *internet
	// keyHash makes Chromium accept the servers' certificate.
	keyHash    string
	chair      *page
	captured   timecodeRecords
	sentFrames frameTimeLog
	attendees  []*pageAttendee
}

// pageAttendee is one laptop with a browser of its own.
type pageAttendee struct {
	*page
	name    string
	laptop  namespace
	browser *browser
	played  timecodeRecords
	// spans are the intervals in which the page is expected to play.
	spans       []interval
	isHidden    bool
	showsVideo  bool
	isKilled    bool
	status      peerStatus
	statuses    []peerStatus
	maxHopCount int
}

// peerStatus is a part of PeerStatus in peer_core.js.
type peerStatus struct {
	Time             float64 `json:"time"`
	IsReducedQuality bool    `json:"is_reduced_quality"`
	PeerBytes        float64 `json:"peer_bytes"`
	ServerBytes      float64 `json:"server_bytes"`
	UploadedBytes    float64 `json:"uploaded_bytes"`
	HopCount         int     `json:"hop_count"`
	ConsumerCount    int     `json:"consumer_count"`
}

func getUnixMilliseconds(instant time.Time) float64 { return float64(instant.UnixMicro()) / 1000 }

// frameTimeLog is a speaker.Observer that keeps the capture times of main video, in Unix milliseconds.
type frameTimeLog struct {
	mutex sync.Mutex
	times []float64
	// keyFrames holds the capture time, the milliseconds from then until the gateway had the frame, and its bytes.
	keyFrames [][3]float64
	// frames holds the frames of all speakers and kinds.
	frames []frameEvent
}

func (log *frameTimeLog) NoteFrameSent(_ clock.Instant, stream media.StreamID, _ uint32, frame *media.Frame, _ [][]byte) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	event := newSendEvent(stream.Speaker, frame)
	log.frames = append(log.frames, event)
	if frame.Kind == media.MainVideo && stream.Speaker == chairID {
		log.times = append(log.times, event.CaptureTime)
		if frame.IsKey {
			log.keyFrames = append(log.keyFrames, [3]float64{log.times[len(log.times)-1], 1000 * native.ReadClock().Sub(frame.CaptureTime).Seconds(), float64(len(frame.Payload))})
		}
	}
}

func (*frameTimeLog) NoteAcknowledgment(clock.Instant, deployment.ServerID, media.StreamID, uint32, uint32) {
}

func (*frameTimeLog) NoteChunksSaved(clock.Instant, media.StreamID, uint32, uint32) {}

func (log *frameTimeLog) getTimes() []float64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return slices.Clone(log.times)
}

// writeServerCertificate returns a self-signed certificate for serverAddress, and the hash of its key as Chromium's flag takes it.
func writeServerCertificate(t *testing.T) (files config.TLS, keyHash string) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testutil.CheckNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{serverAddress.AsSlice()}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testutil.CheckNoError(t, err)
	privateKey, err := x509.MarshalPKCS8PrivateKey(key)
	testutil.CheckNoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	testutil.CheckNoError(t, err)
	files = config.TLS{CertificateFile: filepath.Join(t.TempDir(), "tls.crt"), KeyFile: filepath.Join(t.TempDir(), "tls.key")}
	testutil.CheckNoError(t, os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	testutil.CheckNoError(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey}), 0o600))
	hash := sha256.Sum256(publicKey)
	return files, base64.StdEncoding.EncodeToString(hash[:])
}

// pageSpeakerRegion is the index of the speakers' region in a pageMeeting. The attendees' region is the first.
const pageSpeakerRegion = 1

// startPageServers starts a meeting without speakers in the namespace of enterNamespace. mainBitrate is speaker.bitrate.
func startPageServers(t *testing.T, mainBitrate int) *pageMeeting {
	t.Helper()
	meeting := &pageMeeting{t: t, network: startInternet(t, lossShare)}
	meeting.startServers(2, mainBitrate, 169*time.Millisecond, lossShare)
	return meeting
}

func (meeting *pageMeeting) startServers(serversPerRegion, mainBitrate int, backboneDelay time.Duration, backboneLoss float64) {
	t := meeting.t
	t.Helper()
	certificate, keyHash := writeServerCertificate(t)
	meeting.keyHash = keyHash
	meeting.cluster = startCluster(t, localcluster.Config{
		RegionNames: []string{"america", "india"}, ServersPerRegion: serversPerRegion, BackboneDelay: backboneDelay, BackboneLoss: backboneLoss,
		EditCluster: func(files *config.Cluster) {
			moveServers(serverAddress)(files)
			files.Deployment.Settings.Speaker.Bitrate = mainBitrate
			files.Agent.CAFile = certificate.CertificateFile
			for index := range files.Servers {
				files.Servers[index].TLS.CAFile = certificate.CertificateFile
			}
			for index := range serversPerRegion {
				server := &files.Deployment.Regions[0].Servers[index]
				server.URL = strings.Replace(server.URL, "http:", "https:", 1)
				files.Servers[index].TLS, files.Agent.Servers[index] = certificate, server.URL
			}
		},
	})
}

// startPageMeeting is startPageServers with speakers. The chair's picture has noiseDotCount random dots, which set its rate.
func startPageMeeting(t *testing.T, panelistCount, noiseDotCount int) *pageMeeting {
	t.Helper()
	meeting := startPageServers(t, settings.DefaultBitrate)
	meeting.startSpeakers(panelistCount, noiseDotCount)
	return meeting
}

// startPanelists starts speakers who listen, so they add thumbnails and no sound.
func startPanelists(t *testing.T, cluster *localcluster.Cluster, panelistCount, region int, observer speaker.Observer) {
	t.Helper()
	for index := range panelistCount {
		panelist, _, err := cluster.StartSpeaker(t.Context(), fmt.Sprint("Panelist ", index), region, observer, quietLogger)
		testutil.CheckNoError(t, err)
		t.Cleanup(panelist.Stop)
		go clip.Play(t.Context(), index%clip.Count, native.ReadClock, func(frame media.Frame) {
			if frame.Kind != media.Audio {
				_ = panelist.PublishFrame(frame)
			}
		})
	}
}

func (meeting *pageMeeting) startSpeakers(panelistCount, noiseDotCount int) {
	t := meeting.t
	t.Helper()
	agent, link, err := meeting.cluster.StartSpeaker(t.Context(), "Chair", pageSpeakerRegion, &meeting.sentFrames, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	startPanelists(t, meeting.cluster, panelistCount, pageSpeakerRegion, &meeting.sentFrames)
	producer := newProducerClient(t, meeting.cluster)
	producer.ServerURL = meeting.cluster.Deployment.Regions[pageSpeakerRegion].Servers[0].URL
	submitAction(t, producer, control.Action{Kind: control.PinSpeaker, Speaker: chairID})
	meeting.chair = startBrowser(t).openPage(link, timecodeScript, getDeviceScript("#c828a0", 0), fmt.Sprint("devices.hasNoise = true; devices.noiseDotCount = ", noiseDotCount))
	meeting.chair.click("#join")
}

// openLink opens link on a new laptop behind site.
func (meeting *pageMeeting) openLink(name, link string, site *router, scripts ...string) *pageAttendee {
	meeting.t.Helper()
	added := &pageAttendee{name: name, laptop: site.addLaptop()}
	added.browser = added.laptop.startBrowser(meeting.t, append(slices.Clip(useDefaultPolicies), chromedp.Flag("ignore-certificate-errors-spki-list", meeting.keyHash))...)
	added.page = added.browser.openTab(append(scripts, timecodeScript)...)
	// chromedp.Navigate waits for the load event, which about 1% of the pages behind a lossy link never get.
	added.run(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, cdppage.Navigate, cdppage.NavigateParams{URL: link})
		return err
	}))
	added.waitForTrue(`document.querySelector("#join")?.checkVisibility()`)
	meeting.attendees = append(meeting.attendees, added)
	return added
}

func (meeting *pageMeeting) issueAttendeeLink(name string) string {
	meeting.t.Helper()
	return issueLink(meeting.t, meeting.cluster, auth.Claims{Subject: name, Role: auth.Attendee, Region: "america"})
}

// addAttendee opens the link on a new laptop behind site, and joins with the sharing option sharing.
func (meeting *pageMeeting) addAttendee(name string, site *router, sharing string, scripts ...string) *pageAttendee {
	meeting.t.Helper()
	added := meeting.openLink(name, meeting.issueAttendeeLink(name), site, scripts...)
	added.selectSharing(sharing)
	added.click("#join")
	return added
}

// startRecording waits until the page plays sound, and starts to read the time codes.
func (attendee *pageAttendee) startRecording() {
	attendee.t.Helper()
	attendee.waitForTrue("probe.soundBlockCount > 0")
	attendee.execute("timecode.watchPage()")
}

// listRunning returns the attendees whose browser runs.
func (meeting *pageMeeting) listRunning() []*pageAttendee {
	return slices.DeleteFunc(slices.Clone(meeting.attendees), func(attendee *pageAttendee) bool { return attendee.isKilled })
}

// collectRecords reads the time codes and the status of every page.
func (meeting *pageMeeting) collectRecords() {
	meeting.t.Helper()
	for _, attendee := range meeting.listRunning() {
		attendee.played.collectFrom(attendee.page)
		attendee.status = getValue[peerStatus](attendee.page, "({...probe.status, time: probe.getTime()})")
		attendee.statuses = append(attendee.statuses, attendee.status)
		attendee.maxHopCount = max(attendee.maxHopCount, attendee.status.HopCount)
	}
	meeting.captured.collectFrom(meeting.chair)
}

// saveRecords writes the time codes and statuses to the test's artifact directory, for the analysis of a failure.
func (meeting *pageMeeting) saveRecords() {
	meeting.sentFrames.mutex.Lock()
	defer meeting.sentFrames.mutex.Unlock()
	records := map[string]any{"chair": map[string]any{"records": meeting.captured, "sent": meeting.sentFrames.times, "keyFrames": meeting.sentFrames.keyFrames}}
	for _, attendee := range meeting.attendees {
		records[attendee.name] = map[string]any{"records": attendee.played, "statuses": attendee.statuses}
	}
	encoded, err := json.Marshal(records)
	testutil.CheckNoError(meeting.t, err)
	testutil.CheckNoError(meeting.t, os.WriteFile(filepath.Join(meeting.t.ArtifactDir(), "records.json"), encoded, 0o600))
}

// getFigures returns the figures of attendees for the media captured in span.
func (meeting *pageMeeting) getFigures(span interval, attendees ...*pageAttendee) (figures playbackFigures) {
	sentTimes := meeting.sentFrames.getTimes()
	for _, attendee := range attendees {
		for _, expected := range attendee.spans {
			figures.addFigures(comparePlayback(&meeting.captured, &attendee.played, sentTimes, interval{max(span.start, expected.start), min(span.end, expected.end)}))
		}
	}
	return figures
}
