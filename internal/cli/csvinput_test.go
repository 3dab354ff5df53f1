package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestASpreadsheetsListOfDevicesIsReadOrItsFaultNamed(t *testing.T) {
	const header, right = "name,region,kind,rating_w,public_key", "a SE3 battery 11000;"
	for text, want := range map[string]string{
		"name;region;kind;rating_w;public_key\r\na;SE3;battery;11000,00;KEY\r\n":        right,
		"name\tnote\tregion\tkind\trating_w\tpublic_key\na\t\tSE3\tbattery\t11000\tKEY": right,
		"\ufeff\"Name\",Region,Kind,Rating_W ,Public_Key\na,SE3,Battery,11000,KEY":      right,
		header + ",remarks\na,SE3,battery,11000,KEY,installed":                          right,
		header + "\na ,SE3,battery,11000.0,KEY\n,,,,\n":                                 right,
		header + "\na,SE3,battery,11.000,KEY":                                           "refused:\n:2: rating_w \"11.000\": give whole watts",
		header + ",Name\na,SE3,battery,11000,KEY,b":                                     `:1: column 6, "Name", is repeated: keep one`,
	} {
		var input csvInput
		var got strings.Builder
		err := input.read(strings.NewReader(strings.Replace(text, "KEY", strings.Repeat("3c", 32), 1)), applicantColumns, func(cells []string) error {
			a, err := parseApplicant(cells)
			if err == nil {
				fmt.Fprintf(&got, "%s %s %v %d;", a.Name, a.Region, a.Kind, a.Rating)
			}
			return err
		})
		if err == nil {
			err = input.badLinesError("refused")
		}
		if err != nil {
			got.WriteString(err.Error())
		}
		if got.String() != want {
			t.Errorf("%q: got %q, want %q", text, &got, want)
		}
	}
}

func TestASampleMayHaveADecimalCommaButNeedsAZone(t *testing.T) {
	sample, err := parseSample([]string{"2027-01-05 13:00:02,5+01:00", "49,613"}, time.Time{})
	if err != nil || sample.Hz != 49.613 || !sample.Time.Equal(time.Date(2027, 1, 5, 12, 0, 2, 5e8, time.UTC)) {
		t.Errorf("got %+v, %v", sample, err)
	}
	if _, err := parseSample([]string{"2027-01-05 12:00:02", "50"}, time.Time{}); !strings.Contains(fmt.Sprint(err), "with its zone") {
		t.Errorf("with no zone: %v", err)
	}
}
