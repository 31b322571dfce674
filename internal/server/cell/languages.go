package cell

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// clientLanguages holds the languages that a client is sent with its manifests.
type clientLanguages struct {
	// demanded is from the last wire.Demand for manifests or wire.ManifestRequest, and played from the last wire.Report.
	demanded, played media.LanguageSet
}

// ListenerCounts has the number of present attendees that play each interpreted language. The zero value is empty.
type ListenerCounts map[media.Language]int

// Add adds other to counts.
func (counts *ListenerCounts) Add(other ListenerCounts) {
	for language, count := range other {
		counts.addListeners(language, count)
	}
}

func (counts *ListenerCounts) addListeners(language media.Language, count int) {
	if *counts == nil {
		*counts = ListenerCounts{}
	}
	(*counts)[language] += count
}

// countClient adds a present client. Its report may name any languages, and only the first one counts.
func (counts *ListenerCounts) countClient(languages clientLanguages) {
	for language := range languages.played.IterateLanguages() {
		if language.IsValid() {
			counts.addListeners(language, 1)
		}
		return
	}
}

// languageSelector attaches each client's languages to the manifests, and measures what that costs.
type languageSelector struct {
	buffer []byte
	// copyCount manifests have had attachedBytes since the last call of takeMeanBytes.
	copyCount, attachedBytes int
	// epochs has the last published epoch of each interpreter, whose audio is in no track of the cell's store.
	epochs map[media.SpeakerID]media.Epoch
}

// addManifest notes the epochs of the interpreters in published.
func (selector *languageSelector) addManifest(published *manifest.Manifest) {
	if published.Interpretation == nil {
		return
	}
	if selector.epochs == nil {
		selector.epochs = map[media.SpeakerID]media.Epoch{}
	}
	interpreted := manifest.Manifest{Interpretation: published.Interpretation}
	_ = interpreted.AddLanguageRuns(published.Interpretation.Held) // This server has encoded them.
	for _, run := range interpreted.Runs {
		selector.epochs[run.Stream.Speaker] = run.Stream.Epoch
	}
}

// isPublishedBelow reports whether stream is an interpreter's who was last published with a lower epoch.
func (selector *languageSelector) isPublishedBelow(stream media.StreamID) bool {
	epoch, isPublished := selector.epochs[stream.Speaker]
	return isPublished && epoch < stream.Epoch
}

// selectLanguages returns encoded, which is the manifest of record or an excerpt, with languages. The result is valid until the next call.
func (selector *languageSelector) selectLanguages(record *store.Record, encoded []byte, languages clientLanguages) []byte {
	selected := record.SelectLanguages(&selector.buffer, encoded, languages.demanded|languages.played)
	selector.copyCount, selector.attachedBytes = selector.copyCount+1, selector.attachedBytes+len(selected)-len(encoded)
	return selected
}

// takeMeanBytes returns the mean size of the languages in a copy. With it in the cost of a stripe of manifests, the sum over the
// server's copies is their true cost, although a seed takes more languages than a leaf.
func (selector *languageSelector) takeMeanBytes() int {
	meanBytes := selector.attachedBytes / max(selector.copyCount, 1)
	selector.copyCount, selector.attachedBytes = 0, 0
	return meanBytes
}

// setLanguages takes the languages of a Demand, and sends a relay the recent manifests with the added ones again. A listener may
// have moved below it, whereas a leaf has only changed its language.
func (feeder *feeder) setLanguages(attendee *client, demand *wire.Demand) {
	added := demand.Languages &^ (attendee.languages.demanded | attendee.languages.played)
	attendee.languages.demanded = demand.Languages
	if added == 0 || demand.Height == 0 || attendee.granted&demand.Stripes&stripe.Manifests == 0 || feeder.getUnsentBytes(attendee) >= feeder.getStreamBytes(maxUnsentFrame) {
		return
	}
	for record := range feeder.store.IterateRecords(feeder.region.ToRegionTime(feeder.now).Add(-maxQueueAge), clock.Never) {
		if _, held := record.Interpretation.GetLanguages(); held&added != 0 {
			feeder.rescuer.sendManifest(attendee, record, wire.RequestCause, true)
		}
	}
}
