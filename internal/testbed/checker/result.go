package checker

import (
	"encoding/json"
	"math"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// Figure is a measured value. It is NaN, and null in JSON, if the run has no data for it.
type Figure float64

func getMissingFigure() Figure { return Figure(math.NaN()) }

// IsMissing reports whether the run has no data for the figure.
func (figure Figure) IsMissing() bool { return math.IsNaN(float64(figure)) }

// MarshalJSON implements json.Marshaler.
func (figure Figure) MarshalJSON() ([]byte, error) {
	if figure.IsMissing() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(figure))
}

// UnmarshalJSON implements json.Unmarshaler.
func (figure *Figure) UnmarshalJSON(data []byte) error {
	*figure = getMissingFigure()
	return json.Unmarshal(data, (*float64)(figure))
}

func getRatio(numerator, denominator int64) Figure {
	if denominator == 0 {
		return getMissingFigure()
	}
	return Figure(numerator) / Figure(denominator)
}

// EgressCauses splits egress_share: each field is bytes over delivered bytes.
type EgressCauses struct {
	Seeds     Figure `json:"seeds"`
	Rescues   Figure `json:"rescues"`
	Leases    Figure `json:"leases"`
	ServerFed Figure `json:"server_fed"`
	Control   Figure `json:"control"`
	// TCP is the part of Control that is handshakes, acknowledgments and retransmissions.
	TCP    Figure `json:"tcp"`
	Rewind Figure `json:"rewind,omitzero"`
}

// WorstAttendee is the attendee with the lowest share of frames on time.
type WorstAttendee struct {
	// Index is an index of the plan's attendees.
	Index  int32  `json:"index"`
	OnTime Figure `json:"on_time"`
}

func (worst *WorstAttendee) addCandidate(index int32, onTime Figure) {
	if worst.OnTime.IsMissing() || onTime < worst.OnTime {
		*worst = WorstAttendee{index, onTime}
	}
}

// Figures describes the measured time of all attendees, of a region or of a class. The package comment
// defines each key.
type Figures struct {
	AttendeeCount             int           `json:"attendee_count"`
	EgressShare               Figure        `json:"egress_share"`
	MaxWindowEgressShare      Figure        `json:"max_window_egress_share"`
	MeshEgressShare           Figure        `json:"mesh_egress_share"`
	AudioOnTime               Figure        `json:"audio_on_time"`
	InterpretationOnTime      Figure        `json:"interpretation_on_time"`
	MainOnTime                Figure        `json:"main_on_time"`
	ThumbnailOnTime           Figure        `json:"thumbnail_on_time"`
	MiddleOnTime              Figure        `json:"middle_on_time"`
	PictureOnTime             Figure        `json:"picture_on_time"`
	QualityChangesPerMinute   Figure        `json:"quality_changes_per_minute"`
	SavedShare                Figure        `json:"saved_share"`
	GoodAudioAttendeeShare    Figure        `json:"good_audio_attendee_share"`
	GoodSessionShare          Figure        `json:"good_session_share"`
	WorstSiteGoodSessionShare Figure        `json:"worst_site_good_session_share"`
	CollateralAudioLoss       Figure        `json:"collateral_audio_loss"`
	AudioArrivalP99           Figure        `json:"audio_arrival_p99_ms"`
	AudioPlayP99              Figure        `json:"audio_play_p99_ms"`
	FirstAudioP99             Figure        `json:"first_audio_p99_ms"`
	FirstVideoP99             Figure        `json:"first_video_p99_ms"`
	UploadPerDelivered        Figure        `json:"upload_per_delivered"`
	UplinkQueueP99            Figure        `json:"uplink_queue_p99_ms"`
	SiteCopies                Figure        `json:"site_copies"`
	EgressByCause             *EgressCauses `json:"egress_by_cause"`
	StaleRequestShare         Figure        `json:"stale_request_share"`
	MaxStarvingCount          Figure        `json:"max_starving_count"`
	MergeP99                  Figure        `json:"merge_p99_ms"`
	MaxServerAttendeeShare    Figure        `json:"max_server_attendee_share"`
	AttendeesPerServerCore    Figure        `json:"attendees_per_server_core"`
	ServerCPUSeconds          Figure        `json:"server_cpu_seconds"`
	ServerMaxResidentBytes    Figure        `json:"server_max_rss_bytes"`
	RewindOnTime              Figure        `json:"rewind_on_time"`
	RewindStartP99            Figure        `json:"rewind_start_p99_ms"`
	RewindServerShare         Figure        `json:"rewind_server_share"`

	// The remaining keys explain the ones above.
	MainLate           Figure        `json:"main_late"`
	MainUndecodable    Figure        `json:"main_undecodable"`
	MainNeverPlayed    Figure        `json:"main_never_played"`
	AudioArrivalMedian Figure        `json:"audio_arrival_p50_ms"`
	LongestAudioGap    int64         `json:"longest_audio_gap_ms"`
	WorstAudio         WorstAttendee `json:"worst_audio_attendee"`
	WorstPicture       WorstAttendee `json:"worst_picture_attendee"`
	EgressBytes        int64         `json:"egress_bytes"`
	DeliveredBytes     int64         `json:"delivered_bytes"`
	AudioSkipCount     int64         `json:"audio_skip_count"`
	ChunkRequestCount  int64         `json:"chunk_request_count"`
	RescueRequestCount int64         `json:"rescue_request_count"`
	RefusalCount       int64         `json:"refusal_count"`
}

// EventResult is how long the meeting took to recover from an event.
type EventResult struct {
	Action          string  `json:"action"`
	AtSeconds       float64 `json:"at_s"`
	RecoverySeconds float64 `json:"recovery_s"`
	// IsUnrecovered is true if the last second of the horizon is bad. RecoverySeconds is then only a lower bound.
	IsUnrecovered bool `json:"unrecovered"`
	// The audio that the worst attendee missed from the event's start to the end of its horizon.
	LongestAudioGap int64 `json:"longest_audio_gap_ms"`
	MaxAudioLoss    int64 `json:"max_audio_loss_ms"`
}

// TimelinePoint describes one second of a region, or of the whole meeting.
type TimelinePoint struct {
	// Second is the start of the second. It counts from the end of the warmup, and is negative before.
	Second          int    `json:"second"`
	Region          string `json:"region"`
	AttendeeCount   int    `json:"attendee_count"`
	EgressShare     Figure `json:"egress_share"`
	AudioOnTime     Figure `json:"audio_on_time"`
	MainOnTime      Figure `json:"main_on_time"`
	ThumbnailOnTime Figure `json:"thumbnail_on_time"`
	PictureOnTime   Figure `json:"picture_on_time"`
	SavedShare      Figure `json:"saved_share"`
	EgressBytes     int64  `json:"egress_bytes"`
	DeliveredBytes  int64  `json:"delivered_bytes"`
	UploadBytes     int64  `json:"upload_bytes"`
	StarvingCount   int64  `json:"starving_count"`
	RefusalCount    int64  `json:"refusal_count"`
	StaleRequests   int64  `json:"stale_request_count"`
	// ControlBytes is the egress without media. It includes TCP's own bytes, the packets outside sessions (STUN, probe replies and
	// session handshakes), and the packets that have a Status and no media.
	ControlBytes     int64 `json:"control_bytes"`
	TCPBytes         int64 `json:"tcp_bytes"`
	SessionlessBytes int64 `json:"sessionless_bytes"`
	StatusBytes      int64 `json:"status_bytes"`
	// PrimaryAudioBytes is the manifests for seeds. In the simulator it omits those for seeds of only the second audio path.
	PrimaryAudioBytes int64 `json:"primary_audio_bytes"`
	// The numbers of frames owed.
	AudioOwedCount     int64 `json:"audio_owed_count"`
	MainOwedCount      int64 `json:"main_owed_count"`
	ThumbnailOwedCount int64 `json:"thumbnail_owed_count"`
	// CollateralAudioLoss is a share of UnstalledAudioOwedCount.
	CollateralAudioLoss     Figure `json:"collateral_audio_loss"`
	UnstalledAudioOwedCount int64  `json:"unstalled_audio_owed_count"`
	// DueCounts is set for a region in the measured time.
	DueCounts DueCounts `json:"due_counts,omitzero"`
}

// DueCounts has, for each stripe.Level, the frames that were owed and due, and those of them that were on time.
type DueCounts [stripe.LevelCount]struct {
	Due    float64 `json:"due"`
	OnTime float64 `json:"on_time"`
}

// RegionClass names the attendees of one access class in one region.
type RegionClass struct {
	Region string `json:"region"`
	Class  string `json:"class"`
}

// Result is the verdict on a run. It can hold NaN, so two results are compared by their JSON.
type Result struct {
	// Violations has the count of each violation, and Examples the earliest of each.
	Violations map[string]int64     `json:"violations"`
	Examples   map[string][]Example `json:"violation_examples"`
	Total      Figures              `json:"total"`
	Regions    map[string]Figures   `json:"regions"`
	Classes    map[string]Figures   `json:"classes"`
	// Languages has the figures of each interpreter's listeners, by the language's tag.
	Languages map[string]Figures `json:"languages,omitempty"`
	// ExportExemptions has the number of saved on-air frames that the export lacks, by the exemption from on_air_not_exported that excuses them.
	ExportExemptions map[string]int64 `json:"export_exemptions,omitempty"`
	// RegionNames and ClassNames have the scenario's order.
	RegionNames []string `json:"region_names"`
	ClassNames  []string `json:"class_names"`
	// ServerFedClasses names the classes whose attendees cannot use UDP.
	ServerFedClasses []string `json:"server_fed_classes"`
	// UnservedClasses are not due even audio. If there is one, the cap is judged only in the regions' windows.
	UnservedClasses []RegionClass `json:"unserved_classes"`
	Events          []EventResult `json:"events"`
	// Timeline is sorted by second and region, and TotalTimeline pools the regions.
	Timeline      []TimelinePoint   `json:"timeline"`
	TotalTimeline []TimelinePoint   `json:"total_timeline"`
	Backbone      []BackboneTraffic `json:"backbone"`
	SpeakerBytes  int64             `json:"speaker_bytes"`
	// UnsavedChunkCounts has, for each speaker, the chunks that it numbered before the end of the measured
	// time and never counted as saved.
	UnsavedChunkCounts []int64 `json:"unsaved_chunk_counts"`
	// AbandonedChunkCounts has those of them that were in an intact spool at a crash, after which the program started again.
	AbandonedChunkCounts []int64 `json:"-"`
	EmulatorLagP99       Figure  `json:"emulator_lag_p99_ms"`
}

// CountViolations returns the sum of all violation counts.
func (result *Result) CountViolations() (total int64) {
	for _, count := range result.Violations {
		total += count
	}
	return total
}
