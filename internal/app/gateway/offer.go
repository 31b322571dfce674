package gateway

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"

	"example.com/meshrelay/internal/app/httpapi"
)

// offerRules describes the media sections that an endpoint accepts.
type offerRules struct {
	maxAudioCount, maxVideoCount int
	// isPublisher is true for WHIP.
	isPublisher bool
}

// offer is a validated SDP offer.
type offer struct {
	// text has only the accepted sections and formats. It has no candidates: the gateway learns them from
	// the client's checks.
	text                   string
	audioCount, videoCount int
	// rejectedSections has the answer to each section that text lacks, at its index in the client's offer.
	rejectedSections []*sdp.MediaDescription
	// isBundled is false if the client's only accepted section is in no BUNDLE group.
	isBundled bool
	// isStereo is true if the client says that it sends or prefers stereo.
	isStereo bool
	// isNACKOnly is true for a publisher without audio whose only feedback type is the generic NACK. It gets no other RTCP,
	// because ffmpeg reads one datagram per frame, and exits once its ICE consent responses have been queued for 30 s.
	isNACKOnly bool
	// omitsCloseNotify is true for a publisher that offers no other feedback type, as ffmpeg does. Version 9 blocks forever on
	// a DTLS close_notify. Without one, it exits when the port is closed or its ICE consent expires.
	omitsCloseNotify bool
	// parameterSets are the H.264 NAL units of sprop-parameter-sets.
	parameterSets [][]byte
	// ufrag and password are the client's ICE credentials.
	ufrag, password string
}

func refuseOffer(format string, arguments ...any) error {
	return httpapi.NewProblem(http.StatusUnprocessableEntity, format, arguments...)
}

// parseOffer refuses the whole offer if an audio or video section is unusable (RFC 9725, section 4.4.3).
// A viewer's other sections, such as a data channel, are rejected one by one, as WHEP allows.
func parseOffer(body []byte, rules offerRules) (*offer, error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(body); err != nil {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the SDP offer is malformed: %v", err)
	}
	if len(description.MediaDescriptions) == 0 {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the SDP offer has no media section, expected audio, video or both")
	}
	if _, isLite := description.Attribute(sdp.AttrKeyICELite); isLite && rules.isPublisher {
		return nil, refuseOffer("the SDP offer has a=ice-lite, expected a full ICE agent")
	}
	parsed := &offer{rejectedSections: make([]*sdp.MediaDescription, len(description.MediaDescriptions))}
	var accepted []*sdp.MediaDescription
	for index, section := range description.MediaDescriptions {
		section.Attributes = slices.DeleteFunc(section.Attributes, sdp.Attribute.IsICECandidate)
		isMedia := section.MediaName.Media == "audio" || section.MediaName.Media == "video"
		_, isBundleOnly := section.Attribute("bundle-only")
		isDisabled := section.MediaName.Port.Value == 0 && !isBundleOnly
		if isDisabled || (!isMedia && !rules.isPublisher) {
			parsed.rejectedSections[index] = buildRejection(section)
			continue
		}
		if err := parsed.addSection(&description, section, rules); err != nil {
			return nil, err
		}
		accepted = append(accepted, section)
	}
	switch {
	case len(accepted) == 0:
		return nil, refuseOffer("the SDP offer has no enabled audio or video section, expected at least one")
	case parsed.audioCount > rules.maxAudioCount || parsed.videoCount > rules.maxVideoCount:
		return nil, refuseOffer("the SDP offer has %d audio and %d video sections, expected at most %d and %d",
			parsed.audioCount, parsed.videoCount, rules.maxAudioCount, rules.maxVideoCount)
	}
	if err := parsed.reduceBundle(&description, accepted); err != nil {
		return nil, err
	}
	if rules.isPublisher {
		parsed.isNACKOnly = parsed.audioCount == 0 && offersOnlyNACK(accepted[0])
		parsed.omitsCloseNotify = !slices.ContainsFunc(accepted, offersOtherFeedback)
		if err := selectDemultiplexing(&description); err != nil {
			return nil, err
		}
	}
	parsed.ufrag, parsed.password = findTransportAttribute(&description, "ice-ufrag"), findTransportAttribute(&description, "ice-pwd")
	text, err := description.Marshal()
	parsed.text = string(text)
	return parsed, err
}

func (parsed *offer) addSection(description *sdp.SessionDescription, section *sdp.MediaDescription, rules offerRules) error {
	expectedDirection := sdp.AttrKeyRecvOnly
	if rules.isPublisher {
		expectedDirection = sdp.AttrKeySendOnly
	}
	kind := section.MediaName.Media
	direction := cmp.Or(findDirection(section.Attributes), findDirection(description.Attributes), sdp.AttrKeySendRecv)
	switch {
	case kind != "audio" && kind != "video":
		return refuseOffer("the SDP offer has a section of type %q, expected only audio and video", kind)
	case direction != expectedDirection && direction != sdp.AttrKeySendRecv:
		return refuseOffer("the %s section is %s, expected %s or sendrecv", kind, direction, expectedDirection)
	}
	if findDirection(section.Attributes) == "" {
		section.WithPropertyAttribute(direction) // pion knows neither the session's direction nor the default.
	}
	if kind == "audio" {
		parsed.audioCount++
		return parsed.selectAudioFormats(section)
	}
	parsed.videoCount++
	return parsed.selectVideoFormats(section, rules.isPublisher)
}

// selectDemultiplexing declines the MID extension if a section declares neither an SSRC nor simulcast layers. pion
// then finds the section by payload type (RFC 9143, section 9.2). With the extension, it would wait for a RID.
func selectDemultiplexing(description *sdp.SessionDescription) error {
	undeclaredKind, hasSimulcast := "", false
	for _, section := range description.MediaDescriptions {
		_, hasSSRC := section.Attribute(sdp.AttrKeySSRC)
		if _, hasRID := section.Attribute("rid"); hasRID {
			hasSimulcast = true
		} else if !hasSSRC {
			undeclaredKind = section.MediaName.Media
		}
	}
	if undeclaredKind == "" {
		return nil
	}
	if hasSimulcast {
		return refuseOffer("the %s section has no a=ssrc line, expected one in an offer with simulcast: declare the SSRC or send one video layer", undeclaredKind)
	}
	isMIDExtension := func(attribute sdp.Attribute) bool {
		return attribute.Key == sdp.AttrKeyExtMap && slices.Contains(strings.Fields(attribute.Value), sdp.SDESMidURI)
	}
	description.Attributes = slices.DeleteFunc(description.Attributes, isMIDExtension)
	for _, section := range description.MediaDescriptions {
		section.Attributes = slices.DeleteFunc(section.Attributes, isMIDExtension)
	}
	return nil
}

// findTransportAttribute returns the value of key in the first section that has it, or else that of the session.
func findTransportAttribute(description *sdp.SessionDescription, key string) string {
	for _, section := range description.MediaDescriptions {
		if value, isPresent := section.Attribute(key); isPresent {
			return value
		}
	}
	value, _ := description.Attribute(key)
	return value
}

func findDirection(attributes []sdp.Attribute) string {
	for _, attribute := range attributes {
		if _, err := sdp.NewDirection(attribute.Key); err == nil {
			return attribute.Key
		}
	}
	return ""
}

// buildRejection returns the answer that rejects section (RFC 3264, section 6).
func buildRejection(section *sdp.MediaDescription) *sdp.MediaDescription {
	rejection := &sdp.MediaDescription{
		MediaName:             section.MediaName,
		ConnectionInformation: &sdp.ConnectionInformation{NetworkType: "IN", AddressType: "IP4", Address: &sdp.Address{Address: "0.0.0.0"}},
	}
	rejection.MediaName.Port = sdp.RangedPort{}
	if mid, hasMID := section.Attribute(sdp.AttrKeyMID); hasMID {
		rejection.WithValueAttribute(sdp.AttrKeyMID, mid)
	}
	return rejection
}

// reduceBundle leaves only the accepted sections in description and in its BUNDLE group. A session has
// one transport, so several sections must be bundled.
func (parsed *offer) reduceBundle(description *sdp.SessionDescription, accepted []*sdp.MediaDescription) error {
	var bundledMIDs []string
	if index := slices.IndexFunc(description.Attributes, isBundleGroup); index >= 0 {
		bundledMIDs = strings.Fields(description.Attributes[index].Value)[1:]
	}
	acceptedSections := map[string]*sdp.MediaDescription{}
	for _, section := range accepted {
		mid, _ := section.Attribute(sdp.AttrKeyMID)
		if len(accepted) > 1 && !slices.Contains(bundledMIDs, mid) {
			return refuseOffer("the %s section with mid %q is not in the BUNDLE group %q, expected all sections in one group",
				section.MediaName.Media, mid, bundledMIDs)
		}
		acceptedSections[mid] = section
	}
	bundledMIDs = slices.DeleteFunc(bundledMIDs, func(mid string) bool { return acceptedSections[mid] == nil })
	parsed.isBundled = len(bundledMIDs) > 0
	if !parsed.isBundled {
		bundledMIDs = slices.Collect(maps.Keys(acceptedSections)) // pion rejects a section outside the group.
	}
	copyTransportAttributes(acceptedSections[bundledMIDs[0]], description.MediaDescriptions[0])
	description.Attributes, description.MediaDescriptions = slices.DeleteFunc(description.Attributes, isBundleGroup), accepted
	description.WithValueAttribute(sdp.AttrKeyGroup, "BUNDLE "+strings.Join(bundledMIDs, " "))
	return nil
}

func isBundleGroup(attribute sdp.Attribute) bool {
	return attribute.Key == sdp.AttrKeyGroup && strings.HasPrefix(attribute.Value, "BUNDLE ")
}

// copyTransportAttributes gives target those that it lacks. An offer may have them only in its first section.
func copyTransportAttributes(target, source *sdp.MediaDescription) {
	for _, key := range []string{"ice-ufrag", "ice-pwd", "fingerprint", sdp.AttrKeyConnectionSetup} {
		_, isPresent := target.Attribute(key)
		value, isAvailable := source.Attribute(key)
		if isAvailable && !isPresent {
			target.WithValueAttribute(key, value)
		}
	}
}
