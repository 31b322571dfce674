package board

import "testing"

func TestOutageOfTheCaptionerDelaysNoCue(t *testing.T) {
	for expected, posts := range map[string][]Caption{
		"[1000-24000 We will not.; 3000-24100 Next.;]": {
			{ID: "1", Text: "We", StartTime: 1000, PostTime: 1500, LastWordMs: 500}, {ID: "1", Text: "We will not.", StartTime: 9000, PostTime: 21_000, LastWordMs: 1500},
			{ID: "2", Text: "Next.", StartTime: 12_000, PostTime: 21_000, LastWordMs: 900}, {ID: "2", Text: "Next.", StartTime: 3000, PostTime: 21_100, LastWordMs: 900},
		},
		"[1000-4500 A film.; 11000-33000 A film. Bo wins.;]": {
			{ID: "1", Text: "A film.", StartTime: 1000, PostTime: 1500, LastWordMs: 500}, {ID: "1", Text: "A film. Bo wins.", StartTime: 1000, PostTime: 30_000, LastWordMs: 10_500},
		},
	} {
		state := newFixture(t)
		for index, post := range posts {
			post.Revision, post.DurationMs = uint32(index+1), 3000
			state.postCaption(post)
		}
		checkUnion(t, expected, describeCues, state)
	}
}
