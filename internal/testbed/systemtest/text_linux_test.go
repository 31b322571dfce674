package systemtest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// submitText repeats a request that a page would repeat, on each of otherURLs in turn, and returns the ID in the response.
func submitText(ctx context.Context, client console.Client, method, path string, body any, otherURLs ...string) (board.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, testutil.Timeout)
	defer cancel()
	urls := append([]string{client.ServerURL}, otherURLs...)
	for attempt := 0; ; attempt++ {
		client.ServerURL = urls[attempt%len(urls)]
		var receipt struct{ ID board.ID }
		err := client.Call(ctx, method, path, body, &receipt)
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		if !isProblem || problem.Status != http.StatusServiceUnavailable && problem.Status != http.StatusNotFound || !timeutil.SleepUnlessDone(ctx, 250*time.Millisecond) {
			return receipt.ID, err
		}
	}
}

func openPoll(tb testing.TB, producer console.Client) board.ID {
	tb.Helper()
	id, err := submitText(tb.Context(), producer, http.MethodPost, "console/polls", eventtext.PollRequest{Text: "Lunch?", Options: []string{"Soup", "Salad"}, Nonce: "0123456789abcdef"})
	testutil.CheckNoError(tb, err)
	_, err = submitText(tb.Context(), producer, http.MethodPatch, "console/polls", eventtext.StateRequest[board.PollState]{ID: id, State: board.Open})
	testutil.CheckNoError(tb, err)
	return id
}

func fetchOverview(tb testing.TB, producer console.Client) (overview eventtext.Overview) {
	tb.Helper()
	testutil.CheckNoError(tb, producer.Call(tb.Context(), http.MethodGet, "console/audience", nil, &overview))
	return overview
}

func TestRemovalErasureBackupAndDeletionApplyToQuestionsAndVotes(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers, operatorLink := startServers(t, meeting, cluster), issueLink(t, meeting.directory, "operator", "olga")
	producer, clients, ids := newConsoleClient(t, meeting, cluster, 0, "producer", "producer"), map[string]console.Client{}, map[string]board.ID{}
	submitBody := func(client console.Client, method, path string, body any) board.ID {
		t.Helper()
		id, err := submitText(t.Context(), client, method, path, body)
		testutil.CheckNoError(t, err)
		return id
	}
	submitBody(producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	poll := openPoll(t, producer)
	for subject, text := range map[string]string{"removed-person": "first?", "erased-person": "second?", "anonymous-person": "third?"} {
		clients[subject] = newConsoleClient(t, meeting, cluster, 1, "attendee", subject)
		question := eventtext.QuestionRequest{Text: text, IsAnonymous: subject == "anonymous-person", Nonce: "0123456789abcdef"}
		for _, client := range []console.Client{clients[subject], newConsoleClient(t, meeting, cluster, 0, "attendee", subject)} {
			ids[subject] = submitBody(client, http.MethodPost, "audience/questions", question)
			submitBody(client, http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: poll, Choice: new(1)})
		}
		submitBody(producer, http.MethodPatch, "console/questions", eventtext.StateRequest[board.QuestionState]{ID: ids[subject], State: board.Published})
	}
	invitation := submitBody(producer, http.MethodPost, "console/invitations", eventtext.InvitationRequest{QuestionID: ids["removed-person"]})
	_, err := submitText(t.Context(), clients["erased-person"], http.MethodPost, "audience/replies", eventtext.StateRequest[board.InvitationState]{ID: invitation, State: board.Accepted})
	testutil.CheckError(t, err, "for another person")
	testutil.CheckError(t, clients["erased-person"].Call(t.Context(), http.MethodGet, "console/audience", nil, nil), "role is attendee")

	_, err = producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: "removed-person"})
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the removal has dismissed the question and ended the invitation", func() bool {
		overview := fetchOverview(t, producer)
		return overview.QuestionCounts[board.Dismissed] == 1 && len(overview.Guests) == 0
	})
	runCommand(t, "", executable, "erase", "erased-person", operatorLink)
	readLogs := func() (data []byte) {
		for _, server := range cluster.Servers {
			contents, _ := os.ReadFile(filepath.Join(meeting.getDataDirectory(server.Name), textlog.GetFilePath("q1"))) // The deletion removes it.
			data = append(data, contents...)
		}
		return data
	}
	stored := string(readLogs()) + servers[0].readLog(t) + servers[1].readLog(t)
	for _, text := range []string{"erased-person", "second?", "anonymous-person"} {
		if strings.Contains(stored, text) {
			t.Errorf("a text log or a server's log has %q, expected none", text)
		}
	}
	served, err := archive.ServerSource{URL: producer.ServerURL, Token: producer.Token, Client: producer.HTTPClient}.ReadText(t.Context(), "q1")
	if testutil.CheckNoError(t, err); bytes.Contains(served, []byte("vote_key")) || !strings.Contains(stored, "vote_key") {
		t.Error("the vote keys are in the served log or not in the stored one, expected the opposite")
	}
	_, err = producer.SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the end has removed the vote keys", func() bool { return !bytes.Contains(readLogs(), []byte("vote_key")) })

	backupDirectory, outputDirectory := t.TempDir(), t.TempDir()
	runCommand(t, "", executable, "recording", "backup", "--config", config.GetServerConfigPath(meeting.directory, "lab-1"), "--out", backupDirectory)
	runCommand(t, "", executable, "recording", "export", "--meeting", "q1", "--no-mp4", "--data-directory", backupDirectory, "--out", outputDirectory)
	exported := runCommand(t, "", "cat", outputDirectory+"/questions.csv", outputDirectory+"/polls.csv")
	expectText(t, "the backup's export", exported, `first\?,removed-person,removed-person,dismissed`, `third\?,,,published`, "Salad,3")
	if count := strings.Count(exported, "\n"); count != 6 {
		t.Errorf("the export has %d lines, expected two questions and two answers below their headers:\n%s", count, exported)
	}
	runCommand(t, "", executable, "recording", "delete", "--meeting", "q1", "--yes", operatorLink)
	if data := readLogs(); data != nil {
		t.Errorf("the text logs have %d bytes after the deletion, expected none", len(data))
	}
}

func TestGuestTokenEndsWithItsAttendeesExpiryAndErasure(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	producer := waitForMeeting(t, meeting, cluster, 0)
	attendee := producer
	_, attendee.Token, _ = strings.Cut(issueLink(t, meeting.directory, "attendee", "eve", "--valid-for", "1h"), "token=")
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	question, err := submitText(t.Context(), attendee, http.MethodPost, "audience/questions", eventtext.QuestionRequest{Text: "May I?", Nonce: "0123456789abcdef"})
	testutil.CheckNoError(t, err)
	invitation, err := submitText(t.Context(), producer, http.MethodPost, "console/invitations", eventtext.InvitationRequest{QuestionID: question})
	testutil.CheckNoError(t, err)
	var link eventtext.GuestLink
	testutil.WaitUntil(t, "the consent is saved", func() bool {
		return attendee.Call(t.Context(), http.MethodPost, "audience/replies", eventtext.StateRequest[board.InvitationState]{ID: invitation, State: board.Accepted}, &link) == nil
	})
	claims, err := auth.ReadClaims(link.Token)
	if testutil.CheckNoError(t, err); time.Until(claims.Expiry) > time.Hour {
		t.Errorf("the guest's token expires in %v, expected at most the attendee's 1h", time.Until(claims.Expiry))
	}
	ingest := node.Endpoint{Address: cluster.Deployment.Regions[0].Servers[0].IngestAddress}
	testutil.WaitUntil(t, "the ingest port admits the guest", func() bool { return isSessionAdmitted(t, cluster, ingest, link.Token) })
	runCommand(t, "", executable, "erase", "eve", issueLink(t, meeting.directory, "operator", "olga"))
	testutil.WaitUntil(t, "the ingest port refuses the guest", func() bool { return !isSessionAdmitted(t, cluster, ingest, link.Token) })
}

func TestDelayedCaptionOfOffAirWordsIsRefused(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	startServers(t, meeting, cluster)
	producer := waitForMeeting(t, meeting, cluster, 0)
	waitForResponse := func(caption eventtext.CaptionRequest, expectedError string) {
		t.Helper()
		caption.Language = "en"
		testutil.WaitUntil(t, fmt.Sprintf("%+v has the error %q", caption, expectedError), func() bool {
			err := producer.Call(t.Context(), http.MethodPost, "captions", caption, &struct{}{})
			if err == nil && !caption.StartTime.IsZero() && expectedError != "" {
				t.Fatalf("%+v was accepted, expected the error %q", caption, expectedError)
			}
			return (err == nil) == (expectedError == "") && strings.Contains(fmt.Sprint(err), expectedError)
		})
	}
	mute, unmute := control.Action{Kind: control.MuteSpeaker, Subject: "ann"}, control.Action{Kind: control.UnmuteSpeaker, Subject: "ann"}
	onAir := eventtext.CaptionRequest{ID: "1", Speaker: "ann", Text: "on air"}
	offAirTime := time.Now().Add(-time.Millisecond)
	submitActions(t, producer, control.Action{Kind: control.MoveOnStage, Subject: "ann"}, control.Action{Kind: control.GoLive})
	waitForResponse(onAir, "")
	waitForResponse(eventtext.CaptionRequest{Text: "sound check", StartTime: offAirTime}, "went on air")

	submitActions(t, producer, mute)
	waitForResponse(onAir, "backstage or muted")
	waitForResponse(eventtext.CaptionRequest{ID: onAir.ID, Speaker: "ann"}, "")
	offAirTime = time.Now().Add(-time.Millisecond)
	submitActions(t, producer, unmute)
	waitForResponse(eventtext.CaptionRequest{Speaker: "ann", Text: "unmuted"}, "")
	waitForResponse(eventtext.CaptionRequest{Speaker: "ann", Text: "muted", StartTime: offAirTime}, "went on air")
	waitForResponse(eventtext.CaptionRequest{Text: "another speaker", StartTime: offAirTime}, "")
}

// BenchmarkVotes sends votes for 10 s to a region of three servers, or to one server with a new TLS connection for each. It reports what
// that costs ten attendees, half of them on TCP. The cap is raised, since the voters earn no budget. Run it with -benchtime 1x.
func BenchmarkVotes(b *testing.B) {
	b.Run("region", func(b *testing.B) {
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2000, MaxConnsPerHost: 2000}}
		load := startLoad(b, loadSpec{serverCount: 3})
		load.meeting.startSpeaker(b, []string{"setsid"})
		load.measureVotes(100_000, func() *http.Client { return client })
	})
	b.Run("handshakes", func(b *testing.B) {
		load, transport := startTLSLoad(b)
		load.measureVotes(6000, func() *http.Client { return load.newVisitor(transport, false).client })
	})
}

func (load *load) measureVotes(voteCount int, newClient func() *http.Client) {
	const groupSize = 5
	b, servers := load.b, load.cluster.Deployment.Regions[0].Servers
	groups := []*audience{load.startAudience(audienceSpec{Count: groupSize}), load.startAudience(audienceSpec{Count: groupSize, IsUDPBlocked: true})}
	newCaller := func(role auth.Role) console.Client {
		return console.Client{HTTPClient: newClient(), ServerURL: servers[0].URL, Token: load.issueToken(auth.Claims{Subject: role.String(), Role: role})}
	}
	_, err := newCaller(auth.Operator).SubmitCommand(b.Context(), control.Action{Kind: control.SetEgressCap, Text: "10000%"})
	testutil.CheckNoError(b, err)
	producer, voters := newCaller(auth.Producer), make([]console.Client, voteCount)
	poll := openPoll(b, producer)
	for index := range voters {
		voters[index] = console.Client{HTTPClient: newClient(), ServerURL: servers[index%len(servers)].URL, Token: load.issueAttendeeToken()}
	}
	time.Sleep(settleDuration)
	readTotals := func() (skippedCount, frameCount int64, cpuSeconds float64) {
		for _, group := range groups {
			totals := group.getTotals()
			skippedCount, frameCount = skippedCount+totals.SkippedAudioChunks, frameCount+totals.AudioFrames
		}
		for _, server := range load.servers {
			cpuSeconds += server.readCPUSeconds(b)
		}
		return skippedCount, frameCount, cpuSeconds
	}
	startSkippedCount, startFrameCount, startCPUSeconds := readTotals()
	startTime := time.Now()
	var failureCount atomic.Int64
	durations := runArrivals(b, voteCount, 10*time.Second, func(index int) error {
		vote := eventtext.VoteRequest{ID: poll, Choice: new(index % 2)}
		_, err := submitText(b.Context(), voters[index], http.MethodPost, "audience/votes", vote, servers[(index+1)%len(servers)].URL, servers[(index+2)%len(servers)].URL)
		if err != nil {
			failureCount.Add(1)
		}
		return err
	})
	if failureCount.Load() > 0 {
		b.Fatalf("%d votes failed, expected none", failureCount.Load())
	}
	for _, server := range servers {
		producer.ServerURL = server.URL
		testutil.WaitUntil(b, server.Name+" has counted every vote once", func() bool {
			return slices.Equal(fetchOverview(b, producer).Polls[0].Counts, []int{voteCount / 2, voteCount / 2})
		})
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "s-counted")
	time.Sleep(2 * time.Second) // A gap is reported when audio resumes.
	skippedCount, frameCount, cpuSeconds := readTotals()
	b.ReportMetric(1000*(cpuSeconds-startCPUSeconds)/float64(voteCount), "ms-CPU/vote")
	b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "ms-p50")
	b.ReportMetric(float64(durations[len(durations)*99/100].Milliseconds()), "ms-p99")
	b.ReportMetric(float64(skippedCount-startSkippedCount), "skipped-audio-frames")
	b.ReportMetric(float64(frameCount-startFrameCount), "played-audio-frames")
}
