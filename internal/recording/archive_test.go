package recording_test

import (
	"crypto/ed25519"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/recordingtest"
	"example.com/meshrelay/internal/testbed/testutil"
)

var authorityKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// httpServer is the mailbox and the files of a simulated server behind a real HTTP listener.
type httpServer struct {
	lock   *sync.Mutex
	region *recordingtest.Region
	server *recordingtest.Server
}

// Post runs task, and then the disk requests that it made.
func (adapter httpServer) Post(task func(now clock.Instant)) {
	adapter.lock.Lock()
	defer adapter.lock.Unlock()
	adapter.server.CallMachine(func() { task(adapter.region.Now) })
	adapter.region.RunFor(10 * time.Millisecond)
}

func (adapter httpServer) Open(name string) (fs.File, error) {
	adapter.lock.Lock()
	defer adapter.lock.Unlock()
	if prefix := adapter.server.UnreadablePrefix; prefix != "" && strings.HasPrefix(name, prefix) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrPermission}
	}
	return adapter.server.Disk.TakeSnapshot().GetFS().Open(name)
}

// serveRecordings starts the HTTP API of the running servers. The others' URLs answer 404.
func (run *meeting) serveRecordings(role auth.Role, tokenMeeting string) []archive.ServerSource {
	var lock sync.Mutex
	snapshot := control.NewSnapshot("all-hands", true, control.Action{Kind: control.RevokeSubject, Text: "removed"})
	for index, server := range run.Servers {
		adapter, handler := httpServer{lock: &lock, region: run.Region, server: server}, http.NotFoundHandler()
		if server.IsRunning() {
			handler = archive.NewHandler(archive.HandlerConfig{
				RecordEnd:     func(string, string) error { return nil },
				DeleteReports: func() error { return nil }, ListReportKeys: func(string) []string { return nil },
				Deployment: run.Deployment, Client: http.DefaultClient,
				Identity:   segment.NewIdentity(run.Deployment, deployment.ServerID{Index: uint8(index)}),
				GetControl: func() *control.Snapshot { return snapshot },
				Files:      run.wrapFiles(index, adapter), Store: server.Store, Mailbox: adapter, Logger: slog.New(slog.DiscardHandler),
			})
		}
		listener := httptest.NewServer(handler)
		run.t.Cleanup(listener.Close)
		run.Deployment.Regions[0].Servers[index].URL = listener.URL
	}
	return archive.GetServerSources(run.Deployment, run.issueToken(auth.Claims{Meeting: tokenMeeting, Subject: "user", Role: role}), http.DefaultClient)
}

func (run *meeting) issueToken(claims auth.Claims) string {
	claims.Expiry = time.Now().Add(time.Hour)
	token, err := auth.IssueToken(suite.Standard{}, authorityKey, claims)
	testutil.CheckNoError(run.t, err)
	return token
}

func toSources(servers []archive.ServerSource) (sources []archive.Source) {
	for _, server := range servers {
		sources = append(sources, server)
	}
	return sources
}

func (run *meeting) getDirectorySources(indexes ...int) (sources []archive.Source) {
	for _, index := range indexes {
		sources = append(sources, archive.DirectorySource{Files: run.GetDirectories()[index]})
	}
	return sources
}

func TestArchiveClaimsCompletenessOnlyWithProof(t *testing.T) {
	t.Parallel()
	getServers := func(run *meeting) []archive.Source {
		run.endMeeting()
		return toSources(run.serveRecordings(auth.Producer, "all-hands"))
	}
	emptyDisk := func(server *recordingtest.Server) {
		server.ReplaceDisk(nil)
		server.StartProcess()
	}
	testCases := []struct {
		name           string
		getSources     func(run *meeting) []archive.Source
		expectedStates string
		expectedStatus archive.Status
	}{
		{"all running", getServers, "reconciled reconciled reconciled", archive.Complete},
		{"one gone", func(run *meeting) []archive.Source {
			run.Servers[0].KillProcess()
			return getServers(run)
		}, "missing reconciled reconciled", archive.Complete},
		{"one stale", func(run *meeting) []archive.Source {
			emptyDisk(run.Servers[0])
			return getServers(run)
		}, "unconfirmed reconciled reconciled", archive.Complete},
		{"one gone and one stale", func(run *meeting) []archive.Source {
			run.Servers[0].KillProcess()
			emptyDisk(run.Servers[1])
			run.RunFor(5 * time.Second)
			return getServers(run)
		}, "missing unconfirmed reconciled", archive.Unverified},
		{"all directories", func(run *meeting) []archive.Source {
			run.endMeeting()
			return run.getDirectorySources(0, 1, 2)
		}, "unconfirmed unconfirmed unconfirmed", archive.Complete},
		{"directories from before the end", func(run *meeting) []archive.Source { return run.getDirectorySources(1, 1, 2) }, "missing unconfirmed unconfirmed", archive.Unverified},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			run := startMeeting(t, 10, 3, 2, 1100)
			run.LossShare = 0.01
			run.RunFor(14 * time.Second)
			run.finishPublishing(time.Second)
			found, report := run.readArchive(testCase.getSources(run))
			run.requireSubset("exported chunks", run.published, found)
			var states []string
			for _, server := range report.Servers {
				states = append(states, string(server.State))
			}
			if strings.Join(states, " ") != testCase.expectedStates || report.Status != testCase.expectedStatus || report.GapChunkCount != 0 {
				t.Errorf("report is %+v, expected states %q, the status %s and no gaps", report, testCase.expectedStates, testCase.expectedStatus)
			}
		})
	}
}

// readArchive expects each chunk once and unchanged.
func (run *meeting) readArchive(sources []archive.Source) (found ranges.Set, report archive.Report) {
	recording, err := archive.Open(run.t.Context(), "all-hands", sources)
	testutil.CheckNoError(run.t, err)
	report, err = recording.ReadChunks(run.t.Context(), func(chunk media.Chunk) error {
		if found.HasCounter(chunk.Stream, chunk.Counter) || !slices.Equal(chunk.Body, run.bodies[chunk.Stream][chunk.Counter]) {
			run.t.Fatalf("chunk %d of %v is repeated or wrong, expected the published body once", chunk.Counter, chunk.Stream)
		}
		found.AddCounter(chunk.Stream, chunk.Counter)
		return nil
	})
	testutil.CheckNoError(run.t, err)
	return found, report
}

func TestArchiveReplacesCorruptRecordsFromAnotherServer(t *testing.T) {
	run := startMeeting(t, 11, 2, 2, 1100)
	run.RunFor(14 * time.Second)
	run.finishPublishing(time.Second)
	run.endMeeting()
	name := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.SegmentFile}.String()
	for index, server := range run.Servers {
		snapshot := server.Disk.TakeSnapshot()
		snapshot[name] = slices.Clone(snapshot[name])
		clear(snapshot[name][50_000:60_000])
		server.ReplaceDisk(snapshot)
		found, report := run.readArchive(toSources(run.serveRecordings(auth.Operator, "any")))
		hasIntactCopy, expected := index == 0, []archive.Status{archive.Complete, archive.Incomplete}[index]
		if slices.Equal(found, run.published) != hasIntactCopy || report.Status != expected {
			t.Errorf("with %d of 2 copies corrupt the report is %+v, expected the status %s", index+1, report, expected)
		}
	}
}

func TestOnlyProducersAndOperatorsReachRecordings(t *testing.T) {
	run := startMeeting(t, 12, 2, 1, 100)
	run.RunFor(time.Second)
	run.finishPublishing(6 * time.Second)
	name := segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.SegmentFile}.String()
	source := run.serveRecordings(auth.Operator, "all-hands")[0]
	for _, token := range []string{
		"", source.Token[:len(source.Token)-4],
		run.issueToken(auth.Claims{Meeting: "all-hands", Subject: "user", Role: auth.Attendee}),
		run.issueToken(auth.Claims{Meeting: "all-hands", Subject: "user", Role: auth.Speaker, Speaker: 1}),
		run.issueToken(auth.Claims{Meeting: "other", Subject: "user", Role: auth.Producer}),
		run.issueToken(auth.Claims{Meeting: "all-hands", Subject: "removed", Role: auth.Producer}),
	} {
		for _, route := range [][2]string{
			{http.MethodGet, "all-hands"}, {http.MethodGet, "all-hands/" + name}, {http.MethodDelete, "all-hands"},
			{http.MethodGet, "all-hands/deletion"}, {http.MethodPut, "all-hands/deletion"},
		} {
			request, err := http.NewRequestWithContext(t.Context(), route[0], source.URL+archive.PathPrefix+route[1], nil)
			testutil.CheckNoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := source.Client.Do(request)
			testutil.CheckNoError(t, err)
			testutil.CheckNoError(t, response.Body.Close())
			if response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s with token %s: status is %d, expected 401 or 403", route, token, response.StatusCode)
			}
		}
	}
	for _, foreignName := range []string{name, segment.IdentityFileName} {
		_, err := source.ReadSegment(t.Context(), "other", foreignName)
		testutil.CheckError(t, err, "404")
	}
}

func TestListingTellsWhetherTheServerRunsAnotherMeeting(t *testing.T) {
	run := startMeeting(t, 19, 3, 1, 100)
	run.RunFor(time.Second)
	server := run.serveRecordings(auth.Operator, "all-hands")[0]
	for name, expected := range map[string]bool{"all-hands": false, "earlier": true} {
		listing, err := server.ListFiles(t.Context(), name)
		testutil.CheckNoError(t, err)
		if listing.IsOver != expected {
			t.Errorf("IsOver of meeting %q is %t, expected %t", name, listing.IsOver, expected)
		}
	}
}
