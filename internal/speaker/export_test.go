package speaker

// GetAirState exposes getAirState to the tests.
var GetAirState = (*Speaker).getAirState
