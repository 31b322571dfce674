package stripe

// MeterSeconds is the averaging window. It spans two key frame intervals, so key frames cause no ripple.
const MeterSeconds = 4

// Meter measures the byte rate of each stripe. The zero value is ready for use.
type Meter struct {
	current [MaxCount]int32
	history [MeterSeconds][MaxCount]int32
	seconds int
}

// AddBytes counts byteCount on each stripe in stripes.
func (meter *Meter) AddBytes(stripes Mask, byteCount int) {
	for index := range stripes.IterateIndices() {
		meter.current[index] += int32(byteCount)
	}
}

// CloseSecond ends the current interval. The owner calls it once a second.
func (meter *Meter) CloseSecond() {
	meter.history[meter.seconds%MeterSeconds], meter.current = meter.current, [MaxCount]int32{}
	meter.seconds++
}

// GetRate returns the total mean rate of stripes in bytes per second.
func (meter *Meter) GetRate(stripes Mask) int {
	total := 0
	for index := range stripes.IterateIndices() {
		for second := range meter.history {
			total += int(meter.history[second][index])
		}
	}
	return total / max(1, min(meter.seconds, MeterSeconds))
}
