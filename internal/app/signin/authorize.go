package signin

import (
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/signin/roster"
	"example.com/meshrelay/internal/protocol/auth"
)

func (handler *Handler) getGrants(role auth.Role) []config.Grant {
	roles := &handler.config.SignIn.Roles
	return map[auth.Role][]config.Grant{
		auth.Attendee: roles.Attendee, auth.Speaker: roles.Speaker, auth.Producer: roles.Producer, auth.Operator: roles.Operator, auth.Moderator: roles.Moderator,
	}[role]
}

// getSubject returns "" if the subject claim is missing or is an email address that is not verified.
func (handler *Handler) getSubject(person identity) string {
	name, verifiedEmail := handler.config.SignIn.SubjectClaim, person.getVerifiedEmail()
	if name == "email" {
		return verifiedEmail
	}
	// Another claim, such as preferred_username, can repeat an unverified address.
	subject := person.getSubjectClaim(name)
	isDenied := name != "sub" && person.getText("email") == "" && person.isFalse("email_verified")
	if auth.IsAddress(subject) && subject != verifiedEmail && (isDenied || subject == person.getSubjectClaim("email") || person.isEntraGuest()) {
		return ""
	}
	return subject
}

// isSubjectConfirmed reports whether subject is no address, or one for which the provider vouches.
func (handler *Handler) isSubjectConfirmed(person identity, subject string) bool {
	if subject == person.getSubjectClaim("email") {
		return person.isEmailConfirmed()
	}
	// Users choose neither sub nor their user name in an Entra ID tenant.
	return !auth.IsAddress(subject) || handler.config.SignIn.SubjectClaim == "sub" || person.getText("tid") != ""
}

// isUnconfirmedUserName reports whether subject is an address other than the email claim that the person can have chosen.
func (handler *Handler) isUnconfirmedUserName(person identity, subject string) bool {
	return subject != person.getSubjectClaim("email") && !handler.isSubjectConfirmed(person, subject)
}

// hasRequiredClaims reports whether person has a subject and may take role.
func (handler *Handler) hasRequiredClaims(person identity, role auth.Role) bool {
	return handler.matchesGrant(person, role, role == auth.Attendee)
}

// matchesGrant is hasRequiredClaims. Without trustsEmail, no rule matches by an unconfirmed address.
func (handler *Handler) matchesGrant(person identity, role auth.Role, trustsEmail bool) bool {
	subject := handler.getSubject(person)
	if !trustsEmail && handler.isUnconfirmedUserName(person, subject) {
		return false // Under every kind of rule, subject selects the speaker ID and names the actor of commands.
	}
	return subject != "" && slices.ContainsFunc(handler.getGrants(role), func(grant config.Grant) bool {
		switch grant.Kind {
		case config.GrantGroup:
			return person.hasValue(handler.config.SignIn.GroupsClaim, grant.Value)
		case config.GrantSubject:
			return subject == auth.NormalizeSubject(grant.Value) && (trustsEmail || handler.isSubjectConfirmed(person, subject))
		case config.GrantDomain:
			return (trustsEmail || person.isEmailConfirmed()) &&
				strings.HasSuffix(person.getVerifiedEmail(), auth.NormalizeSubject("@"+strings.TrimPrefix(grant.Value, "@")))
		default:
			return grant.Kind == config.GrantEveryone
		}
	})
}

// authorizePerson returns the claims of a meeting token, or a *httpapi.Problem if person may not take role.
func (handler *Handler) authorizePerson(person identity, role auth.Role) (auth.Claims, error) {
	settings := &handler.config.SignIn
	claims := auth.Claims{
		Meeting: handler.config.Deployment.Meeting, Subject: handler.getSubject(person), Name: sanitizeName(person.getDisplayName()),
		Role: role, Expiry: time.Now().Add(settings.TokenLifetime),
	}
	if claims.Subject == "" {
		return auth.Claims{}, httpapi.NewProblem(http.StatusForbidden,
			"the identity provider sent no verified %q claim; the operator can change sign_in.subject_claim or sign_in.scopes, "+
				"or add the optional claim xms_edov for guests in Entra ID", settings.SubjectClaim)
	}
	if !handler.hasRequiredClaims(person, role) {
		return auth.Claims{}, handler.explainRefusal(person, claims.Subject, role)
	}
	if role == auth.Speaker {
		// Servers share no counter, and a hash of the subject could give two speakers one ID.
		ids, err := roster.LoadSpeakerIDs(settings.SpeakersFile)
		if err != nil {
			return auth.Claims{}, err
		}
		if claims.Speaker = ids[claims.Subject]; claims.Speaker == 0 {
			return auth.Claims{}, httpapi.NewProblem(http.StatusForbidden, "%s has no speaker ID; the operator assigns one with `meshrelay token --role speaker` and copies %s to this server", claims.Subject, roster.SpeakersFileName)
		}
	}
	return claims, nil
}

// explainRefusal names the reason why no rule gives role to person.
func (handler *Handler) explainRefusal(person identity, subject string, role auth.Role) *httpapi.Problem {
	groupsClaim := handler.config.SignIn.GroupsClaim
	hasGrant := func(kind config.GrantKind) bool {
		return slices.ContainsFunc(handler.getGrants(role), func(grant config.Grant) bool { return grant.Kind == kind })
	}
	switch {
	case handler.matchesGrant(person, role, true) && handler.isUnconfirmedUserName(person, subject):
		return httpapi.NewProblem(http.StatusForbidden, "the address %s in the %q claim differs from the email claim, so it cannot take the role %v; "+
			"the operator can set sign_in.subject_claim to email or sub", subject, handler.config.SignIn.SubjectClaim, role)
	case handler.matchesGrant(person, role, true):
		return httpapi.NewProblem(http.StatusForbidden, "the identity provider sent no email_verified claim for %s, which an address needs for the role %v; "+
			"the operator can add that claim, grant the role to a group, or set sign_in.subject_claim to sub", subject, role)
	case hasGrant(config.GrantGroup) && person.hasOverage(groupsClaim):
		return httpapi.NewProblem(http.StatusForbidden, "%s is in too many groups for the identity provider to list them (group overage); "+
			"the operator can send only the groups that are assigned to the application, or use application roles", subject)
	case hasGrant(config.GrantGroup) && person.getClaim(groupsClaim) == nil:
		return httpapi.NewProblem(http.StatusForbidden, "the identity provider sent no %q claim for %s, and no other rule grants the role %v; "+
			"the operator can check the person's groups, sign_in.groups_claim and sign_in.scopes", groupsClaim, subject, role)
	case hasGrant(config.GrantDomain) && person.getVerifiedEmail() == "":
		return httpapi.NewProblem(http.StatusForbidden,
			"the identity provider sent no verified address for %s, and no other rule grants the role %v", subject, role)
	}
	return httpapi.NewProblem(http.StatusForbidden, "%s does not have the role %v; the operator grants it in sign_in.roles.%v", subject, role, role)
}

// sanitizeName makes any display name a valid claim, so that it cannot prevent a sign-in.
func sanitizeName(name string) string {
	name = strings.Join(strings.FieldsFunc(name, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) }), " ")
	return strings.ToValidUTF8(name[:min(len(name), auth.MaxNameBytes)], "")
}
