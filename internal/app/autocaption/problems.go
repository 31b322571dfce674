package autocaption

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
)

// problemLifetime is how long the console names a failure after it last occurred.
const problemLifetime = 30 * time.Second

type problem struct {
	text string
	time time.Time
}

// problemSet has the recent failures, by the part that failed. It is safe for concurrent use.
type problemSet struct {
	logger   *slog.Logger
	mutex    sync.Mutex
	problems map[string]problem
}

// addProblem logs text, a sentence, unless it repeats the current problem of key.
func (set *problemSet) addProblem(key, text string) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.problems == nil {
		set.problems = map[string]problem{}
	}
	if set.problems[key].text != text {
		set.logger.Warn("problem found", "detail", text)
	}
	set.problems[key] = problem{text, time.Now()}
}

func (set *problemSet) removeProblem(key string) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.problems, key)
}

// listProblems returns board.SourceReport.Problems.
func (set *problemSet) listProblems() (texts []string) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	maps.DeleteFunc(set.problems, func(_ string, found problem) bool { return time.Since(found.time) > problemLifetime })
	for _, key := range slices.Sorted(maps.Keys(set.problems)) {
		texts = append(texts, control.TruncateText(set.problems[key].text, board.MaxProblemCharacterCount))
	}
	return texts[:min(len(texts), board.MaxProblemCount)]
}
