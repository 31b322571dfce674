package mesh

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// Interpreters' audio travels inside the manifests. Each link carries the languages that its Demand names: the consumer's own and
// those of its consumers. So a language reaches only the paths to its listeners, and a change needs neither the tracker nor a new link.

// languageSetupTime covers a Demand on each link up to the server, and the way back. A supplier sends the manifests of that time
// again with an added language, and a listener repairs none of them.
const languageSetupTime = 400 * time.Millisecond

// languageState holds the languages that this attendee plays and relays.
type languageState struct {
	// own is played, and was selected at the local time changeTime.
	own        media.Language
	changeTime clock.Instant
	// relayed is the union of the languages of the consumers of manifests.
	relayed media.LanguageSet
}

// getNeeded returns the languages to demand.
func (languages *languageState) getNeeded() media.LanguageSet {
	return languages.own.GetSet() | languages.relayed
}

// SetLanguage selects the interpreter whose audio enters the store beside the speakers'.
func (mesh *Mesh) SetLanguage(language media.Language) {
	if language != mesh.languages.own {
		mesh.languages.own, mesh.languages.changeTime = language, mesh.now
		mesh.suppliers.demandLanguages()
	}
}

// getRequiredLanguages returns the languages without which a manifest that begins at the region time start counts as missing.
func (shared *sharedState) getRequiredLanguages(start clock.Instant) media.LanguageSet {
	if shared.languages.own == media.OriginalLanguage || shared.region.ToLocalTime(start).Sub(shared.languages.changeTime) < languageSetupTime {
		return 0
	}
	return shared.languages.own.GetSet()
}

// getLackingLanguages returns those of languages that have audio in parsed, and that this copy omits.
func getLackingLanguages(parsed *manifest.Manifest, languages media.LanguageSet) media.LanguageSet {
	announced, held := parsed.Interpretation.GetLanguages()
	return announced &^ held & languages
}

// demandLanguages tells the suppliers of manifests of added languages. The next renewal drops the others.
func (suppliers *supplierSet) demandLanguages() {
	needed := suppliers.languages.getNeeded()
	demand := func(supplier *Supplier) {
		if supplier != nil && supplier.isEstablished && supplier.demanded&stripe.Manifests != 0 && needed&^supplier.languages != 0 {
			suppliers.sendDemand(supplier, supplier.demanded)
		}
	}
	if needed != 0 {
		demand(suppliers.server)
		for _, neighbor := range suppliers.neighbors {
			demand(neighbor)
		}
	}
}

func (supervisor *stripeSupervisor) demandLanguages() { supervisor.suppliers.demandLanguages() }

// repeatLanguageDemand answers a standing manifest that lacks a demanded language, since no Offer confirms languages.
func (suppliers *supplierSet) repeatLanguageDemand(from *Supplier, parsed *manifest.Manifest) {
	if getLackingLanguages(parsed, from.languages) != 0 && !from.isClosed && suppliers.now.Sub(from.lastDemand) >= demandRetryInterval {
		suppliers.sendDemand(from, from.demanded)
	}
}

// setLanguages takes the languages of a Demand whose stripes have been granted. isNewGrant is true if that has added the manifests.
func (consumers *consumerSet) setLanguages(consumer *Consumer, languages media.LanguageSet, isNewGrant bool) {
	added := languages &^ consumer.languages
	if languages|consumer.languages == 0 {
		return
	}
	consumer.languages = languages
	consumers.updateRelayedLanguages()
	consumers.upstream.demandLanguages()
	if added == 0 || isNewGrant || consumer.granted&stripe.Manifests == 0 {
		return
	}
	for record := range consumers.store.IterateRecords(consumers.regionNow.Add(-languageSetupTime), clock.Never) {
		if _, held := record.Interpretation.GetLanguages(); held&added != 0 {
			consumers.upload.queueRepair(consumer, record.GetItem(), wire.RequestCause)
		}
	}
}

func (consumers *consumerSet) updateRelayedLanguages() {
	consumers.languages.relayed = 0
	for _, consumer := range consumers.connected {
		if consumer.granted&stripe.Manifests != 0 {
			consumers.languages.relayed |= consumer.languages
		}
	}
}

// forwardLanguages passes on a second copy of a manifest to the consumers of the languages that it adds.
func (consumers *consumerSet) forwardLanguages(record *store.Record, added media.LanguageSet) {
	for _, consumer := range consumers.connected {
		if consumer.granted&stripe.Manifests != 0 && consumer.languages&added != 0 {
			consumers.upload.queueItem(manifestQueue, consumer, record.GetItem(), wire.StandingCause)
		}
	}
}

// getAddedLanguages returns the needed languages that parsed holds, and no stored copy of it.
func (shared *sharedState) getAddedLanguages(parsed *manifest.Manifest) media.LanguageSet {
	_, held := parsed.Interpretation.GetLanguages()
	if held &= shared.languages.getNeeded(); held == 0 {
		return 0
	}
	return held &^ shared.store.GetHeldLanguages(parsed.Signer, parsed.End)
}
