package framefeed

import "syscall/js"

// SendToPage passes frame to the result of wrapFrameHandler in peer_core.js. captureMilliseconds is on the page's clock.
func (frame *Frame) SendToPage(handler js.Value, captureMilliseconds float64) {
	data := js.Global().Get("Uint8Array").New(len(frame.Data))
	js.CopyBytesToJS(data, frame.Data)
	// Positional arguments take one call into JavaScript, and an object would take one per property.
	handler.Invoke(int(frame.Stream.Kind), int(frame.Stream.Speaker), int(frame.Channel), frame.Header.IsKey,
		frame.IsHidden, frame.SkippedChunkCount, captureMilliseconds, frame.PlayoutDelay.Milliseconds(), data)
}
