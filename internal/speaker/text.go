package speaker

import (
	"maps"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// textTimeout ends text that no server repeats, since it may have been withdrawn. It outlasts the loss of one repetition, which is due every 2 s.
const textTimeout = 5 * time.Second

// textReceiver holds the forwarder's questions and polls. The zero value is empty.
type textReceiver struct {
	// assembler has only the chunks of source, since each server has its own clock.
	assembler livetext.Assembler
	source    *session.Session
	// values is immutable, and replaced by each change.
	values     map[string]string
	expiryTime clock.Instant
}

func (receiver *textReceiver) addText(now clock.Instant, source *session.Session, text speakerwire.Text) {
	if now >= receiver.expiryTime {
		*receiver = textReceiver{}
	}
	if source != receiver.source {
		receiver.assembler, receiver.source = livetext.Assembler{}, source
	}
	receiver.expiryTime = now.Add(textTimeout)
	receiver.assembler.AddText(text.Chunks, text.SendTime, func(item livetext.Item) {
		values := map[string]string{}
		maps.Copy(values, receiver.values)
		if values[item.Key] = item.Value; item.Value == "" {
			delete(values, item.Key)
		}
		receiver.values = values
	})
}

func (receiver *textReceiver) getValues(now clock.Instant) map[string]string {
	if now >= receiver.expiryTime {
		return nil
	}
	return receiver.values
}

// handleText ignores a former forwarder, whose message can have waited out a pause.
func (speaker *Speaker) handleText(now clock.Instant, link *serverLink, body []byte) error {
	text, err := speakerwire.ParseText(body)
	if err == nil && link == speaker.forwarder {
		speaker.text.addText(now, link.session, text)
	}
	return err
}
