package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	claimRetryInterval = 250 * time.Millisecond
	// identityFileMode lets a server read the identity, which is not secret, after it ran under another account.
	identityFileMode = 0o644
	adoptionHint     = "if the directory is this server's, run `meshrelay recording adopt` with the same --config and --data-directory"
)

func readClaim(loaded *config.LoadedServer, client *http.Client) *archive.Claim {
	return archive.ReadClaim(os.DirFS(loaded.DataDirectory), loaded.Deployment.Meeting, &loaded.Deployment.Deployment, loaded.ID, client)
}

// claimDataDirectory refuses the data directory of another deployment, before anything in it is used or
// changed. It returns the directory's identity, and whether no server has used the directory.
func claimDataDirectory(ctx context.Context, mode serverMode, logger *slog.Logger) (identity segment.Identity, isNew bool, err error) {
	loaded, client := mode.configured, mode.credentials.peerTrust.NewClient()
	defer client.CloseIdleConnections()
	claim := readClaim(loaded, client)
	err = claim.Check(ctx)
	if errors.Is(err, archive.ErrClaimUndecided) {
		logger.Warn("the data directory has other keys or none; waiting for most of the region's servers to confirm its origin",
			"data_directory", loaded.DataDirectory, "hint", adoptionHint)
		err = waitForClaim(ctx, mode, claim, logger)
	}
	if errors.Is(err, archive.ErrForeignDirectory) {
		return segment.Identity{}, false, fmt.Errorf("%s: %w; %s", loaded.DataDirectory, err, adoptionHint)
	}
	if err != nil || !claim.IsNew && reflect.DeepEqual(claim.Stored, claim.Next) {
		return claim.Next, false, err
	}
	err = writeIdentity(mode.directoryLock, loaded.DataDirectory, claim.Next)
	if err != nil && !claim.IsNew { // A full disk must not keep the server down. The next start decides again.
		logger.Error("the data directory's identity was not updated", "error", err)
		return claim.Next, false, nil
	}
	return claim.Next, claim.IsNew, err
}

// waitForClaim repeats the check. Meanwhile it publishes the stored identity, since the other servers wait too.
func waitForClaim(ctx context.Context, mode serverMode, claim *archive.Claim, logger *slog.Logger) error {
	tlsConfig, _ := newServerTLSConfig(mode.credentials.certificates)
	mux := http.NewServeMux()
	mux.Handle("GET "+archive.IdentityPath, archive.NewIdentityHandler(claim.Stored, claim.GetUnnamedChunks))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "starting: "+archive.ErrClaimUndecided.Error(), http.StatusServiceUnavailable)
	})
	service, err := listenHTTP(ctx, mode.configured.Listen.HTTP, mux, tlsConfig, logger)
	if err != nil {
		return err
	}
	defer service.closeService()
	waitCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	service.startServing(fail)
	for timeutil.SleepUnlessDone(waitCtx, claimRetryInterval) {
		if err := claim.Check(waitCtx); !errors.Is(err, archive.ErrClaimUndecided) {
			return err
		}
	}
	return context.Cause(waitCtx)
}

// updateIdentity returns identity with the servers of loaded, and stores it if they differ. The export reads them there.
func updateIdentity(lock *native.DirectoryLock, loaded *config.LoadedServer, identity segment.Identity, logger *slog.Logger) segment.Identity {
	next := segment.NewIdentity(&loaded.Deployment.Deployment, loaded.ID)
	next.Deployments = identity.Deployments
	if !reflect.DeepEqual(next, identity) {
		if err := writeIdentity(lock, loaded.DataDirectory, next); err != nil {
			logger.Error("the data directory's identity was not updated", "error", err)
		}
	}
	return next
}

func writeIdentity(lock *native.DirectoryLock, directory string, identity segment.Identity) error {
	// The copy comes first, so that a crash in between leaves the earlier identity in effect.
	for _, name := range slices.Backward(segment.IdentityFileNames[:]) {
		if err := lock.ReplaceFile(name, segment.EncodeIdentity(identity)); err != nil {
			return fmt.Errorf("open data directory %s: %w", directory, err)
		}
		_ = os.Chmod(filepath.Join(directory, name), identityFileMode) // Some file systems have no modes.
	}
	return nil
}

// AdoptDataDirectory makes the data directory of a stopped server part of its deployment, whichever wrote it.
func AdoptDataDirectory(loaded *config.LoadedServer) error {
	if _, err := os.Stat(loaded.DataDirectory); err != nil {
		return err
	}
	lock, err := native.AcquireDirectoryLock(loaded.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Release()
	return writeIdentity(lock, loaded.DataDirectory, readClaim(loaded, nil).Next)
}
