// Package roster turns a list of people into meeting links, and keeps each speaker's ID stable.
package roster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/csvtable"
	"example.com/meshrelay/internal/suite"
)

// Indices of personColumns.
const (
	subjectColumn = iota
	nameColumn
	firstNameColumn
	lastNameColumn
	roleColumn
	regionColumn
)

var personColumns = []csvtable.Column{
	subjectColumn:   {Names: []string{"subject", "email", "email address", "mail", "work email", "user principal name", "username"}, IsRequired: true},
	nameColumn:      {Names: []string{"name", "display name", "full name"}},
	firstNameColumn: {Names: []string{"first name", "given name"}},
	lastNameColumn:  {Names: []string{"last name", "family name", "surname"}},
	roleColumn:      {Names: []string{"role"}},
	regionColumn:    {Names: []string{"region"}},
}

// Person is one person's details as an operator typed them. Only Subject is required.
type Person struct{ Subject, Name, Role, Region string }

// Issuer makes the links of one meeting.
type Issuer struct {
	Deployment   *config.Deployment
	AuthorityKey ed25519.PrivateKey
	Expiry       time.Time
	// SpeakersPath is the file that records speaker IDs. It is created for the first speaker.
	SpeakersPath string
}

// Invitation is a link and the claims of its token.
type Invitation struct {
	auth.Claims
	Link string
}

// ParsePerson validates person and returns claims without a speaker ID.
func (issuer *Issuer) ParsePerson(person Person) (claims auth.Claims, err error) {
	claims = auth.Claims{
		Meeting: issuer.Deployment.Meeting, Subject: auth.NormalizeSubject(person.Subject),
		Name: strings.Join(strings.Fields(person.Name), " "), Role: auth.Attendee, Expiry: issuer.Expiry,
	}
	if claims.Subject == "" {
		return auth.Claims{}, errors.New("subject is empty, expected an email address or another unique ID")
	}
	if strings.ContainsAny(claims.Subject, ",;<> ") {
		return auth.Claims{}, fmt.Errorf("subject is %q, expected one email address or ID, without spaces, separators or angle brackets", person.Subject)
	}
	if claims.Region, err = csvtable.MatchKeyword("region", person.Region, issuer.Deployment.GetRegionNames()); err != nil {
		return auth.Claims{}, err
	}
	if err := claims.Validate(); err != nil {
		return auth.Claims{}, err
	}
	claims.Role, err = auth.ParseRole(cmp.Or(person.Role, auth.Attendee.String()))
	return claims, err
}

// LoadPeople reads the CSV file at path. defaults supplies the role and the region for empty cells.
// A repeated row counts once. It also returns the headings of the columns that it did not use.
func (issuer *Issuer) LoadPeople(path string, defaults Person) (people []auth.Claims, ignoredHeadings []string, err error) {
	table, err := csvtable.Load(path, personColumns)
	if err != nil {
		return nil, nil, err
	}
	type identity struct {
		subject string
		role    auth.Role
	}
	type firstUse struct{ index, line int }
	firstUses := make(map[identity]firstUse, len(table.Rows))
	for _, row := range table.Rows {
		claims, err := issuer.ParsePerson(Person{
			Subject: row.Cells[subjectColumn],
			Name:    cmp.Or(row.Cells[nameColumn], row.Cells[firstNameColumn]+" "+row.Cells[lastNameColumn]),
			Role:    cmp.Or(row.Cells[roleColumn], defaults.Role),
			Region:  cmp.Or(row.Cells[regionColumn], defaults.Region),
		})
		if err != nil {
			return nil, nil, table.WrapError(row, err)
		}
		// A totals row or a footer must not become a person.
		if len(people) > 0 && strings.Contains(people[0].Subject, "@") && !strings.Contains(claims.Subject, "@") {
			return nil, nil, table.WrapError(row, fmt.Errorf("subject is %q, expected an email address as in the first row", claims.Subject))
		}
		key := identity{claims.Subject, claims.Role}
		if first, isRepeated := firstUses[key]; !isRepeated {
			firstUses[key], people = firstUse{len(people), row.Line}, append(people, claims)
		} else if people[first.index] != claims {
			return nil, nil, table.WrapError(row, fmt.Errorf("%v %q is also in line %d with another name or region, expected one row per subject and role", claims.Role, claims.Subject, first.line))
		}
	}
	if len(people) == 0 {
		return nil, nil, fmt.Errorf("%s: no row follows the header, expected one per person", path)
	}
	return people, table.IgnoredHeadings, nil
}

// IssueLinks assigns speaker IDs and signs a token for each of people, in order.
func (issuer *Issuer) IssueLinks(people []auth.Claims) ([]Invitation, error) {
	if !issuer.Deployment.AuthorityKey.Equal(issuer.AuthorityKey.Public()) {
		return nil, errors.New("authority key does not belong to the deployment file, expected both from one run of `meshrelay init`")
	}
	invitations := make([]Invitation, len(people))
	var speakers []*auth.Claims
	for index, claims := range people {
		if invitations[index].Claims = claims; claims.Role == auth.Speaker {
			speakers = append(speakers, &invitations[index].Claims)
		}
	}
	if err := assignSpeakerIDs(issuer.SpeakersPath, speakers); err != nil {
		return nil, err
	}
	errs := make([]error, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range errs {
		workers.Go(func() {
			for index := worker; index < len(invitations) && errs[worker] == nil; index += len(errs) {
				errs[worker] = issuer.signInvitation(&invitations[index], index)
			}
		})
	}
	workers.Wait()
	return invitations, cmp.Or(errs...)
}

// signInvitation sets invitation.Link. Consecutive indices use different servers of the person's
// region, or of the first region, which spreads the page loads.
func (issuer *Issuer) signInvitation(invitation *Invitation, index int) error {
	token, err := auth.IssueToken(suite.Standard{}, issuer.AuthorityKey, invitation.Claims)
	if err != nil {
		return err
	}
	regionIndex := 0
	if invitation.Region != "" {
		if regionIndex, err = issuer.Deployment.FindRegion(invitation.Region); err != nil {
			return err
		}
	}
	servers := issuer.Deployment.Regions[regionIndex].Servers
	invitation.Link = config.FormatLink(servers[index%len(servers)].URL, token)
	return nil
}

// FormatRecords returns a header and one CSV record per invitation. LoadPeople can read them back.
func FormatRecords(invitations []Invitation) [][]string {
	records := [][]string{{"subject", "name", "role", "region", "speaker_id", "link"}}
	for _, invitation := range invitations {
		speakerID := ""
		if invitation.Speaker != 0 {
			speakerID = strconv.Itoa(int(invitation.Speaker))
		}
		records = append(records, []string{invitation.Subject, invitation.Name, invitation.Role.String(), invitation.Region, speakerID, invitation.Link})
	}
	return records
}
