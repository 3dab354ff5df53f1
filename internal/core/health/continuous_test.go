package health

import (
	"strings"
	"testing"

	"prearm/internal/core/measured"
	"prearm/protocol/plan"
)

func TestAGroupThatStraysFromTheLineOrCannotBeScoredIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		score measured.Score
		want  string
	}{
		"within the tolerance": {measured.Score{Seconds: 900, Sold: 1000, Error: 30}, ""},
		"beyond it":            {measured.Score{Seconds: 900, Sold: 1000, Error: 80}, "line_strayed SE3 The group SE3 has strayed from the line of nordic-fcr-n by 8%"},
		"just begun":           {measured.Score{Seconds: 60, Sold: 1000, Error: 500}, ""},
		"mostly gaps":          {measured.Score{Seconds: 900, Gaps: 500, Sold: 1000}, "line_unscored SE3 "},
	} {
		got := ""
		for _, w := range OfLine(plan.FCRN, "SE3", c.score) {
			got += w.Code + " " + w.Subject + " " + w.Message
		}
		if !strings.HasPrefix(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
