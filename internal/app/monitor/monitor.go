// Package monitor finds the faults that leave a server running, and names what each concerns. The log, the metric
// meshrelay_problem, the alerts and the console all show its one list of problems.
package monitor

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
)

// Kind is a class of faults. Each has an alert and a section in docs/operations/runbooks.md.
type Kind string

// The values of Kind. The comment of each names its Problem.Subject.
const (
	EgressCap            Kind = "egress_cap"            // A site.
	SiteVideoReduced     Kind = "site_video_reduced"    // A site.
	SitePeersBlocked     Kind = "site_peers_blocked"    // A site.
	SpeakerUplink        Kind = "speaker_uplink"        // A speaker.
	SpeakerEncoder       Kind = "speaker_encoder"       // A speaker.
	LinkDown             Kind = "link_down"             // The other server.
	LinkLoss             Kind = "link_loss"             // The other server.
	NoAudience           Kind = "no_audience"           // The meeting.
	RegionLost           Kind = "region_lost"           // The region.
	PortBlocked          Kind = "port_blocked"          // Another server and its port.
	URLFailing           Kind = "url_failing"           // Another server.
	ConfigurationDiffers Kind = "configuration_differs" // A key.
	CertificateExpiry    Kind = "certificate_expiry"    // The date.
	DiskSpace            Kind = "disk_space"            // The data directory.
	DiskStalled          Kind = "disk_stalled"          // The data directory.
)

const (
	// confirmationCount is the number of consecutive rounds of a check after which a problem begins or ends.
	confirmationCount = 3
	// localInterval and peerInterval separate the rounds of the checks within this server and of the other servers.
	localInterval = 2 * time.Second
	peerInterval  = 3 * time.Second
)

// Problem is one fault. Kind and Subject identify it, and Detail is a sentence with the latest figures.
type Problem struct {
	Kind    Kind   `json:"kind"`
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
	// isOffMediaPath is true for a link or a speaker through which no on-air media has to pass.
	isOffMediaPath bool
}

// AffectsSite reports whether the problem can spoil the media of an attendee of site, which is empty outside the subnet map.
func (problem Problem) AffectsSite(site string) bool {
	if problem.Kind == EgressCap || problem.Kind == SitePeersBlocked {
		return problem.Subject == cmp.Or(site, unmappedSite)
	}
	return !problem.isOffMediaPath && slices.Contains([]Kind{SpeakerUplink, SpeakerEncoder, LinkDown, LinkLoss}, problem.Kind)
}

func newProblem(kind Kind, subject, format string, arguments ...any) Problem {
	return Problem{Kind: kind, Subject: subject, Detail: fmt.Sprintf(format, arguments...)}
}

// Config is the input of New. Its functions are safe for concurrent use.
type Config struct {
	// Server is the configuration of the meeting, also during a rehearsal.
	Server *config.LoadedServer
	// GetConfiguration returns the result of DescribeConfiguration for what is in effect.
	GetConfiguration func() map[string]string
	GetIngestStatus  func() ingest.Status
	// GetSites returns the sites of all cells.
	GetSites func() []cell.SiteStatistics
	// GetCertificate returns the certificate of the served chain that expires first, or nil for plain HTTP.
	GetCertificate func() *x509.Certificate
	WebRTCPort     uint16
	// IsMeetingSelected is true if a command chose the meeting, and not the deployment file.
	IsMeetingSelected bool
	// RemoteClient reaches the other regions. SiblingClient connects anew in each round, which tests the certificates.
	RemoteClient, SiblingClient *http.Client
	Logger                      *slog.Logger
}

// Monitor is one server's list of problems. It is safe for concurrent use.
type Monitor struct {
	Config
	mutex    sync.Mutex
	trackers [3]tracker
	// freeBytes is nil before the first measurement of the disk.
	freeBytes   atomic.Pointer[uint64]
	hasAudience atomic.Bool
	links       linkCache
}

// New returns a monitor without problems.
func New(monitorConfig Config) *Monitor { return &Monitor{Config: monitorConfig} }

// Run repeats the checks until ctx ends. Each has its own goroutine, so that a frozen disk or a silent server delays no other.
func (monitor *Monitor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for index, check := range [len(monitor.trackers)]struct {
		interval     time.Duration
		findProblems func(ctx context.Context) []Problem
	}{
		{localInterval, (&mediaCheck{Monitor: monitor}).findProblems},
		{localInterval, (&hostCheck{Monitor: monitor}).findProblems},
		{peerInterval, (&peerCheck{Monitor: monitor}).findProblems},
	} {
		tasks.Go(func() {
			for timeutil.SleepUnlessDone(ctx, check.interval) {
				if found := check.findProblems(ctx); ctx.Err() == nil {
					monitor.mutex.Lock()
					monitor.trackers[index].addRound(found, monitor.Logger)
					monitor.mutex.Unlock()
				}
			}
		})
	}
	tasks.Wait()
}

// GetProblems returns the current problems, ordered by kind and subject.
func (monitor *Monitor) GetProblems() []Problem {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	problems := []Problem{}
	for _, states := range monitor.trackers {
		for _, state := range states {
			if state.isActive {
				problems = append(problems, state.Problem)
			}
		}
	}
	slices.SortFunc(problems, func(left, right Problem) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Subject, right.Subject))
	})
	return problems
}

// tracker has the problems of one check, by kind and subject.
type tracker map[[2]string]*problemState

type problemState struct {
	Problem
	isActive, isFound bool
	// contraryCount is the number of consecutive rounds that contradict isActive.
	contraryCount int
}

func (states *tracker) addRound(found []Problem, logger *slog.Logger) {
	if *states == nil {
		*states = tracker{}
	}
	for _, problem := range found {
		key := [2]string{string(problem.Kind), problem.Subject}
		state := cmp.Or((*states)[key], &problemState{})
		state.Problem, state.isFound, (*states)[key] = problem, true, state
	}
	for key, state := range *states {
		state.contraryCount++
		switch {
		case state.isFound == state.isActive:
			state.contraryCount = 0
		case state.contraryCount < confirmationCount:
		case state.isFound:
			state.isActive, state.contraryCount = true, 0
			logger.Warn("problem found", "kind", state.Kind, "subject", state.Subject, "detail", state.Detail)
		default:
			state.isActive = false
			logger.Info("problem ended", "kind", state.Kind, "subject", state.Subject)
		}
		if !state.isActive && !state.isFound {
			delete(*states, key)
		}
		state.isFound = false
	}
}
