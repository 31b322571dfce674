package archive_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

func TestOnlyAnUpgradedDirectoryTellsWhetherAMeetingHasMedia(t *testing.T) {
	chunks := ranges.Set{{Stream: media.StreamID{Speaker: 1, Epoch: 7}, End: 5}}
	for firstDeployment, isExpected := range map[segment.DeploymentID]bool{segment.UnnamedDeployment: true, "earlier": false} {
		identity := segment.Identity{Deployments: []segment.DeploymentID{firstDeployment, "current"}}
		response := httptest.NewRecorder()
		archive.NewIdentityHandler(identity, func(string) ranges.Set { return chunks }).
			ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, archive.IdentityPath+"?meeting=merger", nil))
		if body := response.Body.String(); !strings.Contains(body, `"current"`) || strings.Contains(body, `"epoch_digests":["`) != isExpected {
			t.Errorf("with the first deployment %q the response is %s, expected the identity, and digests: %t", firstDeployment, body, isExpected)
		}
	}
}
