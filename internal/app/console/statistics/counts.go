// Package statistics turns the cells' counters into live figures and the report of a meeting.
//
// A Recorder samples one server once a second and adds the differences to a Part, which belongs to
// one run of one server. A restart begins a new Part, and a Part only grows, so the union of all
// Parts, each at its highest Sequence, counts every event once. People are counted from the
// union of their spans of presence, since one person may be on several servers at once. A Store keeps
// Parts on disk, and BuildReport sums them.
package statistics

import (
	"math"

	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/owed"
)

// The indexes of Counts. They are part of the stored format.
const (
	AttendeeSeconds = iota
	// MainMissedMilliseconds is the part of MainOwedMilliseconds without main video.
	MainMissedMilliseconds
	DeliveredBytes
	EgressBytes
	Refusals
	AudioOwedChunks
	AudioOnTimeChunks
	// The picture counts are in milliseconds, and in chunks in a Part from version 1.
	PictureOwed
	PictureOnTime
	MainOwedMilliseconds
	// The WHEP counts are 0 in a Part that was stored without them. Its other counts then include those viewers.
	WHEPAudioOwedChunks
	WHEPAudioSentChunks
	WHEPPictureOwedMilliseconds
	WHEPPictureSentMilliseconds
	countsLength
)

// Counts holds the events of one scope in one interval.
type Counts [countsLength]uint64

// Add adds other to counts.
func (counts *Counts) Add(other Counts) {
	for index := range counts {
		counts[index] += other[index]
	}
}

func convertPlayout(played owed.Counts) Counts {
	return Counts{
		AudioOwedChunks: played.AudioOwedChunks, AudioOnTimeChunks: played.AudioOnTimeChunks,
		PictureOwed: played.PictureOwedMilliseconds, PictureOnTime: played.PictureOnTimeMilliseconds,
		MainOwedMilliseconds: played.PictureOwedMilliseconds, MainMissedMilliseconds: played.PictureOwedMilliseconds - played.MainOnTimeMilliseconds,
	}
}

func convertSent(sent owed.Counts) Counts {
	return Counts{
		WHEPAudioOwedChunks: sent.AudioOwedChunks, WHEPAudioSentChunks: sent.AudioOnTimeChunks,
		WHEPPictureOwedMilliseconds: sent.PictureOwedMilliseconds, WHEPPictureSentMilliseconds: sent.PictureOnTimeMilliseconds,
		MainOwedMilliseconds: sent.PictureOwedMilliseconds, MainMissedMilliseconds: sent.PictureOwedMilliseconds - sent.MainOnTimeMilliseconds,
	}
}

// getGrowthSince returns the growth since previous. A counter below its previous value has not grown.
func (counts *Counts) getGrowthSince(previous Counts) (growth Counts) {
	for index, count := range counts {
		growth[index] = count - min(count, previous[index])
	}
	return growth
}

// Figures are the means of Counts over an interval. A share is nil if its denominator is 0.
type Figures struct {
	AttendeeCount float64 `json:"attendee_count"`
	// The rates are in bits per second. CapRate is 0 for a site, since the cap applies to regions.
	DeliveredRate float64  `json:"delivered_rate"`
	EgressRate    float64  `json:"egress_rate"`
	CapRate       float64  `json:"cap_rate"`
	EgressShare   *float64 `json:"egress_share"`
	AudioOnTime   *float64 `json:"audio_on_time"`
	// VideoOnTime is the share of the owed time with the active speaker's picture, and ReducedShare that without main video.
	VideoOnTime  *float64 `json:"video_on_time"`
	ReducedShare *float64 `json:"reduced_share"`
	// AudioOnTime and VideoOnTime omit WHEP viewers, who do not report what they play. These are the shares that they were sent.
	WHEPAudioSent *float64 `json:"whep_audio_sent"`
	WHEPVideoSent *float64 `json:"whep_video_sent"`
	// RefusalRate is per second.
	RefusalRate float64 `json:"refusal_rate"`
}

// GetFigures returns the means over an interval of seconds.
func (counts *Counts) GetFigures(seconds int64) Figures {
	getRate := func(count uint64) float64 { return math.Round(100*float64(count)/float64(max(seconds, 1))) / 100 }
	getShare := func(numerator, denominator int) *float64 {
		if counts[denominator] == 0 {
			return nil
		}
		return new(math.Floor(1e6*float64(counts[numerator])/float64(counts[denominator])) / 1e6)
	}
	return Figures{
		AttendeeCount: getRate(counts[AttendeeSeconds]), RefusalRate: getRate(counts[Refusals]),
		DeliveredRate: math.Round(getRate(8 * counts[DeliveredBytes])), EgressRate: math.Round(getRate(8 * counts[EgressBytes])),
		EgressShare: getShare(EgressBytes, DeliveredBytes), ReducedShare: getShare(MainMissedMilliseconds, MainOwedMilliseconds),
		AudioOnTime: getShare(AudioOnTimeChunks, AudioOwedChunks), VideoOnTime: getShare(PictureOnTime, PictureOwed),
		WHEPAudioSent: getShare(WHEPAudioSentChunks, WHEPAudioOwedChunks), WHEPVideoSent: getShare(WHEPPictureSentMilliseconds, WHEPPictureOwedMilliseconds),
	}
}

// SumRegions returns the means of the regions together, with the sum of their caps. A region without
// attendees and egress adds no floor.
func SumRegions(capShare float64, seconds int64, regions ...Counts) Figures {
	var total Counts
	capRate := 0.0
	for _, counts := range regions {
		total.Add(counts)
		if figures := counts.GetFigures(seconds); counts != (Counts{}) {
			capRate += 8 * egress.GetCapRate(capShare, figures.DeliveredRate/8, figures.AttendeeCount)
		}
	}
	figures := total.GetFigures(seconds)
	figures.CapRate = math.Round(capRate)
	return figures
}
