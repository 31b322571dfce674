package settings

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// The values of Mesh.DisabledDefence.
const (
	// StormDefence is the lease that feeds a subtree, the earlier rescue of relays, and their notice to wait.
	StormDefence = "storm"
	// CascadeDefence is the uplink's congestion control, and the replacement of suppliers that deliver late.
	CascadeDefence = "cascade"
	// StaleMapDefence is the expiry of maps, the refusal of absent chunks, and the replacement of silent suppliers.
	StaleMapDefence = "stale-maps"
)

const (
	// maxStripeBitrate is what one data channel carries on a long, lossy path, in bit/s.
	maxStripeBitrate = 320_000
	// Below minMainStripeCount, few uplinks could relay a stripe of a source that exceeds Speaker.Bitrate.
	minMainStripeCount, maxMainStripeCount = 4, 8
)

// Mesh configures how attendees exchange chunks.
type Mesh struct {
	// MainStripeCount and ThumbnailStripeCount are the numbers of stripes of the two classes of video. With a
	// MainStripeCount of 0, Settings.GetMainStripeCount follows Speaker.Bitrate.
	MainStripeCount      int `yaml:"main_stripes"`
	ThumbnailStripeCount int `yaml:"thumbnail_stripes"`
	// LagTarget is the longest predicted time from the server until a supplier has passed a chunk on.
	// A lower value makes the mesh shallower and costs more seeds.
	LagTarget time.Duration `yaml:"lag_target"`
	// RescueMargin is added to the server round trip to give the time left at which a missing chunk is
	// requested from the server.
	RescueMargin time.Duration `yaml:"rescue_margin"`
	// MaxFanOut bounds the neighbors that one attendee supplies with one stripe.
	MaxFanOut int `yaml:"max_fan_out"`
	// DisabledDefence switches one defence off, and is empty otherwise. That gains nothing, so it has no key and no deployment
	// can set it. The simulator does, to show the failure that the defence contains (journal/decisions/defences.md).
	DisabledDefence string `yaml:"-" json:"-"`
}

// Egress configures what servers send to attendees.
type Egress struct {
	// Cap is the largest share of the delivered bytes that servers send. A value above 1 lifts the cap, for
	// benchmarks in which servers feed everybody.
	Cap float64 `yaml:"cap"`
}

func getDefaultMesh() Mesh {
	return Mesh{
		ThumbnailStripeCount: 2,
		LagTarget:            110 * time.Millisecond, RescueMargin: 30 * time.Millisecond, MaxFanOut: 24,
	}
}

// GetMainStripeCount returns the number of stripes into which main video is split.
func (settings *Settings) GetMainStripeCount() int {
	if count := settings.Mesh.MainStripeCount; count > 0 {
		return count
	}
	return min(max((settings.Speaker.Bitrate+maxStripeBitrate-1)/maxStripeBitrate, minMainStripeCount), maxMainStripeCount)
}

// GetStripeLayout returns the stripes of every class. Middle video gets at most those that the others leave.
func (settings *Settings) GetStripeLayout() stripe.Layout {
	layout := stripe.Layout{ThumbnailCount: uint8(settings.Mesh.ThumbnailStripeCount), MainCount: uint8(settings.GetMainStripeCount())}
	layout.MiddleCount = uint8(min((settings.Speaker.GetMiddleBitrate()+maxStripeBitrate-1)/maxStripeBitrate, stripe.MaxCount-layout.GetCount()))
	return layout
}

func getDefaultEgress() Egress { return Egress{Cap: 0.25} }

func (settings *Settings) checkMesh() []error {
	mesh := &settings.Mesh
	return []error{
		checkRange("mesh.main_stripes", mesh.MainStripeCount, 0, maxMainStripeCount),
		checkRange("mesh.thumbnail_stripes", mesh.ThumbnailStripeCount, 1, 5),
		checkRange("mesh.lag_target", mesh.LagTarget, 10*time.Millisecond, 400*time.Millisecond),
		checkRange("mesh.rescue_margin", mesh.RescueMargin, 0, 400*time.Millisecond),
		checkRange("mesh.max_fan_out", mesh.MaxFanOut, 0, 64),
		checkRange("egress.cap", settings.Egress.Cap, 0.01, 100),
	}
}
