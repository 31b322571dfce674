package gateway

import "testing"

func TestViewerIsSilentFromTheThirdCheckWithoutAPacket(t *testing.T) {
	const totals, expected = "1222333334", ".......xx."
	state, actual := ".", ""
	monitor := silenceMonitor{setSilent: func(isSilent bool) { state = map[bool]string{false: ".", true: "x"}[isSilent] }}
	for _, total := range []byte(totals) {
		monitor.addTotal(uint64(total))
		actual += state
	}
	if actual != expected {
		t.Errorf("totals %s give %s, expected %s", totals, actual, expected)
	}
}
