package wire

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/stripe"
)

// Demand is a receiver's standing request for the future chunks of stripes. It replaces the previous
// Demand on the link, renews the lease, and carries congestion feedback.
type Demand struct {
	Stripes stripe.Mask
	// Since is the region time of the oldest manifest whose chunks a newly granted stripe includes.
	Since clock.Instant
	// Height is the number of mesh levels below the receiver on these stripes.
	Height uint8
	// NeedsOffer asks for an Offer even if nothing has changed.
	NeedsOffer bool
	// NeedsMaps asks for availability maps.
	NeedsMaps bool
	// QueueDelay is the standing one-way delay above the link's minimum.
	QueueDelay time.Duration
	// ReceiveRate is in bytes per second.
	ReceiveRate int
}

// AppendTo implements Message.
func (message Demand) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = appendInstant(binary.BigEndian.AppendUint16(buffer, uint16(message.Stripes)), message.Since)
	buffer = binenc.AppendBool(binenc.AppendBool(append(buffer, message.Height), message.NeedsOffer), message.NeedsMaps)
	return finishMessage(appendCount(appendMilliseconds(buffer, message.QueueDelay), message.ReceiveRate), start, DemandType)
}

// ParseDemand decodes the body of a Demand.
func ParseDemand(body []byte) (Demand, error) {
	reader := binenc.NewReader(body)
	message := Demand{
		Stripes: stripe.Mask(reader.ReadUint16()), Since: readInstant(&reader), Height: reader.ReadUint8(),
		NeedsOffer: reader.ReadBool(), NeedsMaps: reader.ReadBool(), QueueDelay: readMilliseconds(&reader), ReceiveRate: readCount(&reader),
	}
	return message, checkReader("demand", &reader)
}

// Offer answers a Demand, and keeps a link with granted stripes from falling silent.
type Offer struct {
	Granted stripe.Mask
	// Shed holds the requested stripes that an attendee has no upload for.
	Shed stripe.Mask
	// Starving holds the granted stripes that the supplier is repairing itself.
	Starving stripe.Mask
	// HopCount is the number of attendees on the path from the server, the supplier included.
	HopCount uint8
}

// AppendTo implements Message.
func (message Offer) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	for _, mask := range [...]stripe.Mask{message.Granted, message.Shed, message.Starving} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(mask))
	}
	return finishMessage(append(buffer, message.HopCount), start, OfferType)
}

// ParseOffer decodes the body of an Offer.
func ParseOffer(body []byte) (Offer, error) {
	reader := binenc.NewReader(body)
	message := Offer{Granted: stripe.Mask(reader.ReadUint16()), Shed: stripe.Mask(reader.ReadUint16()), Starving: stripe.Mask(reader.ReadUint16()), HopCount: reader.ReadUint8()}
	return message, checkReader("offer", &reader)
}

// Nack requests the media of Count lost packets, from the session's packet counter FirstCounter on.
type Nack struct {
	FirstCounter uint32
	Count        uint8
}

// AppendTo implements Message.
func (message Nack) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(append(binary.BigEndian.AppendUint32(buffer, message.FirstCounter), message.Count), start, NackType)
}

// ParseNack decodes the body of a Nack.
func ParseNack(body []byte) (Nack, error) {
	reader := binenc.NewReader(body)
	message := Nack{FirstCounter: reader.ReadUint32(), Count: reader.ReadUint8()}
	return message, checkReader("nack", &reader)
}

// Goodbye announces that the sender is leaving or closing the link. Its body is empty.
type Goodbye struct{}

// AppendTo implements Message.
func (Goodbye) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(buffer, start, GoodbyeType)
}
