package textlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/record"
)

// expectationPrefix starts the seal.Region of a seal that AddExpectation wrote. No region has such a name.
const expectationPrefix = "backup/"

// AddExpectation returns the intact records of the log data, and a seal of no region which lists expected. Those of its records that
// no source has then count as missing in an export, also after a restore.
func AddExpectation(data []byte, expected Vector) ([]byte, error) {
	salt, origin := record.Salt(rand.Uint32()), Origin(rand.Uint64())
	extended := fileFormat.AppendHeader(nil, salt)
	_, err := scanFile(data, func(next entry) { extended = fileFormat.AppendRecord(extended, salt, encodeEntry(next)) })
	for index, payload := range encodeSeal(fmt.Sprintf("%s%016x", expectationPrefix, uint64(origin)), 0, expected) {
		extended = fileFormat.AppendRecord(extended, salt, encodeEntry(entry{origin: origin, index: index, payload: payload}))
	}
	return extended, err
}

// LacksExpectedRecords reports whether the file lacks a record that was passed to AddExpectation.
func (summary Summary) LacksExpectedRecords() bool {
	return slices.ContainsFunc(summary.seals, func(next seal) bool {
		return strings.HasPrefix(next.Region, expectationPrefix) && !summary.IncludesVector(next.Held)
	})
}
