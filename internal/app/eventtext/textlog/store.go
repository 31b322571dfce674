package textlog

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
)

// policyInterval is how often a store applies deletions and erasures that it was not told of, and repeats failed writes.
const policyInterval = time.Second

// Config is the input of NewStore. Its functions are safe for concurrent use.
type Config struct {
	// SiblingHoldings is shared by the stores of one process. With nil the store has its own.
	SiblingHoldings *SiblingHoldings
	DataDirectory   string
	// Meeting is the one that the server runs. Only its log stays in memory.
	Meeting string
	// Peers names the deployment's other servers.
	Peers []string
	// Region is this server's, and PeerRegions has that of each of Peers.
	Region      string
	PeerRegions map[string]string
	// SendPush calls HandlePush on the server named peer, with a timeout.
	SendPush func(ctx context.Context, peer string, push Push) (PushReply, error)
	// GetPolicies returns the present policy of each meeting, or nil while the server does not know them.
	GetPolicies func() func(meeting string) Policy
	// Sealing is nil for a store that seals no log.
	Sealing *SealConfig
	Logger  *slog.Logger
}

// hasQuorum reports whether the disks that have a record suffice to confirm it: two of one region, as for a chunk, so that it
// survives the loss of one disk in each region. The server of a region of one needs any other.
func (config *Config) hasQuorum(isOnOwnDisk bool, isOnPeerDisk func(peer string) bool) bool {
	isOnlyServerOfRegion := !slices.ContainsFunc(config.Peers, config.isSibling)
	var regions []string
	if isOnOwnDisk {
		regions = append(regions, config.Region)
	}
	for _, peer := range config.Peers {
		if !isOnPeerDisk(peer) {
			continue
		}
		if isOnOwnDisk && isOnlyServerOfRegion || slices.Contains(regions, config.PeerRegions[peer]) {
			return true
		}
		regions = append(regions, config.PeerRegions[peer])
	}
	return isOnOwnDisk && len(config.Peers) == 0
}

func (config *Config) isSibling(peer string) bool { return config.PeerRegions[peer] == config.Region }

// Health describes a store's files.
type Health struct {
	// DamagedFileCount counts the files that were found damaged or removed since the start.
	DamagedFileCount uint64
	// IsFailing is true while a file cannot be read or written.
	IsFailing bool
}

// Store is the logs of all meetings on one server. Its methods are safe for concurrent use.
type Store struct {
	config  Config
	senders []*sender
	// incarnation changes whenever the store may hold less than it has reported.
	incarnation atomic.Uint64
	isClosed    atomic.Bool
	isCaughtUp  atomic.Bool
	// policyMutex serializes ApplyPolicies.
	policyMutex sync.Mutex
	// directoryMutex is held while the directory has a temporary file of this process.
	directoryMutex   sync.Mutex
	damagedFileCount atomic.Uint64
	isFailing        atomic.Bool

	mutex sync.Mutex
	logs  map[string]*Log

	siblingHoldings *SiblingHoldings
}

// NewStore lists the stored logs. The owner calls Run.
func NewStore(config Config) *Store {
	store := &Store{config: config, logs: map[string]*Log{}, siblingHoldings: cmp.Or(config.SiblingHoldings, &SiblingHoldings{})}
	store.incarnation.Store(rand.Uint64())
	store.isCaughtUp.Store(len(config.Peers) == 0)
	for peerIndex := range config.Peers {
		store.senders = append(store.senders, newSender(store, peerIndex))
	}
	files, _ := os.ReadDir(filepath.Join(config.DataDirectory, DirectoryName)) // The first write creates it.
	for _, file := range files {
		if meeting, err := hex.DecodeString(file.Name()); err == nil {
			store.getOrAddLog(string(meeting))
		}
	}
	return store
}

// GetCurrentLog returns the log of Config.Meeting.
func (store *Store) GetCurrentLog() *Log {
	log, _ := store.getOrAddLog(store.config.Meeting)
	return log
}

// HasCurrentLog is false while Config.Meeting has no file and GetCurrentLog has not been called.
func (store *Store) HasCurrentLog() bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.logs[store.config.Meeting] != nil
}

func (store *Store) getOrAddLog(meeting string) (log *Log, isNew bool) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if log = store.logs[meeting]; log != nil {
		return log, false
	}
	log = &Log{store: store, meeting: meeting, progress: make(chan struct{})}
	store.logs[meeting] = log
	return log, true
}

func (store *Store) listLogs() []*Log {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.Collect(maps.Values(store.logs))
}

// Run replicates the logs and applies the policies until ctx ends. No file changes after it has returned.
func (store *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, peerSender := range store.senders {
		tasks.Go(func() { peerSender.runSender(ctx) })
	}
	if store.config.Sealing != nil {
		tasks.Go(func() { store.runSealer(ctx) })
		for _, peer := range store.config.Peers {
			if store.config.isSibling(peer) {
				tasks.Go(func() { store.fetchSiblingHoldings(ctx, peer) })
			}
		}
	}
	tasks.Go(func() { store.runCatchUp(ctx) })
	tasks.Go(func() { store.runVerifier(ctx) })
	for isRunning := true; isRunning; {
		isRunning = timeutil.SleepUnlessDone(ctx, policyInterval)
		err := store.ApplyPolicies()
		if hasFailed := store.isFailing.Swap(err != nil); err != nil && !hasFailed {
			store.config.Logger.Error("captions, questions or votes were not saved", "error", err)
		}
	}
	tasks.Wait()
	store.isClosed.Store(true)
	for _, log := range store.listLogs() {
		_ = log.writeFile() // It only waits for a write in progress.
	}
}

// runVerifier verifies at most one file in each policyInterval, each in turn.
func (store *Store) runVerifier(ctx context.Context) {
	for timeutil.SleepUnlessDone(ctx, policyInterval) {
		for _, log := range store.listLogs() {
			if log.verifyFile() && !timeutil.SleepUnlessDone(ctx, policyInterval) {
				return
			}
		}
	}
}

// GetHealth returns what the alerts need.
func (store *Store) GetHealth() Health {
	return Health{DamagedFileCount: store.damagedFileCount.Load(), IsFailing: store.isFailing.Load()}
}

func (store *Store) replaceFile(name string, data []byte) error {
	store.directoryMutex.Lock()
	defer store.directoryMutex.Unlock()
	return native.ReplaceFile(filepath.Join(store.config.DataDirectory, DirectoryName), name, data)
}

// removeTemporaryFiles removes the files of interrupted rewrites, which no deletion or erasure would reach.
func (store *Store) removeTemporaryFiles() error {
	store.directoryMutex.Lock()
	defer store.directoryMutex.Unlock()
	return native.RemoveFiles(filepath.Join(store.config.DataDirectory, DirectoryName))
}

// ApplyPolicies returns nil once every file obeys the policy of its meeting, or if the policies are not known yet.
func (store *Store) ApplyPolicies() error {
	store.policyMutex.Lock()
	defer store.policyMutex.Unlock()
	logs, failures := store.listLogs(), []error{store.removeTemporaryFiles()}
	if len(logs) == 0 {
		return failures[0]
	}
	getPolicy := store.config.GetPolicies()
	if getPolicy == nil {
		return failures[0]
	}
	for _, log := range logs {
		if failures = append(failures, log.applyPolicy(getPolicy(log.meeting))); log.meeting != store.config.Meeting {
			log.unloadRecords()
		}
	}
	return errors.Join(failures...)
}
