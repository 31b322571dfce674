package speaker

import (
	"errors"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/spool"
)

const (
	// tickInterval is the resolution of the timeouts.
	tickInterval = 10 * time.Millisecond
	// maxCaptureAge is how long before the start of the program a frame may have been captured.
	maxCaptureAge = time.Second
)

// PublishFrame returns these errors for a valid frame that it does not send live. Only with ErrRateLimited
// is the frame recorded. The caller goes on with the next frame.
var (
	ErrNotConnected = errors.New("no server has admitted the speaker")
	ErrSuperseded   = errors.New("a later program publishes with the same speaker ID")
	ErrRateLimited  = errors.New("the stream is above its bit rate limit")
)

// Observer receives the speaker's events, in the machine's serialized context.
type Observer interface {
	// NoteFrameSent reports that frame was numbered. It must not retain frame.
	NoteFrameSent(now clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte)
	// NoteAcknowledgment reports that server holds the chunks from firstCounter up to endCounter on disk.
	NoteAcknowledgment(now clock.Instant, server deployment.ServerID, stream media.StreamID, firstCounter, endCounter uint32)
	// NoteChunksSaved reports that two servers have acknowledged the chunks.
	NoteChunksSaved(now clock.Instant, stream media.StreamID, firstCounter, endCounter uint32)
}

// ProvisionalObserver is an Observer that follows a speaker across crashes.
type ProvisionalObserver interface {
	// NoteProvisionalFrame is NoteFrameSent for the numbers under which only a later start would send frame.
	NoteProvisionalFrame(now clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte)
	// NoteEpochWithdrawn reports that no start will send the provisional frames of epoch.
	NoteEpochWithdrawn(epoch media.Epoch)
}

// Config is the input of New.
type Config struct {
	Deployment *deployment.Deployment
	// Region is an index of Deployment.Regions.
	Region   int
	Token    string
	Settings settings.Settings
	// RequestKeyFrame asks the encoder of kind for a key frame. It must not call the Speaker.
	RequestKeyFrame func(now clock.Instant, kind media.Kind)
	// RestartRepetition reports that a server lacks the last key frame of kind or a later frame. It may be nil, and
	// must not call the Speaker.
	RestartRepetition func(kind media.Kind)
	// Observer may be nil.
	Observer Observer
	// Player receives the other speakers' audio and the active speaker's main video. It may be nil.
	Player media.Player
	// ThumbnailPlayers, beside Player, each receive one other speaker's thumbnail at a time, also from backstage, on media.MainChannel.
	ThumbnailPlayers []media.Player
	// IgnoresCues is true if nobody sees Status.Cues. The speaker then confirms none.
	IgnoresCues bool
	// IsIdle starts the speaker without a source. The owner then calls SetSourceConnected.
	IsIdle bool
	// HasEarlierLoss is that of spool.Config.
	HasEarlierLoss bool
	// LacksUDP is true in a page. Every dial then includes the TCP fallback.
	LacksUDP bool
}

// Speaker is a node.Machine. Its Disk holds the spool.
type Speaker struct {
	env    node.Environment
	config Config
	id     media.SpeakerID
	// language is that of an interpreter's token.
	language media.Language

	table      *session.Table
	spool      *spool.Spool
	epochLinks epochLinks
	// restrictionFile has a part of stage.restrictions.
	restrictionFile restrictionFile
	// links has one element for each server of the region and of its fallback region.
	links []*serverLink
	// regionLossTime is when the fallback region is dialed, unless a server of the speaker's own responds before.
	regionLossTime clock.Instant
	// isRegionLost is true from regionLossTime until enough servers of the speaker's own region respond to save a chunk.
	isRegionLost bool
	// forwarder is nil while no server responds. backup equals it while only one does.
	forwarder, backup *serverLink
	// feedback is the forwarder's latest.
	feedback speakerwire.Feedback
	// viewDigest identifies status.View.
	viewDigest uint64
	hasView    bool
	text       textReceiver
	stage      stage
	sender     sender
	monitor    monitor
	transport  transport
	uplink     narrowUplink
	downlink   downlinkMonitor
	// thumbnails has a monitor for each of Config.ThumbnailPlayers.
	thumbnails []monitor
	// isMonitor is true for a producer's token, with which the program only receives.
	isMonitor bool
	// isGuest is true for the token of an invitation.
	isGuest bool
	// expiry is that of the token, or zero if that is unreadable.
	expiry      time.Time
	expiryState expiryState

	// epoch is 0 until epochTime, which the first feedback sets. originTime has the timestamp 0.
	epoch                 media.Epoch
	epochTime, originTime clock.Instant
	minGeneration         uint32
	streams               [media.KindCount]stream
	presentation          presentation
	// heldFrames wait until isAnnounced, which a server's feedback with the epoch sets. heldBytes is the size of their payloads.
	isAnnounced bool
	heldFrames  []splitFrame
	heldBytes   int
	provisional provisionalEpoch
	// offlineEpoch numbers the frames while epoch is 0 and they are no longer held. Otherwise it is 0.
	offlineEpoch media.Epoch
	// steppedEpoch is the last one that HandleClockStep has ended.
	steppedEpoch media.Epoch

	// highestEpoch is the highest that any server has reported. isIdle is true without a source.
	highestEpoch         media.Epoch
	isIdle, isSuperseded bool
	refusalReason        string
	// unconvertedTime is the last value of SetUnconvertedTime.
	unconvertedTime clock.Instant
	// revisedDuration is the highest media.SourceRevision.TotalDuration that the spool has got.
	revisedDuration time.Duration
	// encoderWarnings is the last value of SetEncoderWarnings.
	encoderWarnings media.Warnings
	// withheldTime is when a repetition of main video was last marked only for the age of its content.
	withheldTime clock.Instant
	// limitTime is when the rate limit last kept a frame from the live path.
	limitTime                  clock.Instant
	nextTickTime, nextPingTime clock.Instant
	// resumeTime is the end of the last stall of this program of over media.MaxErrorBound.
	resumeTime clock.Instant
	status     Status
	buffer     []byte
}

// New returns a speaker that starts to connect. config.Region must be a region of the deployment.
func New(now clock.Instant, env node.Environment, config Config) *Speaker {
	// The servers refuse an unreadable token with a reason, which the status then shows.
	claims, _ := auth.ReadClaims(config.Token)
	speaker := &Speaker{env: env, config: config, id: claims.Speaker, originTime: now.Add(-maxCaptureAge), nextTickTime: now, sender: newSender(now), monitor: monitor{player: config.Player}}
	speaker.isIdle, speaker.isMonitor = config.IsIdle, claims.Role == auth.Producer
	speaker.language = claims.Language
	speaker.isGuest, speaker.expiry, speaker.unconvertedTime = auth.IsGuestSubject(claims.Subject), claims.Expiry, clock.Never
	for _, player := range config.ThumbnailPlayers {
		speaker.thumbnails = append(speaker.thumbnails, monitor{player: player})
	}
	speaker.table = session.NewTable(env, session.Config{
		Keypair: suite.GenerateKeypair(env.Suite, env.Entropy), Handler: (*sessionHandler)(speaker), HandleProbeReply: speaker.handleProbeReply,
	})
	for kind, bitrate := range config.Settings.Speaker.GetMaxBitrates() {
		burstBytes := bitrate / 8
		if media.Kind(kind) == media.MainVideo {
			burstBytes *= 2 // A shared screen's encoder yields several frames of 400 kB before it pauses.
		}
		speaker.streams[kind].limit = ratelimit.New(now, bitrate, burstBytes, burstBytes)
	}
	spoolConfig := spool.Config{Meeting: claims.Meeting, Speaker: claims.Speaker, Send: speaker.sendRecordingMessage, HasEarlierLoss: config.HasEarlierLoss}
	spoolConfig.IsUplinkNarrow = speaker.uplink.isNarrow
	if !speaker.isMonitor {
		spoolConfig.GetInput = speaker.getInput
		spoolConfig.GetPreviousEpoch = func() (media.Epoch, bool) {
			return speaker.epochLinks.log.GetPreviousEpoch(), speaker.epochLinks.log.IsLoaded()
		}
	}
	spoolConfig.IsLiveWaiting = func() bool {
		// Only live chunks update the window's loss share, so it is out of date once video has stopped.
		hasVideo := speaker.getActiveKinds(speaker.nextTickTime) != 0
		return hasVideo && (speaker.sender.window.isFull() || speaker.isCongested(speaker.nextTickTime, media.MainVideo))
	}
	if observer := config.Observer; observer != nil {
		spoolConfig.NoteChunksSaved = observer.NoteChunksSaved
		spoolConfig.NoteAcknowledgment = func(now clock.Instant, server int, stream media.StreamID, firstCounter, endCounter uint32) {
			observer.NoteAcknowledgment(now, speaker.links[server].id, stream, firstCounter, endCounter)
		}
	}
	speaker.spool = spool.New(now, env, spoolConfig)
	speaker.addLinks()
	speaker.regionLossTime = now.Add(dialTimeout + minConnectTimeout) // UDP is tried first, and then TCP.
	speaker.epochLinks.log = epochlog.New(now, env, claims)
	speaker.loadRestrictions(claims)
	return speaker
}

// HandlePacket implements node.Machine.
func (speaker *Speaker) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	speaker.table.HandlePacket(now, source, packet)
}

// HandleTimeout implements node.Machine.
func (speaker *Speaker) HandleTimeout(now clock.Instant) {
	if now >= speaker.table.GetNextDeadline() {
		speaker.table.HandleTimeout(now)
	}
	if now >= speaker.nextTickTime {
		speaker.detectStall(now)
		speaker.nextTickTime = now.Add(tickInterval)
		speaker.updateNarrowUplink(now)
		speaker.updateShedding(now)
		speaker.updateLinks(now)
		speaker.updateExpiry(now)
		speaker.limitHeldFrames(now)
		speaker.writeHeldFrames(now)
		speaker.updateEpochLinks(now)
		speaker.storeRestrictions(now)
		for kind := range speaker.streams {
			speaker.streams[kind].silence += tickInterval
		}
		speaker.requestKeyFrames(now)
		speaker.monitor.repairGaps(now, speaker.getRoundTrip(), speaker.requestChunks)
		for index := range speaker.thumbnails {
			speaker.thumbnails[index].repairGaps(now, speaker.getRoundTrip(), speaker.requestChunks)
		}
	}
	speaker.sendQueuedChunks(now)
	if now >= speaker.spool.GetNextDeadline() {
		speaker.spool.HandleTimeout(now)
	}
}

// GetNextDeadline implements node.Machine.
func (speaker *Speaker) GetNextDeadline() clock.Instant {
	return min(speaker.nextTickTime, speaker.sender.pacingTime, speaker.getNextLiveTime(), speaker.table.GetNextDeadline(), speaker.spool.GetNextDeadline())
}
