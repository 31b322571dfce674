package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
)

// minOnTimeShare is the least share of audio and of video at which reception counts as good.
const minOnTimeShare = 0.97

var levelTexts = [stripe.LevelCount]string{"audio", "a small picture", "thumbnails", "medium video without thumbnails", "medium video", "full video"}

// Diagnosis describes one device of an attendee, in words for the person who handles a ticket.
type Diagnosis struct {
	Server    string `json:"server"`
	Transport string `json:"transport"`
	// Quality covers the last 15 to 30 s.
	Quality string `json:"quality"`
	// Suppliers has the subjects of the attendees that feed the device, and the server's name if that does.
	Suppliers []string `json:"suppliers"`
	Cause     string   `json:"cause"`
}

func (console *Console) diagnoseDevice(device *cell.Device) Diagnosis {
	diagnosis := Diagnosis{Server: console.self.Name, Transport: "UDP", Suppliers: append([]string{}, device.Suppliers...)}
	if device.IsServerFed {
		diagnosis.Suppliers = append(diagnosis.Suppliers, console.self.Name)
	}
	switch {
	case device.Sharing == cell.NoAgent:
		diagnosis.Transport = "WebRTC from the server"
	case device.IsPage:
		diagnosis.Transport = "WebSocket and data channels"
	case device.IsStream:
		diagnosis.Transport = "TCP fallback"
	}
	recent := &device.Recent
	qualities := []string{levelTexts[device.Level]}
	if device.WaitReason != wire.NotWaiting {
		qualities[0] = "no media"
	}
	outcome := "on time"
	if device.UsesWHEP {
		outcome = "sent"
	}
	addShare := func(name string, onTime, owed uint64) {
		if owed > 0 {
			qualities = append(qualities, fmt.Sprintf("%s %d%% %s", name, 100*onTime/owed, outcome))
		}
	}
	addShare("audio", recent.AudioOnTimeChunks, recent.AudioOwedChunks)
	addShare("picture", recent.PictureOnTimeMilliseconds, recent.PictureOwedMilliseconds)
	addShare("main video", recent.MainOnTimeMilliseconds, recent.PictureOwedMilliseconds)
	isOnTime := float64(recent.AudioOnTimeChunks) >= minOnTimeShare*float64(recent.AudioOwedChunks) &&
		float64(recent.MainOnTimeMilliseconds) >= minOnTimeShare*float64(recent.PictureOwedMilliseconds)
	diagnosis.Quality, diagnosis.Cause = strings.Join(qualities, ", "), console.findCause(device, isOnTime)
	return diagnosis
}

func (console *Console) findCause(device *cell.Device, isOnTime bool) string {
	switch {
	case device.WaitReason == wire.QueueWait:
		return "The device waits to be admitted."
	case device.IsLimitedByCap() && device.Sharing != cell.CanShare:
		return "The egress cap has no room for more. " + statistics.GetReasons()[device.Sharing].Explanation
	case device.IsLimitedByCap():
		return "The other attendees have too little upload, and the egress cap has no room for more."
	case device.MaxLevel < stripe.FullLevel:
		return "The device's own connection sustains only " + levelTexts[device.MaxLevel] + "."
	case device.Recent.AudioOwedChunks == 0 && device.Recent.PictureOwedMilliseconds == 0:
		return "Nothing has been on air lately."
	case isOnTime && device.UsesWHEP:
		return "The media is sent in time. A WebRTC player does not report what it plays, so check the device's connection and browser."
	case isOnTime:
		return "None in the relay. Check the device's browser, processor load and speakers."
	}
	var details []string
	for _, problem := range console.Server.GetProblems() {
		if problem.AffectsSite(device.Site) {
			details = append(details, problem.Detail)
		}
	}
	return cmp.Or(strings.Join(details, " "), "Packets are lost or late on the device's connection or on those of its suppliers.")
}

// FindParticipants returns the best matches of query among the connected people.
func (client Client) FindParticipants(ctx context.Context, query string) (matches []Participant, err error) {
	err = client.Call(ctx, http.MethodGet, "console/participants?"+url.Values{"query": {query}}.Encode(), nil, &matches)
	return matches, err
}
