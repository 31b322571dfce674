package control

import "slices"

// GetMuteCauses reports whether the mutes in effect for the person with subject include one of a producer, and one with Action.IsHandover.
func (snapshot *Snapshot) GetMuteCauses(subject string) (isByProducer, isHandover bool) {
	target := person{subject: subject}
	for _, command := range snapshot.speakerCommands[target] {
		if slices.Contains(snapshot.restrictions[target], Restriction{command.ID, RestrictionMutes}) {
			isByProducer, isHandover = isByProducer || !command.IsHandover, isHandover || command.IsHandover
		}
	}
	return isByProducer, isHandover
}
