package checker

import (
	"time"

	"example.com/meshrelay/internal/suite"
)

type rescueState struct{}

type packetDecoder struct{ shard *Shard }

func newPacketDecoder(shard *Shard) *packetDecoder { return &packetDecoder{shard: shard} }

func (decoder *packetDecoder) decodeSentPacket(time.Duration, Host, Host, int, []byte) {}
func (decoder *packetDecoder) decodeArrivedPacket(Host, Host, []byte)                  {}
func (decoder *packetDecoder) decodeUndeliverablePacket(Host, Host, []byte)            {}

// WrapSuite returns primitives that show the checker the messages that the attendee decrypts.
func (attendee *Attendee) WrapSuite(primitives suite.Suite) suite.Suite { return primitives }
