package checker

import "example.com/meshrelay/internal/protocol/media"

// Waits holds the delays that the attendees and speakers of a summary had, so that a driver can compare its machines.
type Waits struct {
	// LiveAudio and LivePicture run from Go live to the first playout, for attendees who had waited for it.
	LiveAudio, LivePicture Durations
	// JoinAudio runs from the start of each later attendee to its first audio.
	JoinAudio Durations
	// Arrival and Saving run from capture in the measured time to the arrival of audio, and until a chunk is saved.
	Arrival, Saving Durations
	// AudioOwed and AudioOnTime count frames of the measured time.
	AudioOwed, AudioOnTime int64
}

// MeasureWaits reads summary, whose logs are not packed.
func (meeting *Meeting) MeasureWaits(summary *Summary) (waits Waits) {
	goLiveTime, startsWaiting := meeting.config.Plan.GetGoLiveTime()
	for _, record := range summary.Attendees {
		waits.AudioOwed, waits.AudioOnTime = waits.AudioOwed+record.AudioOwed, waits.AudioOnTime+record.AudioOnTime
		switch {
		case !startsWaiting || record.Stay.Start >= goLiveTime:
			waits.JoinAudio.Counts.addStartupDelay(record.Stay.Start, record.FirstAudio, record.Stay.End, startDelay)
		case record.Stay.Start+startDelay <= goLiveTime:
			waits.LiveAudio.Counts.addStartupDelay(goLiveTime, record.FirstAudio, record.Stay.End, startDelay)
			waits.LivePicture.Counts.addStartupDelay(goLiveTime, record.FirstPicture, record.Stay.End, startDelay+meeting.profile.Main.KeyFrameInterval)
		}
	}
	for _, sums := range summary.Groups {
		waits.Arrival.Merge(Durations{sums.Histograms[audioArrivalDelay]})
	}
	for stream, log := range summary.iterateRecordedLogs() {
		meeting.addSaveDelays(&waits.Saving, stream, log)
	}
	return waits
}

// addSaveDelays counts a chunk that was never saved with the time until the end of the run.
func (meeting *Meeting) addSaveDelays(delays *Durations, stream media.StreamID, log *streamLog) {
	for _, frame := range log.Frames {
		captureTime := meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		if !meeting.measured.containsTime(captureTime) {
			continue
		}
		for _, chunk := range log.getChunks(frame) {
			if !chunk.IsSaved {
				chunk.SaveTime = meeting.GetEndTime()
			}
			delays.AddSample(chunk.SaveTime - captureTime)
		}
	}
}
