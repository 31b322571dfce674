// Package rewind lets an attendee play earlier parts of a live meeting, and supply them to its neighbors.
//
// A Client stands between the live playout and the player. It keeps a bounded sample of what passes (cache). While the attendee rewinds,
// it withholds live frames, asks its cell for the signed descriptor and a holder of each piece (fetcher), and plays the pieces on a
// shifted clock (playback), for as long as the cell keeps confirming them (lease). It sends nothing unless its attendee rewinds or a
// cell asks.
//
// All times and slots in this package are those of the region clock. Only messages and Status have positions.
//
// The owner calls BeginEvent before each group of other calls, HandleTick about every 20 ms and at GetNextDeadline, and flushes the Sender
// afterwards. It passes the events of every session whose owner is a Link.
package rewind

import (
	"crypto/ed25519"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// Host is the client's view of its attendee.
type Host interface {
	// GetRegionTime returns the current region time and the ID of its clock, or 0.
	GetRegionTime() (regionTime time.Duration, clockID uint16)
	// FindBody returns the body of a live chunk that is being played. It is immutable.
	FindBody(stream media.StreamID, counter uint32) []byte
	// SendToServer sends message to the attendee's cell, if it has one. GetServerKey returns the signing key of that cell's server.
	SendToServer(message wire.Message)
	GetServerKey() ed25519.PublicKey
	// DialHolder starts to open a link, and ExpectConsumer prepares for one. isNew is false if that consumer has a link already.
	DialHolder(directive *wire.Directive, owner *Link) peerlink.Session
	ExpectConsumer(directive *wire.Directive, isNew bool)
	// HasIdleUplink and ChargeUplink are those of the live mesh.
	HasIdleUplink(isLocal bool) bool
	ChargeUplink(isLocal bool)
}

// Config is the input of New.
type Config struct {
	// ID is the attendee's, and selects its sample.
	ID       wire.PeerID
	Settings *settings.Settings
	Player   media.Player
	Host     Host
	Sender   *peerlink.Sender
}

// sharedState is what all components of a client share.
type sharedState struct {
	env    node.Environment
	config Config
	now    clock.Instant
	// regionTime is now on the region clock with clockID.
	regionTime time.Duration
	clockID    uint16
	// playoutDelay is that of the last live frame.
	playoutDelay time.Duration
	language     media.Language
	counters     Counters
}

// getLiveTime returns the capture time of what plays live now.
func (shared *sharedState) getLiveTime() time.Duration {
	return shared.regionTime - shared.playoutDelay
}

// Client implements playout.BufferingPlayer. Each component points only to those declared before it.
type Client struct {
	sharedState
	cache    cache
	lease    lease
	links    linkSet
	holder   holder
	fetcher  fetcher
	output   output
	playback playback

	isAvailable, isSharing bool
	// pendingSeek waits for the region clock or the range, and reports whether it is done. It is nil without one.
	pendingSeek func() (isDone bool)
}

// New returns a client that plays live.
func New(env node.Environment, config Config) *Client {
	client := &Client{sharedState: sharedState{env: env, config: config, playoutDelay: config.Settings.Playout.Delay}}
	shared := &client.sharedState
	client.cache = cache{salt: uint64(config.ID), entries: map[rewindwire.PieceID]*cacheEntry{}}
	client.lease, client.links, client.output = lease{sharedState: shared}, linkSet{sharedState: shared}, output{sharedState: shared}
	client.output.buffering, _ = config.Player.(playout.BufferingPlayer)
	client.holder = holder{sharedState: shared, cache: &client.cache, links: &client.links}
	client.fetcher = fetcher{sharedState: shared, cache: &client.cache, lease: &client.lease, links: &client.links}
	client.playback = playback{sharedState: shared, cache: &client.cache, lease: &client.lease, fetcher: &client.fetcher, output: &client.output, rate: 1}
	return client
}

// BeginEvent sets the time of the following calls.
func (client *Client) BeginEvent(now clock.Instant) {
	previousID := client.clockID
	client.now = now
	if client.regionTime, client.clockID = client.config.Host.GetRegionTime(); client.clockID != previousID {
		client.cache.clearEntries()
		client.output.forgetPlayedSlots(previousID != 0)
		client.playback.handleClockChange()
	}
}

// SetAvailable tells whether the meeting is live, and no producer has turned rewinding off.
func (client *Client) SetAvailable(isAvailable bool) {
	if client.isAvailable && !isAvailable {
		client.ReturnToLive()
		client.cache.clearEntries()
		client.lease.known = rewindwire.Range{}
	}
	client.isAvailable = isAvailable
}

// SetSharing tells whether the user lets the attendee upload. Otherwise it keeps only what it is about to play.
func (client *Client) SetSharing(isSharing bool) { client.isSharing = isSharing }

// SetLanguage selects the interpreter that is played beside the speakers.
func (client *Client) SetLanguage(language media.Language) { client.language = language }

// SetSiteCongested tells whether the line into the attendee's site is full. No main video is then fetched over it.
func (client *Client) SetSiteCongested(isCongested bool) {
	client.fetcher.isSiteCongested = isCongested
}

// IsFarBehind reports whether the cell was last told that the attendee has no use for live video.
func (client *Client) IsFarBehind() bool { return client.lease.lastRequest.IsFarBehind }

// GetNextDeadline returns when uploads continue, or clock.Never.
func (client *Client) GetNextDeadline() clock.Instant { return client.holder.getNextDeadline() }

// HandleTick plays what is due, and advances all transfers.
func (client *Client) HandleTick() {
	playback, capacity := &client.playback, 0
	client.applyPendingSeek()
	if playback.isActive {
		playback.advancePosition()
	}
	client.lease.sendRequest(playback.isActive, playback.isFarBehind)
	if playback.isActive && client.lease.isValid() {
		client.fetcher.advanceTransfers(playback.getDemand())
	}
	if client.isSharing {
		capacity = client.config.Settings.Rewind.CacheBytes
	}
	client.holder.noteEviction(client.cache.evictEntries(rewindwire.GetSlot(client.getLiveTime()), capacity, playback.isActive))
	client.holder.sendChunks()
	client.links.closeIdleLinks()
}

// RequestRange asks the cell for Status.HasRange, until it answers.
func (client *Client) RequestRange() { client.lease.isRequested = client.isAvailable }

// SeekTo jumps to position, as soon as the range is known.
func (client *Client) SeekTo(position time.Duration) {
	client.pendingSeek = func() bool {
		if client.lease.isRequested = !client.lease.hasRange(); client.lease.isRequested {
			return false
		}
		client.jumpBy(max(position, 0) - client.lease.known.Origin.GetStart() - client.playback.getTime())
		return true
	}
	client.applyPendingSeek()
}

// SeekBy jumps by offset from the current position, as soon as the attendee has joined.
func (client *Client) SeekBy(offset time.Duration) {
	client.pendingSeek = func() bool {
		client.jumpBy(offset)
		return true
	}
	client.applyPendingSeek()
}

func (client *Client) applyPendingSeek() {
	if client.pendingSeek != nil && client.isAvailable && client.clockID != 0 && !client.lease.isOfOtherClock() && client.pendingSeek() {
		client.pendingSeek = nil
	}
}

// jumpBy returns to live if that is earlier than the target.
func (client *Client) jumpBy(offset time.Duration) {
	if current := client.playback.getTime(); offset < client.getLiveTime()-current {
		client.playback.seekTo(current + max(offset, -2*rewindwire.MaxSlotCount.GetStart()))
	} else {
		client.ReturnToLive()
	}
}

// SetPaused stops or continues playback. A pause of live media starts a rewind. Before the join, it applies with a pending seek.
func (client *Client) SetPaused(isPaused bool) {
	if client.isAvailable && client.clockID != 0 {
		client.playback.setPaused(isPaused)
	} else if seek := client.pendingSeek; seek != nil {
		client.pendingSeek = func() bool {
			client.playback.setPaused(isPaused)
			return seek()
		}
	}
}

// SetRate selects a speed from 1 to MaxRate, and limits any other to that range.
func (client *Client) SetRate(rate float64) {
	if client.playback.isActive {
		client.playback.advancePosition()
	}
	if client.playback.rate = 1; rate > 1 {
		client.playback.rate = min(rate, MaxRate)
	}
}

// ReturnToLive ends a rewind.
func (client *Client) ReturnToLive() {
	if client.pendingSeek = nil; client.playback.isActive {
		client.output.startJump()
		client.playback.stopRewind()
	}
}

// Close ends all links.
func (client *Client) Close() { client.links.closeLinks(func(*Link) bool { return true }) }

// AdjustDelivery turns the payload that the live playout has counted since the last call into what the attendee has played for the first time.
func (client *Client) AdjustDelivery(liveBytes int) int {
	return client.output.adjustDelivery(liveBytes)
}

// NoteServerPacket takes each packet from the attendee's cell, before its messages. sessionTime tells its sessions apart.
func (client *Client) NoteServerPacket(sessionTime clock.Instant, plaintext []byte) {
	if client.playback.isActive {
		client.fetcher.noteServerPacket(sessionTime, wire.NewPacketReader(plaintext).Timestamp)
	}
}

// HandleServerMessage takes the body of a message of wire.RewindType from the attendee's cell.
func (client *Client) HandleServerMessage(body []byte) error {
	parsed, err := rewindwire.Parse(body)
	switch message := parsed.(type) {
	case rewindwire.Range:
		client.handleRange(message)
	case rewindwire.Answer:
		return client.fetcher.handleAnswer(&message)
	case rewindwire.Ticket:
		if client.isSharing && client.isAvailable {
			client.holder.addTicket(&message)
		}
	case rewindwire.Poll:
		client.holder.handlePoll()
	default:
		return client.fetcher.handleTransferMessage(nil, parsed, err)
	}
	return nil
}

func (client *Client) handleRange(message rewindwire.Range) {
	previous := client.lease.known
	switch {
	case !client.lease.acceptRange(message):
	case message.IsOff:
		client.lease.isRequested = false
		client.ReturnToLive()
	case previous.ClockID != 0 && previous.ClockID != message.ClockID && client.playback.isActive:
		client.playback.seekTo(client.playback.time + (previous.Origin - message.Origin).GetStart())
	case previous.Origin != message.Origin:
		client.fetcher.dropSegments(func(*segment) bool { return true })
	default:
		client.fetcher.renewPieces()
	}
}

// AcceptLink returns the owner of the link that the neighbor with key opens, or nil if that has no ticket.
func (client *Client) AcceptLink(key [32]byte) *Link { return client.holder.acceptLink(key) }

// HandleEstablished reports that link can send on established.
func (client *Client) HandleEstablished(link *Link, established peerlink.Session) {
	client.links.establishLink(link, established)
}

// HandleClosed reports a failed dial, or the end of link.
func (client *Client) HandleClosed(link *Link) {
	client.links.closeLinks(func(other *Link) bool { return other == link })
}

// HandlePacket takes a packet from a neighbor, and ends the link if it is malformed.
func (client *Client) HandlePacket(link *Link, plaintext []byte) {
	packet := wire.NewPacketReader(plaintext)
	link.useTime = client.now
	link.delay.AddSample(client.now, packet.Timestamp)
	for _, body, isPresent := packet.ReadMessage(); isPresent && !link.isClosed; _, body, isPresent = packet.ReadMessage() {
		message, err := rewindwire.Parse(body)
		if fetch, isFetch := message.(rewindwire.Fetch); isFetch && !link.isDialed {
			client.holder.handleFetch(link, fetch)
		} else if client.fetcher.handleTransferMessage(link, message, err) != nil {
			client.HandleClosed(link)
		}
	}
}

// PlayFrame implements media.Player for the live playout.
func (client *Client) PlayFrame(_ clock.Instant, played *media.PlayedFrame) {
	client.playoutDelay = played.PlayoutDelay
	captureTime := client.regionTime - client.now.Sub(played.CaptureTime)
	if client.isAvailable && (client.playback.isActive || client.isSharing && client.config.Settings.Rewind.CacheBytes > 0) {
		rewindwire.VisitParts(played.Stream.Kind, &played.Header, played.Channels, func(part rewindwire.Part) {
			kept := frame{stream: played.Stream, firstCounter: played.FirstCounter, isKey: played.Header.IsKey, time: captureTime, bodies: make([][]byte, len(played.Payloads))}
			for index := range kept.bodies {
				kept.bodies[index] = client.config.Host.FindBody(played.Stream, played.FirstCounter+uint32(index))
			}
			if played.Stream.Kind == media.Audio { // It would keep its whole manifest in memory.
				kept.bodies[0] = client.env.RetainBytes(kept.bodies[0])
			}
			client.cache.addLiveFrame(part, kept)
		})
	}
	client.output.playLiveFrame(played, captureTime, client.playback.isActive)
}

// NoteAudioArrival implements media.Player.
func (client *Client) NoteAudioArrival(now clock.Instant, stream media.StreamID, counter uint32) {
	client.config.Player.NoteAudioArrival(now, stream, counter)
}

// SetReducedQuality implements media.Player.
func (client *Client) SetReducedQuality(_ clock.Instant, isReduced bool) {
	if client.output.isLiveReduced = isReduced; !client.playback.isActive {
		client.output.setReduced(isReduced)
	}
}

// GetAudioLead implements playout.BufferingPlayer.
func (client *Client) GetAudioLead() time.Duration { return client.output.getAudioLead() }

// IsForwarding implements playout.ForwardingPlayer.
func (client *Client) IsForwarding() bool {
	forwarder, canForward := client.config.Player.(playout.ForwardingPlayer)
	return canForward && forwarder.IsForwarding()
}

// TakeLoss implements playout.BufferingPlayer.
func (client *Client) TakeLoss(kind media.Kind) bool {
	return client.output.buffering != nil && client.output.buffering.TakeLoss(kind)
}
