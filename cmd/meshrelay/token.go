package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/csvtable"
	"example.com/meshrelay/internal/roster"
)

type tokenCommand struct {
	Directory string        `arg:"" type:"existingdir" help:"Directory that meshrelay init wrote. It holds deployment.yaml and authority.key, and receives speakers.csv."`
	Subject   string        `xor:"people" required:"" placeholder:"EMAIL" help:"Print one link, for this email address or other unique ID."`
	CSV       string        `name:"csv" xor:"people,name" required:"" type:"existingfile" placeholder:"FILE" help:"Write a CSV with one link per row of FILE. Columns: email, and optionally name, role and region."`
	Name      string        `xor:"name" help:"Name to display for --subject."`
	Role      string        `default:"attendee" help:"attendee, speaker, producer or operator. With --csv, the role of rows that have none."`
	Region    string        `help:"Region to join instead of the nearest. With --csv, the region of rows that have none."`
	ValidFor  time.Duration `default:"336h" help:"Time until the links expire. The default is 14 days."`
	Meeting   string        `help:"Name of a future meeting. The default is the meeting in deployment.yaml."`
	Out       string        `type:"path" placeholder:"FILE" help:"Write to this new file, readable only by you, instead of standard output."`
}

// Run writes the links. It writes none if any row is invalid.
func (command *tokenCommand) Run() error {
	issuer, err := command.newIssuer()
	if err != nil {
		return err
	}
	people, err := command.loadPeople(issuer)
	if err != nil {
		return err
	}
	invitations, err := issuer.IssueLinks(people)
	if err != nil {
		return err
	}
	if err := command.writeLinks(invitations); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Issued %d link(s) to meeting %q, valid until %s.\n", len(invitations), issuer.Deployment.Meeting, issuer.Expiry.Format("2006-01-02 15:04 MST"))
	return nil
}

func (command *tokenCommand) newIssuer() (issuer *roster.Issuer, err error) {
	if command.ValidFor < time.Second {
		return nil, fmt.Errorf("--valid-for is %v, expected at least 1s", command.ValidFor)
	}
	issuer = &roster.Issuer{Expiry: time.Now().Add(command.ValidFor), SpeakersPath: filepath.Join(command.Directory, roster.SpeakersFileName)}
	if issuer.Deployment, err = config.LoadDeployment(filepath.Join(command.Directory, config.DeploymentFileName)); err != nil {
		return nil, err
	}
	issuer.Deployment.Meeting = cmp.Or(command.Meeting, issuer.Deployment.Meeting)
	issuer.AuthorityKey, err = config.LoadAuthorityKey(filepath.Join(command.Directory, config.AuthorityKeyFileName))
	return issuer, err
}

func (command *tokenCommand) loadPeople(issuer *roster.Issuer) ([]auth.Claims, error) {
	person := roster.Person{Subject: command.Subject, Name: command.Name, Role: command.Role, Region: command.Region}
	if command.CSV == "" {
		claims, err := issuer.ParsePerson(person)
		return []auth.Claims{claims}, err
	}
	people, ignoredHeadings, err := issuer.LoadPeople(command.CSV, person)
	if len(ignoredHeadings) > 0 {
		fmt.Fprintf(os.Stderr, "Ignored the columns %q.\n", ignoredHeadings)
	}
	return people, err
}

func (command *tokenCommand) writeLinks(invitations []roster.Invitation) (err error) {
	output := os.Stdout
	if command.Out != "" {
		if output, err = os.OpenFile(command.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, output.Close()) }()
	}
	if command.CSV == "" {
		_, err = fmt.Fprintln(output, invitations[0].Link)
		return err
	}
	records := roster.FormatRecords(invitations)
	if command.Out != "" {
		records[0][0] = csvtable.ByteOrderMark + records[0][0]
	}
	return csvtable.Write(output, records)
}
