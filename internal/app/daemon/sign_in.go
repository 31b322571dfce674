package daemon

import (
	"net/http"

	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/app/web"
)

// mountSignInRoutes serves OpenID Connect sign-in, if the configuration names an issuer.
func (process *Server) mountSignInRoutes() error {
	loaded := process.mode.meeting
	if loaded.SignIn.Issuer == "" {
		process.Mux.HandleFunc("GET "+signin.StartPath, func(writer http.ResponseWriter, request *http.Request) {
			web.WriteFailure(writer, request, http.StatusNotFound, "sign_in_failed", "no_link_detail", "this server has no sign-in; open the personal link from your invitation")
		})
		return nil
	}
	client := process.mode.credentials.signInClient
	process.AddCleanup(client.CloseIdleConnections)
	handler, err := signin.New(signin.Config{
		SignIn: loaded.SignIn, Deployment: loaded.Deployment, ServerURL: loaded.Deployment.GetServer(loaded.ID).URL, HTTPClient: client, Logger: process.Logger,
		Secrets: process.mode.credentials.signInSecrets, GetControl: process.getMeetingControl,
		ReachesMajority: cacheResult(func() bool { return len(process.console.ListAlternativeServerURLs()) == 0 }),
	})
	if err != nil {
		return err
	}
	process.Mux.Handle("GET "+signin.StartPath, handler)
	process.Mux.Handle("GET "+signin.CallbackPath, handler)
	return nil
}
