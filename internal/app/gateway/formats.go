package gateway

import (
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/pion/sdp/v3"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
)

// payloadFormat is one payload type of a media section.
type payloadFormat struct {
	payloadType string
	// encoding is the rtpmap value in lower case, such as "opus/48000/2".
	encoding string
	// parameterText is the fmtp value, and parameters has its elements by lower-case name.
	parameterText string
	parameters    map[string]string
}

// listFormats returns the formats of section that have an rtpmap line, in the offer's order.
func listFormats(section *sdp.MediaDescription) (formats []payloadFormat) {
	encodings, parameterTexts := map[string]string{}, map[string]string{}
	for _, attribute := range section.Attributes {
		payloadType, value, _ := strings.Cut(attribute.Value, " ")
		switch attribute.Key {
		case "rtpmap":
			encodings[payloadType] = strings.ToLower(strings.TrimSpace(value))
		case "fmtp":
			parameterTexts[payloadType] = value
		}
	}
	for _, payloadType := range section.MediaName.Formats {
		format := payloadFormat{payloadType, encodings[payloadType], parameterTexts[payloadType], map[string]string{}}
		if format.encoding == "" {
			continue
		}
		delete(encodings, payloadType) // A repeated payload type counts once.
		for parameter := range strings.SplitSeq(format.parameterText, ";") {
			name, value, _ := strings.Cut(strings.TrimSpace(parameter), "=")
			format.parameters[strings.ToLower(name)] = value
		}
		formats = append(formats, format)
	}
	return formats
}

func filterFormats(formats []payloadFormat, isUsable func(payloadFormat) bool) []payloadFormat {
	return slices.DeleteFunc(slices.Clone(formats), func(format payloadFormat) bool { return !isUsable(format) })
}

// listDistinctValues returns the sorted results of getValue, for an error message.
func listDistinctValues(formats []payloadFormat, getValue func(payloadFormat) string) (values []string) {
	for _, format := range formats {
		values = append(values, getValue(format))
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func (format payloadFormat) getEncoding() string { return format.encoding }

func (format payloadFormat) getProfileLevelID() string { return format.parameters["profile-level-id"] }

// appendParameter adds a parameter in the form name=value to parameterText.
func (format *payloadFormat) appendParameter(parameter string) {
	format.parameterText = strings.TrimLeft(strings.TrimRight(format.parameterText, "; ")+";"+parameter, ";")
}

// setFormats replaces the payload types and the fmtp lines of section.
func setFormats(section *sdp.MediaDescription, formats []payloadFormat) {
	section.MediaName.Formats = nil
	section.Attributes = slices.DeleteFunc(section.Attributes, func(attribute sdp.Attribute) bool { return attribute.Key == "fmtp" })
	for _, format := range formats {
		section.MediaName.Formats = append(section.MediaName.Formats, format.payloadType)
		if format.parameterText != "" {
			section.WithValueAttribute("fmtp", format.payloadType+" "+format.parameterText)
		}
	}
}

// offersOnlyNACK reports whether section has rtcp-fb lines, and all of them name the generic NACK (RFC 4585, section 4.2).
func offersOnlyNACK(section *sdp.MediaDescription) bool {
	_, hasFeedback := section.Attribute("rtcp-fb")
	return hasFeedback && !offersOtherFeedback(section)
}

// offersOtherFeedback reports whether an rtcp-fb line of section names another type than the generic NACK.
func offersOtherFeedback(section *sdp.MediaDescription) bool {
	return slices.ContainsFunc(section.Attributes, func(attribute sdp.Attribute) bool {
		_, feedbackType, _ := strings.Cut(attribute.Value, " ")
		return attribute.Key == "rtcp-fb" && strings.TrimSpace(feedbackType) != "nack"
	})
}

// selectAudioFormats keeps the first Opus format. Its rtpmap is the same for mono and stereo (RFC 7587, section 7).
func (parsed *offer) selectAudioFormats(section *sdp.MediaDescription) error {
	offered := listFormats(section)
	formats := filterFormats(offered, func(format payloadFormat) bool { return strings.TrimSuffix(format.encoding, "/2") == "opus/48000" })
	if len(formats) == 0 {
		return refuseOffer("the audio codecs offered are %v, expected opus/48000/2: set the audio codec to Opus (ffmpeg: -c:a libopus)",
			listDistinctValues(offered, payloadFormat.getEncoding))
	}
	parsed.isStereo = formats[0].parameters["sprop-stereo"] == "1" || formats[0].parameters["stereo"] == "1"
	setFormats(section, formats[:1])
	return nil
}

// selectVideoFormats keeps the usable H.264 formats. If no format matches its own exactly, pion accepts all of them.
func (parsed *offer) selectVideoFormats(section *sdp.MediaDescription, isPublisher bool) error {
	offered := listFormats(section)
	formats := filterFormats(offered, func(format payloadFormat) bool { return format.encoding == "h264/90000" })
	if len(formats) == 0 {
		return refuseOffer("the video codecs offered are %v, expected h264/90000: "+
			"set the video codec to H.264 (ffmpeg: -c:v libx264 -profile:v baseline)", listDistinctValues(offered, payloadFormat.getEncoding))
	}
	selectFormats := selectViewerFormats
	if isPublisher {
		selectFormats = selectPublisherFormats
	}
	formats, err := selectFormats(formats)
	if err != nil {
		return err
	}
	for encoded := range strings.SplitSeq(formats[0].parameters["sprop-parameter-sets"], ",") {
		if nalUnit, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "=")); err == nil && len(nalUnit) > 0 {
			parsed.parameterSets = append(parsed.parameterSets, nalUnit)
		}
	}
	setFormats(section, formats)
	return nil
}

// selectPublisherFormats keeps the non-interleaved formats of a profile that browsers decode. Without
// parameters, a format is Baseline in packetization mode 0 (RFC 6184, section 8.1).
func selectPublisherFormats(offered []payloadFormat) ([]payloadFormat, error) {
	offered = filterFormats(offered, func(format payloadFormat) bool {
		return slices.Contains([]string{"", "0", "1"}, format.parameters["packetization-mode"])
	})
	if len(offered) == 0 {
		return nil, refuseOffer("the video section has no usable H.264 format, expected one whose packetization-mode is 0 or 1")
	}
	formats := filterFormats(offered, func(format payloadFormat) bool {
		profileLevelID, err := hex.DecodeString(format.getProfileLevelID())
		return err == nil && (len(profileLevelID) == 0 || rtpinput.IsProfileSupported(profileLevelID[0]))
	})
	if len(formats) == 0 {
		return nil, refuseOffer("the H.264 profile-level-id is %v, expected Baseline, Main or High: %s",
			listDistinctValues(offered, payloadFormat.getProfileLevelID), rtpinput.ProfileRemedy)
	}
	return formats, nil
}

// selectViewerFormats keeps the formats in packetization mode 1, since a slice rarely fits one packet.
// RFC 6184 reads a missing mode as 0, but players that omit it accept mode 1, so the answer names that.
func selectViewerFormats(offered []payloadFormat) ([]payloadFormat, error) {
	formats := filterFormats(offered, func(format payloadFormat) bool { return format.parameters["packetization-mode"] == "1" })
	if len(formats) > 0 {
		return formats, nil
	}
	formats = filterFormats(offered, func(format payloadFormat) bool { return format.parameters["packetization-mode"] == "" })
	if len(formats) == 0 {
		return nil, refuseOffer("the video section has no usable H.264 format, expected one with packetization-mode=1")
	}
	for index := range formats {
		formats[index].appendParameter("packetization-mode=1")
	}
	return formats, nil
}
