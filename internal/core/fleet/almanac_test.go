package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A chronicler is a group that may sell FCR-N, with its history.
type chronicler struct {
	*group
	history []Filing
}

func newChronicler(t *testing.T) *chronicler {
	c := &chronicler{group: founded(t)}
	c.Config.Envelope.Continuous = plan.FCRN
	return c
}

// file does what the leader would, and passes the state through a snapshot.
func (c *chronicler) file() {
	for c.Almanac.Due() > 0 {
		c.must(Command{Change: &FileAlmanac{}})
		c.history = append(c.history, c.TakeFiling())
	}
	if err := c.Restore(c.Snapshot()); err != nil {
		c.t.Fatalf("%v", err)
	}
}

func (c *chronicler) past(from, to time.Duration) ContinuousPast {
	r := c.BeginAlmanac(AlmanacQuery{contract.Period{From: zero.Add(from), To: zero.Add(to)}, true})
	asked := func(key int64) bool {
		return slices.ContainsFunc(r.Keys(), func(keys [2]int64) bool { return keys[0] <= key && key <= keys[1] })
	}
	for _, f := range c.history {
		if slices.ContainsFunc(f.Keys, asked) && r.Add(f.Deposit) != nil {
			c.t.Fatalf("a page cannot be read")
		}
	}
	return c.EndAlmanac(r)
}

func (c *chronicler) wantFrequency(from, to time.Duration, hz grid) {
	c.t.Helper()
	for i, f := range c.past(from, to).Frequency {
		if since := from + time.Duration(i)*time.Second; f != hz(since) {
			c.t.Fatalf("at %v the frequency is %d, and not %d", since, f, hz(since))
		}
	}
}

// sawing rises or falls by 1 mHz in each quarter of a second, and stays in the normal band.
func sawing(t time.Duration) unit.Millihertz {
	return 49_960 + unit.Millihertz(((t+250*time.Millisecond)%(40*time.Second)-20*time.Second).Abs()/(250*time.Millisecond))
}

func unknown(time.Duration) unit.Millihertz { return 0 }

func TestEachSecondsFrequencyOutlastsTheSamplesAndFollowsTheirCorrections(t *testing.T) {
	const hour = time.Hour
	c := newChronicler(t)
	c.now = zero.Add(10 * hour)
	for post := range slices.Chunk(grid(sawing).record(-250*time.Millisecond, 3*hour+time.Second, 500*time.Millisecond), 601) {
		c.post(post) // no sample is at a whole second, and some seconds lie between two posts
		c.file()
	}
	if len(c.history) < 2 || c.Almanac.Trace.Size() > 3600 || len(c.Meter.Trace) > 2000 || len(c.history[0].Deposit) > 5500 {
		t.Errorf("%d pages are filed, the first of %d bytes, and the state has %d bytes and %d samples", len(c.history), len(c.history[0].Deposit), c.Almanac.Trace.Size(), len(c.Meter.Trace))
	}
	c.wantFrequency(0, 3*hour, sawing)
	c.wantFrequency(3*hour+time.Second, 4*hour, unknown)

	c.post(grid(calm).record(hour, hour+time.Minute, time.Second)) // the first word stands
	c.must(Command{Change: replacing(grid(calm).record(2*hour, 2*hour+time.Minute, time.Second))})
	c.must(Command{Change: &Replace{Span: settlement.Span{From: 1, To: zero.Add(10 * time.Minute)}, Reason: "it was wrong"}})
	c.post(grid(calm).record(5*hour, 5*hour+time.Minute, 5*time.Second)) // too sparse to say what lay between
	for range 2 {
		c.wantFrequency(0, 10*time.Minute, unknown)
		c.wantFrequency(11*time.Minute, 2*hour, sawing)
		c.wantFrequency(2*hour, 2*hour+time.Minute, calm)
		c.wantFrequency(2*hour+time.Minute, 3*hour, sawing)
		c.wantFrequency(5*hour+time.Second, 5*hour+5*time.Second, unknown)
		c.post(grid(calm).record(7*hour, 9*hour, time.Second))
		c.file()
	}
}

func TestAFleetWithNoContinuousProductKeepsNoAlmanac(t *testing.T) {
	g := founded(t)
	if g.post(grid(sawing).record(0, time.Minute, time.Second)); g.Almanac.Trace != nil {
		t.Errorf("it has %v", g.Almanac)
	}
}

func TestAnAlmanacThatIsFullRefusesAnImportButNotTheMeter(t *testing.T) {
	c := newChronicler(t)
	c.Almanac.Trace.Add(grid(calm).record(0, 100*24*time.Hour, 100*24*time.Hour-time.Second))
	c.refuses(Command{Change: &Measure{Samples: grid(stuck).record(-time.Hour, -time.Hour+time.Minute, time.Second), MustAgree: true}}, "try again")
	if c.post(grid(stuck).record(-time.Hour, -time.Hour+time.Minute, time.Second)); len(c.Meter.Events) != 1 || len(c.Almanac.Trace) != 1 {
		t.Errorf("there are %d events, and %d pieces", len(c.Meter.Events), len(c.Almanac.Trace))
	}
}

func TestClocksAreStillDatedOnceTheMeterHasDroppedItsReadingsUnlessThoseWereForged(t *testing.T) {
	c, run := newChronicler(t), timeline.RunID{Boot: 1}
	for since := time.Duration(0); since < 4*time.Hour; since += 10 * time.Minute {
		c.now = zero.Add(since + 10*time.Minute)
		reading := timeline.Millis(since.Milliseconds())
		trip := timeline.Tie{Clock: 7, From: reading, To: reading, Zero: timeline.Range{From: zero - 5, To: zero + 5}}
		c.must(Command{Change: &Measure{Samples: grid(calm).record(since, since+10*time.Minute, time.Second), Run: run, Trips: []timeline.Tie{trip}}})
		c.file()
	}
	want := c.past(time.Hour, 2*time.Hour).Clocks.Ties
	c.Meter.Ties = nil
	if got := c.past(time.Hour, 2*time.Hour).Clocks.Ties; len(want) < 7 || !slices.Equal(got, want) {
		t.Errorf("the ties are %v, and were %v", got, want)
	}
	c.must(Command{Change: &Replace{Span: settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(3 * time.Hour)}, Forged: true, Reason: "the token was stolen"}})
	if slices.ContainsFunc(c.past(time.Hour, 2*time.Hour).Clocks.Ties, func(tie timeline.Tie) bool { return slices.Contains(want, tie) }) {
		t.Error("forged ties are still used")
	}
}

func TestPastSalesAreReadWithThoseToComeAndTheLaterWordOnATimeStands(t *testing.T) {
	c := newChronicler(t)
	sale := func(region string, from, to int, share unit.Watts) contract.ContinuousSale {
		period := contract.Period{From: zero.Add(time.Duration(from) * time.Hour), To: zero.Add(time.Duration(to) * time.Hour)}
		return contract.ContinuousSale{Period: period, Region: region, Product: plan.FCRN, Share: share}
	}
	c.fileContinuous(contract.ContinuousSales{sale("coast", -5000, 300, 7)})
	for hour := range 300 {
		c.fileContinuous(contract.ContinuousSales{sale("north", hour, hour+1, unit.Watts(hour+1))})
		c.file()
	}
	c.Config.Continuous = contract.ContinuousSales{sale("coast", 299, 301, 9)} // the clock was an hour ahead
	for from, want := range map[int]contract.ContinuousSales{
		100: {sale("coast", -5000, 300, 7), sale("north", 100, 101, 101), sale("north", 101, 102, 102)},
		299: {sale("coast", -5000, 299, 7), sale("coast", 299, 301, 9), sale("north", 299, 300, 300)},
	} {
		if got := c.past(time.Duration(from)*time.Hour, time.Duration(from+2)*time.Hour).Sales; !slices.Equal(got, want) || len(c.history) != 1 {
			t.Errorf("in hour %d, with %d pages, the sales are %v", from, len(c.history), got)
		}
	}
}
