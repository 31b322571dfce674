package systemtest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/testbed/testutil"
)

// textArrival is an item that one attendee has received.
type textArrival struct {
	Key, Value string
	Time       time.Time
}

// textRecorder is the livetext.Player of the attendees of a process.
type textRecorder struct {
	mutex        sync.Mutex
	textArrivals []textArrival
}

func (recorder *textRecorder) PlayText(item livetext.Item) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.textArrivals = append(recorder.textArrivals, textArrival{item.Key, item.Value, time.Now()})
}

func (recorder *textRecorder) takeArrivals() (arrivals []textArrival) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	arrivals, recorder.textArrivals = recorder.textArrivals, nil
	return arrivals
}

// listenerCount attendees receive the media and the text of BenchmarkEventText, half of them over TCP.
const listenerCount = 10

// eventLoad is a meeting in which every person submits text, but only the listeners have sessions.
type eventLoad struct {
	*load
	// producers has a client for each server.
	producers, people []console.Client
	listeners         []*audience
}

// BenchmarkEventText lets every person ask a question, vote for one and vote in a poll, while captions are posted.
// The people earn no egress budget, so the cap is raised until the listeners earn about that of 100,000 with only audio.
// Select one size, with -benchtime 1x and -v.
func BenchmarkEventText(b *testing.B) {
	for _, size := range []struct{ serverCount, personCount int }{{3, 10}, {3, 10_000}, {3, 100_000}, {30, 10_000}, {30, 100_000}} {
		b.Run(fmt.Sprintf("servers=%d,people=%d", size.serverCount, size.personCount), func(b *testing.B) {
			event := startEventLoad(b, size.serverCount, size.personCount)
			event.measurePhase(eventPhase{name: "captions", duration: 10 * time.Second})
			event.measurePhase(eventPhase{
				name: "questions", duration: 30 * time.Second, path: "audience/questions",
				getBody: func(index int) any {
					return eventtext.QuestionRequest{Text: strings.Repeat("Why? ", 30), IsAnonymous: index%2 == 0, Nonce: fmt.Sprintf("%016d", index)}
				},
				getCount: func(overview eventtext.Overview) int { return overview.QuestionCounts[board.Pending] },
			})
			startTime := time.Now()
			published := fetchOverview(b, event.producers[0]).Questions[:min(size.personCount, board.MaxPublishedCount)]
			b.Logf("the console's list of questions took %v", time.Since(startTime).Round(time.Millisecond))
			for _, question := range published {
				event.submitDecision(http.MethodPatch, "console/questions", eventtext.StateRequest[board.QuestionState]{ID: question.ID, State: board.Published})
			}
			time.Sleep(settleDuration)
			event.measurePhase(eventPhase{
				name: "question votes", duration: 10 * time.Second, path: "audience/votes",
				getBody: func(index int) any {
					return eventtext.VoteRequest{ID: published[index%len(published)].ID, Choice: new(1), Revision: 1}
				},
				getCount: func(overview eventtext.Overview) (voteCount int) {
					for _, question := range overview.Questions {
						voteCount += question.VoteCount
					}
					return voteCount
				},
			})
			poll := openPoll(b, event.producers[0])
			event.measurePhase(eventPhase{
				name: "poll votes", duration: 10 * time.Second, path: "audience/votes",
				getBody: func(index int) any { return eventtext.VoteRequest{ID: poll, Choice: new(index % 2), Revision: 1} },
				getCount: func(overview eventtext.Overview) int {
					return overview.Polls[0].Counts[0] + overview.Polls[0].Counts[1]
				},
			})
			b.ReportMetric(event.servers[0].readResidentKibibytes(b)/1024, "MiB")
		})
	}
}

func startEventLoad(b *testing.B, serverCount, personCount int) *eventLoad {
	const maxRegionServerCount, connectionCount = 5, 6000
	event := &eventLoad{load: startLoad(b, loadSpec{regionCount: serverCount / maxRegionServerCount, serverCount: min(serverCount, maxRegionServerCount)})}
	// A speaker in this process would wait behind the people's requests.
	startProcess(b, nil, "speaker", "--synthetic", "--data-directory", b.TempDir(), issueLink(b, event.meeting.directory, "speaker", "speaker", "--region", "region0"))
	event.listeners = []*audience{event.startAudience(audienceSpec{Count: listenerCount / 2}), event.startAudience(audienceSpec{Count: listenerCount / 2, IsUDPBlocked: true})}
	client := console.Client{
		HTTPClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount, MaxConnsPerHost: max(connectionCount/serverCount, 500)}},
		Token:      event.issueToken(auth.Claims{Subject: "producer", Role: auth.Producer}),
	}
	for _, server := range event.cluster.Servers {
		client.ServerURL = event.cluster.Deployment.GetServer(server.ID).URL
		event.producers = append(event.producers, client)
	}
	for index := range personCount {
		client.ServerURL, client.Token = event.producers[index%len(event.producers)].ServerURL, event.issueAttendeeToken()
		event.people = append(event.people, client)
	}
	client.ServerURL, client.Token = event.producers[0].ServerURL, event.issueToken(auth.Claims{Subject: "operator", Role: auth.Operator})
	submitActions(b, client, control.Action{Kind: control.SetEgressCap, Text: "10000%"})
	// After any removal, servers look for the questions of removed people.
	submitActions(b, event.producers[0], control.Action{Kind: control.RevokeSubject, Text: "removed"})
	event.submitDecision(http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	time.Sleep(settleDuration)
	return event
}

func (event *eventLoad) submitDecision(method, path string, body any) {
	_, err := submitText(event.b.Context(), event.producers[0], method, path, body)
	testutil.CheckNoError(event.b, err)
}

// submitAsPage also repeats a request after a connection error. Servers close the connections that the shared client opens and does not use.
func (event *eventLoad) submitAsPage(personIndex int, path string, body any) error {
	const maxAttemptCount = 5
	getServerURL := func(offset int) string { return event.producers[(personIndex+offset)%len(event.producers)].ServerURL }
	for attemptCount := 1; ; attemptCount++ {
		_, err := submitText(event.b.Context(), event.people[personIndex], http.MethodPost, path, body, getServerURL(1), getServerURL(2))
		if _, isConnectionError := errors.AsType[*url.Error](err); !isConnectionError || attemptCount == maxAttemptCount {
			return err
		}
	}
}

// eventPhase is one request of each person, evenly over duration. Without a path it has only the captions.
type eventPhase struct {
	name, path string
	duration   time.Duration
	getBody    func(personIndex int) any
	// getCount returns the requests that a server has counted.
	getCount func(overview eventtext.Overview) int
}

func (event *eventLoad) measurePhase(phase eventPhase) {
	b := event.b
	startTotals, startCPUSeconds, startTime := event.readListeners(), event.readServerCPUSeconds(), time.Now()
	var captioner errgroup.Group
	var captionCount int
	captioner.Go(func() (err error) {
		captionCount, err = runCaptionerProcess(b.Context(), event.producers[len(event.producers)-1], phase.duration)
		return err
	})
	if phase.path != "" {
		durations := runArrivals(b, len(event.people), phase.duration, func(index int) error {
			return event.submitAsPage(index, phase.path, phase.getBody(index))
		})
		if len(durations) != len(event.people) {
			b.Fatalf("%d %s were confirmed, expected %d", len(durations), phase.name, len(event.people))
		}
		b.Logf("%s: all confirmed after %.1f s, each in %s", phase.name, time.Since(startTime).Seconds(), formatPercentiles(durations))
	}
	testutil.CheckNoError(b, captioner.Wait())
	cpuSeconds := event.readServerCPUSeconds() - startCPUSeconds
	time.Sleep(2 * time.Second) // A gap is reported when audio resumes.
	totals := event.readListeners()
	delays := listCaptionDelays(totals.NewText)
	b.Logf("%s: %.1f CPU seconds of all servers; %d of %d captions in %s; %d audio frames skipped and %d played", phase.name, cpuSeconds,
		len(delays), captionCount*listenerCount, formatPercentiles(delays), totals.SkippedAudioChunks-startTotals.SkippedAudioChunks, totals.AudioFrames-startTotals.AudioFrames)
	for _, producer := range event.producers {
		testutil.WaitUntil(b, producer.ServerURL+" has counted each of the "+phase.name+" once", func() bool {
			return phase.path == "" || phase.getCount(fetchOverview(b, producer)) == len(event.people)
		})
	}
}

func (event *eventLoad) readListeners() (sum audienceTotals) {
	for _, group := range event.listeners {
		totals := group.getTotals()
		sum.AudioFrames, sum.SkippedAudioChunks = sum.AudioFrames+totals.AudioFrames, sum.SkippedAudioChunks+totals.SkippedAudioChunks
		sum.NewText = append(sum.NewText, totals.NewText...)
	}
	return sum
}

func (load *load) readServerCPUSeconds() (sum float64) {
	for _, server := range load.servers {
		sum += server.readCPUSeconds(load.b)
	}
	return sum
}

// captionerVariable holds the captionerSpec of a process that only posts captions.
const captionerVariable = "MESHRELAY_BENCHMARK_CAPTIONER"

type captionerSpec struct {
	ServerURL, Token string
	Duration         time.Duration
}

// runCaptionerProcess is postCaptions in another process. In this one, a caption would wait behind the people's requests.
func runCaptionerProcess(ctx context.Context, captioner console.Client, duration time.Duration) (captionCount int, err error) {
	encodedSpec, _ := json.Marshal(captionerSpec{captioner.ServerURL, captioner.Token, duration}) // It is plain data.
	command := exec.CommandContext(ctx, os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), captionerVariable+"="+string(encodedSpec)), os.Stderr
	output, err := command.Output()
	if err != nil {
		return 0, fmt.Errorf("run the captioner: %w", err)
	}
	return strconv.Atoi(string(output))
}

// runCaptioner is the main function of that process. It prints the number of captions.
func runCaptioner(encodedSpec string) {
	var spec captionerSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		panic(err)
	}
	captionCount, err := postCaptions(context.Background(), console.Client{HTTPClient: &http.Client{}, ServerURL: spec.ServerURL, Token: spec.Token}, spec.Duration)
	if err != nil {
		panic(err)
	}
	_, _ = os.Stdout.WriteString(strconv.Itoa(captionCount)) // The parent reports a missing number.
}

// postCaptions posts two captions of 60 characters a second in each of 8 languages. The text of each is its time in Unix milliseconds.
func postCaptions(ctx context.Context, captioner console.Client, duration time.Duration) (captionCount int, err error) {
	languages := strings.Fields("en de fr es pt hi ja zh")
	var posts errgroup.Group
	for endTime := time.Now().Add(duration); timeutil.SleepUnlessDone(ctx, time.Second/16) && time.Now().Before(endTime); captionCount++ {
		caption := eventtext.CaptionRequest{Language: languages[captionCount%len(languages)], Text: fmt.Sprintf("%060d", time.Now().UnixMilli())}
		posts.Go(func() error { return captioner.Call(ctx, http.MethodPost, "captions", caption, &struct{}{}) })
	}
	return captionCount, posts.Wait()
}

// listCaptionDelays returns the sorted times from postCaptions to each arrival.
func listCaptionDelays(arrivals []textArrival) (delays []time.Duration) {
	for _, arrival := range arrivals {
		var caption struct{ Text string }
		if strings.HasPrefix(arrival.Key, "caption/") && json.Unmarshal([]byte(arrival.Value), &caption) == nil {
			postTimeMs, _ := strconv.ParseInt(caption.Text, 10, 64) // Another text would give an implausible delay.
			delays = append(delays, arrival.Time.Sub(time.UnixMilli(postTimeMs)))
		}
	}
	slices.Sort(delays)
	return delays
}

func formatPercentiles(sorted []time.Duration) string {
	if len(sorted) == 0 {
		return "no samples"
	}
	return fmt.Sprintf("%d ms at p50 and %d ms at p99", sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds())
}
