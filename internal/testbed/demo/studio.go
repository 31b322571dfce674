package demo

import (
	"context"
	"net/netip"
	"strings"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/studio"
)

// startStudio adds a speaker for the user's encoder, if this machine has ffmpeg.
func (meeting *Meeting) startStudio(ctx context.Context) (err error) {
	if _, missing := studio.FindTranscoder(ctx); missing != nil {
		meeting.Links.Encode = missing.Error()
		return nil //nolint:nilerr // The rest of the demo needs no ffmpeg.
	}
	address := netip.MustParseAddrPort("127.0.0.1:0")
	meeting.studio, _, err = meeting.cluster.StartSpeaker(ctx, "Studio", speakRegion, meeting.audit.NewSpeaker(speakRegion), meeting.config.Logger,
		func(options *daemon.SpeakerOptions) {
			options.StudioAddresses = studio.Addresses{RTMP: address, SRT: address}
		})
	if err == nil {
		meeting.speakers = append(meeting.speakers, meeting.studio)
		meeting.Links.Encode = strings.Join(meeting.studio.Studio.DescribeInputs(), "\n  ")
	}
	return err
}
