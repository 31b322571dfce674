package console

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	progressInterval = 10 * time.Second
	// returnTimeout bounds the wait for the servers to run the meeting again.
	returnTimeout      = 30 * time.Second
	returnPollInterval = 500 * time.Millisecond
	// silentServerTimeout exceeds the time for which a server that leaves a rehearsal has no listener.
	silentServerTimeout = 5 * time.Second
)

// RehearsalOptions is the input of RunRehearsal.
type RehearsalOptions struct {
	Duration time.Duration
	// OutputDirectory receives the CSV files, unless it is empty.
	OutputDirectory   string
	Progress, Summary io.Writer
	// ServerURLs names the servers to use if the client's own stops answering.
	ServerURLs []string
}

// RunRehearsal starts a rehearsal, follows it until its end or that of ctx, and writes its report. It
// fails if no attendee received audio.
func (client Client) RunRehearsal(ctx context.Context, options RehearsalOptions) error {
	return (&failoverClient{Client: client, serverURLs: options.ServerURLs}).runRehearsal(ctx, options)
}

// failoverClient is a Client that moves to one of serverURLs when its server does not answer.
type failoverClient struct {
	Client
	serverURLs []string
}

func (client *failoverClient) runRehearsal(ctx context.Context, options RehearsalOptions) error {
	if options.OutputDirectory != "" {
		if err := os.MkdirAll(options.OutputDirectory, 0o700); err != nil {
			return err
		}
	}
	// The request outlives an interrupt, since the servers may have started the rehearsal, which must then be stopped.
	startCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), returnTimeout)
	defer cancel()
	requestTime := time.Now()
	result, err := client.StartRehearsal(startCtx, options.Duration)
	if err != nil {
		return err
	}
	fmt.Fprintf(options.Progress, "Rehearsal %s runs for %v. Interrupt to end it early.\n", result.Period.Rehearsal, options.Duration)
	printWarnings(options.Progress, result.Warnings)
	detector := earlyEndDetector{rehearsalID: result.Period.Rehearsal, startTime: requestTime, duration: options.Duration}
	client.printProgress(ctx, options, &detector)
	var earlyEndErr error
	if ctx.Err() == nil {
		earlyEndErr = detector.getError()
	}

	finishCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*returnTimeout+transferTimeout)
	defer cancel()
	if ctx.Err() != nil {
		if err := client.repeatStop(finishCtx); err != nil {
			return fmt.Errorf("stop the rehearsal: %w", err)
		}
	}
	client.waitUntilMeetingRuns(finishCtx)
	report, err := client.FetchReport(finishCtx, result.Period)
	if err != nil {
		return fmt.Errorf("fetch the report of rehearsal %s: %w", result.Period.Rehearsal, err)
	}
	printWarnings(options.Progress, report.Warnings)
	for _, fault := range report.Total.RecordingFaults {
		printWarnings(options.Progress, []string{"Recording on " + fault + "."})
	}
	err = errors.Join(printSummary(options.Summary, report), writeReportFiles(options.OutputDirectory, report))
	fmt.Fprintf(options.Progress, "The full report is under Reports in the console, %s%s.\n", client.ServerURL, PagePath)
	if err == nil && (report.Total.AudioOnTime == nil || *report.Total.AudioOnTime == 0) {
		if earlyEndErr != nil {
			return fmt.Errorf("no attendee received audio; %w", earlyEndErr)
		}
		return fmt.Errorf("%d attendee(s) joined and none received audio; open a rehearsal link, or run agents whose agent.yaml has a rehearsal_token",
			report.Total.PersonCount)
	}
	if earlyEndErr != nil {
		printWarnings(options.Progress, []string{earlyEndErr.Error()})
	}
	return err
}

// fetchFromAnyServer returns the live state of the client's server, or else of one of serverURLs, which the client uses from then on.
func (client *failoverClient) fetchFromAnyServer(ctx context.Context) (LiveState, error) {
	type answer struct {
		serverURL string
		state     LiveState
	}
	current := client.Client
	others := slices.DeleteFunc(slices.Clone(client.serverURLs), func(serverURL string) bool { return serverURL == current.ServerURL })
	first, err := httpapi.TryServers(ctx, append([]string{current.ServerURL}, others...), func(ctx context.Context, serverURL string) (answer, error) {
		// If the others fail while they reopen, a paused server would hold the only open request.
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		state, err := Client{HTTPClient: current.HTTPClient, ServerURL: serverURL, Token: current.Token}.FetchLiveState(ctx)
		return answer{serverURL, state}, err
	})
	client.ServerURL = cmp.Or(first.serverURL, client.ServerURL)
	return first.state, err
}

// repeatStop gets past the moment in which a server that enters the rehearsal has no listener.
func (client *failoverClient) repeatStop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	for {
		_, err := client.fetchFromAnyServer(ctx)
		if err == nil {
			err = client.StopRehearsal(ctx)
		}
		problem, isProblem := errors.AsType[*httpapi.Problem](err)
		if err == nil || isProblem && problem.Status < http.StatusInternalServerError || !timeutil.SleepUnlessDone(ctx, returnPollInterval) {
			return err
		}
	}
}

func printWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
}

func formatPercent(share *float64) string {
	if share == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", math.Floor(1e4**share+1e-6)/100) // A share with any miss never reads 100%.
}

func (client *failoverClient) printProgress(ctx context.Context, options RehearsalOptions, detector *earlyEndDetector) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	// A server polls the others only while it is asked, so the figures need a request each second.
	for nextLine := progressInterval; timeutil.SleepUnlessDone(ctx, liveInterval); {
		state, err := client.fetchFromAnyServer(ctx)
		if err != nil {
			continue
		}
		if hasEnded := detector.addState(time.Now(), state); hasEnded {
			return
		}
		if elapsed := time.Since(startTime); elapsed >= nextLine && detector.endTime.IsZero() {
			nextLine += progressInterval
			fmt.Fprintf(options.Progress, "%v: %.0f attendees, audio on time %s, video on time %s, egress %.1f Mbit/s\n", elapsed.Round(time.Second),
				state.Total.AttendeeCount, formatPercent(state.Total.AudioOnTime), formatPercent(state.Total.VideoOnTime), state.Total.EgressRate/1e6)
		}
	}
}

// waitUntilMeetingRuns returns when every server has left the rehearsal and answers again. After
// returnTimeout, or silentServerTimeout for one that does not answer, the report names those that have not.
func (client *failoverClient) waitUntilMeetingRuns(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, returnTimeout)
	defer cancel()
	var returnTime time.Time
	isPending := func(region RegionState) bool {
		return slices.ContainsFunc(region.Servers, func(server ServerState) bool {
			if server.State == "connecting" || server.State == "unreachable" {
				return time.Since(returnTime) < silentServerTimeout
			}
			return server.State != "running"
		})
	}
	for timeutil.SleepUnlessDone(ctx, returnPollInterval) {
		state, err := client.fetchFromAnyServer(ctx)
		if err != nil || state.Rehearsal != "" {
			continue
		}
		if returnTime = cmp.Or(returnTime, time.Now()); !slices.ContainsFunc(state.Regions, isPending) {
			return
		}
	}
}

func printSummary(output io.Writer, report *statistics.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Region\tAttendees\tAudio on time\tVideo on time\tEgress share\tRefusals")
	for _, row := range append(slices.Clone(report.Rows), report.Total) {
		if row.Site == nil {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\n", cmp.Or(row.Region, "All regions"), row.PersonCount,
				formatPercent(row.AudioOnTime), formatPercent(row.VideoOnTime), formatPercent(row.EgressShare), row.RefusalCount)
		}
	}
	fmt.Fprintln(table)
	for index, count := range report.Total.ReasonCounts {
		if count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%s\n", report.Reasons[index].Label, count, report.Reasons[index].Explanation)
		}
	}
	for _, advice := range report.Advice {
		fmt.Fprintln(table, advice)
	}
	return table.Flush()
}

func writeReportFiles(directory string, report *statistics.Report) (err error) {
	if directory == "" {
		return nil
	}
	for name, writeFile := range statistics.GetCSVWriters() {
		var contents bytes.Buffer
		err = errors.Join(err, writeFile(report, &contents), os.WriteFile(filepath.Join(directory, name), contents.Bytes(), 0o600))
	}
	return err
}
