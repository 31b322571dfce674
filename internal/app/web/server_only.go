package web

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/control"
)

// serverOnlyRetryDelay is when a page repeats a choice that the disk has refused.
const serverOnlyRetryDelay = time.Minute

// serverOnlyStore has an empty file for each subject that has selected "Sharing: off, servers only". A browser
// shares no storage between servers without a common domain, so the page gives that choice to every server.
type serverOnlyStore struct{ directory string }

// getPath uses the pseudonym, so that an erasure of subject needs no change here.
func (store serverOnlyStore) getPath(subject string) string {
	return filepath.Join(store.directory, control.GetPseudonym(subject))
}

func (store serverOnlyStore) hasSubject(subject string) bool {
	_, err := os.Stat(store.getPath(subject))
	return err == nil
}

func (store serverOnlyStore) addSubject(subject string) error {
	if err := durable.CreateDirectory(store.directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(store.getPath(subject), nil, 0o600); err != nil {
		return err
	}
	return durable.SyncDirectory(store.directory)
}

func (store serverOnlyStore) removeSubject(subject string) error {
	if err := os.Remove(store.getPath(subject)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDirectory(store.directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// mountServerOnly serves the choice of the token's subject.
func (site *serverSite) mountServerOnly(mux *http.ServeMux) {
	const path = " /api/server-only"
	mux.Handle(http.MethodOptions+path, httpapi.NoContentHandler)
	for method, storeChoice := range map[string]func(string) error{http.MethodPost: site.serverOnly.addSubject, http.MethodDelete: site.serverOnly.removeSubject} {
		mux.Handle(method+path, httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
			// The choice outlasts a meeting, so it does not wait for this server to run the token's.
			claims, err := httpapi.Authenticate(request, site.Deployment.GetTokenKeys(), viewerRoles...)
			if err != nil {
				return err
			}
			if storeChoice(claims.Subject) != nil {
				return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the server's disk cannot store the choice", RetryAfter: serverOnlyRetryDelay}
			}
			writer.WriteHeader(http.StatusNoContent)
			return nil
		})))
	}
}
