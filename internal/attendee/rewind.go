package attendee

import (
	"crypto/ed25519"
	"errors"
	"time"

	"example.com/meshrelay/internal/attendee/rewind"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// rewindCredential tells the session of a consumer of rewound media from one of the mesh.
const rewindCredential = "rewind"

var errNoRewindTicket = errors.New("the neighbor has no ticket for rewound media")

// openRewind returns the player of the live playout.
func (attendee *Attendee) openRewind(key [32]byte) media.Player {
	if !attendee.config.Settings.Rewind.Enabled {
		return attendee.config.Player
	}
	attendee.rewind = rewind.New(attendee.env, rewind.Config{
		ID: wire.GetPeerID(key), Settings: &attendee.config.Settings, Player: attendee.config.Player, Host: rewindHost{attendee}, Sender: attendee.sender,
	})
	return attendee.rewind
}

// updateRewind runs at each tick, and when the client's deadline is reached.
func (attendee *Attendee) updateRewind() {
	if client := attendee.rewind; client != nil && !attendee.isStopped() {
		// A newcomer can have media before its first view.
		isLive := attendee.view.Phase == control.Live || attendee.view.SpeakerNames == nil && attendee.lastAudioTime != 0
		client.SetAvailable(isLive && !attendee.view.IsRewindOff)
		wasFarBehind := client.IsFarBehind()
		if client.HandleTick(); wasFarBehind && !client.IsFarBehind() {
			attendee.membership.reportedLevel = stripe.AudioLevel // That is what the cell has used, so a Report now restores the video.
		}
	}
}

func (attendee *Attendee) getRewindDeadline() clock.Instant {
	if attendee.rewind == nil {
		return clock.Never
	}
	return attendee.rewind.GetNextDeadline()
}

func (attendee *Attendee) getRewindStatus() rewind.Status {
	if attendee.rewind == nil {
		return rewind.Status{Rate: 1}
	}
	return attendee.rewind.GetStatus()
}

// acceptRewindLink returns the owner of the link that the neighbor with key opens.
func (attendee *Attendee) acceptRewindLink(key [32]byte) (any, error) {
	if attendee.rewind != nil {
		if link := attendee.rewind.AcceptLink(key); link != nil {
			return link, nil
		}
	}
	return nil, errNoRewindTicket
}

func (attendee *Attendee) controlRewind(now clock.Instant, apply func(client *rewind.Client)) {
	if attendee.rewind != nil && !attendee.isStopped() {
		attendee.beginEvent(now)
		apply(attendee.rewind)
		attendee.updateRewind()
		attendee.finishEvent()
	}
}

// RequestRewindRange asks the server for the range in Status.Rewind.
func (attendee *Attendee) RequestRewindRange(now clock.Instant) {
	attendee.controlRewind(now, (*rewind.Client).RequestRange)
}

// SeekRewind jumps to a position in the range of Status.Rewind.
func (attendee *Attendee) SeekRewind(now clock.Instant, position time.Duration) {
	attendee.controlRewind(now, func(client *rewind.Client) { client.SeekTo(position) })
}

// SeekRewindBy jumps by offset from what is being played.
func (attendee *Attendee) SeekRewindBy(now clock.Instant, offset time.Duration) {
	attendee.controlRewind(now, func(client *rewind.Client) { client.SeekBy(offset) })
}

// SetRewindPaused stops or continues playback, also of live media.
func (attendee *Attendee) SetRewindPaused(now clock.Instant, isPaused bool) {
	attendee.controlRewind(now, func(client *rewind.Client) { client.SetPaused(isPaused) })
}

// SetRewindRate selects a speed from 1 to rewind.MaxRate, until the return to live.
func (attendee *Attendee) SetRewindRate(now clock.Instant, rate float64) {
	attendee.controlRewind(now, func(client *rewind.Client) { client.SetRate(rate) })
}

// ReturnToLive ends a rewind.
func (attendee *Attendee) ReturnToLive(now clock.Instant) {
	attendee.controlRewind(now, (*rewind.Client).ReturnToLive)
}

// rewindHost implements rewind.Host.
type rewindHost struct{ *Attendee }

func (host rewindHost) GetRegionTime() (regionTime time.Duration, clockID uint16) {
	return host.mesh.GetRegionTime()
}

func (host rewindHost) FindBody(stream media.StreamID, counter uint32) []byte {
	for index := range host.store.Tracks {
		if track := &host.store.Tracks[index]; track.Stream == stream {
			return track.GetEntry(counter).Body
		}
	}
	return nil
}

func (host rewindHost) SendToServer(message wire.Message) { host.sendToPrimary(message) }

func (host rewindHost) GetServerKey() ed25519.PublicKey {
	return host.getServers()[host.connection.primary.cell.Server].SigningKey
}

// getAliasDirective returns directive for the data channel table, which has one link for each peer and direction.
func getAliasDirective(directive *wire.Directive) *wire.Directive {
	alias := *directive
	alias.Peer, alias.Key = directive.Peer.GetRewindAlias(), wire.GetRewindAlias(directive.Key)
	return &alias
}

func (host rewindHost) DialHolder(directive *wire.Directive, owner *rewind.Link) peerlink.Session {
	if directive.UsesDataChannel && host.channels != nil {
		return host.channels.Dial(getAliasDirective(directive), owner)
	}
	return host.table.Dial(host.now, session.DialRequest{
		RemoteKey: directive.Key, Endpoints: []node.Endpoint{{Address: directive.Address}}, Credential: []byte(rewindCredential), Timeout: peerDialTimeout, Owner: owner,
	})
}

func (host rewindHost) ExpectConsumer(directive *wire.Directive, isNew bool) {
	if directive.UsesDataChannel && host.channels != nil {
		directive = getAliasDirective(directive)
		host.channels.ApplyDirective(directive)
	}
	if isNew {
		peerDialer(host).ExpectConsumer(directive)
	}
}

func (host rewindHost) HasIdleUplink(isLocal bool) bool { return host.mesh.HasIdleUplink(isLocal) }

func (host rewindHost) ChargeUplink(isLocal bool) { host.mesh.ChargeUplink(isLocal) }
