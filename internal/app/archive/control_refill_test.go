package archive_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startRefillers serves one region, in which each server has a log of the meeting "earlier" with entryCounts entries, or none for 0.
func startRefillers(t *testing.T, entryCounts ...int) (refillers []*archive.Refiller, servers []*httptest.Server) {
	t.Helper()
	region := &deployment.Deployment{Regions: []deployment.Region{{}}}
	for index, entryCount := range entryCounts {
		files, file := fstest.MapFS{}, control.File{Meeting: "earlier"}
		for _, kind := range []control.ActionKind{control.GoLive, control.EndMeeting}[:entryCount] {
			file.Entries = append(file.Entries, control.Entry{Action: control.Action{Kind: kind}})
			files[control.GetFileName("earlier")] = &fstest.MapFile{Data: control.EncodeFile(file)}
		}
		refiller := &archive.Refiller{
			Deployment: region, ID: deployment.ServerID{Index: uint8(index)}, Client: http.DefaultClient, Files: files,
			Logger: slog.New(slog.DiscardHandler), Meeting: "current",
		}
		mux := http.NewServeMux()
		mux.Handle("GET "+archive.ControlRefillPath+"{name...}", httpapi.HandlerFunc(refiller.ServeControlLogs))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		region.Regions[0].Servers = append(region.Regions[0].Servers, deployment.Server{Name: string(rune('a' + index)), URL: server.URL})
		refillers, servers = append(refillers, refiller), append(servers, server)
	}
	keys := auth.GenerateDeploymentKeys(suite.Standard{}, rand.Reader, region)
	for index, refiller := range refillers {
		refiller.SigningKey = keys.Servers[0][index].SigningKey
	}
	return refillers, servers
}

func TestEarlierControlLogIsCopiedFromItsOnlyHolder(t *testing.T) {
	for name, testCase := range map[string]struct {
		ownCount    int
		isThirdDown bool
	}{"to a new server": {}, "to a shorter log while a sibling is down": {ownCount: 1, isThirdDown: true}} {
		t.Run(name, func(t *testing.T) {
			refillers, servers := startRefillers(t, testCase.ownCount, 2, 0)
			if testCase.isThirdDown {
				servers[2].Close()
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stored := make(chan control.File, 1)
			refillers[0].StoreControlLog = func(_ string, file control.File) error {
				stored <- file
				cancel()
				return nil
			}
			go refillers[0].RefillControlLogs(ctx)
			if file := testutil.Receive(t, "the stored log", stored); len(file.Entries) != 2 {
				t.Errorf("the stored log has %d entries, expected 2", len(file.Entries))
			}
		})
	}
}

func TestDamagedEarlierControlLogIsCountedOnce(t *testing.T) {
	refillers, _ := startRefillers(t, 2, 2)
	refiller, ctx := refillers[0], t.Context()
	stored := refiller.Files.(fstest.MapFS)[control.GetFileName("earlier")]
	stored.Data, refiller.DamagedLogCount = stored.Data[:len(stored.Data)/2], new(atomic.Uint64)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attemptCount := 0
	refiller.StoreControlLog = func(string, control.File) error {
		if attemptCount++; attemptCount == 2 {
			cancel()
		}
		return control.ErrNotCaughtUp
	}
	if refiller.RefillControlLogs(ctx); refiller.DamagedLogCount.Load() != 1 {
		t.Errorf("DamagedLogCount is %d after %d passes, expected 1", refiller.DamagedLogCount.Load(), attemptCount)
	}
}
