package web

import (
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
)

// serverOnlyRetryDelay is when a page repeats a choice that the disk has refused.
const serverOnlyRetryDelay = time.Minute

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
			// Its arrival dates a deselection, so one that has waited would undo a later selection on the other servers.
			if method == http.MethodDelete && site.HasJustResumed() {
				return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the server was paused; send this again", RetryAfter: time.Second}
			}
			if storeChoice(claims.Subject) != nil {
				return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the server's disk cannot store the choice", RetryAfter: serverOnlyRetryDelay}
			}
			writer.WriteHeader(http.StatusNoContent)
			return nil
		})))
	}
}
