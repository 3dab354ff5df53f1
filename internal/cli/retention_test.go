package cli

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
)

func TestAnExportNamesAllTheTimeThatItOffersToGiveUp(t *testing.T) {
	first := time.Date(2030, 1, 1, 23, 0, 0, 0, time.UTC)
	said := heldUp(api.NextExport{Missed: &api.MissedDip{First: first, Last: first.Add(36 * time.Second), Homes: 300}}).Error()
	for _, want := range []string{"dips from 2030-01-01T23:00:00Z to 2030-01-01T23:00:37Z", "--abandon-until 2030-01-01T23:00:37Z"} {
		if !strings.Contains(said, want) {
			t.Errorf("%q lacks %q", said, want)
		}
	}
}
