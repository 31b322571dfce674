package web

import (
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/bundle"
	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
	"example.com/meshrelay/internal/protocol/auth"
)

// peerResponse is what a page needs to run the core of its token's role. It is the body of /api/peer.
type peerResponse struct {
	ModuleURL  string `json:"module_url"`
	RuntimeURL string `json:"runtime_url"`
	// Config is the text of a pageconfig.Config. JavaScript would round its 64-bit numbers.
	Config string `json:"config"`
	// ServerNames has the servers of Config. A page ignores a later response that has one of RetiredServers.
	ServerNames    []string `json:"server_names"`
	RetiredServers []string `json:"retired_servers,omitempty"`
	// OtherRegionURLs has the servers of the other regions, which know of a retirement that this server does not.
	OtherRegionURLs []string `json:"other_region_urls,omitempty"`
	// SpoolName names a speaker's directory in the browser's storage.
	SpoolName string `json:"spool_name,omitempty"`
}

func (site *serverSite) servePeer(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateRequest(request, auth.Attendee, auth.Producer, auth.Captioner, auth.Speaker, auth.Interpreter)
	if err != nil {
		return err
	}
	index, err := site.Deployment.FindUnparkedRegion(request.URL.Query().Get("region"))
	if err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	isRegionLost := site.IsRegionLost != nil && site.IsRegionLost(index)
	encoded, err := json.Marshal(pageconfig.Config{Regions: site.GetRegions(), Region: index, IsRegionLost: isRegionLost, Settings: site.Deployment.Settings})
	if err != nil {
		return fmt.Errorf("encode page configuration: %w", err)
	}
	response := peerResponse{ModuleURL: bundle.GetModulePath(), RuntimeURL: bundle.GetRuntimePath(), Config: string(encoded)}
	response.RetiredServers = site.Deployment.RetiredServers
	for regionIndex, region := range site.Deployment.Regions {
		for _, server := range region.IterateServers() {
			response.ServerNames = append(response.ServerNames, server.Name)
			if regionIndex != index && server.URL != "" {
				response.OtherRegionURLs = append(response.OtherRegionURLs, server.URL)
			}
		}
	}
	if claims.Role.CanPublish() || request.URL.Query().Has("monitor") {
		response.ModuleURL, response.SpoolName = bundle.GetSpeakerModulePath(), site.Deployment.GetSpoolName(claims.Speaker)
	}
	httpapi.WriteJSON(writer, response)
	return nil
}
