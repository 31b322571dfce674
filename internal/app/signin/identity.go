package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"example.com/meshrelay/internal/protocol/auth"
)

// identity holds the verified claims of a person.
type identity map[string]any

// fetchIdentity redeems code and verifies the ID token as OpenID Connect Core 3.1.3.7 requires.
// It clears pending.verifier once code is redeemed, since a code must not be used twice.
func (handler *Handler) fetchIdentity(ctx context.Context, pending *attempt, code string) (identity, error) {
	provider, err := handler.discoverProvider(ctx)
	if err != nil {
		return nil, err
	}
	client := provider.client
	tokens, err := client.Exchange(ctx, code, oauth2.VerifierOption(pending.verifier))
	if err != nil {
		return nil, fmt.Errorf("redeem authorization code: %w", err)
	}
	pending.verifier = ""
	encoded, _ := tokens.Extra("id_token").(string)
	idToken, err := provider.Verifier(&oidc.Config{ClientID: client.ClientID}).Verify(ctx, encoded)
	if err != nil {
		return nil, fmt.Errorf("verify ID token: %w", err)
	}
	person := identity{}
	if err := idToken.Claims(&person); err != nil {
		return nil, fmt.Errorf("decode ID token: %w", err)
	}
	if idToken.Nonce != pending.nonce {
		return nil, errors.New("verify ID token: its nonce is not the one of this sign-in")
	}
	if party := person.getText("azp"); (party != "" || len(idToken.Audience) > 1) && party != client.ClientID {
		return nil, fmt.Errorf("verify ID token: azp is %q for the audiences %q, expected %q", party, idToken.Audience, client.ClientID)
	}
	// In the code flow a provider may return the claims of scopes only from the UserInfo endpoint, also the one that denies an address.
	if provider.UserInfoEndpoint() == "" || handler.matchesGrant(person, pending.role, false) && handler.isSubjectConfirmed(person, handler.getSubject(person)) {
		return person, nil
	}
	userInfo, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return nil, fmt.Errorf("fetch UserInfo: %w", err)
	}
	if userInfo.Subject != idToken.Subject {
		return nil, fmt.Errorf("UserInfo sub is %q, expected the ID token's %q", userInfo.Subject, idToken.Subject)
	}
	fetched := identity{}
	if err := userInfo.Claims(&fetched); err != nil {
		return nil, fmt.Errorf("decode UserInfo: %w", err)
	}
	return person.mergeUserInfo(fetched, handler.config.SignIn.GroupsClaim), nil
}

// mergeUserInfo returns the ID token's claims with those that only userInfo has, and with the groups of both.
func (person identity) mergeUserInfo(userInfo identity, groupsClaim string) identity {
	merged := identity{}
	maps.Copy(merged, userInfo)
	maps.Copy(merged, person)
	// A source can deny any address, and vouches only for its own.
	for _, name := range []string{"email_verified", "xms_edov"} {
		delete(merged, name)
		for _, source := range []identity{person, userInfo} {
			if source.isFalse(name) || merged[name] == nil && source.getSubjectClaim("email") == merged.getSubjectClaim("email") {
				merged[name] = source[name]
			}
		}
	}
	if groups := slices.Concat(person.listValues(groupsClaim), userInfo.listValues(groupsClaim)); len(groups) > 0 {
		merged[groupsClaim] = groups
	}
	return merged
}

// getClaim returns the claim with name or, if there is none, the nested claim that its dots select.
func (person identity) getClaim(name string) any {
	if value, isPresent := person[name]; isPresent {
		return value
	}
	outer, rest, _ := strings.Cut(name, ".")
	if nested, isObject := person[outer].(map[string]any); isObject {
		return identity(nested).getClaim(rest)
	}
	return nil
}

func (person identity) getText(name string) string {
	text, _ := person.getClaim(name).(string)
	return text
}

// listValues returns the claim with name if it is a string, its elements if it is an array, and the keys whose
// values are affirmative if it is an object.
func (person identity) listValues(name string) (values []any) {
	switch claim := person.getClaim(name).(type) {
	case string:
		return []any{claim}
	case []any:
		return claim
	case map[string]any:
		for key, value := range claim {
			if isAffirmative(value) {
				values = append(values, key)
			}
		}
	}
	return values
}

// isAffirmative reports whether value is, or contains, a scalar other than null, false, 0 and "".
func isAffirmative(value any) bool {
	switch container := value.(type) {
	case []any:
		return slices.ContainsFunc(container, isAffirmative)
	case map[string]any:
		return isAffirmative(slices.Collect(maps.Values(container)))
	}
	return value != nil && !slices.Contains([]string{"false", "0", ""}, strings.ToLower(fmt.Sprint(value)))
}

// hasValue reports whether listValues has value.
func (person identity) hasValue(name, value string) bool {
	return slices.Contains(person.listValues(name), any(value))
}

// isTrue accepts the spellings of a Boolean claim that providers send.
func (person identity) isTrue(name string) bool {
	text := fmt.Sprint(person[name])
	return strings.EqualFold(text, "true") || text == "1"
}

// isFalse reports whether the claim with name is present and not true.
func (person identity) isFalse(name string) bool { return person[name] != nil && !person.isTrue(name) }

// isEntraGuest reports whether Entra ID issued the token for an account that another organization manages.
func (person identity) isEntraGuest() bool {
	tenant, provider := person.getText("tid"), person.getText("idp")
	return tenant != "" &&
		(person.isTrue("acct") || provider != "" && !strings.Contains(provider, tenant) || strings.Contains(person.getText("upn"), "#EXT#"))
}

// getSubjectClaim returns the claim with name in its normal form, or "" if that differs by more than
// letter case. Otherwise the owner of "Ann <ann@example.com>" would be Ann.
func (person identity) getSubjectClaim(name string) string {
	text := strings.TrimSpace(person.getText(name))
	if subject := auth.NormalizeSubject(text); strings.EqualFold(subject, text) {
		return subject
	}
	return ""
}

// getVerifiedEmail returns "" unless the provider vouches for the address. Entra ID does so in xms_edov.
// An enterprise directory omits both claims for its own members, whose addresses an administrator sets.
func (person identity) getVerifiedEmail() string {
	if person.isFalse("email_verified") || person.isFalse("xms_edov") || person.isEntraGuest() && !person.isTrue("xms_edov") {
		return ""
	}
	return person.getSubjectClaim("email")
}

// isEmailConfirmed is stricter than getVerifiedEmail: without either claim, only the member of an Entra ID tenant passes.
func (person identity) isEmailConfirmed() bool {
	return person.getVerifiedEmail() != "" && (person.isTrue("email_verified") || person.isTrue("xms_edov") || person.getText("tid") != "")
}

// hasOverage reports whether the provider left out the claim with name, as Entra ID does above 200 groups.
func (person identity) hasOverage(name string) bool {
	return person.hasValue("_claim_names", name) || name == "groups" && person.isTrue("hasgroups")
}

func (person identity) getDisplayName() string {
	return cmp.Or(person.getText("name"), strings.TrimSpace(person.getText("given_name")+" "+person.getText("family_name")), person.getText("preferred_username"))
}
