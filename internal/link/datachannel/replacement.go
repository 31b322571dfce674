package datachannel

import (
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// usesSTUNServer accepts nil. A browser sends keepalives to a STUN server for as long as the association lasts.
func (member *association) usesSTUNServer(isSelected func(server netip.AddrPort) bool) bool {
	return member != nil && member.state != closedState && slices.ContainsFunc(member.stunServers, isSelected)
}

// ReplaceAssociations starts to replace each association with a supplier that has gathered candidates at a selected STUN server.
// The link sends on the previous association until the new one is open, so it loses no message.
func (table *Table) ReplaceAssociations(isSelected func(server netip.AddrPort) bool) {
	for _, link := range table.links {
		for _, member := range link.associations {
			if link.isConsumer && member.usesSTUNServer(isSelected) && link.findSpare(member) == nil {
				link.startReplacement(member)
			}
		}
	}
}

// CloseLinks ends each link that has gathered candidates at a selected STUN server.
func (table *Table) CloseLinks(isSelected func(server netip.AddrPort) bool) {
	for _, link := range slices.Clone(table.links) {
		if slices.ContainsFunc(link.associations[:], func(member *association) bool { return member.usesSTUNServer(isSelected) }) {
			table.HandleAssociationClosed(link.associations[0].id)
		}
	}
}

// findSpare returns the successor or the predecessor of current, or nil.
func (link *Link) findSpare(current *association) *association {
	for _, spare := range link.spares {
		if spare.index == current.index {
			return spare
		}
	}
	return nil
}

// startReplacement returns the successor of current, or nil unless that is open.
func (link *Link) startReplacement(current *association) *association {
	if !link.isEstablished || current.state != openState {
		return nil
	}
	successor := link.table.openAssociation(link.isConsumer, link.table.config.Handler.GetSTUNServer())
	successor.link, successor.index, successor.isOddGeneration = link, current.index, !current.isOddGeneration
	successor.deadline, link.spares = link.table.now.Add(DialTimeout), append(link.spares, successor)
	return successor
}

// acceptReplacement returns the association for a Signal of another generation than that of current, or nil. A spare stays listed
// until its deadline even if it fails, so a neighbor can open only one for each association in a DialTimeout.
func (link *Link) acceptReplacement(current *association) *association {
	if spare := link.findSpare(current); spare != nil || link.isConsumer {
		return spare
	}
	return link.startReplacement(current)
}

// finishReplacement continues the sequence numbers on successor. The predecessor receives until the other end has changed too.
func (link *Link) finishReplacement(successor *association) {
	predecessor := link.associations[successor.index]
	successor.nextSequence, successor.deadline, predecessor.deadline = predecessor.nextSequence, clock.Never, link.table.now.Add(DialTimeout)
	link.associations[successor.index], link.spares[slices.Index(link.spares, successor)] = successor, predecessor
}

func (link *Link) superviseReplacements() {
	link.spares = slices.DeleteFunc(link.spares, func(spare *association) bool {
		isExpired := link.table.now >= spare.deadline
		if isExpired {
			link.table.closeAssociation(spare)
		} else if spare.state == signallingState {
			link.table.advanceSignalling(spare)
		}
		return isExpired
	})
}
