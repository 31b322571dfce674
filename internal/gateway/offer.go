package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"

	"example.com/meshrelay/internal/httpapi"
)

// offerRules describes the media sections that an endpoint accepts.
type offerRules struct {
	maxAudioCount, maxVideoCount int
	// direction is the attribute that the client uses, unless it uses sendrecv.
	direction string
	// packetizationModes are the usable modes of H.264 (RFC 6184, section 6).
	packetizationModes []string
}

// offer is a validated SDP offer.
type offer struct {
	// text has no candidates: the gateway learns them from the client's checks.
	text                   string
	audioCount, videoCount int
}

// parseOffer rejects the whole offer if one section is unusable (RFC 9725, section 4.4.3).
func parseOffer(body []byte, rules offerRules) (*offer, error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(body); err != nil {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the SDP offer is malformed: %v", err)
	}
	if len(description.MediaDescriptions) == 0 {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the SDP offer has no media section, expected audio, video or both")
	}
	parsed := &offer{}
	for _, section := range description.MediaDescriptions {
		var err error
		switch section.MediaName.Media {
		case "audio":
			parsed.audioCount++
			err = checkSection(section, rules, "opus", "set the audio codec to Opus (ffmpeg: -c:a libopus)")
		case "video":
			parsed.videoCount++
			err = checkSection(section, rules, "H264", "set the video codec to H.264 (ffmpeg: -c:v libx264 -profile:v baseline)")
			if err == nil {
				err = selectVideoFormats(section, rules.packetizationModes)
			}
		default:
			err = httpapi.NewProblem(http.StatusUnprocessableEntity, "the SDP offer has a section of type %q, expected only audio and video", section.MediaName.Media)
		}
		if err != nil {
			return nil, err
		}
		section.Attributes = slices.DeleteFunc(section.Attributes, sdp.Attribute.IsICECandidate)
	}
	if parsed.audioCount > rules.maxAudioCount || parsed.videoCount > rules.maxVideoCount {
		return nil, httpapi.NewProblem(http.StatusUnprocessableEntity, "the SDP offer has %d audio and %d video sections, expected at most %d and %d",
			parsed.audioCount, parsed.videoCount, rules.maxAudioCount, rules.maxVideoCount)
	}
	text, err := description.Marshal()
	parsed.text = string(text)
	return parsed, err
}

func checkSection(section *sdp.MediaDescription, rules offerRules, codec, remedy string) error {
	var offeredCodecs []string
	for _, attribute := range section.Attributes {
		switch attribute.Key {
		case sdp.AttrKeySendOnly, sdp.AttrKeyRecvOnly, sdp.AttrKeyInactive:
			if attribute.Key != rules.direction {
				return httpapi.NewProblem(http.StatusUnprocessableEntity, "the %s section is %s, expected %s or sendrecv", section.MediaName.Media, attribute.Key, rules.direction)
			}
		case "rtpmap":
			_, encoding, _ := strings.Cut(attribute.Value, " ")
			name, _, _ := strings.Cut(encoding, "/")
			offeredCodecs = append(offeredCodecs, name)
		}
	}
	if slices.ContainsFunc(offeredCodecs, func(name string) bool { return strings.EqualFold(name, codec) }) {
		return nil
	}
	slices.Sort(offeredCodecs)
	return httpapi.NewProblem(http.StatusUnprocessableEntity, "the %s codecs offered are %v, expected %s: %s", section.MediaName.Media, slices.Compact(offeredCodecs), codec, remedy)
}

// selectVideoFormats removes all formats but H.264 in one of modes. If no format matches its own
// exactly, pion accepts every H.264 format.
func selectVideoFormats(section *sdp.MediaDescription, modes []string) error {
	isH264, formatModes := map[string]bool{}, map[string]string{}
	for _, attribute := range section.Attributes {
		switch format, value, _ := strings.Cut(strings.ToLower(attribute.Value), " "); attribute.Key {
		case "rtpmap":
			isH264[format] = strings.HasPrefix(value, "h264/")
		case "fmtp":
			for parameter := range strings.SplitSeq(value, ";") {
				if mode, isMode := strings.CutPrefix(strings.TrimSpace(parameter), "packetization-mode="); isMode {
					formatModes[format] = mode
				}
			}
		}
	}
	section.MediaName.Formats = slices.DeleteFunc(section.MediaName.Formats, func(format string) bool {
		return !isH264[format] || !slices.Contains(modes, cmp.Or(formatModes[format], "0"))
	})
	if len(section.MediaName.Formats) == 0 {
		return httpapi.NewProblem(http.StatusUnprocessableEntity, "the video section has no usable H.264 format, expected one whose packetization-mode is in %v", modes)
	}
	return nil
}

// appendFormatParameters adds parameters to every fmtp line of the sections of mediaType. pion copies
// these lines from the offer, but a sender reads its settings from the answer's.
func appendFormatParameters(answer *sdp.SessionDescription, mediaType, parameters string) {
	for _, section := range answer.MediaDescriptions {
		for index := range section.Attributes {
			if attribute := &section.Attributes[index]; attribute.Key == "fmtp" && section.MediaName.Media == mediaType {
				attribute.Value += ";" + parameters
			}
		}
	}
}
