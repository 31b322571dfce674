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

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

// Person is one person's details as an operator typed them. Only Subject is required.
type Person struct {
	Subject, Name, Role, Region string
	// Language applies only to an interpreter.
	Language media.Language
}

// Issuer makes the links of one meeting.
type Issuer struct {
	Deployment   *config.Deployment
	AuthorityKey ed25519.PrivateKey
	Expiry       time.Time
	// OperatorExpiry replaces Expiry for operators, unless it is zero.
	OperatorExpiry time.Time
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
		Name: strings.Join(strings.Fields(cmp.Or(person.Name, getDisplayName(person.Subject))), " "),
		Role: auth.Attendee, Expiry: issuer.Expiry,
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
	if claims.Role == auth.Interpreter {
		if claims.Language = person.Language; claims.Language == media.OriginalLanguage {
			return auth.Claims{}, fmt.Errorf("role of %s is %v without a language, expected --language with a tag such as es", claims.Subject, claims.Role)
		}
	}
	if claims.Role.CanPublish() && claims.Subject[0] == '#' && !subjectPattern.MatchString(claims.Subject) {
		return auth.Claims{}, fmt.Errorf("subject is %q, which is a comment in %s; expected a number after the #", claims.Subject, SpeakersFileName)
	}
	if claims.Role == auth.Relay {
		claims.Meeting = ""
	}
	if claims.Role == auth.Operator && !issuer.OperatorExpiry.IsZero() {
		claims.Expiry = issuer.OperatorExpiry
	}
	return claims, err
}

// IssueLinks assigns speaker IDs and signs a token for each of people, in order.
func (issuer *Issuer) IssueLinks(people []auth.Claims) ([]Invitation, error) {
	if !issuer.Deployment.AcceptsSigner(issuer.AuthorityKey) {
		return nil, errors.New("authority key does not belong to the deployment file, expected both from one run of `meshrelay init`")
	}
	invitations := make([]Invitation, len(people))
	var speakers []*auth.Claims
	for index, claims := range people {
		if invitations[index].Claims = claims; claims.Role.CanPublish() {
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

// signInvitation sets invitation.Link. Without a shared host name, consecutive indices use different
// servers of the person's region, or of the first region, which spreads the page loads.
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
	servers := issuer.Deployment.ListLinkServers(regionIndex)
	invitation.Link = config.FormatLink(cmp.Or(issuer.Deployment.LinkURL, servers[index%len(servers)].URL), token)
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
