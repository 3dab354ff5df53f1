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

func TestNoSectionOrValueIsChangedInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"name: a\nowner: {name: b, kwh: 20,5}": "[2:26] a comma splits",
		"owner: {kwh: 20, 5, name: b}":         "a comma splits",
		"owner: {lease: 1,5m}":                 "a comma splits",
		"owner: {name: pass,123}":              "a comma splits",
		"owner: {<<: {kwh: 0,5}}":              "a comma splits",
		"owners: [{devices: 96,000}]":          "a comma splits",
		"shares: {north: 1,5}":                 "a comma splits",
		"kwh: 20,5":                            "[1:6] a comma splits",
		"owner:\n  kwh: 1\n  5: 3":             `[3:3] unknown field "5"`,
		"owner: {kwh: 1, true}":                `unknown field "true"`,
		"kwh: 1\nnull: 2":                      `unknown field "null"`,
		"devices: 240.000":                     "[1:10] this point would be read as a decimal point",
		"devices: 1.000.000":                   "decimal point",
		"shares: {01: 2}":                      "put it in quotes",
		"name: !abc":                           "in quotes",
		"name: !abc def\nkwh: 1":               "read as a tag",
		"name: !abc\nkwh: 1":                   "read as a tag",
		"owner: {name: !!abc x}":               "read as a tag",
		"name: &abc\nkwh: 1":                   "has no value",
		"shares: {null: 1}":                    "[1:10]",
		"name: True":                           "put it in quotes",
		"out:":                                 "has no value",
		"name: #4711":                          "in quotes if it starts with",
		"owner: {name: }":                      "has no value",
		"lease: 15 min":                        `[1:8] "15 min" is not a duration`,
		"from:":                                "has no value",
		"from: 2030-01-09 10:00:00":            "with its zone",
		"\nfrom:\u00a02030-01-09T10:00Z":       "line 2 has a no-break space",
		"from: 2030-01-09":                     "with its zone",
		"from: 2030-02-30T10:00:00Z":           "[1:7] this should be a time",
		"kwh: 1\n---\n~\n---\nkwh: 2":          "would be ignored",
	} {
		var file section
		if err := Decode([]byte(text), &file); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

type section struct {
	Name    string
	KWh     float64
	Devices int
	Out     bool
	Lease   time.Duration
	From    time.Time
	Shares  map[string]float64
	Owner   *section
	Owners  []section
}

func TestATimeWithAZoneIsReadInAnyUsualForm(t *testing.T) {
	for _, text := range []string{"2030-01-09T09:00Z", "2030-01-09 10:00:00+01:00", "'2030-01-09T09:00:00.000Z'", "2030-01-09t04:00-05:00"} {
		var file section
		err := Decode([]byte("owner: {from: "+text+", shares: {1: 2,3: 4}} # sold"), &file)
		if err != nil || !file.Owner.From.Equal(time.Date(2030, 1, 9, 9, 0, 0, 0, time.UTC)) || file.Owner.Shares["3"] != 4 {
			t.Errorf("%s: got %+v, %v", text, file.Owner, err)
		}
	}
}
