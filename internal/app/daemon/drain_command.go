package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

const drainPollInterval = 250 * time.Millisecond

// DrainServer makes the server of client drain, and returns once its process has stopped. Unless request.IsForced,
// it first waits until the region's other servers can take over.
func DrainServer(ctx context.Context, client console.Client, request console.DrainRequest, progress io.Writer) error {
	if err := requestDrain(ctx, client, request, progress); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(progress, "Moving participants to the other servers.")
	for timeutil.SleepUnlessDone(ctx, drainPollInterval) {
		if !isDraining(ctx, client) && ctx.Err() == nil {
			return nil
		}
	}
	return fmt.Errorf("the server is still draining: %w", ctx.Err())
}

func requestDrain(ctx context.Context, client console.Client, request console.DrainRequest, progress io.Writer) error {
	for reason := ""; ; {
		err := client.StartDrain(ctx, request)
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		if err != nil && !isProblem && timeutil.SleepUnlessDone(ctx, lockProbeRetryDelay) { // A server that reopens briefly has no listener.
			err = client.StartDrain(ctx, request)
			problem, isProblem = errors.AsType[*httpapi.Problem](err)
		}
		switch {
		case isProblem && problem.Status == http.StatusConflict:
			return fmt.Errorf("%w; --force drains it anyway", err)
		case !isProblem || problem.Status != http.StatusServiceUnavailable:
			return err
		case problem.Detail != reason:
			reason = problem.Detail
			_, _ = fmt.Fprintf(progress, "Waiting, since %s.\n", reason)
		}
		if !timeutil.SleepUnlessDone(ctx, drainPollInterval) {
			return fmt.Errorf("not drained, since %s (--force drains it anyway): %w", reason, ctx.Err())
		}
	}
}

// isDraining is false for a server that does not answer, or that its service manager has started again.
func isDraining(ctx context.Context, client console.Client) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, client.ServerURL+ReadinessPath, nil)
	if err != nil {
		return false
	}
	response, err := client.HTTPClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, int64(len(drainingText)))) // A broken connection is a stopped server.
	return string(body) == drainingText
}
