package ingest

import "example.com/meshrelay/internal/protocol/auth"

// GetSpeakerClaims returns the token claims of each speaker session on this server.
func (machine *Machine) GetSpeakerClaims() (claims []auth.Claims) {
	for _, speaker := range machine.connections {
		if !speaker.isMonitor() {
			claims = append(claims, speaker.claims)
		}
	}
	return claims
}
