package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Role is what a token permits. The zero value is not a role.
type Role uint8

// The roles. They are not ordered: each endpoint names the roles that it admits.
const (
	// Attendee watches the meeting and relays it.
	Attendee Role = iota + 1
	// Speaker publishes media under Claims.Speaker.
	Speaker
	// Producer directs the meeting and reads its reports.
	Producer
	// Operator administers servers and recordings.
	Operator
	// Relay supplies an office with every meeting, and is no attendee.
	Relay
	// Captioner watches the meeting and posts its captions.
	Captioner
	// Moderator handles the questions and polls of one meeting, and receives no media.
	Moderator
	// Interpreter publishes audio under Claims.Speaker for the listeners of Claims.Language.
	Interpreter
	// LastRole has the highest value.
	LastRole = Interpreter
)

var roleNames = []string{"attendee", "speaker", "producer", "operator", "relay", "captioner", "moderator", "interpreter"}

func (role Role) isValid() bool { return role >= Attendee && role <= LastRole }

// CanPublish reports whether the role has a speaker ID and runs a speaker's program.
func (role Role) CanPublish() bool { return role == Speaker || role == Interpreter }

func (role Role) String() string {
	if !role.isValid() {
		return fmt.Sprintf("role-%d", uint8(role))
	}
	return roleNames[role-Attendee]
}

// ParseRole returns the role with the given name, in any letter case.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, strings.ToLower(strings.TrimSpace(name)))
	if index < 0 {
		return 0, fmt.Errorf("role is %q, expected one of %s", name, strings.Join(roleNames, ", "))
	}
	return Attendee + Role(index), nil
}

// MarshalText implements encoding.TextMarshaler.
func (role Role) MarshalText() ([]byte, error) { return []byte(role.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (role *Role) UnmarshalText(text []byte) (err error) {
	*role, err = ParseRole(string(text))
	return err
}
