package statistics

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"example.com/meshrelay/internal/server/cell"
)

const (
	// subjectHashBytes gives two of 200,000 people one hash in fewer than one meeting of 10,000.
	subjectHashBytes = 6
	// maxSpanGapSeconds is the longest absence that does not end a Span. It covers a late sample.
	maxSpanGapSeconds = 1
)

func hashSubject(subject string) [subjectHashBytes]byte {
	hash := sha256.Sum256([]byte(subject))
	return [subjectHashBytes]byte(hash[:])
}

// People lists those who are present, each as the hash of the subject and one byte of cell.Sharing. The lists of
// several servers can be concatenated, and a person who is on two of them still counts once.
type People []byte

func (people People) appendPerson(subject string, sharing cell.Sharing) People {
	hash := hashSubject(subject)
	return append(append(people, hash[:]...), byte(sharing))
}

// CountBySharing counts each person once, under the lowest cell.Sharing of their devices.
func (people People) CountBySharing() (counts [cell.SharingCount]int) {
	sharingByHash := make(map[[subjectHashBytes]byte]byte, len(people)/(subjectHashBytes+1))
	for ; len(people) > subjectHashBytes; people = people[subjectHashBytes+1:] {
		hash, sharing := [subjectHashBytes]byte(people), min(people[subjectHashBytes], cell.SharingCount-1)
		if other, isKnown := sharingByHash[hash]; !isKnown || sharing < other {
			sharingByHash[hash] = sharing
		}
	}
	for _, sharing := range sharingByHash {
		counts[sharing]++
	}
	return counts
}

// Span is the seconds from its first element up to, and excluding, its second.
type Span [2]int64

// appendSecond adds second, which is not before any in spans.
func appendSecond(spans []Span, second int64) []Span {
	if last := len(spans) - 1; last >= 0 && second <= spans[last][1]+maxSpanGapSeconds {
		spans[last][1] = second + 1
		return spans
	}
	return append(spans, Span{second, second + 1})
}

// mergeSpans sorts spans and joins those that overlap.
func mergeSpans(spans []Span) []Span {
	slices.SortFunc(spans, func(left, right Span) int { return cmp.Compare(left[0], right[0]) })
	merged := spans[:0]
	for _, span := range spans {
		last := len(merged) - 1
		switch {
		case span[1] <= span[0]:
		case last >= 0 && span[0] <= merged[last][1]:
			merged[last][1] = max(merged[last][1], span[1])
		default:
			merged = append(merged, span)
		}
	}
	return merged
}

// audience holds the records of a scope by subject. Their spans are Unix times.
type audience map[string]*AttendeeRecord

func (people audience) addRecord(part *Part, added *AttendeeRecord) {
	record := people[added.Subject]
	if record == nil {
		record = &AttendeeRecord{Subject: added.Subject}
		people[added.Subject] = record
	}
	record.Name, record.PublicIP = cmp.Or(record.Name, added.Name), cmp.Or(record.PublicIP, added.PublicIP)
	record.SupplyingSeconds += added.SupplyingSeconds
	for index, seconds := range added.Seconds {
		record.Seconds[index] += seconds
	}
	if len(record.Spans) > 0 && len(added.Spans) > 0 && part.FirstSecond+added.Spans[0][0] < record.Spans[0][0] {
		later := record.Session
		record.Session = added.Session
		record.Session.appendSession(later)
	} else {
		record.Session.appendSession(added.Session)
	}
	for _, span := range added.Spans {
		record.Spans = append(record.Spans, Span{part.FirstSecond + span[0], part.FirstSecond + span[1]})
	}
	record.Spans = mergeSpans(record.Spans)
}

// occupancy holds the sorted times at which the people of a scope arrived and left.
type occupancy struct{ arrivals, departures []int64 }

func (people audience) getOccupancy() (result occupancy) {
	for _, record := range people {
		for _, span := range record.Spans {
			result.arrivals, result.departures = append(result.arrivals, span[0]), append(result.departures, span[1])
		}
	}
	slices.Sort(result.arrivals)
	slices.Sort(result.departures)
	return result
}

// getPeak returns the most people who were present in one second.
func (times occupancy) getPeak() (peak int) {
	departedCount := 0
	for index, arrival := range times.arrivals {
		for times.departures[departedCount] <= arrival {
			departedCount++
		}
		peak = max(peak, index+1-departedCount)
	}
	return peak
}

// sumSeconds returns the seconds that all people together were present from start up to end.
func (times occupancy) sumSeconds(start, end int64) int64 {
	sumSince := func(sorted []int64) (sum int64) {
		earlierCount, _ := slices.BinarySearch(sorted, start)
		endIndex, _ := slices.BinarySearch(sorted, end)
		for _, second := range sorted[earlierCount:max(endIndex, earlierCount)] {
			sum += end - second
		}
		return sum + int64(earlierCount)*(end-start)
	}
	return sumSince(times.arrivals) - sumSince(times.departures)
}
