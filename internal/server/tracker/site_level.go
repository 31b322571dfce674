package tracker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// A limit that no probe lifts lasts congestionMemory, and each further one twice as long, up to maxSiteLimitDuration.
	maxSiteLimitDuration = 16 * time.Minute
	// siteSettlingTime spans the paced demotions and the next key frame. Falls within it are due to the previous level.
	siteSettlingTime = 8 * time.Second
	// minSiteProbeInterval exceeds the duration of a probe and the interval of the report with its result. A probe that fails
	// overflows the link, so the interval grows to 1/siteProbeAgeDivisor of the limit's age.
	minSiteProbeInterval, siteProbeAgeDivisor = 3 * time.Second, 4
)

// siteLimit is the highest level that the link into a LAN carries, for duration after start.
type siteLimit struct {
	level     stripe.Level
	start     clock.Instant
	duration  time.Duration
	nextProbe clock.Instant
	lastFall  entryFall
}

// entryFall records that the entry with id has fallen to level. It counts until expiry.
type entryFall struct {
	id     wire.PeerID
	level  stripe.Level
	expiry clock.Instant
}

// getSiteLevelLimit returns the highest level that the link into the member's LAN carries. A site with an office relay has no
// limit, since the relay is its only entry and measures that link itself.
func (member *Member) getSiteLevelLimit(now clock.Instant) stripe.Level {
	if !member.hasLANNeighbor() || len(member.site.officeRelays) > 0 || now.Sub(member.site.limit.start) >= member.site.limit.duration {
		return stripe.FullLevel
	}
	return member.site.limit.level
}

// siteLevels keeps all members of a LAN at a level that its link carries. A stripe crosses that link as long as one member
// takes it, so the members' own limits do not relieve it.
type siteLevels struct {
	topology *topology
	capacity *uploadCapacity
	siteLoss *siteLoss
	levels   *levels
	outbox   Outbox
}

// noteFall follows a fall of the member's maxLevel, before its stripes are released. It limits a congested site to the level
// that two successive entries, or a large part of its members, have fallen to. One entry may fall for its own link.
func (sites *siteLevels) noteFall(member *Member) {
	now := sites.topology.now
	if !member.IsSiteCongested(now) || now.Sub(member.site.limit.start) < min(member.site.limit.duration, siteSettlingTime) {
		return
	}
	limit, level := &member.site.limit, sites.getCommonLevel(member.site)
	if member.isVideoEntry() {
		fall := entryFall{id: member.id, level: sites.getUniformLevel(member.maxLevel), expiry: now.Add(congestionMemory)}
		if limit.lastFall.id != fall.id && now < limit.lastFall.expiry {
			level = min(level, max(fall.level, limit.lastFall.level))
		}
		limit.lastFall = fall
	}
	if current := member.getSiteLevelLimit(now); level < current {
		if limit.level, limit.start = level, now; current == stripe.FullLevel {
			limit.duration = min(max(2*limit.duration, congestionMemory), maxSiteLimitDuration)
		}
	}
}

// getUniformLevel returns the limit for a site whose members accept maxLevel. Any member can be given it, and it has a picture.
func (sites *siteLevels) getUniformLevel(maxLevel stripe.Level) stripe.Level {
	return sites.topology.layout.LimitLevel(max(maxLevel, stripe.PictureLevel), stripe.FullLevel)
}

// getCommonLevel returns the lowest level that 1/largeSiteDivisor of the site's members, and at least minOfficeSize, have fallen to.
// Those that wait for video have not tested the link, and do not count.
func (sites *siteLevels) getCommonLevel(own *site) stripe.Level {
	var counts [stripe.LevelCount]int
	videoCount, fallenCount := 0, 0
	for _, member := range own.members {
		if member.level > stripe.AudioLevel || member.maxLevel == stripe.AudioLevel {
			counts[sites.getUniformLevel(member.maxLevel)]++
			videoCount++
		}
	}
	for level := range stripe.FullLevel {
		if fallenCount += counts[level]; largeSiteDivisor*fallenCount >= videoCount && fallenCount >= minOfficeSize {
			return level
		}
	}
	return stripe.FullLevel
}

// isVideoEntry reports whether the member brings a stripe of video to a large part of its site.
func (member *Member) isVideoEntry() bool {
	for index := stripe.Fallback; index < len(member.nodes); index++ {
		if member.nodes[index].isFirstCopy() {
			return true
		}
	}
	return false
}

// handleReport applies its site's limit to member, or lifts the limit if report has a passed probe. Without a limit, probes test for more copies.
func (sites *siteLevels) handleReport(member *Member, report *wire.Report) {
	now := sites.topology.now
	level := member.getSiteLevelLimit(now)
	if level == stripe.FullLevel && member.hasLANNeighbor() {
		sites.probeForCopies(member, report)
	}
	if level == stripe.FullLevel || member.isWaiting {
		return
	}
	if own := member.site; member.nodes[stripe.Base].isEntry() && !sites.siteLoss.isLosingMessages(member) {
		if report.ReachedPeer == wire.ServerSupplier {
			own.limit = siteLimit{level: stripe.FullLevel, start: now, duration: siteSettlingTime}
			return
		}
		if now >= own.limit.nextProbe {
			own.limit.nextProbe = now.Add(max(minSiteProbeInterval, now.Sub(own.limit.start)/siteProbeAgeDivisor))
			sites.outbox.SendDirective(member, wire.Directive{Action: wire.ProbeSiteLinkAction})
		}
	}
	sites.demoteMember(member, level)
}

// demoteMember brings the member's level and exports within level, if the link has room for the directives. It keeps a stripe
// until its children on the LAN have been demoted too, since moving them would cost more directives.
func (sites *siteLevels) demoteMember(member *Member, level stripe.Level) {
	if member.level > level && sites.siteLoss.admitLevelChange(member) {
		member.demotionTime = sites.topology.now
		sites.levels.setLevel(member, level)
	}
	for index := stripe.Fallback; index < len(member.nodes); index++ {
		if !sites.topology.layout.GetLevelStripes(level).Contains(index) {
			sites.pruneBranch(&member.nodes[index])
		}
	}
}

// pruneBranch ends the exports of own and of its ancestors on the LAN, and detaches those that then supply nobody.
func (sites *siteLevels) pruneBranch(own *node) {
	for own.parent != nil {
		parent, isLocal := own.parent, own.isLocal
		if sites.capacity.setQuota(own, 0); own.parent != nil || !isLocal {
			return
		}
		own = parent
	}
}
