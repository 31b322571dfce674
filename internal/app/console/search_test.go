package console

import (
	"fmt"
	"testing"
)

func TestSearchIgnoresAccents(t *testing.T) {
	candidates := []Participant{{Subject: "a@example.com", Name: "Zoë Adams"}, {Subject: "b@example.com", Name: "Zoe Brown"}, {Subject: "c@example.com"}}
	for _, query := range []string{"zoe", "ZOË", "zoe\u0308"} {
		if matches := selectBestMatches(candidates, normalizeQuery(query)); len(matches) != 2 {
			t.Errorf("the matches of %q are %+v, expected both spellings of the name", query, matches)
		}
	}
}

func TestSearchIgnoresWidthAndSpaces(t *testing.T) {
	candidates := []Participant{{Subject: "a@example.com", Name: "山田 太郎"}, {Subject: "b@example.com", Name: "サトウ\u3000ケン"}, {Subject: "E12", Name: "Ann Lee"}}
	for query, expected := range map[string]string{
		"山田\u3000太郎": "a@example.com", "山田太郎": "a@example.com", "ｻﾄｳ ｹﾝ": "b@example.com", "ｂ＠example.com": "b@example.com",
		"Ａｎｎ\u3000Ｌｅｅ": "E12", "ann\u00a0 \u200blee": "E12", "Ｅ１２": "E12",
	} {
		if matches := selectBestMatches(candidates, normalizeQuery(query)); len(matches) != 1 || matches[0].Subject != expected {
			t.Errorf("the matches of %q are %+v, expected only %s", query, matches, expected)
		}
	}
}

// BenchmarkSearch is the work of all servers together for one query.
func BenchmarkSearch(b *testing.B) {
	for _, count := range []int{10, 100_000} {
		var candidates []Participant
		for index := range count {
			candidates = append(candidates, Participant{Subject: fmt.Sprintf("person%d@example.com", index), Name: fmt.Sprint([]string{"Ann Lee ", "Zoë Adams "}[index%2], index)})
		}
		for name, query := range map[string]string{"one": "person7@example.com", "all": "example"} {
			b.Run(fmt.Sprint(count, "/", name), func(b *testing.B) {
				for b.Loop() {
					selectBestMatches(candidates, query)
				}
			})
		}
	}
}
