package web

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// SpeakerAgentPort is the default port of the speaker agent's pages. It differs from the attendee
// agent's, since a speaker's laptop usually runs both.
const SpeakerAgentPort = 7391

// meetingResponse is what a page needs before it connects. It is the body of /api/meeting.
type meetingResponse struct {
	IsAgent         bool      `json:"is_agent"`
	Name            string    `json:"name"`
	ParticipantName string    `json:"participant_name"`
	Role            auth.Role `json:"role"`
	ThumbnailCount  int       `json:"thumbnail_count"`
	AgentPort       uint16    `json:"agent_port"`
	SpeakerPort     uint16    `json:"speaker_port"`
	ProtocolVersion int       `json:"protocol_version"`
	// ParticipantID is equal for all links of one person in one meeting. It names what the page stores for them, and grants nothing.
	ParticipantID string `json:"participant_id"`
	// Region is the region that the token or the subnet map names, or empty.
	Region   string           `json:"region"`
	Regions  []regionResponse `json:"regions,omitempty"`
	Bitrates map[string]int   `json:"bitrates,omitempty"`
	// ClockMs is a clock that a speaker's page compares with its own. It runs during that computer's sleep, and a step of that
	// computer's wall clock does not change it.
	ClockMs int64 `json:"clock_ms,omitempty"`
	// ExpiresInMs is the link's remaining validity. It is nil for a link that lasts as long as its meeting.
	ExpiresInMs *int64 `json:"expires_in_ms,omitempty"`
	// HostURL is SpeakerSiteConfig.HostURL.
	HostURL string `json:"host_url,omitempty"`
	// Refusal tells why a server admits the token nowhere else, and HasEnded that its meeting has ended. The doctor reads both.
	Refusal  string `json:"refusal,omitempty"`
	HasEnded bool   `json:"has_ended,omitempty"`
	// StartTime is the scheduled start, and Branding the meeting's look. Only a server knows them.
	StartTime time.Time            `json:"start_time,omitzero"`
	Branding  branding.Description `json:"branding,omitzero"`
	// HasReplay sends the page to /replay.
	HasReplay bool `json:"has_replay,omitempty"`
	// IsServerOnly is true if the subject has selected "Sharing: off, servers only" on any server's page.
	IsServerOnly bool `json:"is_server_only,omitempty"`
}

type regionResponse struct {
	Name               string   `json:"name"`
	ServerURLs         []string `json:"server_urls"`
	FallbackServerURLs []string `json:"fallback_server_urls,omitempty"`
}

// viewerEvent is an event of an attendee page's /api/events.
type viewerEvent struct {
	// View is nil until a server has sent the meeting's state.
	View  *control.View `json:"view"`
	Text  []textUpdate  `json:"text,omitempty"`
	Agent *agentEvent   `json:"agent,omitempty"`
	// ProtocolVersion is 0 from an agent.
	ProtocolVersion int `json:"protocol_version,omitempty"`
	// IsIsolated is the result of ServerSiteConfig.IsIsolated.
	IsIsolated bool `json:"is_isolated,omitempty"`
}

func newMeetingResponse(current *config.Deployment, claims auth.Claims, serverTime time.Time) meetingResponse {
	digest := sha256.Sum256([]byte("meshrelay participant 1\x00" + claims.Meeting + "\x00" + claims.Subject))
	response := meetingResponse{
		Name: current.GetTitle(), ParticipantName: cmp.Or(claims.Name, claims.Subject), Role: claims.Role,
		ThumbnailCount: current.Settings.Layout.ThumbnailCount, AgentPort: config.GetAgentDefaults().ListenHTTP.Port(), SpeakerPort: SpeakerAgentPort,
		ProtocolVersion: session.ProtocolVersion, ParticipantID: hex.EncodeToString(digest[:8]), ExpiresInMs: httpapi.GetRemainingMs(claims.Expiry, serverTime),
	}
	for _, region := range current.Regions {
		entry := regionResponse{Name: region.Name}
		for _, server := range region.IterateServers() {
			entry.ServerURLs = append(entry.ServerURLs, server.URL)
		}
		response.Regions = append(response.Regions, entry)
	}
	for index := range response.Regions {
		if fallback, isFound := current.FindFallbackRegion(index); isFound {
			response.Regions[index].FallbackServerURLs = response.Regions[fallback].ServerURLs
		}
	}
	response.Regions = slices.DeleteFunc(response.Regions, func(region regionResponse) bool { return len(region.ServerURLs) == 0 }) // These are parked.
	if claims.Role.CanPublish() {
		response.ClockMs = time.Now().UnixMilli()
		response.Bitrates = map[string]int{
			"audio": rtpinput.AudioBitsPerSecond, "main": current.Settings.Speaker.Bitrate, "thumbnail": rtpinput.ThumbnailBitsPerSecond,
			"middle": current.Settings.Speaker.GetMiddleBitrate(), "screen_thumbnail": rtpinput.ThumbnailBitsPerSecond,
		}
	}
	return response
}

// authenticateForMeeting returns the claims of the request's token if it has one of roles in the
// current meeting, and has not expired at serverTime.
func authenticateForMeeting(request *http.Request, current *config.Deployment, serverTime time.Time, roles ...auth.Role) (auth.Claims, error) {
	claims, err := httpapi.AuthenticateAt(request, current.GetTokenKeys(), serverTime, roles...)
	if err == nil {
		err = httpapi.CheckMeeting(claims, current.Meeting)
	}
	return claims, err
}
