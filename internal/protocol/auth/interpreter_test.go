package auth_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

func TestOnlyAnInterpretersTokenHasALanguage(t *testing.T) {
	public, keys := generateDeployment(suite.Standard{}, 1)
	claims := testClaims
	claims.Meeting, claims.Subject = strings.Repeat("m", auth.MaxMeetingBytes), strings.Repeat("s", auth.MaxSubjectBytes)
	claims.Name, claims.Region = strings.Repeat("n", auth.MaxNameBytes), strings.Repeat("r", auth.MaxRegionBytes)
	for _, testCase := range []struct {
		role     auth.Role
		language media.Language
		isValid  bool
	}{{auth.Interpreter, 2, true}, {auth.Interpreter, media.OriginalLanguage, false}, {auth.Interpreter, 200, false}, {auth.Speaker, 2, false}} {
		claims.Role, claims.Language = testCase.role, testCase.language
		token, err := auth.IssueToken(suite.Standard{}, keys.AuthorityKey, claims)
		if (err == nil) != testCase.isValid {
			t.Errorf("IssueToken of %+v returned error %v", testCase, err)
		}
		if actual, err := auth.VerifyToken(suite.Standard{}, public.GetTokenKeys(), token, testTime); testCase.isValid && (actual != claims || len(token) > session.MaxCredentialBytes) {
			t.Errorf("token of %d bytes returned %+v and error %v, expected %+v", len(token), actual, err, claims)
		}
	}
}
