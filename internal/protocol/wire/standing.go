package wire

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// PausedVideoRate is the Demand.MaxVideoRate at which the supplier holds all video back.
const PausedVideoRate = 1

// Demand is a receiver's standing request for the future chunks of stripes. It replaces the previous
// Demand on the link, renews the lease, and carries congestion feedback.
type Demand struct {
	Stripes stripe.Mask
	// Since is the region time of the oldest manifest whose chunks a newly granted stripe includes.
	Since clock.Instant
	// Height is the number of mesh levels below the receiver on these stripes.
	Height uint8
	// IsSeed is true if the receiver passes on a stripe that is planned on a server.
	IsSeed bool
	// NeedsOffer asks for an Offer even if nothing has changed.
	NeedsOffer bool
	// NeedsMaps asks for availability maps.
	NeedsMaps bool
	// IsSupplierSilent is true if the supplier's keepalives are overdue, while the packets of others arrive.
	IsSupplierSilent bool
	// QueueDelay is the standing one-way delay above the link's minimum.
	QueueDelay time.Duration
	// ReceiveRate is in bytes per second.
	ReceiveRate int
	// MaxVideoRate is the most that the supplier may send of video, in bytes per second, or 0 for no limit.
	MaxVideoRate int
	// Languages are those whose audio the manifests should carry.
	Languages media.LanguageSet
}

// AppendTo implements Message.
func (message Demand) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = appendInstant(binary.BigEndian.AppendUint16(buffer, uint16(message.Stripes)), message.Since)
	buffer = binenc.AppendBool(append(buffer, message.Height), message.IsSeed)
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, message.NeedsOffer), message.NeedsMaps)
	buffer = binenc.AppendBool(buffer, message.IsSupplierSilent)
	buffer = appendCount(appendMilliseconds(buffer, message.QueueDelay), message.ReceiveRate)
	return finishMessage(appendLanguages(appendCount(buffer, message.MaxVideoRate), message.Languages), start, DemandType)
}

// ParseDemand decodes the body of a Demand.
func ParseDemand(body []byte) (Demand, error) {
	reader := binenc.NewReader(body)
	message := Demand{
		Stripes: stripe.Mask(reader.ReadUint16()), Since: readInstant(&reader), Height: reader.ReadUint8(), IsSeed: reader.ReadBool(),
		NeedsOffer: reader.ReadBool(), NeedsMaps: reader.ReadBool(), IsSupplierSilent: reader.ReadBool(),
		QueueDelay: readMilliseconds(&reader), ReceiveRate: readCount(&reader), MaxVideoRate: readCount(&reader), Languages: readLanguages(&reader),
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
	// Inherited is the part of Starving whose cause is further upstream than its own link to its supplier.
	Inherited stripe.Mask
	// HopCount is the number of attendees on the path from the server, the supplier included.
	HopCount uint8
}

// AppendTo implements Message.
func (message Offer) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	for _, mask := range [...]stripe.Mask{message.Granted, message.Shed, message.Starving, message.Inherited} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(mask))
	}
	return finishMessage(append(buffer, message.HopCount), start, OfferType)
}

// ParseOffer decodes the body of an Offer.
func ParseOffer(body []byte) (Offer, error) {
	reader := binenc.NewReader(body)
	message := Offer{
		Granted: stripe.Mask(reader.ReadUint16()), Shed: stripe.Mask(reader.ReadUint16()), Starving: stripe.Mask(reader.ReadUint16()),
		Inherited: stripe.Mask(reader.ReadUint16()), HopCount: reader.ReadUint8(),
	}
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
