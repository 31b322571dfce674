package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/stripe"
)

// Ping asks a cell for a Status.
type Ping struct {
	// SendTime is on the attendee's local clock.
	SendTime clock.Instant
}

// AppendTo implements Message.
func (message Ping) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(appendInstant(buffer, message.SendTime), start, PingType)
}

// ParsePing decodes the body of a Ping.
func ParsePing(body []byte) (Ping, error) {
	reader := binenc.NewReader(body)
	message := Ping{SendTime: readInstant(&reader)}
	return message, checkReader("ping", &reader)
}

// Standing is an attendee's relation to a cell.
type Standing uint8

// The standings.
const (
	// StandbyStanding has a session and may be rescued, but is not tracked.
	StandbyStanding Standing = iota
	// MemberStanding is tracked by the cell.
	MemberStanding
	// DrainingStanding tells the attendee to move to another server.
	DrainingStanding
	// RemovedStanding tells the attendee that a producer has removed it.
	RemovedStanding
)

// Status answers a Ping.
type Status struct {
	// PingTime echoes Ping.SendTime.
	PingTime   clock.Instant
	RegionTime clock.Instant
	ClockID    uint16
	Standing   Standing
	Layout     stripe.Layout
	// HasSpareBudget is true if the cell can send chunks in the place of a relay with a backlog.
	HasSpareBudget bool
}

// AppendTo implements Message.
func (message Status) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = binary.BigEndian.AppendUint16(appendInstant(appendInstant(buffer, message.PingTime), message.RegionTime), message.ClockID)
	buffer = append(buffer, byte(message.Standing), message.Layout.ThumbnailCount, message.Layout.MainCount)
	return finishMessage(binenc.AppendBool(buffer, message.HasSpareBudget), start, StatusType)
}

// ParseStatus decodes the body of a Status.
func ParseStatus(body []byte) (Status, error) {
	reader := binenc.NewReader(body)
	message := Status{
		PingTime: readInstant(&reader), RegionTime: readInstant(&reader), ClockID: reader.ReadUint16(), Standing: Standing(reader.ReadUint8()),
		Layout: stripe.Layout{ThumbnailCount: reader.ReadUint8(), MainCount: reader.ReadUint8()}, HasSpareBudget: reader.ReadBool(),
	}
	if !message.Layout.IsValid() {
		return Status{}, fmt.Errorf("parse status: stripe layout is %+v, expected both counts positive and at most %d stripes", message.Layout, stripe.MaxCount)
	}
	return message, checkReader("status", &reader)
}

// Reachability tells which peers an attendee can exchange packets with.
type Reachability uint8

// The reachabilities, from the best.
const (
	// Open has no NAT.
	Open Reachability = iota
	// Cone has one mapping for all destinations, and pairs with Open and Cone.
	Cone
	// Symmetric has a mapping per destination, and pairs only with Open.
	Symmetric
	// Blocked reaches only servers.
	Blocked
)

// Join asks a cell to track the attendee.
type Join struct {
	// ID differs between an attendee's joins, which makes a repeated Join harmless.
	ID           uint16
	Reachability Reachability
	LocalAddress netip.AddrPort
	PrefixBits   uint8
	// Level and Suppliers describe what the attendee already receives, so that a cell that takes over
	// from a failed one keeps the topology.
	Level     stripe.Level
	Suppliers [stripe.MaxCount]PeerID
}

// AppendTo implements Message.
func (message Join) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = append(binary.BigEndian.AppendUint16(buffer, message.ID), byte(message.Reachability))
	buffer = append(appendAddress(buffer, message.LocalAddress), message.PrefixBits, byte(message.Level))
	for _, supplier := range message.Suppliers {
		buffer = binary.AppendUvarint(buffer, uint64(supplier))
	}
	return finishMessage(buffer, start, JoinType)
}

// ParseJoin decodes the body of a Join.
func ParseJoin(body []byte) (Join, error) {
	reader := binenc.NewReader(body)
	message := Join{
		ID: reader.ReadUint16(), Reachability: min(Reachability(reader.ReadUint8()), Blocked), LocalAddress: readAddress(&reader),
		PrefixBits: reader.ReadUint8(), Level: readLevel(&reader),
	}
	for index := range message.Suppliers {
		message.Suppliers[index] = PeerID(reader.ReadUvarint())
	}
	return message, checkReader("join", &reader)
}

// Report is what a member tells its cell once a second, and when UplinkRate changes.
type Report struct {
	// DeliveredBytes is the payload played on time since the previous Report.
	DeliveredBytes int
	// UplinkRate is the estimated rate of the uplink, and UploadLimit is the most that the user allows.
	// Both are in bytes per second.
	UplinkRate, UploadLimit int
	RoundTrip               time.Duration
	// MaxLevel is the highest level that the attendee's own link sustains.
	MaxLevel stripe.Level
	// ViewVersion is the version of the last View received.
	ViewVersion uint64
	// The chunk counts since the previous Report, for the producer's console.
	AudioDueCount, AudioOnTimeCount, VideoDueCount, VideoOnTimeCount int
}

// AppendTo implements Message.
func (message Report) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = binary.AppendUvarint(append(appendMilliseconds(buffer, message.RoundTrip), byte(message.MaxLevel)), message.ViewVersion)
	for _, count := range [...]int{message.DeliveredBytes, message.UplinkRate, message.UploadLimit, message.AudioDueCount, message.AudioOnTimeCount, message.VideoDueCount, message.VideoOnTimeCount} {
		buffer = appendCount(buffer, count)
	}
	return finishMessage(buffer, start, ReportType)
}

// ParseReport decodes the body of a Report.
func ParseReport(body []byte) (Report, error) {
	reader := binenc.NewReader(body)
	message := Report{
		RoundTrip: readMilliseconds(&reader), MaxLevel: readLevel(&reader), ViewVersion: reader.ReadUvarint(),
		DeliveredBytes: readCount(&reader), UplinkRate: readCount(&reader), UploadLimit: readCount(&reader),
		AudioDueCount: readCount(&reader), AudioOnTimeCount: readCount(&reader), VideoDueCount: readCount(&reader), VideoOnTimeCount: readCount(&reader),
	}
	return message, checkReader("report", &reader)
}

// View carries the meeting state that attendees' pages show, in the encoding of package control.
type View struct {
	Version uint64
	Data    []byte
}

// AppendTo implements Message.
func (message View) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(append(binary.AppendUvarint(buffer, message.Version), message.Data...), start, ViewType)
}

// ParseView decodes the body of a View.
func ParseView(body []byte) (View, error) {
	reader := binenc.NewReader(body)
	message := View{Version: reader.ReadUvarint(), Data: reader.ReadRest()}
	return message, checkReader("view", &reader)
}

func readLevel(reader *binenc.Reader) stripe.Level {
	return min(stripe.Level(reader.ReadUint8()), stripe.FullLevel)
}
