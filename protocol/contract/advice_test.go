package contract

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestToFollowARefusalsAdviceEndsInAProduct(t *testing.T) {
	advice := regexp.MustCompile(`a (trigger|release|line) .*use ([\d.]+) Hz`)
	for _, trigger := range []float64{49.99, 49.96, 49.95, 49.9, 49.6, 48.7} {
		for _, release := range []float64{0, 49.5, 49.97, 50.2} {
			d := Definition{Name: "own", Nominal: 50, Side: "low", Trigger: trigger, Full: trigger - 0.1, Release: release, Manner: "follow"}
			_, err := d.Product()
			if trigger > 49.95 && !strings.Contains(fmt.Sprint(err), "too shallow") {
				t.Errorf("a trigger of %v gives %v", trigger, err)
			}
			for changed := map[string]bool{}; err != nil; _, err = d.Product() {
				said := advice.FindStringSubmatch(err.Error())
				if said == nil || changed[said[1]] {
					t.Fatalf("from a trigger of %v and a release of %v, the advice leads to %+v: %v", trigger, release, d, err)
				}
				changed[said[1]] = true
				*map[string]*float64{"trigger": &d.Trigger, "release": &d.Release, "line": &d.Full}[said[1]], _ = strconv.ParseFloat(said[2], 64)
				d.Full = min(d.Full, d.Trigger-0.001)
			}
		}
	}
}
