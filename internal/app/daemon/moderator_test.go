package daemon_test

import (
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// moderatorPatterns are the only routes at which a moderator's token has an effect.
var moderatorPatterns = []string{
	"GET /api/meeting", "GET /api/console/session", "GET /api/console/phase/events", "GET /api/console/audience", "POST /api/console/audience",
	"PATCH /api/console/questions", "PATCH /api/console/speaker-questions", "POST /api/console/polls", "PATCH /api/console/polls",
}

// listPatterns reads the routing tree of an http.ServeMux, which has no method for that.
func listPatterns(mux http.Handler) (patterns []string) {
	var visitNode func(node reflect.Value)
	visitNode = func(pointer reflect.Value) {
		node := reflect.Indirect(pointer)
		if !node.IsValid() {
			return
		}
		if pattern := node.FieldByName("pattern"); !pattern.IsNil() {
			patterns = append(patterns, pattern.Elem().FieldByName("str").String())
		}
		visitNode(node.FieldByName("multiChild"))
		visitNode(node.FieldByName("emptyChild"))
		children := node.FieldByName("children")
		for index := range children.FieldByName("s").Len() {
			visitNode(children.FieldByName("s").Index(index).FieldByName("value"))
		}
		for _, child := range children.FieldByName("m").Seq2() {
			visitNode(child)
		}
	}
	visitNode(reflect.ValueOf(mux).Elem().FieldByName("tree"))
	return patterns
}

var wildcardPattern = regexp.MustCompile(`\{[a-z.]+\}`)

// requestPattern returns the status of the first server for a request that matches pattern.
func (cluster *testCluster) requestPattern(t *testing.T, pattern, token string) int {
	t.Helper()
	method, path, hasMethod := strings.Cut(pattern, " ")
	if !hasMethod {
		method, path = http.MethodPost, pattern
	}
	path = wildcardPattern.ReplaceAllString(strings.TrimSuffix(path, "{$}"), cluster.Deployment.Meeting)
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.getURL(0)+path, strings.NewReader("{}"))
	testutil.CheckNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	if path == "/whep" {
		request.Header.Set("Content-Type", "application/sdp")
	}
	response, err := cluster.client.Do(request)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	return response.StatusCode
}

func (cluster *testCluster) issueToken(t *testing.T, claims auth.Claims) string {
	t.Helper()
	_, token, _ := strings.Cut(cluster.issueLink(t, claims), "token=")
	return token
}

func isRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

func TestEveryOtherRouteRefusesAModerator(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	patterns := slices.DeleteFunc(listPatterns(cluster.startServers(t)[0].Mux), func(pattern string) bool { return pattern == archive.PathPrefix })
	patterns = append(patterns, listPatterns(archive.NewHandler(archive.HandlerConfig{}))...)
	for _, expected := range append([]string{"POST /api/console/actions", "DELETE " + archive.PathPrefix + "{meeting}"}, moderatorPatterns...) {
		if !slices.Contains(patterns, expected) {
			t.Fatalf("the routes are %q, expected them to include %q", patterns, expected)
		}
	}
	token := cluster.issueToken(t, auth.Claims{Subject: "mo", Role: auth.Moderator})
	for _, pattern := range patterns {
		status := cluster.requestPattern(t, pattern, token)
		mayBePublic := strings.HasPrefix(pattern, http.MethodOptions) || !strings.Contains(pattern, console.APIPathPrefix) && !strings.Contains(pattern, archive.PathPrefix)
		if isAllowed := slices.Contains(moderatorPatterns, pattern); isAllowed && isRefusal(status) {
			t.Errorf("%s has the status %d for a moderator, expected no refusal", pattern, status)
		} else if !isAllowed && !isRefusal(status) && (!mayBePublic || status != cluster.requestPattern(t, pattern, "")) {
			t.Errorf("%s has the status %d for a moderator, expected 401, 403 or the status of a public route without a token", pattern, status)
		}
	}
	t.Logf("requested %d routes", len(patterns))
}

func TestModeratorsRoutesRefuseARemovedExpiredOrOtherMeetingsModerator(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	cluster.startServers(t)
	producer := console.Client{HTTPClient: cluster.client, ServerURL: cluster.getURL(1), Token: cluster.issueToken(t, auth.Claims{Subject: "pat", Role: auth.Producer})}
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: "removed"})
	testutil.CheckNoError(t, err)
	for _, claims := range []auth.Claims{{Subject: "removed"}, {Subject: "expired", Expiry: time.Now().Add(-time.Second)}, {Subject: "other", Meeting: "other"}} {
		claims.Role = auth.Moderator
		for _, pattern := range moderatorPatterns {
			if pattern == "GET /api/meeting" && claims.Subject == "removed" {
				continue // It answers 200 with the refusal, for every role.
			}
			if status := cluster.requestPattern(t, pattern, cluster.issueToken(t, claims)); !isRefusal(status) {
				t.Errorf("%s has the status %d for the moderator %q, expected 401 or 403", pattern, status, claims.Subject)
			}
		}
	}
}
