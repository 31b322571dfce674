package media

// Mark says why a chunk is off air. A higher mark has fewer receivers, so two marks combine as their maximum.
type Mark uint8

const (
	// OnAir does not restrict the chunk. The control log still can.
	OnAir Mark = iota
	// NotLive is the mark of an on-stage speaker before and after the programme. Other speakers hear and see it.
	NotLive
	// Backstage reaches only other speakers and producers, as audio and a thumbnail.
	Backstage
	// Muted is the audio of a muted speaker on stage, which nobody hears.
	Muted
	// MarkCount is the number of marks.
	MarkCount = 4
)

// SetBodyMark sets the mark of a chunk body that has none and is not numbered yet.
func SetBodyMark(body []byte, mark Mark) { body[0] |= byte(mark) << markShift }
