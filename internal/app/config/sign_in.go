package config

import (
	"cmp"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// SignIn configures OpenID Connect. See docs/operations/sign-in.md.
type SignIn struct {
	Issuer           string        `yaml:"issuer" comment:"Issuer URL of the identity provider. Empty turns sign-in off."`
	ClientID         string        `yaml:"client_id" comment:"Register the redirect URI SERVER_URL/sign-in/callback for this client."`
	ClientSecretFile string        `yaml:"client_secret_file" comment:"File that holds the client secret. Empty for a public client."`
	CAFile           string        `yaml:"ca_file" comment:"PEM certificates to trust for the provider, besides the system's."`
	AuthorityKeyFile string        `yaml:"authority_key_file" comment:"Copy of authority.key. With it this server can issue tokens of every role."`
	SpeakersFile     string        `yaml:"speakers_file" comment:"Copy of the speakers.csv that 'meshrelay token' keeps. A speaker must be listed in it. It is read at each sign-in."`
	Scopes           []string      `yaml:"scopes,flow" comment:"Scopes besides openid. Some providers send groups only for the scope 'groups'."`
	SubjectClaim     string        `yaml:"subject_claim" comment:"Claim that identifies a person. Users must not be able to edit it."`
	GroupsClaim      string        `yaml:"groups_claim" comment:"Claim that lists a person's groups or roles. Dots select a nested claim, as in realm_access.roles."`
	TokenLifetime    time.Duration `yaml:"token_lifetime" comment:"Validity of a sign-in. Except for an operator, it lasts at least until an hour after its meeting's end."`
	Roles            RoleGrants    `yaml:"roles" comment:"Who may take each role: 'group:NAME', 'subject:ID', 'domain:EMAIL_DOMAIN' or 'everyone'. An empty list admits nobody."`
}

// RoleGrants lists the rules that admit a person to each role.
type RoleGrants struct {
	Attendee []Grant `yaml:"attendee,flow"`
	Speaker  []Grant `yaml:"speaker,flow"`
	Producer []Grant `yaml:"producer,flow"`
	Operator []Grant `yaml:"operator,flow"`
	// Moderator is omitted while it is empty, since earlier releases refuse the key.
	Moderator []Grant `yaml:"moderator,flow,omitempty"`
}

// GrantKind is what a Grant compares.
type GrantKind string

// The kinds of Grant.
const (
	GrantEveryone GrantKind = "everyone"
	GrantGroup    GrantKind = "group"
	GrantSubject  GrantKind = "subject"
	GrantDomain   GrantKind = "domain"
)

// Grant admits the people whose attribute Kind has Value.
type Grant struct {
	Kind  GrantKind
	Value string
}

// MarshalText implements encoding.TextMarshaler.
func (grant Grant) MarshalText() ([]byte, error) {
	if grant.Kind == GrantEveryone {
		return []byte(grant.Kind), nil
	}
	return []byte(string(grant.Kind) + ":" + grant.Value), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (grant *Grant) UnmarshalText(text []byte) error {
	kind, value, _ := strings.Cut(string(text), ":")
	*grant = Grant{Kind: GrantKind(strings.ToLower(strings.TrimSpace(kind))), Value: strings.TrimSpace(value)}
	needsValue := grant.Kind == GrantGroup || grant.Kind == GrantSubject || grant.Kind == GrantDomain
	if needsValue && grant.Value != "" || *grant == (Grant{Kind: GrantEveryone}) {
		return nil
	}
	return newKeyError("rule", "is %q, expected group:NAME, subject:ID, domain:EMAIL_DOMAIN or everyone", text)
}

func getSignInDefaults() SignIn {
	return SignIn{
		AuthorityKeyFile: "../../" + AuthorityKeyFileName, SpeakersFile: "../../speakers.csv",
		Scopes: []string{"email", "profile"}, SubjectClaim: "email", GroupsClaim: "groups", TokenLifetime: 12 * time.Hour,
	}
}

func (signIn *SignIn) validate() error {
	roles := &signIn.Roles
	if signIn.Issuer == "" {
		if signIn.ClientID != "" {
			return newKeyError("sign_in.issuer", "is empty, expected the provider's URL since client_id is set")
		}
		return nil
	}
	switch {
	case !isSecureURL(signIn.Issuer):
		return newKeyError("sign_in.issuer", "is %q, expected an https URL", signIn.Issuer)
	case signIn.ClientID == "":
		return newKeyError("sign_in.client_id", "is empty, expected the ID that the provider assigned")
	case signIn.SubjectClaim == "":
		return newKeyError("sign_in.subject_claim", "is empty, expected a claim such as email or sub")
	case signIn.TokenLifetime < time.Minute:
		return newKeyError("sign_in.token_lifetime", "is %v, expected at least 1m", signIn.TokenLifetime)
	case cmp.Or(len(roles.Attendee), len(roles.Speaker), len(roles.Producer), len(roles.Operator), len(roles.Moderator)) == 0:
		return newKeyError("sign_in.roles", "admits nobody, expected a rule such as \"attendee: [domain:example.com]\"")
	}
	return nil
}

// isSecureURL reports whether text is an https URL, or an http URL of this machine.
func isSecureURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil || !isHTTPURL(parsed) {
		return false
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Scheme == "https" || address.IsLoopback() || parsed.Hostname() == "localhost"
}
