package bootstrap

import (
	"fmt"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
)

// A home's fallback is fixed for good when it is enrolled, so a cluster file must not be misread in silence.
func TestAClusterFilesNumbersAreTakenAsWrittenOrRefused(t *testing.T) {
	if s, err := parseSpec([]byte(`contract: {fallback_percent: 0.5}`)); err == nil {
		t.Errorf("a fallback of 0.5%% was taken as %d%%", *s.Contract.Fallback)
	}
	if s, err := parseSpec([]byte(`regions: [{name: north, devices: 96000, mw: 072}]`)); err == nil && s.Regions[0].MW != 72 {
		t.Errorf("a share of 072 MW was taken as %v MW", s.Regions[0].MW)
	}
}

// Every replica halts at an entry that it cannot decode, and a shard's first entry has its assignment.
func TestAClusterFileThatIsTakenGivesAnAssignmentThatDecodes(t *testing.T) {
	for _, silence := range []time.Duration{time.Hour, 7 * 24 * time.Hour, 30 * 24 * time.Hour} {
		spec := Spec{Regions: []RegionSpec{{Name: "north", Devices: 10, MW: 0.01}}, Envelope: EnvelopeSpec{Silence: silence}}
		for i := 1; i <= 5; i++ {
			at := fmt.Sprintf("127.0.1.%d:", i)
			spec.Nodes = append(spec.Nodes, topology.Site{Name: fmt.Sprint("n", i), Mesh: at + "1", Gateway: at + "2", API: at + "3"})
		}
		config, err := spec.config("secret", time.Now())
		if err != nil {
			t.Logf("a silence of %v is refused: %v", silence, err)
			continue
		}
		entry := shard.Entry{Assignment: config.Assignment(1)}
		if _, err := shard.DecodeEntry(entry.Append(nil)); err != nil {
			t.Errorf("a silence of %v is taken, and the shard's first entry is then a %v", silence, err)
		}
	}
}
