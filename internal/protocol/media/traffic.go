package media

// Traffic is what a player has sent over a network.
type Traffic struct {
	// DatagramCount counts the packets on UDP, and StreamPacketCount those on TCP.
	DatagramCount, StreamPacketCount int
	// PacketBytes is the size of those packets without the headers of IP, UDP and TCP. It includes retransmissions.
	PacketBytes int
	// PayloadBytes is the media among them, without retransmissions.
	PayloadBytes int
}

// MeteredPlayer is a player that sends some or all of its frames over a network.
type MeteredPlayer interface {
	Player
	// TakeTraffic returns the traffic since its previous call.
	TakeTraffic() Traffic
}
