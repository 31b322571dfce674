package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/signin/roster"
	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// defaultOperatorValidity is short, since an operator's link can export and delete the recordings of all meetings.
const defaultOperatorValidity = 12 * time.Hour

type tokenCommand struct {
	Directory string         `arg:"" type:"existingdir" help:"Directory that meshrelay init wrote. It holds deployment.yaml and authority.key, and receives speakers.csv."`
	Subject   string         `xor:"people" required:"" placeholder:"EMAIL" help:"Print one link, for this email address or other unique ID."`
	CSV       string         `name:"csv" xor:"people,name" required:"" type:"existingfile" placeholder:"FILE" help:"Write a CSV with one link per person in FILE: a list of addresses, or the columns email and optionally name, role and region."`
	Name      string         `xor:"name" help:"Name to display for --subject."`
	Role      string         `default:"attendee" help:"attendee, speaker, interpreter, producer, moderator, captioner, operator or relay. With --csv, the role of rows that have none."`
	Language  media.Language `placeholder:"TAG" help:"Language into which an interpreter speaks, such as es or pt-BR."`
	Region    string         `help:"Region to join instead of the nearest. With --csv, the region of rows that have none."`
	ValidFor  *time.Duration `placeholder:"DURATION" help:"Time until the links expire. By default they are valid until the meeting ends, an operator's for 12 hours, and a relay's until revoked."`
	Meeting   string         `help:"Name of the meeting. The default is the installation's first, which deployment.yaml names."`
	Out       string         `type:"path" placeholder:"FILE" help:"Write to this new file, readable only by you, instead of standard output."`

	AllowRoles      []auth.Role       `group:"With --csv" placeholder:"ROLE" help:"Let the role column issue interpreter, producer, moderator, captioner, operator or relay links."`
	Column          map[string]string `group:"With --csv" mapsep:"none" placeholder:"FIELD=HEADING" help:"Read email, name, first-name, last-name, role or region from this column."`
	IgnoreColumn    []string          `group:"With --csv" sep:"none" placeholder:"HEADING" help:"Do not read this column."`
	MapRegion       map[string]string `group:"With --csv" mapsep:"none" placeholder:"VALUE=REGION" help:"Read this value of the region column as a region of the deployment."`
	SkipInvalidRows bool              `group:"With --csv" help:"List the invalid rows, and issue the other links."`
}

// Run writes the links. It writes none if any row is invalid, unless SkipInvalidRows is set.
func (command *tokenCommand) Run() error {
	issuer, err := command.newIssuer()
	if err != nil {
		return err
	}
	people, err := command.loadPeople(issuer)
	if err != nil {
		return err
	}
	if command.Language != media.OriginalLanguage && !slices.ContainsFunc(people, func(person auth.Claims) bool { return person.Role == auth.Interpreter }) {
		return fmt.Errorf("--language is %v and nobody is an interpreter, expected --role interpreter; attendees choose their language on the page", command.Language)
	}
	invitations, err := issuer.IssueLinks(people)
	if err != nil {
		return err
	}
	if err := command.writeLinks(invitations); err != nil {
		return err
	}
	fmt.Fprint(os.Stderr, formatSummary(invitations))
	return nil
}

// formatSummary counts the links of each role, and names everyone who is not an attendee.
func formatSummary(invitations []roster.Invitation) string {
	var summary strings.Builder
	scope := "all meetings"
	if index := slices.IndexFunc(invitations, func(invitation roster.Invitation) bool { return invitation.Meeting != "" }); index >= 0 {
		scope = fmt.Sprintf("meeting %q", invitations[index].Meeting)
	}
	fmt.Fprintf(&summary, "Issued %d link(s) to %s:\n", len(invitations), scope)
	for role := auth.Attendee; role <= auth.LastRole; role++ {
		holders := slices.DeleteFunc(slices.Clone(invitations), func(invitation roster.Invitation) bool { return invitation.Role != role })
		if len(holders) == 0 {
			continue
		}
		fmt.Fprintf(&summary, "  %d %v link(s), %s\n", len(holders), role, holders[0].DescribeValidity())
		if role != auth.Attendee {
			for _, holder := range holders {
				fmt.Fprintf(&summary, "    %s\n", holder.Subject)
			}
		}
	}
	return summary.String()
}

func (command *tokenCommand) newIssuer() (issuer *roster.Issuer, err error) {
	issuer = &roster.Issuer{
		Expiry: auth.NoExpiry, OperatorExpiry: time.Now().Add(defaultOperatorValidity),
		SpeakersPath: filepath.Join(command.Directory, roster.SpeakersFileName),
	}
	if validity := command.ValidFor; validity != nil {
		if *validity < time.Second {
			return nil, fmt.Errorf("--valid-for is %v, expected at least 1s", *validity)
		}
		issuer.Expiry, issuer.OperatorExpiry = time.Now().Add(*validity), time.Time{}
	}
	if command.Meeting != "" && command.Meeting != config.RehearsalTokenMeeting {
		if err := config.CheckName("--meeting", command.Meeting); err != nil {
			return nil, err
		}
	}
	if issuer.Deployment, err = config.LoadDeployment(filepath.Join(command.Directory, config.DeploymentFileName)); err != nil {
		return nil, err
	}
	issuer.Deployment.Meeting = cmp.Or(command.Meeting, issuer.Deployment.Meeting)
	issuer.AuthorityKey, err = config.LoadAuthorityKey(filepath.Join(command.Directory, config.AuthorityKeyFileName))
	return issuer, err
}

func (command *tokenCommand) loadPeople(issuer *roster.Issuer) ([]auth.Claims, error) {
	if command.CSV == "" {
		claims, err := issuer.ParsePerson(roster.Person{Subject: command.Subject, Name: command.Name, Role: command.Role, Region: command.Region, Language: command.Language})
		return []auth.Claims{claims}, err
	}
	list, err := issuer.LoadPeople(command.CSV, roster.ListOptions{
		Role: command.Role, Region: command.Region, Language: command.Language, AllowedRoles: command.AllowRoles, Columns: command.Column,
		IgnoredColumns: command.IgnoreColumn, Regions: command.MapRegion, SkipsInvalidRows: command.SkipInvalidRows,
	})
	for _, note := range list.Notes {
		fmt.Fprintln(os.Stderr, note)
	}
	return list.People, err
}

func (command *tokenCommand) writeLinks(invitations []roster.Invitation) error {
	var output bytes.Buffer
	if command.CSV == "" {
		fmt.Fprintln(&output, invitations[0].Link)
	} else {
		records := roster.FormatRecords(invitations)
		if command.Out != "" {
			records[0][0] = csvtable.ByteOrderMark + records[0][0]
		}
		if err := csvtable.Write(&output, records); err != nil {
			return err
		}
	}
	if command.Out != "" {
		return durable.CreateFile(command.Out, 0o600, output.Bytes())
	}
	_, err := output.WriteTo(os.Stdout)
	return err
}
