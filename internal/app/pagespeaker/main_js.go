// Command pagespeaker is the WebAssembly module that runs a speaker in a page's worker. It defines the global function
// startMeshrelaySpeaker, whose interface internal/app/web/assets/speaker_core.js describes.
package main

import (
	"cmp"
	"encoding/json"
	"syscall/js"
	"time"

	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
	"example.com/meshrelay/internal/app/pagespeaker/encoding"
	"example.com/meshrelay/internal/app/pagespeaker/speakerstate"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/browser"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

// core connects one speaker to the page's encoders, decoders and storage.
type core struct {
	host    *browser.Host
	servers *deployment.Deployment
	region  int
	machine *speaker.Speaker
	// schedulers has an element for each kind that the page has encoded.
	schedulers map[media.Kind]*encoding.Scheduler
	// keyFrameRequestTimes has the requests that wait for a picture which is captured after them. An earlier one can be off air.
	keyFrameRequestTimes map[media.Kind]clock.Instant
	audioClock           encoding.AudioClock
	audioQueue           encoding.AudioQueue
	// stepTime is the end of the last step of the clock. A frame that was in an encoder then has no known time, and is dropped.
	stepTime clock.Instant
	silence  encoding.SilenceFilter
	quality  encoding.Quality
}

func main() {
	js.Global().Set("startMeshrelaySpeaker", js.FuncOf(func(_ js.Value, arguments []js.Value) any { return startCore(arguments[0]) }))
	select {}
}

// startCore returns a SpeakerCore or an Error.
func startCore(options js.Value) any {
	config, err := pageconfig.Parse(options.Get("config").String())
	if err != nil {
		return js.Global().Get("Error").New(err.Error())
	}
	servers := &deployment.Deployment{Regions: config.Regions}
	host, frameHandlers := browser.NewHost(servers), options.Get("frameHandlers")
	started := &core{host: host, servers: servers, region: config.Region, schedulers: map[media.Kind]*encoding.Scheduler{}}
	started.keyFrameRequestTimes = map[media.Kind]clock.Instant{}
	env := host.GetEnvironment()
	if directory := options.Get("directory"); directory.Truthy() {
		env.Disk = &browser.Disk{Host: host, Directory: directory}
	}
	var jitterBuffer framefeed.JitterBuffer
	players := make([]media.Player, frameHandlers.Length())
	for index := range players {
		handlerIndex := frameHandlers.Index(index).Int()
		players[index] = &framefeed.Feed{HandleFrame: func(frame framefeed.Frame) {
			frame.SendToPage(handlerIndex, host.Clock.ToPageTime(jitterBuffer.ScheduleFrame(host.Clock.Read(), &frame)))
		}}
	}
	started.machine = speaker.New(host.Clock.Read(), env, speaker.Config{
		Deployment: servers, Region: config.Region, Token: options.Get("token").String(), Settings: config.Settings,
		RequestKeyFrame: started.requestKeyFrame, IgnoresCues: options.Get("ignoresCues").Truthy(),
		Player: players[0], ThumbnailPlayers: players[1:], IsIdle: true, LacksUDP: true, HasEarlierLoss: options.Get("hasEarlierLoss").Truthy(),
	})
	host.HandleClockStep = started.handleClockStep
	host.Start(started.machine)
	return map[string]any{
		"setConfig": started.exportMethod(started.setConfig), "setSourceConnected": started.exportMethod(started.setSourceConnected),
		"selectAction": started.exportMethod(started.selectAction), "publishVideo": started.exportMethod(started.publishVideo),
		"publishAudio": started.exportMethod(started.publishAudio), "getStatus": started.exportMethod(started.getStatus),
		"setMicrophoneOff": started.exportMethod(started.setMicrophoneOff), "publishDueVideo": started.exportMethod(started.publishDueVideo),
		"stopCore": js.FuncOf(func(js.Value, []js.Value) any {
			host.Stop()
			return nil
		}),
	}
}

// exportMethod returns a function that runs method in the machine's context.
func (core *core) exportMethod(method func(now clock.Instant, arguments []js.Value) any) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) (result any) {
		core.host.Call(func(now clock.Instant) { result = method(now, arguments) })
		return result
	})
}

func (core *core) handleClockStep(previousTime, now clock.Instant) {
	core.publishScheduledFrames(previousTime, (*encoding.Scheduler).TakeAllFrames)
	core.machine.HandleClockStep(previousTime, now)
	core.stepTime, core.audioClock, core.audioQueue = now, encoding.AudioClock{}, encoding.AudioQueue{}
}

func (core *core) setConfig(now clock.Instant, arguments []js.Value) any {
	if next, err := pageconfig.Parse(arguments[0].String()); err == nil { // The page repeats the call.
		core.servers.Regions = next.Regions
		core.machine.SetDeployment(now, core.servers)
	}
	return nil
}

func (core *core) setSourceConnected(now clock.Instant, arguments []js.Value) any {
	core.publishScheduledFrames(now, (*encoding.Scheduler).TakeAllFrames)
	core.machine.SetSourceConnected(now, arguments[0].Bool())
	core.audioQueue = encoding.AudioQueue{} // The time without a source is no stall.
	return nil
}

func (core *core) setMicrophoneOff(_ clock.Instant, arguments []js.Value) any {
	var warnings media.Warnings
	if arguments[0].Bool() {
		warnings = media.MicrophoneOff
	}
	core.machine.SetEncoderWarnings(warnings)
	return nil
}

func (core *core) requestKeyFrame(now clock.Instant, kind media.Kind) {
	core.keyFrameRequestTimes[kind] = cmp.Or(core.keyFrameRequestTimes[kind], now)
}

func (core *core) selectAction(now clock.Instant, arguments []js.Value) any {
	kind, bitsPerSecond := media.Kind(arguments[0].Int()), arguments[1].Int()
	if core.schedulers[kind] == nil || core.schedulers[kind].GetBitrate() != bitsPerSecond {
		core.schedulers[kind] = encoding.NewScheduler(now, bitsPerSecond)
	}
	if requestTime := core.keyFrameRequestTimes[kind]; requestTime != 0 && core.host.Clock.FromPageTime(arguments[2].Float()) >= requestTime {
		delete(core.keyFrameRequestTimes, kind)
		core.schedulers[kind].RequestKeyFrame()
	}
	return int(core.schedulers[kind].SelectAction(now))
}

func (core *core) publishVideo(now clock.Instant, arguments []js.Value) any {
	frame := media.Frame{Kind: media.Kind(arguments[2].Int()), Codec: media.H264, IsKey: arguments[3].Bool(), CaptureTime: core.host.Clock.FromPageTime(arguments[1].Float())}
	frame.IsPresenting, frame.IsInterleaved, frame.Payload = arguments[4].Bool(), arguments[5].Bool(), copyBytes(arguments[0])
	setSourceSpan(&frame, core.host.Clock.FromPageTime(arguments[6].Float()))
	core.publishFrames(now, core.schedulers[frame.Kind].ScheduleFrame(now, frame))
	return nil
}

func (core *core) publishDueVideo(now clock.Instant, _ []js.Value) any {
	core.publishScheduledFrames(now, (*encoding.Scheduler).TakeDueFrames)
	return nil
}

func (core *core) publishScheduledFrames(now clock.Instant, takeFrames func(*encoding.Scheduler, clock.Instant) []media.Frame) {
	for _, scheduler := range core.schedulers {
		core.publishFrames(now, takeFrames(scheduler, now))
	}
}

func (core *core) publishFrames(now clock.Instant, frames []media.Frame) {
	for _, frame := range frames {
		if frame.CaptureTime >= core.stepTime {
			_ = core.machine.PublishFrame(now, frame) // The status tells the page why frames are dropped.
		}
	}
}

func (core *core) publishAudio(now clock.Instant, arguments []js.Value) any {
	latestTime, position := core.host.Clock.FromPageTime(arguments[1].Float()), time.Duration(arguments[2].Int())*time.Millisecond
	frame := media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, Level: uint8(arguments[3].Int()), CaptureTime: core.audioClock.GetCaptureTime(position, latestTime)}
	setSourceSpan(&frame, core.audioQueue.GetSourceTime(frame.CaptureTime))
	if core.silence.AdmitPacket(frame.CaptureTime, frame.Level) {
		frame.Payload = copyBytes(arguments[0])
		core.publishFrames(now, []media.Frame{frame})
	}
	return nil
}

// setSourceSpan states that the content of frame stems from any time between earliestTime and its CaptureTime.
func setSourceSpan(frame *media.Frame, earliestTime clock.Instant) {
	if earliestTime < frame.CaptureTime {
		frame.SourceTime, frame.LatestSourceTime = earliestTime, frame.CaptureTime
	}
}

func copyBytes(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

func (core *core) getStatus(now clock.Instant, _ []js.Value) any {
	status := core.machine.GetStatus(now)
	encoded, err := json.Marshal(map[string]any{
		"state":           speakerstate.Describe(now, &status, clock.Never),
		"unwritten_bytes": status.Recording.MaxUnwrittenBytes,
		"can_lose_media":  status.Recording.CanLoseOnAirMedia(),
		"levels":          status.Levels,
		"lacks_server":    status.ConnectedServerCount < core.servers.Regions[core.region].CountServers(),
		"quality_share":   core.quality.UpdateShare(now, status.IsCongested),
	})
	if err != nil {
		panic(err) // control.ParseView has validated the phase.
	}
	return string(encoded)
}
