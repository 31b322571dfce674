package assignment

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

// partnerTimeout is the silence of another region's coordinator after which that region has none. It spans a change of the coordinator.
const partnerTimeout = 2 * silenceTimeout

// returnDuration is the time that attendees have for the move back to their own region, before their cells here go on standby.
// The groups start it in turn over returnSpread.
const returnDuration, returnSpread = 10 * time.Second, 5 * time.Second

// GuestKeeper is the Keeper of a guest region's cells on a server of its fallback region. It publishes tables in the indices of
// deployment.GetAttendeeRegion: its own after the loss of that region, and otherwise that region's, from stableDuration after
// its return, or at once if it is distant or has most of the attendees.
// A coordinator that is heard here may be unreachable for attendees, so the cells always admit those who come.
type GuestKeeper struct {
	*Keeper
	home         *deployment.Region
	publishTable func(table *Table, isStandby bool)
	// isStandby is true except from the loss of the guest region to the end of the return.
	isStandby bool
	// homeTable is the last table of the guest region's coordinator, which arrived at homeTime.
	homeTable, localTable, publishedTable *Table
	// lossTime is the last tick at which the guest region had no coordinator, or 0.
	homeTime, lossTime clock.Instant
	// peakCount is the most guests since the guest region was last heard, which was reached at peakTime.
	peakCount int
	peakTime  clock.Instant
	// IsDistant is true if media that crosses the link to the guest region twice may miss its deadline. The owner sets it.
	IsDistant bool
}

// NewGuestKeeper returns the keeper for the attendees of home. It calls publishTable instead of config.PublishTable.
func NewGuestKeeper(now clock.Instant, config Config, home *deployment.Region, publishTable func(table *Table, isStandby bool)) *GuestKeeper {
	guest := &GuestKeeper{home: home, publishTable: publishTable, isStandby: true, homeTime: now}
	config.PublishTable = func(table *Table) {
		guest.localTable = table.clone()
		for index := range guest.localTable.Groups {
			group := &guest.localTable.Groups[index]
			group.Primary.Server += deployment.FirstFallbackIndex
			group.Backup.Server += deployment.FirstFallbackIndex
		}
	}
	sendToHome := config.SendToPartner
	config.SendToPartner = func(message []byte) {
		if !guest.isStandby || guest.countAttendees() > 0 {
			sendToHome(message)
		}
	}
	guest.Keeper = NewKeeper(now, config)
	return guest
}

// HandlePartnerAnnouncement takes a message of the guest region's coordinator at index.
func (guest *GuestKeeper) HandlePartnerAnnouncement(now clock.Instant, index int, message []byte) error {
	state, err := parseAnnouncement(message, guest.home, index)
	if err == nil && state.table != nil {
		guest.homeTable, guest.homeTime = state.table, now
		guest.planner.setPartnerTable(now, state)
	}
	return err
}

// IsServing reports whether the guest region has no coordinator, and its cells here are open.
func (guest *GuestKeeper) IsServing() bool {
	return !guest.isStandby && guest.lossTime > guest.homeTime
}

// IsHosting reports whether the table keeps any group of the guest region here. That outlasts IsServing until the return.
func (guest *GuestKeeper) IsHosting() bool {
	return guest.publishedTable != nil && slices.ContainsFunc(guest.publishedTable.Groups, func(group Placement) bool {
		return deployment.IsFallbackServer(group.Primary.Server)
	})
}

// HandleTick is Keeper.HandleTick, and selects the table to publish. With hasAllSpeakers, the guest region has no media that this
// one lacks, so attendees are not told to search for it.
func (guest *GuestKeeper) HandleTick(now clock.Instant, isAvailable, hasAllSpeakers bool) {
	guest.Keeper.HandleTick(now, isAvailable)
	guest.updatePeakCount(now)
	if now.Sub(guest.homeTime) > partnerTimeout {
		guest.lossTime = now
	}
	var table *Table
	returnDelay := stableDuration
	if guest.IsDistant {
		returnDelay = partnerTimeout
	}
	if guest.lossTime != 0 && guest.lossTime < guest.homeTime && guest.planner.partnerAttendeeCount > guest.countAttendees() {
		guest.lossTime = min(guest.lossTime, now.Add(-returnDelay)) // Most attendees are in their own region, so the others cost less there.
	}
	switch sinceLoss := now.Sub(guest.lossTime); {
	case guest.lossTime == 0:
	case sinceLoss < partnerTimeout || guest.localTable == nil:
		table = guest.localTable
	case sinceLoss < returnDelay+returnDuration:
		table = guest.planReturn(sinceLoss - returnDelay)
	}
	if table != nil && guest.lossTime > guest.homeTime && !hasAllSpeakers {
		table = table.clone()
		table.IsHomeUnreachable = true
	}
	isStandby := table == nil
	if isStandby {
		table = guest.homeTable
	}
	if table != nil && (isStandby != guest.isStandby || !table.isEqual(guest.publishedTable)) {
		guest.publishedTable, guest.isStandby = table, isStandby
		guest.publishTable(table, isStandby)
	}
}

// planReturn returns the table at elapsed after the first group's move. Until its own move a group has its next primary as the backup,
// so that the guest region's floor pays for the handshakes in advance.
func (guest *GuestKeeper) planReturn(elapsed time.Duration) *Table {
	if elapsed >= returnSpread {
		return guest.homeTable
	}
	table := guest.localTable.clone()
	for index := range table.Groups {
		home := guest.homeTable.Groups[index%len(guest.homeTable.Groups)]
		if elapsed >= returnSpread*time.Duration(index)/time.Duration(len(table.Groups)) {
			table.Groups[index] = Placement{Primary: home.Primary, Backup: table.Groups[index].Primary}
		} else {
			table.Groups[index].Backup = home.Primary
		}
	}
	return table
}
