package manifest

import "math"

// allowanceSteps is the number of values of an Allowance in a factor of 2.
const allowanceSteps = 8

// Allowance is the egress that a cell can spend on each member on TCP, on a logarithmic scale. Attendees derive from it how often they
// may cause egress that the cell cannot refuse. The zero value is the lowest.
type Allowance uint8

// SteadyAllowance has no limit, and also says that a Ping would tell a member nothing new. Members on TCP then send only samples of
// their reports; see wire.Report.IsSample.
const SteadyAllowance Allowance = math.MaxUint8

// ExhaustedAllowance says that the cell has no budget or no processor time for rescues. In a large audience, only the roots of
// subtrees then request any, and only audio.
const ExhaustedAllowance Allowance = 1

// NewAllowance returns the highest Allowance of at most bytesPerSecond.
func NewAllowance(bytesPerSecond float64) Allowance {
	return Allowance(min(allowanceSteps*math.Log2(max(bytesPerSecond, 1)), math.MaxUint8))
}

// GetRate returns the allowance in bytes per second. It is at least 1.
func (allowance Allowance) GetRate() float64 { return math.Exp2(float64(allowance) / allowanceSteps) }
