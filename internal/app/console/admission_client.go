package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
)

// admissionTimeout bounds the request to one server.
const admissionTimeout = 5 * time.Second

// ErrAdmissionRefused means that no server will accept the token of RequestAdmission.
var ErrAdmissionRefused = errors.New("the token is not accepted")

// RequestAdmission checks token with serverURLs in turn. The result has a token only during a rehearsal. A token counts as
// invalid once refusalQuorum servers agree, or all, because some can have a wrong clock or lack a new key.
func RequestAdmission(
	ctx context.Context, httpClient *http.Client, serverURLs []string, refusalQuorum int, token string, identity AgentIdentity,
) (Admission, error) {
	type answer struct {
		admission Admission
		refusal   error
	}
	var unauthorizedCount atomic.Int32
	result, err := httpapi.TryServers(ctx, serverURLs, func(ctx context.Context, serverURL string) (answer, error) {
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		client := Client{HTTPClient: httpClient, ServerURL: strings.TrimRight(serverURL, "/"), Token: token}
		admission, err := client.JoinRehearsal(ctx, identity)
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		if isProblem && (problem.Status == http.StatusForbidden ||
			problem.Status == http.StatusUnauthorized && int(unauthorizedCount.Add(1)) >= min(refusalQuorum, len(serverURLs))) {
			return answer{refusal: fmt.Errorf("%w: %w", ErrAdmissionRefused, err)}, nil
		}
		return answer{admission: admission}, err
	})
	return result.admission, errors.Join(err, result.refusal)
}
