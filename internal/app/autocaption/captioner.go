// Package autocaption turns the audio that an attendee plays into captions.
//
// A Captioner is a player of an attendee, so it receives only on-air audio. A speakerTrack decodes one speaker's audio, finds its
// utterances and supervises one Recognizer session. A languageTrack translates the utterances, splits them into lines and posts
// those to the caption API. The servers select the active Captioner of each language from the reports that each one sends.
package autocaption

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MinLagLimit is the least Config.MaxLag. A separator and a server's revision alone take 2 s.
	MinLagLimit = 3 * time.Second
	// MaxLagLimit is the most, after which a standby still has the words that a hung recognizer has missed.
	MaxLagLimit = 20 * time.Second
	// reportInterval lets two reports fail within board.SourceTimeout.
	reportInterval = time.Second
	// audioLead is the stall of this process that loses no audio. Words also reach the recognizer this much earlier.
	audioLead = 300 * time.Millisecond
	// frameQueueLength holds 3 s of six voices.
	frameQueueLength = 1024
	// trackIdleTimeout ends the recognizer of a speaker who has left or stays silent.
	trackIdleTimeout = 10 * time.Minute
	// maxTrackCount bounds the recognizers that run at once. A further speaker replaces the one who has been silent longest.
	maxTrackCount = 16
)

// Config is the input of New.
type Config struct {
	// Name identifies this Captioner in the console.
	Name string
	// Language is the BCP 47 tag of the spoken language.
	Language   string
	Recognizer Recognizer
	// Translators is indexed by the BCP 47 tag of the language that each adds.
	Translators map[string]Translator
	// MaxLag is the most audio that a recognizer may be behind, and the timeout of a translation.
	MaxLag time.Duration

	Deployment *deployment.Deployment
	Region     int
	Token      string
	HTTPClient *http.Client
	Logger     *slog.Logger
}

// audioFrame is one Opus packet of a speaker.
type audioFrame struct {
	stream      media.StreamID
	captureTime clock.Instant
	payload     []byte
}

// Captioner is a playout.BufferingPlayer. The owner calls Run, and makes it a player of an attendee.
type Captioner struct {
	config    Config
	sourceID  string
	client    *serverClient
	problems  problemSet
	languages []*languageTrack
	frames    chan audioFrame
}

// New validates the name and the languages of config.
func New(config Config) (_ *Captioner, err error) {
	captioner := &Captioner{
		config: config, client: newServerClient(config), problems: problemSet{logger: config.Logger}, frames: make(chan audioFrame, frameQueueLength),
		// The time makes the longest-running source the active one.
		sourceID: strconv.FormatInt(time.Now().UnixMilli(), 36) + rand.Text()[:6],
	}
	if captioner.config.Language, err = board.ParseLanguage(config.Language); err != nil {
		return nil, err
	}
	if len(config.Translators) >= board.MaxLanguageCount {
		return nil, fmt.Errorf("%d languages are translated, expected at most %d beside the spoken one", len(config.Translators), board.MaxLanguageCount-1)
	}
	captioner.languages = []*languageTrack{newLanguageTrack(captioner, captioner.config.Language, nil)}
	for _, name := range slices.Sorted(maps.Keys(config.Translators)) {
		language, err := board.ParseLanguage(name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(captioner.languages, func(track *languageTrack) bool { return track.language == language }) {
			return nil, fmt.Errorf("language %s is given twice, expected each translation to differ from the others and from the spoken language", language)
		}
		captioner.languages = append(captioner.languages, newLanguageTrack(captioner, language, config.Translators[name]))
	}
	_, err = board.New().PrepareSourceReport(captioner.buildReport(), 0)
	return captioner, err
}

// CheckPrograms gives the recognizer a second of silence and each translator a word, so that a wrong option fails before the meeting.
func (captioner *Captioner) CheckPrograms(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, captioner.config.MaxLag, fmt.Errorf("no result within %v", captioner.config.MaxLag))
	defer cancel()
	input := make(chan audioBlock, 2)
	input <- audioBlock{samples: make([]int16, sampleRate)}
	input <- audioBlock{isSeparator: true}
	close(input)
	if err := captioner.config.Recognizer.runSession(ctx, captioner.config.Language, input, func(result) {}); err != nil {
		return fmt.Errorf("test the recognizer with 1 s of silence: %w", err)
	}
	for _, track := range captioner.languages[1:] {
		if text, err := track.translateText(ctx, "OK"); err != nil {
			return fmt.Errorf("test the translator for %s: %w", track.language, err)
		} else if strings.TrimSpace(text) == "" {
			return fmt.Errorf(`test the translator for %s: it returned no text for "OK"`, track.language)
		}
	}
	return nil
}

// PlayFrame implements media.Player.
func (captioner *Captioner) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if frame.Stream.Kind != media.Audio || frame.Header.Codec != media.Opus {
		return
	}
	select {
	case captioner.frames <- audioFrame{frame.Stream, frame.CaptureTime, frame.Payloads[0]}:
	default: // The process is stalled, and the track treats the gap as a loss.
	}
}

// NoteAudioArrival implements media.Player.
func (*Captioner) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (*Captioner) SetReducedQuality(clock.Instant, bool) {}

// GetAudioLead implements playout.BufferingPlayer.
func (*Captioner) GetAudioLead() time.Duration { return audioLead }

// TakeLoss implements playout.BufferingPlayer.
func (*Captioner) TakeLoss(media.Kind) bool { return false }

// Run captions until ctx ends or the servers refuse the token, and ends every recognizer. isReceiving reports whether the attendee
// is connected, without which another source should be active.
func (captioner *Captioner) Run(ctx context.Context, isReceiving func() bool) error {
	workCtx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, track := range captioner.languages {
		tasks.Go(func() { track.run(workCtx) })
	}
	tasks.Go(func() { captioner.dispatchFrames(workCtx) })
	err := captioner.sendReports(ctx, isReceiving)
	cancel()
	tasks.Wait()
	report := captioner.buildReport()
	report.HasStopped = true
	_ = captioner.client.postJSON(context.WithoutCancel(ctx), "captions/sources", report, &board.SourceStatus{}) // Without it, board.SourceTimeout applies.
	return err
}

// dispatchFrames passes each frame to its speaker's track until ctx ends.
func (captioner *Captioner) dispatchFrames(ctx context.Context) {
	type runningTrack struct {
		*speakerTrack
		frameTime time.Time
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tracks, ticker := map[media.SpeakerID]*runningTrack{}, time.NewTicker(time.Minute)
	defer ticker.Stop()
	endTrack := func(speaker media.SpeakerID) {
		close(tracks[speaker].frames)
		delete(tracks, speaker)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			for speaker, track := range tracks {
				if time.Since(track.frameTime) > trackIdleTimeout {
					endTrack(speaker)
				}
			}
		case frame := <-captioner.frames:
			track := tracks[frame.stream.Speaker]
			if track == nil {
				if len(tracks) == maxTrackCount {
					endTrack(slices.MinFunc(slices.Collect(maps.Keys(tracks)), func(left, right media.SpeakerID) int {
						return tracks[left].frameTime.Compare(tracks[right].frameTime)
					}))
				}
				track = &runningTrack{speakerTrack: newSpeakerTrack(captioner.config, &captioner.problems, captioner.publishUtterance)}
				tracks[frame.stream.Speaker] = track
				tasks.Go(func() { track.run(ctx) })
			}
			track.frameTime = time.Now()
			select {
			case track.frames <- frame:
			default: // As in PlayFrame.
			}
		}
	}
}

func (captioner *Captioner) publishUtterance(revised utterance) {
	for _, track := range captioner.languages {
		track.setUtterance(revised)
	}
}

func (captioner *Captioner) buildReport() *board.SourceReport {
	report := &board.SourceReport{ID: captioner.sourceID, Name: captioner.config.Name, Problems: captioner.problems.listProblems()}
	for _, track := range captioner.languages {
		report.Languages = append(report.Languages, track.language)
	}
	return report
}

// sendReports returns nil when ctx ends, or the servers' refusal of the token.
func (captioner *Captioner) sendReports(ctx context.Context, isReceiving func() bool) error {
	const mediaKey = "media"
	receiveTime, warningTime := time.Now(), time.Now().Add(board.SourceTimeout)
	for delay := time.Duration(0); timeutil.SleepUnlessDone(ctx, delay); {
		if isReceiving() {
			receiveTime = time.Now()
			captioner.problems.removeProblem(mediaKey)
		} else if time.Since(receiveTime) > board.SourceTimeout {
			captioner.problems.addProblem(mediaKey, "The program receives no media from the servers.")
		}
		var status board.SourceStatus
		err := captioner.client.postJSON(ctx, "captions/sources", captioner.buildReport(), &status)
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem && (problem.Status == http.StatusUnauthorized || problem.Status == http.StatusForbidden) {
			return fmt.Errorf("the servers refused the link: %w", err)
		}
		if delay = reportInterval; err != nil {
			if time.Now().After(warningTime) && ctx.Err() == nil {
				captioner.config.Logger.Warn("no server accepts the reports", "error", err)
				warningTime = time.Now().Add(problemLifetime)
			}
			delay = retryDelay
			continue
		}
		warningTime = time.Now().Add(board.SourceTimeout)
		for _, track := range captioner.languages {
			track.setState(status.States[track.language])
		}
		captioner.client.probeHomeRegion(ctx)
	}
	return nil
}
