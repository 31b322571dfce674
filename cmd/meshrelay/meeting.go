package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// switchTimeout is far above the time in which connected servers change their meeting.
	switchTimeout      = 30 * time.Second
	switchPollInterval = 100 * time.Millisecond
	// completionTimeout is how long a started meeting waits for the confirmation of all servers.
	completionTimeout = 3 * time.Second
	localTimeLayout   = "2006-01-02 15:04 MST"
)

type meetingCommand struct {
	List        meetingListCommand        `cmd:"" help:"List the meetings."`
	Create      meetingCreateCommand      `cmd:"" help:"Add a meeting."`
	Rebroadcast meetingRebroadcastCommand `cmd:"" help:"Add a meeting that plays a published replay by itself."`
	Schedule    meetingScheduleCommand    `cmd:"" help:"Change a meeting's start or title."`
	Brand       meetingBrandCommand       `cmd:"" help:"Change a meeting's logo, color or waiting image."`
	Start       meetingStartCommand       `cmd:"" help:"Open a meeting for its participants now. A producer then goes live."`
	End         meetingEndCommand         `cmd:"" help:"End the current meeting for good."`
	Delete      meetingDeleteCommand      `cmd:"" help:"Delete a meeting with its recording and report."`
	Retention   meetingRetentionCommand   `cmd:"" help:"Delete each meeting some days after its end."`
}

// meetingFlags name a meeting and its servers.
type meetingFlags struct {
	Name string `arg:"" help:"The meeting's name."`
	serverAccessFlags
}

// giveCommand calls submit with a ready server, and prints result.
func (flags *serverAccessFlags) giveCommand(ctx context.Context, result string, submit func(client console.Client) (console.CommandOutcome, error)) error {
	access, err := flags.resolveAccess(ctx)
	if err != nil {
		return err
	}
	server, err := access.findReadyServer(ctx)
	if err != nil {
		return err
	}
	outcome, err := submit(server.client)
	if err != nil {
		return err
	}
	return reportOutcome(outcome, result)
}

// reportOutcome fails if a region lacks the command. Servers that are down are only named, since they catch up before they serve.
func reportOutcome(outcome console.CommandOutcome, result string) error {
	if len(outcome.LackingRegions) > 0 {
		return fmt.Errorf("%v is pending, and spreads as servers return; not applied by: %s; not stored in: %s",
			outcome.Kind, joinNames(outcome.UnappliedServers), joinNames(outcome.LackingRegions))
	}
	fmt.Println(result)
	if len(outcome.UnappliedServers) > 0 {
		fmt.Fprintf(os.Stderr, "Not confirmed by %s, which follow when they reconnect.\n", joinNames(outcome.UnappliedServers))
	}
	return nil
}

type meetingListCommand struct{ serverAccessFlags }

// Run prints one row for each meeting.
func (command *meetingListCommand) Run(ctx context.Context) error {
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	list, err := access.fetchMeetings(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tSTATE\tSTART\tEND\tTITLE")
	for _, meeting := range list.Meetings {
		if meeting.IsCurrent {
			meeting.State += " (current)"
		}
		if meeting.Source != "" {
			meeting.Title += fmt.Sprintf(" (rebroadcast of %s for %s)", meeting.Source, describeRegions(meeting.Regions))
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", meeting.Name, meeting.State, formatLocalTime(meeting.StartTime), formatLocalTime(meeting.EndTime), meeting.Title)
	}
	_, _ = fmt.Fprintf(table, "\n%s\n", describeRetention(list.RetentionDays))
	return table.Flush()
}

func formatLocalTime(moment time.Time) string {
	if moment.IsZero() {
		return "-"
	}
	return moment.Local().Format(localTimeLayout)
}

// startTime is the value of --at.
type startTime struct{ time.Time }

// UnmarshalText implements encoding.TextUnmarshaler. It takes no zone abbreviation, since those are ambiguous.
func (value *startTime) UnmarshalText(text []byte) (err error) {
	date, clockTime, _ := strings.Cut(strings.TrimSpace(strings.NewReplacer("UTC", "Z", "T", " ").Replace(strings.ToUpper(string(text)))), " ")
	if date == "NONE" && clockTime == "" {
		value.Time = time.Time{}
		return nil
	}
	normal := date + " " + strings.ReplaceAll(clockTime, " ", "")
	for _, clockLayout := range []string{"15:04", "15:04:05"} {
		for _, zoneLayout := range []string{"", "Z07:00", "Z0700"} {
			if value.Time, err = time.ParseInLocation("2006-1-2 "+clockLayout+zoneLayout, normal, time.Local); err == nil {
				return nil
			}
		}
	}
	return fmt.Errorf(`time is %q, expected "2030-03-01 16:00" in this machine's time zone, "2030-03-01 16:00 +01:00", or "none"`, text)
}

// meetingChangeFlags are the properties of a meeting.
type meetingChangeFlags struct {
	meetingFlags
	Title *string    `help:"What the pages call the meeting."`
	At    *startTime `placeholder:"TIME" help:"The start, such as '2030-03-01 16:00' in this machine's time zone or '2030-03-01 16:00 +01:00'; or none."`
}

// getChange also returns a sentence about the start, or "".
func (flags *meetingChangeFlags) getChange() (change console.MeetingChange, note string) {
	change.Title = flags.Title
	if flags.At != nil {
		change.StartTime = &flags.At.Time
	}
	if flags.At != nil && !flags.At.IsZero() {
		note = fmt.Sprintf(" It starts at %s, and opens %.0f minutes earlier.", formatLocalTime(flags.At.Time), console.OpeningLead.Minutes())
	}
	return change, note
}

func describeCreation(name, note string) string {
	return fmt.Sprintf("Created meeting %s.%s Issue its links with:\n  meshrelay token DIR --meeting %[1]s --csv FILE\n"+
		"With sign-in, send everyone SERVER_URL/sign-in?meeting=%[1]s", name, note)
}

type meetingCreateCommand struct{ meetingChangeFlags }

// Run creates the meeting, and says how to issue its links.
func (command *meetingCreateCommand) Run(ctx context.Context) error {
	change, note := command.getChange()
	return command.giveCommand(ctx, describeCreation(command.Name, note), func(client console.Client) (console.CommandOutcome, error) {
		return client.CreateMeeting(ctx, command.Name, change)
	})
}

type meetingScheduleCommand struct{ meetingChangeFlags }

// Run changes the properties that the flags name.
func (command *meetingScheduleCommand) Run(ctx context.Context) error {
	change, note := command.getChange()
	if change == (console.MeetingChange{}) {
		return errors.New("nothing to change, expected --at or --title")
	}
	return command.giveCommand(ctx, fmt.Sprintf("Changed meeting %s.%s", command.Name, note), func(client console.Client) (console.CommandOutcome, error) {
		return client.ChangeMeeting(ctx, command.Name, change)
	})
}

type meetingStartCommand struct {
	meetingFlags
	Force bool `help:"Start although people are waiting in the current meeting, or a region does not answer. A meeting that is live there ends."`
}

// Run returns once a server admits the meeting's participants.
func (command *meetingStartCommand) Run(ctx context.Context) error {
	return command.giveCommand(ctx, fmt.Sprintf("Meeting %s is open.", command.Name), func(client console.Client) (console.CommandOutcome, error) {
		outcome, err := client.StartMeeting(ctx, command.Name, command.Force)
		if err != nil {
			return outcome, err
		}
		return command.awaitSwitch(ctx, client, outcome)
	})
}

func (command *meetingStartCommand) awaitSwitch(ctx context.Context, client console.Client, outcome console.CommandOutcome) (console.CommandOutcome, error) {
	switchCtx, cancel := context.WithTimeout(ctx, switchTimeout)
	defer cancel()
	for {
		if list, err := client.ListMeetings(switchCtx); err == nil && list.Meetings[0].Name == command.Name {
			break
		}
		if !timeutil.SleepUnlessDone(switchCtx, switchPollInterval) {
			return outcome, fmt.Errorf("the start is pending: %s has not opened the meeting after %v; its /readyz and its log say why", client.ServerURL, switchTimeout)
		}
	}
	completionCtx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	for outcome.State != console.CompleteState && timeutil.SleepUnlessDone(completionCtx, switchPollInterval) {
		if later, err := client.FetchOutcome(completionCtx, outcome.ID); err == nil {
			outcome = later
		}
	}
	return outcome, nil
}

type meetingEndCommand struct{ meetingFlags }

// Run ends the meeting.
func (command *meetingEndCommand) Run(ctx context.Context) error {
	return command.giveCommand(ctx, fmt.Sprintf("Meeting %s has ended.", command.Name), func(client console.Client) (console.CommandOutcome, error) {
		return client.EndMeeting(ctx, command.Name)
	})
}

type meetingDeleteCommand struct {
	meetingFlags
	Yes bool `help:"Do not ask for confirmation."`
}

// Run deletes the meeting if the user confirms.
func (command *meetingDeleteCommand) Run(ctx context.Context) error {
	return command.giveCommand(ctx, fmt.Sprintf("Deleted meeting %s.", command.Name), func(client console.Client) (console.CommandOutcome, error) {
		var revision string
		if !command.Yes {
			list, err := client.ListMeetings(ctx)
			if err != nil {
				return console.CommandOutcome{}, err
			}
			revision = list.GetRevision(command.Name)
			if err := confirmDeletion(ctx, fmt.Sprintf("meeting %q with its recording and attendance report", command.Name), command.Name); err != nil {
				return console.CommandOutcome{}, err
			}
		}
		return client.DeleteMeeting(ctx, command.Name, revision)
	})
}

type meetingRetentionCommand struct {
	Days string `arg:"" help:"Days after a meeting's end until its recording and report are deleted, or off."`
	serverAccessFlags
	Yes bool `help:"Also if that deletes meetings at once."`
}

// Run sets the retention.
func (command *meetingRetentionCommand) Run(ctx context.Context) error {
	dayCount, err := strconv.Atoi(strings.TrimSuffix(strings.ToLower(command.Days), "d"))
	if !strings.EqualFold(command.Days, "off") && (err != nil || dayCount < 1 || dayCount > control.MaxRetentionDays) {
		return fmt.Errorf("days is %q, expected a whole number from 1 to %d, or off", command.Days, control.MaxRetentionDays)
	}
	return command.giveCommand(ctx, describeRetention(dayCount), func(client console.Client) (console.CommandOutcome, error) {
		list, err := client.ListMeetings(ctx)
		if err != nil {
			return console.CommandOutcome{}, err
		}
		var expiredNames []string
		for _, meeting := range list.Meetings {
			if schedule := (control.Schedule{RetentionDays: dayCount}); meeting.State != console.DeletedState && schedule.IsExpired(time.Now(), meeting.EndTime) {
				expiredNames = append(expiredNames, meeting.Name)
			}
		}
		rehearsalIDs, err := client.ListExpiredRehearsals(ctx, dayCount)
		if err != nil {
			return console.CommandOutcome{}, err
		}
		for _, id := range rehearsalIDs {
			expiredNames = append(expiredNames, "the report of rehearsal "+id)
		}
		if len(expiredNames) > 0 && !command.Yes {
			return console.CommandOutcome{}, fmt.Errorf("%w: this retention would delete %s at once; confirm that with --yes", archive.ErrNothingDeleted, joinNames(expiredNames))
		}
		return client.SetRetention(ctx, dayCount)
	})
}

func describeRetention(dayCount int) string {
	if dayCount == 0 {
		return "Recordings and reports are kept until you delete them."
	}
	return fmt.Sprintf("Recordings and reports are deleted %d day(s) after their meeting's end.", dayCount)
}
