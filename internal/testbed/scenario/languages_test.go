package scenario_test

import (
	"strings"
	"testing"
)

func TestInvalidLanguagesAreRefused(t *testing.T) {
	const spanish = "{name: es, region: india, share: 60%}"
	for text, expected := range map[string]string{
		"languages: [{name: xx, region: india, share: 1%}]":                              `language is "xx"`,
		"languages: [{name: es, region: mars, share: 1%}]":                               `languages[0].region is "mars"`,
		"languages: [" + spanish + ", " + spanish + "]":                                  `languages[1].name`,
		"languages: [" + spanish + ", {name: ja, region: india, share: 60%}]":            `add up to 120%`,
		"events: [{at: 1s, action: change_language, select: {share: 1%}, language: es}]": `events[0].language is "es", expected one of: original`,
	} {
		if _, err := parseDerived(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave error %v, expected one that contains %q", text, err, expected)
		}
	}
}
