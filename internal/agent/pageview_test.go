package agent

import (
	"errors"
	"strings"
	"testing"

	"prearm/protocol/checkin"
)

func TestNoTextBecomesMarkupOnTheOwnersPage(t *testing.T) {
	const text = `"><script>%s`
	v := view{Refusal: errors.New(text)}
	for _, kind := range []checkin.Kind{checkin.Battery, checkin.EVCharger} {
		v.Devices = append(v.Devices, Status{
			Name: text, Kind: kind, Mode: text, Notes: []string{text}, Limits: Limits{Departure: text},
			Continuous: &Continuous{Note: text}, Sharing: &Sharing{Notes: []string{text}},
		})
	}
	for _, path := range []string{"/", "/limits"} {
		page := v.html(path)
		if strings.Contains(page, "<script") || !strings.Contains(page, "&#34;&gt;&lt;script&gt;%s") || !strings.Contains(page, "?device=%22%3E%3Cscript%3E%25s") {
			t.Errorf("%s is\n%s", path, page)
		}
	}
}
