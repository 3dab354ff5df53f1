package contract

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"

	"prearm/protocol/unit"
)

func TestAProductThatMostRegionsSellIsStoredOnce(t *testing.T) {
	s, all := schedule(), make(map[string]Product)
	for i := range 100 {
		region := fmt.Sprint("feeder-", i)
		s.Standing.Shares[region], all[region] = 1, Droop
	}
	all["north"] = NordicFFR
	butCoast := maps.Clone(all)
	all["coast"] = Droop
	s.Blocks = append(s.Blocks, Block{Products: all, Shares: map[string]unit.Watts{"north": 5}}, Block{Products: butCoast})
	s.StoodDown = []string{"coast"}
	text, err := json.Marshal(s)
	if named := strings.Count(string(text), "feeder-"); err != nil || named != 100 {
		t.Errorf("100 regions are named %d times: %v", named, err)
	}
	var read Schedule
	if err := json.Unmarshal(text, &read); err != nil || !reflect.DeepEqual(read, s) {
		t.Errorf("it is read as %+v: %v", read, err)
	}
}

func TestAShortScheduleCannotFillTheMemory(t *testing.T) {
	shares := `"north": 1`
	for i := range 10_000 {
		shares += fmt.Sprintf(`,"%d": 1`, i)
	}
	text := `{"Standing": {"Shares": {` + shares + `}}, "Blocks": [{}` + strings.Repeat(`,{"Product": "droop"}`, MaxBlocks) + `]}`
	if err := json.Unmarshal([]byte(text), new(Schedule)); err == nil {
		t.Error("it was read")
	}
}
