package main

import (
	"testing"
	"time"
)

func TestStartTimeKeepsTheDayAndTheHourApart(t *testing.T) {
	expected := time.Date(2030, time.March, 1, 16, 0, 0, 0, time.UTC)
	for _, text := range []string{"2030-03-01 16:00 UTC", "2030-03-1 16:00 utc", " 2030-3-1  16:00:00Z", "2030-03-01T17:00+01:00", "2030-03-1 9:00 -0700"} {
		var actual startTime
		if err := actual.UnmarshalText([]byte(text)); err != nil || !actual.Equal(expected) {
			t.Errorf("%q is %v with the error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"2030-03-116:00", "2030-03-01", "2030-03-01 16:00 CET", "none 16:00"} {
		var actual startTime
		if err := actual.UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q is %v, expected an error", text, actual)
		}
	}
}
