package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func (g *group) addRegionsUpTo(regions int) {
	var x Extension
	for i := len(g.Config.Regions()); i < regions; i++ {
		x.Regions = append(x.Regions, fmt.Sprint("r", i))
	}
	g.must(Command{Change: &x})
}

func (g *group) bookQuarters(blocks int) {
	s := contract.Schedule{Standing: g.Config.Schedule.Standing}
	for i := range blocks {
		from := zero.Add(24*time.Hour + time.Duration(i)*15*time.Minute)
		s.Blocks = append(s.Blocks, contract.Block{From: from, To: from.Add(15 * time.Minute), Shares: map[string]unit.Watts{"north": unit.Watts(2000 + i)}})
	}
	g.must(Command{Change: &Amend{Schedule: s}})
}

// readsBack checks the snapshot, and the config as it is offered to peers and put in a backup.
func (g *group) readsBack() {
	g.t.Helper()
	var restored State
	snapshot := g.Snapshot()
	if err := restored.Restore(snapshot); err != nil || !bytes.Equal(restored.Snapshot(), snapshot) {
		g.t.Fatalf("the snapshot does not read back: %v", err)
	}
	text, err := json.Marshal(g.Config)
	if err == nil {
		err = json.Unmarshal(text, new(Config))
	}
	if err != nil {
		g.t.Fatalf("the config does not read back: %v", err)
	}
}

func TestWhatIsCommittedUpToTheLimitsTogetherIsReadBack(t *testing.T) {
	t.Parallel()
	depth.SkipUnlessLong(t)
	random := rand.New(rand.NewPCG(3500, 0))
	for _, regionsFirst := range []bool{false, true} {
		g := founded(t)
		grow := func(regions, blocks int) {
			steps := [...]func(){func() { g.bookQuarters(blocks) }, func() { g.addRegionsUpTo(regions) }}
			if regionsFirst {
				steps[0], steps[1] = steps[1], steps[0]
			}
			for _, step := range steps {
				step()
				g.readsBack()
			}
		}
		grow(1+random.IntN(contract.MaxRegions), 1+random.IntN(contract.MaxBlocks))
		grow(contract.MaxRegions, contract.MaxBlocks)
		g.refuses(Command{Change: &Extension{Regions: []string{"one-more"}}}, "which is the most")
		g.must(Command{Change: &Arming{Regions: []string{"north"}}})
		g.readsBack()
	}
}

func TestArmingChecksTheRegionsThatItNames(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Arming{Regions: []string{"north"}}})
	for _, armed := range []bool{false, true} {
		g.refuses(Command{Change: &Arming{Regions: []string{"North"}, Armed: armed}}, `unknown region "North"`)
		g.refuses(Command{Change: &Arming{Armed: armed}}, "no region is named")
	}
}

func TestARevisionMustAccountForEveryShard(t *testing.T) {
	g := founded(t)
	r := settlement.Revision{Cuts: settlement.Cuts{{Shard: 1}}, Lacking: []shard.ID{2}}
	g.refuses(Command{Change: &Revise{Revision: r}}, "passed over shards [3]")
}
