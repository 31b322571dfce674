package httpapi

// AdmissionPath is where a server answers with its Admission. The request needs no token, and waits in no queue of handshakes.
// An attendee posts its token, so that the answer counts as egress.
const AdmissionPath = "/api/admission"

// Admission tells an attendee without a session whether a server runs.
type Admission struct {
	// IsAdmitting is false while the server starts, drains or is cut off.
	IsAdmitting bool `json:"is_admitting"`
	// IsRegionLost is pageconfig.Config.IsRegionLost for the region that the query parameter "region" names, if any.
	IsRegionLost bool `json:"is_region_lost"`
}
