package yamlfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAMistakeIsPlacedAndPutInTheFilesTerms(t *testing.T) {
	for text, want := range map[string]string{
		"lease: 120":                           "[1:8] this should be a duration with its unit, such as 90s or 15m",
		"regions: [{mw: 3MW}]":                 "[1:16] this should be a number, with no unit",
		"percent: 20%":                         "[1:10] this should be a whole number, with no unit",
		"percent: 0.5":                         "[1:10] this should be a whole number",
		"percent: '0.5'":                       "[1:10] this should be a whole number",
		"regions: [{mw: &a 0.5}]\npercent: *a": "[1:19] this should be a whole number",
		"regions: [{mw: 072}]":                 "[1:16] this would be read as octal: leave out the leading zero",
		"password: 0123":                       "[1:11] this would be read as a number: put it in quotes",
		"fixed: maybe":                         "[1:8] this should be true or false",
		"password: [a, b]":                     "[1:11] this should be a string",
		"regions:\n\t- {mw: 3}":                "[2:1] this is a tab: indent with spaces",
		"password: x\nleese: 120s":             `[2:1] unknown field "leese"`,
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

func TestNumbersThatAreReadAsWrittenAreTaken(t *testing.T) {
	var file struct {
		Percent, Register, Devices int
		MW                         float64
		Name, Password             string
	}
	err := Decode([]byte("{percent: 0, register: 0x46, devices: 96_000, mw: 0.5, name: 12, password: '0123'}"), &file)
	if got := fmt.Sprint(file); err != nil || got != "{0 70 96000 0.5 12 0123}" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestANumberThatIsLeftBlankIsNotTakenForZero(t *testing.T) {
	for _, text := range []string{"shares:\n  north:\n", "shares:\n  north:\n  coast: 1\n", "shares: {north: null}", "shares: {north: ~}"} {
		var file struct{ Shares map[string]float64 }
		if err := Decode([]byte(text), &file); !strings.Contains(fmt.Sprint(err), "has no value") {
			t.Errorf("%q: got %v, %v", text, file, err)
		}
	}
}
