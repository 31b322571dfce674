package systemtest_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReloadAppliesANewClientSecret(t *testing.T) {
	t.Parallel()
	var receivedSecret atomic.Value
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/authorize":
			http.Redirect(writer, request, request.FormValue("redirect_uri")+"?code=1&state="+request.FormValue("state"), http.StatusSeeOther)
		case "/token":
			_, password, _ := request.BasicAuth()
			receivedSecret.Store(cmp.Or(password, request.FormValue("client_secret")))
			writer.WriteHeader(http.StatusBadRequest)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_, _ = fmt.Fprintf(writer, `{"issuer":"%[1]s","authorization_endpoint":"%[1]s/authorize","token_endpoint":"%[1]s/token"}`, "http://"+request.Host)
		}
	}))
	defer provider.Close()
	secretFile := filepath.Join(t.TempDir(), "client-secret.txt")
	testutil.CheckNoError(t, os.WriteFile(secretFile, []byte("first"), 0o600))
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 1, func(cluster *config.Cluster) {
		settings := &cluster.Servers[0].SignIn
		settings.Issuer, settings.ClientID, settings.ClientSecretFile = provider.URL, "relay", secretFile
		settings.Roles.Attendee = []config.Grant{{Kind: config.GrantEveryone}}
	})
	server := startServers(t, meeting, cluster)[0]
	waitForSecret := func(expected string) {
		testutil.WaitUntil(t, "the provider receives the client secret "+expected, func() bool {
			cookies, err := cookiejar.New(nil)
			testutil.CheckNoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Deployment.Regions[0].Servers[0].URL+signin.StartPath, nil)
			testutil.CheckNoError(t, err)
			if response, err := (&http.Client{Jar: cookies}).Do(request); err == nil {
				testutil.CheckNoError(t, response.Body.Close())
			}
			return receivedSecret.Load() == expected
		})
	}
	waitForSecret("first")
	reloadServers(t, `"needs_reopening":false`, server)
	testutil.CheckNoError(t, os.Remove(secretFile))
	reloadServers(t, "keeps the previous secrets", server)
	waitForSecret("first")
	testutil.CheckNoError(t, os.WriteFile(secretFile, []byte("second"), 0o600))
	reloadServers(t, "configuration reloaded", server)
	waitForSecret("second")
}
