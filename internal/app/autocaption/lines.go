package autocaption

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// maxLineCharacterCount is that of the captioner's page. maxLineBytes shortens the lines of wide scripts, which cost more to send.
	maxLineCharacterCount, maxLineBytes = 70, 120
	// minLineSpacing keeps lines in order, although the delay of each request shifts its start.
	minLineSpacing = 200 * time.Millisecond
)

// splitLines wraps text at spaces, or between characters where it has none. Words that are appended change only the last line.
func splitLines(text string) (lines []string) {
	for rest := strings.Join(strings.Fields(strings.ToValidUTF8(text, "")), " "); rest != ""; {
		endIndex, characterCount := len(rest), 0
		var spaceIndex, boundaryIndex int
		for index, character := range rest {
			if character == ' ' {
				spaceIndex = index
			}
			if !unicode.IsMark(character) {
				boundaryIndex = index
			}
			if characterCount++; characterCount > maxLineCharacterCount || index+utf8.RuneLen(character) > maxLineBytes {
				if endIndex = spaceIndex; endIndex == 0 {
					endIndex = boundaryIndex
				}
				if endIndex == 0 {
					endIndex = index
				}
				break
			}
		}
		lines, rest = append(lines, rest[:endIndex]), strings.TrimPrefix(rest[endIndex:], " ")
	}
	return lines
}

// line is one caption of an utterance.
type line struct {
	startTime clock.Instant
	// text is the latest, and empty once a correction has removed the line. sentText is that of the last request, which had revision.
	text, sentText string
	revision       uint32
	// isSettled is true if no further request for text is needed.
	isSettled bool
}

// reviseLines returns lines with the words of text, which is spoken or its translation. A new line starts at the share of spoken
// that the text before it has, and keeps that start.
func reviseLines(lines []line, spoken utterance, text string) []line {
	texts, offset := splitLines(text), 0
	for index, lineText := range texts {
		if index == len(lines) {
			startTime := spoken.startTime.Add(spoken.endTime.Sub(spoken.startTime) * time.Duration(offset) / time.Duration(len(text)))
			if index > 0 {
				startTime = min(max(startTime, lines[index-1].startTime.Add(minLineSpacing)), spoken.endTime)
			}
			lines = append(lines, line{startTime: startTime})
		}
		offset += len(lineText)
	}
	for index := range lines {
		revised, lineText := &lines[index], ""
		if index < len(texts) {
			lineText = texts[index]
		}
		revised.isSettled = revised.isSettled && revised.sentText == lineText || revised.revision == 0 && lineText == ""
		revised.text = lineText
	}
	return lines
}
