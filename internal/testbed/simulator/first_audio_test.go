package simulator_test

import "testing"

func TestPageHearsAudioBeforeItsFirstLinkOpens(t *testing.T) {
	t.Parallel()
	result, _ := simulateAndCountLogs(t, parsePageScenario(t, `duration: 4s
events:
  - {at: 0s, action: join, region: east, count: 20, over: 1s}`))
	// The session and the join take five round trips of about 60 ms, and a data channel eight more.
	if delay := result.Total.FirstAudioP99; delay <= 0 || delay > 600 {
		t.Errorf("first audio takes %v ms, expected at most 600", delay)
	}
}
