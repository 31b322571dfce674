package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/timeutil"
)

const drainPollInterval = 250 * time.Millisecond

// DrainOptions is the input of DrainServer.
type DrainOptions struct {
	ServerName string
	// Token is an operator's.
	Token string
	// IsForced does not wait until the region's other servers can take over.
	IsForced bool
	Progress io.Writer
}

// DrainServer makes a server of the deployment drain, and returns once its process has stopped.
func DrainServer(ctx context.Context, httpClient *http.Client, deployment *config.Deployment, options DrainOptions) error {
	client := console.Client{HTTPClient: httpClient, Token: options.Token}
	var names []string
	for _, region := range deployment.Regions {
		for _, server := range region.Servers {
			if names = append(names, server.Name); strings.EqualFold(server.Name, options.ServerName) {
				client.ServerURL = server.URL
			}
		}
	}
	if client.ServerURL == "" {
		return fmt.Errorf("server is %q, expected one of: %s", options.ServerName, strings.Join(names, ", "))
	}
	if err := requestDrain(ctx, client, options); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(options.Progress, "Moving participants to the other servers.")
	for timeutil.SleepUnlessDone(ctx, drainPollInterval) {
		if !isDraining(ctx, client) && ctx.Err() == nil {
			return nil
		}
	}
	return fmt.Errorf("the server is still draining: %w", ctx.Err())
}

func requestDrain(ctx context.Context, client console.Client, options DrainOptions) error {
	for obstacle := ""; ; {
		err := client.StartDrain(ctx, options.IsForced)
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		switch {
		case isProblem && problem.Status == http.StatusConflict:
			return fmt.Errorf("%w; --force drains it anyway", err)
		case !isProblem || problem.Status != http.StatusServiceUnavailable:
			return err
		case problem.Detail != obstacle:
			obstacle = problem.Detail
			_, _ = fmt.Fprintf(options.Progress, "Waiting, since %s. --force drains at once.\n", obstacle)
		}
		if !timeutil.SleepUnlessDone(ctx, drainPollInterval) {
			return fmt.Errorf("not drained, since %s: %w", obstacle, ctx.Err())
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
