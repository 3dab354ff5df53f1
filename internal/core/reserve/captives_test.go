package reserve

import (
	"strings"
	"testing"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/internal/core/shard"
)

func TestHomesThatAreNotBackFromAThiefAreCounted(t *testing.T) {
	for want, each := range map[string]shard.Summary{
		"6 of the homes in north may still hold a stolen node's plan. No share rises into the 0.030 MW":                         {NotBack: 3, Hidden: 15_000},
		"2 of the homes in north have not come back since a node was stolen. They are no longer counted, but a thief on a home": {NotBack: 1},
	} {
		var w health.Warnings
		north := Reading{Summary: each, Region: "north", Heard: true}
		warnOfCaptives(&w, []api.Region{{Name: "north"}, {Name: "coast"}}, []Reading{north, north, {Region: "coast", Heard: true}})
		if len(w) != 1 || w[0].Code != "homes_not_back" || !strings.HasPrefix(w[0].Message, want) {
			t.Errorf("the warnings are %+v, want one that begins %q", w, want)
		}
	}
}
