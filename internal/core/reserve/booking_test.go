package reserve

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func oClock(hour int64) unit.UTC { return unit.FromTime(time.Unix(3600*hour, 0)) }

func nothingSold() contract.Schedule {
	terms := contract.NewTerms(contract.Static, time.Minute, 15*time.Minute)
	return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": 0, "coast": 0}}}
}

// afterSetting returns the schedule once its standing contract has been shown, edited and set.
func afterSetting(t *testing.T, s contract.Schedule, edit func(*api.Contract)) contract.Schedule {
	c := ContractOf(contract.Schedule{Standing: s.Standing})
	edit(&c)
	s, err := Merge(s, c, []string{"coast", "north"})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A day is a schedule that blocks are set in.
type day struct {
	*testing.T
	contract.Schedule
}

func hours(from, to int64, regions ...string) api.Block {
	b := api.Block{From: oClock(from).Time(), To: oClock(to).Time(), Shares: map[string]unit.Watts{}}
	for _, region := range regions {
		b.Shares[region] = 1000
	}
	return b
}

func (d *day) set(replace bool, blocks ...api.Block) (err error) {
	c := ContractOf(d.Schedule)
	c.Blocks, c.ReplaceBlocks = blocks, replace
	d.Schedule, err = Merge(d.Schedule, c, []string{"coast", "north"})
	return err
}

// sells fails unless a region has a share in just the hours that are marked, from 08:00.
func (d *day) sells(region, want string) {
	d.Helper()
	got := []byte(strings.Repeat("-", len(want)))
	for i := range got {
		if d.At(oClock(8 + int64(i))).Shares[region] > 0 {
			got[i] = '#'
		}
	}
	if string(got) != want {
		d.Errorf("%s sells %s, want %s", region, got, want)
	}
}

// cutDay has north's sale from 08:00 to 14:00 in three pieces, and another of the same size straight after it.
func cutDay(t *testing.T) *day {
	d := &day{t, nothingSold()}
	if err := errors.Join(d.set(false, hours(8, 14, "north"), hours(14, 15, "north")), d.set(false, hours(10, 11, "coast"))); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestABlockIsShortenedThoughAnotherRegionsHasCutItInPieces(t *testing.T) {
	for name, before := range map[string]func(*day) error{
		"at once":                    func(*day) error { return nil },
		"once shown and set":         func(d *day) error { return d.set(false, ContractOf(d.Schedule).Blocks...) },
		"once shown and overwritten": func(d *day) error { return d.set(true, ContractOf(d.Schedule).Blocks...) },
		"once lengthened":            func(d *day) error { return d.set(true, hours(8, 12, "north")) },
		"once its first piece has gone": func(d *day) error {
			d.Blocks = d.Blocks[1:]
			return nil
		},
		"once stored": func(d *day) error {
			text, _ := json.Marshal(d.Schedule)
			return json.Unmarshal(text, &d.Schedule)
		},
		"once booked as a row": func(d *day) (err error) {
			d.Schedule, err = d.WithResults([]contract.Result{{From: oClock(8), To: oClock(14), Region: "north", Share: 5}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := cutDay(t)
			if err := errors.Join(before(d), d.set(true, hours(8, 9, "north"))); err != nil {
				t.Fatal(err)
			}
			d.sells("north", "#-----#-")
			d.sells("coast", "--#-----")
		})
	}
}

func TestAFirstPieceIsReplacedOnlyWithTheOthers(t *testing.T) {
	d := cutDay(t)
	if err := d.set(true, hours(8, 10, "north")); err == nil {
		t.Error("it was guessed whether the rest is to stay")
	}
	if err := d.set(true, hours(8, 10, "north"), hours(10, 11, "coast"), hours(11, 14, "north")); err != nil {
		t.Fatal(err)
	}
	d.sells("north", "##-####-")
	d.sells("coast", "--#-----")
}

func TestALostAuctionTakesOnlyFromItsOwnProduct(t *testing.T) {
	row := func(p contract.Product, share unit.Watts) contract.Result {
		return contract.Result{From: oClock(8), To: oClock(9), Region: "north", Product: &p, Share: share}
	}
	for name, c := range map[string]struct {
		rows []contract.Result
		want unit.Watts
	}{
		"the earlier product":   {[]contract.Result{row(contract.Static, 0)}, 1000},
		"that, after a mistake": {[]contract.Result{row(contract.Static, 5), row(contract.Static, 0)}, 1000},
		"the later product":     {[]contract.Result{row(contract.Droop, 0)}, 0},
		"both":                  {[]contract.Result{row(contract.Droop, 0), row(contract.Static, 0)}, 0},
	} {
		for _, withBlocks := range []bool{false, true} {
			var err error
			s := nothingSold()
			for _, r := range c.rows {
				if s, err = s.WithResults([]contract.Result{r}); err != nil {
					t.Fatal(err)
				}
			}
			s = afterSetting(t, s, func(next *api.Contract) {
				if next.Product, next.Shares = contract.Droop, (map[string]unit.Watts{"north": 1000, "coast": 0}); withBlocks {
					next.Blocks, next.ReplaceBlocks = ContractOf(s).Blocks, true
				}
			})
			if sale := s.At(oClock(8)).SaleOf("north"); sale != (contract.Sale{Product: contract.Droop, Share: c.want}) {
				t.Errorf("having lost %s, north sells %v in that hour; blocks set again: %v", name, sale, withBlocks)
			}
			if share, shown := ContractOf(s).Blocks[0].Shares["north"]; share != 0 || shown != (c.want == 0) {
				t.Errorf("having lost %s, north is shown a share of 0: %v", name, shown)
			}
		}
	}
}

// mostlyDroop returns a schedule whose one block gives droop to every region but the first.
func mostlyDroop() contract.Schedule {
	s, products := nothingSold(), map[string]contract.Product{"coast": contract.NordicFFR}
	for _, region := range []string{"east", "hill", "north", "south", "west"} {
		s.Standing.Shares[region], products[region] = 0, contract.Droop
	}
	s.Blocks = []contract.Block{{From: oClock(8), To: oClock(9), Products: products}}
	return s
}

func TestABlockIsShownWithTheProductThatMostRegionsSell(t *testing.T) {
	if b := ContractOf(mostlyDroop()).Blocks[0]; *b.Product != contract.Droop || len(b.Products) != 1 || b.Products["coast"] != contract.NordicFFR {
		t.Errorf("it has %v, and lists %v", b.Product, b.Products)
	}
}

func TestABlockIsShownAsBrieflyOnceARegionIsAdded(t *testing.T) {
	s := mostlyDroop()
	s.Standing.Shares["new"] = 0
	if listed := len(ContractOf(s).Blocks[0].Products); listed > 2 {
		t.Errorf("it lists %d regions", listed)
	}
	edited := ContractOf(s)
	edited.Products = map[string]contract.Product{"new": contract.NordicFFR}
	next, err := Merge(s, edited, slices.Collect(maps.Keys(s.Standing.Shares)))
	if err != nil || !next.Blocks[0].Equal(s.Blocks[0]) {
		t.Errorf("once it is set again, the block is %+v: %v", next.Blocks[0], err)
	}
}
