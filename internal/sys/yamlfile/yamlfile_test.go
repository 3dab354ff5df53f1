package yamlfile

import (
	"testing"
	"time"
)

func TestAMistakeIsPlacedAndPutInTheFilesTerms(t *testing.T) {
	for text, want := range map[string]string{
		"lease: 120":               "[1:8] this should be a duration with its unit, such as 90s or 15m",
		"regions: [{mw: 3MW}]":     "[1:16] this should be a number, with no unit",
		"percent: 20%":             "[1:10] this should be a whole number, with no unit",
		"fixed: maybe":             "[1:8] this should be true or false",
		"password: [a, b]":         "[1:11] this should be a string",
		"regions:\n\t- {mw: 3}":    "[2:1] this is a tab: indent with spaces",
		"password: x\nleese: 120s": `[2:1] unknown field "leese"`,
	} {
		var file struct {
			Lease    time.Duration
			Regions  []struct{ MW float64 }
			Percent  *int
			Fixed    bool
			Password string
		}
		if err := Decode([]byte(text), &file); err == nil || err.Error() != want {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
