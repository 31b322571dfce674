package wire

import (
	"example.com/meshrelay/internal/base/binenc"
)

// CellID locates a cell in its region.
type CellID struct {
	// Server is an index of the region's servers, and Shard an index of that server's cell addresses.
	Server, Shard uint8
}

// Health is how well a server is connected to the others. An attendee moves to its backup if that is healthier.
// Each Status has it, and a cell also sends it as a message when it falls.
type Health uint8

// The degrees of health, from the best.
const (
	// Healthy receives the media and the commands of at least its own region.
	Healthy Health = iota
	// Isolated reaches no other server, and cannot tell whether it is the last one or cut off.
	Isolated
	// Congested has a link that delays or loses packets. It accepts sessions, so that attendees have a backup if only one other server runs.
	Congested
	// CutOff lacks media or commands that other servers have.
	CutOff
)

// AppendTo implements Message.
func (message Health) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(append(buffer, byte(message)), start, HealthType)
}

// ParseHealth decodes the body of a Health.
func ParseHealth(body []byte) (Health, error) {
	reader := binenc.NewReader(body)
	message := readHealth(&reader)
	return message, checkReader("health", &reader)
}

func readHealth(reader *binenc.Reader) Health { return min(Health(reader.ReadUint8()), CutOff) }

// AssignmentBytes is the length of an encoded Assignment.
const AssignmentBytes = 6

// Assignment tells an attendee which cells to use. The attendee echoes it in each Ping, and the cell sends another
// if that one is out of date.
type Assignment struct {
	// Group is the attendee's among GroupCount, which is 0 if the attendee has no assignment.
	Group, GroupCount uint8
	// Backup equals Primary if no other server is available.
	Primary, Backup CellID
}

// IsValid reports whether a server has made the assignment.
func (message Assignment) IsValid() bool { return message.Group < message.GroupCount }

// Encode returns the form that DecodeAssignment reads.
func (message Assignment) Encode() [AssignmentBytes]byte {
	primary, backup := message.Primary, message.Backup
	return [...]byte{message.Group, message.GroupCount, primary.Server, primary.Shard, backup.Server, backup.Shard}
}

// DecodeAssignment inverts Encode. The caller checks that its region has the cells.
func DecodeAssignment(encoded [AssignmentBytes]byte) Assignment {
	return Assignment{Group: encoded[0], GroupCount: encoded[1], Primary: CellID{encoded[2], encoded[3]}, Backup: CellID{encoded[4], encoded[5]}}
}

func appendAssignment(buffer []byte, assignment Assignment) []byte {
	encoded := assignment.Encode()
	return append(buffer, encoded[:]...)
}

func readAssignment(reader *binenc.Reader) Assignment {
	var encoded [AssignmentBytes]byte
	copy(encoded[:], reader.ReadBytes(AssignmentBytes))
	return DecodeAssignment(encoded)
}

// AppendTo implements Message.
func (message Assignment) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(appendAssignment(buffer, message), start, AssignmentType)
}

// ParseAssignment decodes the body of an Assignment.
func ParseAssignment(body []byte) (Assignment, error) {
	reader := binenc.NewReader(body)
	message := readAssignment(&reader)
	return message, checkReader("assignment", &reader)
}
