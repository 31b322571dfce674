package daemon

import (
	"fmt"
	"net/http"

	"example.com/meshrelay/internal/signin"
)

// mountSignInRoutes serves OpenID Connect sign-in, if the configuration names an issuer.
func (process *Server) mountSignInRoutes() error {
	loaded := process.mode.meeting
	if loaded.SignIn.Issuer == "" {
		process.Mux.HandleFunc("GET "+signin.StartPath, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "This server has no sign-in. Open the personal link from your invitation.", http.StatusNotFound)
		})
		return nil
	}
	client, err := NewHTTPClient(loaded.SignIn.CAFile)
	if err != nil {
		return fmt.Errorf("sign_in.ca_file is unusable: %w", err)
	}
	process.AddCleanup(client.CloseIdleConnections)
	client.Timeout = readHeaderTimeout // The provider's keys are fetched without the request's deadline.
	handler, err := signin.New(signin.Config{
		SignIn: loaded.SignIn, Deployment: loaded.Deployment, ServerURL: loaded.Deployment.GetServer(loaded.ID).URL, HTTPClient: client, Logger: process.Logger,
	})
	if err != nil {
		return err
	}
	process.Mux.Handle("GET "+signin.StartPath, handler)
	process.Mux.Handle("GET "+signin.CallbackPath, handler)
	return nil
}
