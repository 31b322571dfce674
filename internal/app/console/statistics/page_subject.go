package statistics

import (
	"strings"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// pageIDPrefix begins the random ID of a rehearsal page.
const pageIDPrefix = "page-"

// FormatRehearsalSubject returns the subject of a rehearsal's client with clientID. That of a page begins with the subject of its link,
// so that an erasure finds it.
func FormatRehearsalSubject(linkSubject, clientID string) string {
	if !strings.HasPrefix(clientID, pageIDPrefix) {
		return clientID
	}
	if len(linkSubject+"/"+clientID) > auth.MaxSubjectBytes {
		linkSubject = control.GetPseudonym(linkSubject)
	}
	return linkSubject + "/" + clientID
}

// GetLinkSubject returns the link's subject, or its pseudonym, from that of a rehearsal page. It returns any other subject unchanged.
func GetLinkSubject(subject string) (linkSubject string, isPage bool) {
	linkSubject, _, isPage = strings.Cut(subject, "/"+pageIDPrefix)
	return linkSubject, isPage
}

// redactPageSubject redacts the subject of a rehearsal page whose link is of an erased person, and reports whether it did.
func (record *AttendeeRecord) redactPageSubject(erasures control.Erasures) bool {
	linkSubject, isPage := GetLinkSubject(record.Subject)
	if !isPage { // In a stored record with only the page's ID, a link without a name has its subject as the name.
		linkSubject, isPage = record.Name, strings.HasPrefix(record.Subject, pageIDPrefix)
	}
	if !isPage || !erasures.HasSubject(linkSubject) {
		return false
	}
	record.Subject = control.GetPseudonym(record.Subject)
	return true
}
