package eventtext

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// rewindWindow is the span whose captions one response has. At a speed of 1.5 it outlasts the 8 s for which a page trusts them.
	rewindWindow = 20 * time.Second
	// captionListTimeout bounds how often a language's captions are sorted, and by how much that delays a correction.
	captionListTimeout    = time.Second
	maxRewindSpeakerCount = 16
)

var rewindLimit = rateLimit{name: "requests for past captions", interval: 400 * time.Millisecond, burstCount: 10}

// RewindRequest is the body of POST /api/audience/rewind. As a POST to one URL, it needs one CORS preflight.
type RewindRequest struct {
	// Language may be empty.
	Language    string            `json:"language"`
	StartTimeMs int64             `json:"start_time_ms"`
	SpeakerIDs  []media.SpeakerID `json:"speaker_ids"`
}

// RewindText is the response to a RewindRequest.
type RewindText struct {
	Captions     []PastCaption              `json:"captions"`
	SpeakerNames map[media.SpeakerID]string `json:"speaker_names"`
}

// PastCaption is shown between two Unix times.
type PastCaption struct {
	Text        string          `json:"text"`
	SpeakerID   media.SpeakerID `json:"speaker,omitempty"`
	StartTimeMs int64           `json:"start_time_ms"`
	EndTimeMs   int64           `json:"end_time_ms"`
}

// captionList has a language's captions that may be rewound, by their start.
type captionList struct {
	captions []PastCaption
	// maxDurationMs is that of the longest.
	maxDurationMs int64
	control       *control.Snapshot
	time          time.Time
}

func newCaptionList(captions []*board.Caption, snapshot *control.Snapshot) captionList {
	list := captionList{control: snapshot, time: time.Now()}
	for index, endTime := range board.ListEndTimes(captions) {
		caption := captions[index]
		if !snapshot.IsCutFromRewind(caption.GetSpeechSpan()) {
			list.captions = append(list.captions, PastCaption{caption.Text, caption.SpeakerID, caption.StartTime, endTime})
			list.maxDurationMs = max(list.maxDurationMs, endTime-caption.StartTime)
		}
	}
	return list
}

// listWindow returns the captions that are shown within rewindWindow from startTimeMs.
func (list captionList) listWindow(startTimeMs int64) []PastCaption {
	findIndex := func(timeMs int64) int {
		index, _ := slices.BinarySearchFunc(list.captions, timeMs, func(caption PastCaption, timeMs int64) int { return cmp.Compare(caption.StartTimeMs, timeMs) })
		return index
	}
	candidates := list.captions[findIndex(startTimeMs-list.maxDurationMs):findIndex(startTimeMs+rewindWindow.Milliseconds())]
	return slices.DeleteFunc(append([]PastCaption{}, candidates...), func(caption PastCaption) bool { return caption.EndTimeMs <= startTimeMs })
}

// getCaptionList returns an empty list for a language without captions.
func (service *Service) getCaptionList(language string) (list captionList, err error) {
	if language == "" {
		return list, nil // Names need no text log, which a meeting without text does not have.
	}
	if !service.config.Store.GetCurrentLog().IsCaughtUp() {
		return list, httpapi.ErrUnavailable
	}
	err = service.useBoard(func(state *board.Board) error {
		if service.captionControl == nil {
			return httpapi.ErrUnavailable
		}
		list = service.captionLists[language]
		if (list.control != service.captionControl || time.Since(list.time) > captionListTimeout) && slices.Contains(state.ListLanguages(), language) {
			list = newCaptionList(state.ListCaptions(language), service.captionControl)
			service.captionLists[language] = list
		}
		return nil
	})
	return list, err
}

func (service *Service) readRewindText(current call) (any, error) {
	const maxTimeMs = 1 << 42
	var body RewindRequest
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	switch snapshot := current.control; {
	case body.StartTimeMs < 0 || body.StartTimeMs > maxTimeMs:
		return nil, httpapi.NewProblem(http.StatusBadRequest, "start_time_ms is %d, expected Unix milliseconds", body.StartTimeMs)
	case len(body.SpeakerIDs) > maxRewindSpeakerCount:
		return nil, httpapi.NewProblem(http.StatusBadRequest, "speaker_ids has %d elements, expected at most %d", len(body.SpeakerIDs), maxRewindSpeakerCount)
	case !service.config.IsRewindEnabled || snapshot.IsRewindOff || snapshot.Phase != control.Live:
		return nil, httpapi.NewProblem(http.StatusConflict, "rewind is off, or the meeting is not live")
	}
	if err := service.limits.admitRequest(native.ReadClock(), rewindLimit, current.claims.Subject); err != nil {
		return nil, err
	}
	list, err := service.getCaptionList(body.Language)
	if err != nil {
		return nil, err
	}
	text := RewindText{Captions: list.listWindow(body.StartTimeMs), SpeakerNames: map[media.SpeakerID]string{}}
	for _, caption := range text.Captions {
		body.SpeakerIDs = append(body.SpeakerIDs, caption.SpeakerID)
	}
	for _, id := range body.SpeakerIDs {
		if name := current.control.GetPastSpeakerName(id); name != "" {
			text.SpeakerNames[id] = name
		}
	}
	encoded, _ := json.Marshal(text) // Its types always encode.
	return json.RawMessage(encoded), service.reserveResponse(current, rewindLimit, responseBytes+len(encoded))
}
