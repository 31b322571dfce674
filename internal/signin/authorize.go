package signin

import (
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/roster"
)

func (handler *Handler) getGrants(role auth.Role) []config.Grant {
	roles := &handler.config.SignIn.Roles
	return map[auth.Role][]config.Grant{auth.Attendee: roles.Attendee, auth.Speaker: roles.Speaker, auth.Producer: roles.Producer, auth.Operator: roles.Operator}[role]
}

// getSubject returns "" if the subject claim is missing or is an email address that is not verified.
func (handler *Handler) getSubject(person identity) string {
	if name := handler.config.SignIn.SubjectClaim; name != "email" {
		return auth.NormalizeSubject(person.getText(name))
	}
	return auth.NormalizeSubject(person.getVerifiedEmail())
}

// hasRequiredClaims reports whether person has a subject and may take role.
func (handler *Handler) hasRequiredClaims(person identity, role auth.Role) bool {
	subject := handler.getSubject(person)
	return subject != "" && slices.ContainsFunc(handler.getGrants(role), func(grant config.Grant) bool {
		switch grant.Kind {
		case config.GrantGroup:
			return person.hasValue(handler.config.SignIn.GroupsClaim, grant.Value)
		case config.GrantSubject:
			return subject == auth.NormalizeSubject(grant.Value)
		case config.GrantDomain:
			return strings.HasSuffix(auth.NormalizeSubject(person.getVerifiedEmail()), auth.NormalizeSubject("@"+strings.TrimPrefix(grant.Value, "@")))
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
		return auth.Claims{}, httpapi.NewProblem(http.StatusForbidden, "the identity provider sent no verified %q claim; the operator can change sign_in.subject_claim or sign_in.scopes", settings.SubjectClaim)
	}
	if !handler.hasRequiredClaims(person, role) {
		return auth.Claims{}, httpapi.NewProblem(http.StatusForbidden, "%s does not have the role %v; the operator grants it in sign_in.roles.%v", claims.Subject, role, role)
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

// sanitizeName makes any display name a valid claim, so that it cannot prevent a sign-in.
func sanitizeName(name string) string {
	name = strings.Join(strings.FieldsFunc(name, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) }), " ")
	return strings.ToValidUTF8(name[:min(len(name), auth.MaxNameBytes)], "")
}
