package statistics

import (
	"maps"
	"math"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
)

const (
	// A good session has goodSessionPercent of its audio and of its picture on time.
	goodSessionPercent = 99
	// Nothing is owed in an attendee's first 2 s. Its start was late if it then missed lateStartChunks, which last 1 s.
	lateStartChunks = 50
)

// Session is what one person was owed and has missed. A WHEP viewer counts as having played what it was sent in time.
type Session struct {
	AudioOwedChunks           uint64 `json:"audio,omitempty"`
	AudioMissedChunks         uint64 `json:"audio_missed,omitempty"`
	PictureOwedMilliseconds   uint64 `json:"picture,omitempty"`
	PictureMissedMilliseconds uint64 `json:"picture_missed,omitempty"`
	// StartMissedChunks is AudioMissedChunks at the first report with played audio, or so far.
	StartMissedChunks uint64 `json:"start_missed,omitempty"`
}

func newSession(counts owed.Counts) Session {
	missedChunks := counts.AudioOwedChunks - min(counts.AudioOnTimeChunks, counts.AudioOwedChunks)
	return Session{
		AudioOwedChunks: counts.AudioOwedChunks, AudioMissedChunks: missedChunks, StartMissedChunks: missedChunks,
		PictureOwedMilliseconds:   counts.PictureOwedMilliseconds,
		PictureMissedMilliseconds: counts.PictureOwedMilliseconds - min(counts.PictureOnTimeMilliseconds, counts.PictureOwedMilliseconds),
	}
}

// appendSession adds later, which starts after session does.
func (session *Session) appendSession(later Session) {
	if session.AudioMissedChunks == session.AudioOwedChunks {
		session.StartMissedChunks += later.StartMissedChunks
	}
	session.AudioOwedChunks += later.AudioOwedChunks
	session.AudioMissedChunks += later.AudioMissedChunks
	session.PictureOwedMilliseconds += later.PictureOwedMilliseconds
	session.PictureMissedMilliseconds += later.PictureMissedMilliseconds
}

// isGood returns nil if nothing was owed.
func (session *Session) isGood() *bool {
	if *session == (Session{}) {
		return nil
	}
	return new(session.StartMissedChunks < lateStartChunks && 100*session.AudioMissedChunks <= (100-goodSessionPercent)*session.AudioOwedChunks &&
		100*session.PictureMissedMilliseconds <= (100-goodSessionPercent)*session.PictureOwedMilliseconds)
}

// getGoodSessionShare returns nil if nobody was owed anything.
func (people audience) getGoodSessionShare() *float64 {
	goodCount, judgedCount := 0, 0
	for _, record := range people {
		if isGood := record.Session.isGood(); isGood != nil {
			if judgedCount++; *isGood {
				goodCount++
			}
		}
	}
	if judgedCount == 0 {
		return nil
	}
	return new(math.Floor(1e6*float64(goodCount)/float64(judgedCount)) / 1e6)
}

type deviceKey struct {
	subject     string
	firstReport clock.Instant
}

type deviceTotals struct {
	counts owed.Counts
	tick   int64
}

// deviceMeter holds the last totals of each device. One that has stopped reporting keeps them until a cell would have forgotten it.
type deviceMeter map[deviceKey]deviceTotals

// takeGrowth returns what each person's devices have reported since the last sample.
func (meter deviceMeter) takeGrowth(tick int64, devices []cell.Attendee) map[attendeeKey]Session {
	growth := make(map[attendeeKey]Session, len(devices))
	for _, device := range devices {
		if device.Delivery.FirstReport == 0 {
			continue
		}
		key, person := deviceKey{device.Subject, device.Delivery.FirstReport}, attendeeKey{device.Subject, device.Site}
		sum := growth[person]
		sum.appendSession(newSession(device.Delivery.GetGrowthSince(meter[key].counts)))
		growth[person], meter[key] = sum, deviceTotals{device.Delivery.Counts, tick}
	}
	maps.DeleteFunc(meter, func(_ deviceKey, totals deviceTotals) bool { return tick-totals.tick > wire.MaxReceptionSeconds })
	return growth
}
