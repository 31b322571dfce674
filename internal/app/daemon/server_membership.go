package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/driver/native"
)

const (
	// A server asks all others for a later membership when it opens, and then at membershipPollInterval. One whose region is being
	// parked asks at leavingPollInterval, since the home region waits for it to stop.
	membershipPollInterval, leavingPollInterval = 10 * time.Second, 500 * time.Millisecond
	// membershipTimeout includes TLS on the longest link.
	membershipTimeout = 4 * time.Second
	// maxMembershipBytes exceeds the largest deployment file in base64.
	maxMembershipBytes = 2 * strictyaml.MaxDocumentBytes
)

// membershipKeeper stores the latest signed membership, and applies it to each configuration that the process reads from its files.
type membershipKeeper struct {
	directoryLock *native.DirectoryLock
	stopServer    func()
	logger        *slog.Logger
	// changes wakes forwardReloads, which sends to reloads.
	changes chan struct{}
	reloads chan *config.LoadedServer

	mutex sync.Mutex
	// files is the last usable configuration without a membership.
	files *config.LoadedServer
	// membership is the decoded form of data. Both are nil until the server has seen one.
	data       []byte
	membership *config.Deployment
}

// openMembership returns loaded with the stored membership applied. It calls stopServer now or later if a membership lacks the server.
func openMembership(loaded *config.LoadedServer, lock *native.DirectoryLock, stopServer func(), logger *slog.Logger) (*membershipKeeper, *config.LoadedServer) {
	keeper := &membershipKeeper{
		directoryLock: lock, stopServer: stopServer, logger: logger, changes: make(chan struct{}, 1), reloads: make(chan *config.LoadedServer), files: loaded,
	}
	var err error
	if keeper.data, keeper.membership, err = loaded.ReadStoredMembership(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the stored membership is unusable; the server asks the others", "error", err)
	}
	return keeper, keeper.applyMembership(nil)
}

// applyMembership returns the configuration with the membership. reloaded is a new one from the files, or nil.
func (keeper *membershipKeeper) applyMembership(reloaded *config.LoadedServer) *config.LoadedServer {
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	if reloaded != nil {
		if _, _, err := keeper.files.MergeReload(reloaded); err != nil {
			return reloaded // The server refuses it, and logs why.
		}
		keeper.files = reloaded
	}
	applied, err := keeper.files.ApplyMembership(keeper.membership)
	if err == nil {
		return applied
	}
	// Without the membership, a server could accept data that a parking has already moved.
	keeper.logger.Error("the server stops, since its region was parked or its files are outdated", "error", err, "generation", keeper.membership.Parking.Generation)
	keeper.stopServer()
	return nil
}

// forwardReloads sends a configuration to reloads for each of fileReloads and each new membership, until ctx ends.
func (keeper *membershipKeeper) forwardReloads(ctx context.Context, fileReloads <-chan *config.LoadedServer) {
	for {
		var reloaded *config.LoadedServer
		select {
		case <-ctx.Done():
			return
		case reloaded = <-fileReloads:
		case <-keeper.changes:
		}
		if applied := keeper.applyMembership(reloaded); applied != nil {
			select {
			case <-ctx.Done():
			case keeper.reloads <- applied:
			}
		}
	}
}

// getMembership returns 0 and nil if the server has none.
func (keeper *membershipKeeper) getMembership() (generation int, data []byte) {
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	if keeper.membership == nil {
		return 0, nil
	}
	return keeper.membership.Parking.Generation, keeper.data
}

// acceptMembership returns nil once the disk has the signed membership in reader, or a later one.
func (keeper *membershipKeeper) acceptMembership(reader io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(reader, maxMembershipBytes))
	if err != nil {
		return err
	}
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	membership, err := keeper.files.Deployment.ParseMembership(data)
	if err != nil {
		return httpapi.NewProblem(http.StatusForbidden, "%v", err)
	}
	if keeper.membership != nil && membership.Parking.Generation <= keeper.membership.Parking.Generation || membership.Parking.Generation == 0 {
		return nil
	}
	applied, err := keeper.files.ApplyMembership(membership)
	isExcluded := errors.Is(err, config.ErrNotMember)
	if err != nil && !isExcluded {
		return httpapi.NewProblem(http.StatusConflict, "%v", err)
	}
	if err := keeper.directoryLock.ReplaceFile(config.MembershipFileName, data); err != nil && !isExcluded {
		return httpapi.NewProblem(http.StatusInsufficientStorage, "store the membership: %v", err)
	}
	keeper.data, keeper.membership = data, membership
	keeper.logger.Info("membership stored", "generation", membership.Parking.Generation, "parked_regions", membership.ListParkedRegions())
	if applied != keeper.files {
		select {
		case keeper.changes <- struct{}{}:
		default:
		}
	}
	return nil
}

// repairFile writes the membership again if its file is damaged or absent.
func (keeper *membershipKeeper) repairFile() {
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	if keeper.data == nil {
		return
	}
	if stored, _ := os.ReadFile(filepath.Join(keeper.files.DataDirectory, config.MembershipFileName)); !bytes.Equal(stored, keeper.data) {
		keeper.logger.Warn("the stored membership is damaged or absent, and is written again", "error", keeper.directoryLock.ReplaceFile(config.MembershipFileName, keeper.data))
	}
}

// mountRoutes needs no token: a membership is public, and carries its own signature.
func (keeper *membershipKeeper) mountRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+config.MembershipPath, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		knownGeneration, _ := strconv.Atoi(request.URL.Query().Get("after")) // 0 selects any.
		if generation, data := keeper.getMembership(); generation > knownGeneration {
			httpapi.WriteJSON(writer, json.RawMessage(data))
		} else {
			writer.WriteHeader(http.StatusNoContent)
		}
	})
	mux.Handle("PUT "+config.MembershipPath, httpapi.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) error {
		return keeper.acceptMembership(request.Body)
	}))
}

// pollMembership runs until ctx ends. It also reaches a server that was down, or has an old or empty disk.
func (process *Server) pollMembership(ctx context.Context) {
	loaded, keeper, interval := process.mode.meeting, process.mode.membership, membershipPollInterval
	if loaded.IsLeaving() {
		interval = leavingPollInterval
	}
	var polls sync.WaitGroup
	defer polls.Wait()
	ownURL := loaded.Deployment.GetServer(loaded.ID).URL
	for _, serverURL := range slices.DeleteFunc(loaded.Deployment.GetServerURLs(), func(serverURL string) bool { return serverURL == ownURL }) {
		polls.Go(func() {
			for isRunning := true; isRunning; isRunning = timeutil.SleepUnlessDone(ctx, interval) {
				if err := keeper.fetchMembership(ctx, process.console.HTTPClient, serverURL); err != nil && ctx.Err() == nil {
					process.Logger.Warn("the membership of another server was not accepted", "url", serverURL, "error", err)
				}
			}
		})
	}
	for timeutil.SleepUnlessDone(ctx, time.Second) {
		keeper.repairFile()
	}
}

// fetchMembership returns nil for a server that does not answer, which the monitor reports.
func (keeper *membershipKeeper) fetchMembership(ctx context.Context, client *http.Client, serverURL string) error {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	generation, _ := keeper.getMembership()
	if response, err := httpapi.SendRequest(ctx, client, http.MethodGet, fmt.Sprintf("%s%s?after=%d", serverURL, config.MembershipPath, generation), "", nil); err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			return keeper.acceptMembership(response.Body)
		}
	}
	return nil
}
