package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	copyPathPrefix = "/api/replay-copy/"
	// copyIdleTimeout ends a download that makes no progress.
	copyIdleTimeout = 10 * time.Second
)

var errNoCopy = errors.New("no reachable server has the replay")

// listCopySources returns the other reachable servers in random order, those of this region first.
func (library *Library) listCopySources() []deployment.ServerID {
	var near, far []deployment.ServerID
	ids := library.listServers()
	for _, index := range rand.Perm(len(ids)) {
		switch id := ids[index]; {
		case id == library.config.ID || !library.config.IsReachable(id):
		case id.Region == library.config.ID.Region:
			near = append(near, id)
		default:
			far = append(far, id)
		}
	}
	return slices.Concat(near, far)
}

// copyFiles stores the files of replay from another server. It returns errNoCopy if every reachable one answers that it has none.
func (library *Library) copyFiles(ctx context.Context, replay control.ReplayState) error {
	var failures error
	for _, id := range library.listCopySources() {
		source := library.config.Deployment.GetServer(id)
		_, err := library.storeFiles(replay, func(directory string) (manifest, string, error) {
			contents, err := verifyFiles(ctx, directory, replay.Digest, func(name string) error {
				return library.downloadFile(ctx, source.URL+copyPathPrefix+getDirectoryName(replay)+"/"+url.PathEscape(name), filepath.Join(directory, name))
			})
			return contents, replay.Digest, err
		})
		if err == nil {
			return nil
		}
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); !isProblem || problem.Status != http.StatusNotFound {
			failures = errors.Join(failures, fmt.Errorf("copy from %s: %w", source.Name, err))
		}
	}
	if failures == nil {
		return errNoCopy
	}
	return failures
}

func (library *Library) downloadFile(ctx context.Context, sourceURL, path string) error {
	token, err := library.issueServerToken()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(copyIdleTimeout, cancel)
	defer idleTimer.Stop()
	response, err := httpapi.SendRequest(ctx, library.config.Client, http.MethodGet, sourceURL, token, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	read := response.Body.Read
	_, err = io.Copy(file, readerFunc(func(buffer []byte) (int, error) {
		idleTimer.Reset(copyIdleTimeout)
		return read(buffer)
	}))
	return errors.Join(err, file.Close())
}

func (library *Library) checkServerToken(request *http.Request) error {
	if !archive.HasReplayToken(request, library.config.Deployment) {
		return httpapi.NewProblem(http.StatusUnauthorized, "the request has no valid token, expected one that a server of this deployment has signed")
	}
	return nil
}

// serveCopy also serves files that this server has yet to verify, since the caller checks their digests.
func (library *Library) serveCopy(writer http.ResponseWriter, request *http.Request) error {
	if err := library.checkServerToken(request); err != nil {
		return err
	}
	file, err := os.OpenInRoot(library.config.Directory, filepath.Join(request.PathValue("directory"), request.PathValue("name")))
	if err != nil {
		return httpapi.NewProblem(http.StatusNotFound, "%v", err)
	}
	return sendFile(writer, request, file, func(byteCount uint64) { library.copyBytes.Add(byteCount) }, func() error {
		return library.checkIdle(library.config.GetControl())
	})
}
