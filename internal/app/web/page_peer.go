package web

import (
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/bundle"
	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
)

// peerResponse is what a page needs to run the attendee core. It is the body of /api/peer.
type peerResponse struct {
	ModuleURL  string `json:"module_url"`
	RuntimeURL string `json:"runtime_url"`
	// Config is the text of a pageconfig.Config. JavaScript would round its 64-bit numbers.
	Config string `json:"config"`
}

func (site *serverSite) servePeer(writer http.ResponseWriter, request *http.Request) error {
	if _, err := site.authenticateRequest(request, viewerRoles...); err != nil {
		return err
	}
	index, err := site.Deployment.FindRegion(request.URL.Query().Get("region"))
	if err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	encoded, err := json.Marshal(pageconfig.Config{Region: site.GetRegions()[index], Settings: site.Deployment.Settings})
	if err != nil {
		return fmt.Errorf("encode page configuration: %w", err)
	}
	httpapi.WriteJSON(writer, peerResponse{
		ModuleURL: bundle.GetModulePath(), RuntimeURL: bundle.GetRuntimePath(), Config: string(encoded),
	})
	return nil
}
