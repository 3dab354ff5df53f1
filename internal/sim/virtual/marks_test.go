package virtual

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// A lapse is one way in which a run fell short of a timely recovery.
type lapse struct {
	kind   lapseKind
	region string
	// from and to are in seconds. size is in watts. For a wait it is in seconds, for data in bytes a day, and for pay it is the error.
	from, to, size float64
}

type lapseKind int

const (
	short   lapseKind = iota // a region was further under 97% than the checker allows
	waited                   // a home waited too long in the storm that began at from
	unarmed                  // a region lacked its reserve at a set time
	chatted                  // a home used over 2 MB a day
	unpaid                   // a product was not paid in full
)

// A mark is the lapse that an open bug causes in one test: where, when, and how large at most. All else is demanded as usual,
// so it hides no other failure. It must show under one of orders 1 to 3, since any change to the code redraws what each order means.
type mark struct {
	bug      string
	kind     lapseKind
	regions  []string
	from, to float64
	most     float64
}

func (m *mark) covers(l lapse) bool {
	return l.kind == m.kind && (l.region == "" || slices.Contains(m.regions, l.region)) && m.from <= l.from && l.to <= m.to && l.size <= m.most
}

// markedSchedules are the kept schedules that still fail.
var markedSchedules = map[string]mark{
	"TestBlockSchedules/2874700":    {bug: "V1511", regions: []string{"south"}, from: 81, to: 90, most: 9000},
	"TestBlockSchedules/6200026":    {bug: "V3007", regions: []string{"north"}, from: 55.3, to: 56, most: 26_000},
	"TestEmptyingSchedules/5300015": {bug: "V3010", kind: unarmed, regions: []string{"added"}, from: 98, to: 98, most: 16_000},
	"TestEmptyingSchedules/6200035": {bug: "V3008", regions: []string{"north"}, from: 160, to: 161.5, most: 4000},
	"TestGivenUpSchedules/6200002":  {bug: "K65", regions: []string{"north"}, from: 63, to: 80.5, most: 1700},
	"TestGrowthSchedules/6200035":   {bug: "V3008", regions: []string{"north"}, from: 160, to: 161.5, most: 4000},
	"TestHandOverSchedules/7400013": {bug: "V1603", regions: []string{"south"}, from: 93, to: 100, most: 18_000},
	"TestHarshSchedules/6200025":    {bug: "V3009", regions: []string{"north"}, from: 106, to: 142, most: 2500},
	"TestSellingSchedules/2874750":  {bug: "V1512", kind: waited, from: 63, to: 65, most: 60},
	"TestSiteSchedules/6200003":     {bug: "V1190", regions: []string{"south", "west"}, from: 124, to: 127.5, most: 3000},
	"TestSiteSchedules/9100001":     {bug: "V1190", regions: []string{"south"}, from: 114.6, to: 120, most: 10_000},

	"TestSmallRegionsStayWholeUnderDroopBesideCars/19": {bug: "V3009", regions: []string{"islands"}, from: 0, to: 241, most: 4000},
	"TestStaircasesBesideCars/crowded/1":               {bug: "V3009", regions: []string{"north"}, from: 0, to: 50, most: 500},
	"TestStaircasesBesideCars/harsh/11":                {bug: "V3009", regions: []string{"north"}, from: 0, to: 150, most: 18_500},
	"TestStaircasesBesideCars/harsh/12":                {bug: "V3009", regions: []string{"north"}, from: 118, to: 164, most: 3000},
	"TestStaircasesBesideCars/slow/18":                 {bug: "V3009", regions: []string{"north"}, from: 0, to: 168, most: 23_000},
	"TestStaircasesBesideCars/emptying/4":              {bug: "V3011", regions: []string{"north"}, from: 46, to: 101, most: 20_000},
	"TestStaircasesBesideCars/site/3":                  {bug: "V3011", regions: []string{"west"}, from: 0, to: 28, most: 6500},
}

type placedMark struct {
	mark
	shown atomic.Bool
}

// marks holds those of the running tests, by their names.
var marks sync.Map

// place marks a test, with its subtests. To see the failure itself, set PREARM_KNOWN to the test's name.
func (m mark) place(t *testing.T) {
	if known.InEarnest(t) {
		return
	}
	placed := &placedMark{mark: m}
	marks.Store(t.Name(), placed)
	t.Cleanup(func() {
		marks.Delete(t.Name())
		switch {
		case placed.shown.Load():
			t.Log(shownAsMarked, m.bug)
		case t.Failed() || os.Getenv("PREARM_ORDER") != "1" || depth.Race():
			// Whether a mark is stale is asked once, and of runs that repeat.
		case !showsUnder(t, "2") && !showsUnder(t, "3"):
			t.Errorf("stale mark: bug %s shows under none of orders 1 to 3. If it is mended, remove the mark and the known issue", m.bug)
		}
	})
}

const shownAsMarked = "failed as expected, for the open bug"

// showsUnder plays a marked test again under another order.
func showsUnder(t *testing.T, order string) bool {
	again := known.Again(context.WithoutCancel(t.Context()), t)
	again.Args, again.Env = append(again.Args, "-test.v"), append(again.Environ(), "PREARM_ORDER="+order)
	said, err := again.CombinedOutput()
	if err != nil {
		t.Errorf("under order %s: %v\n%s", order, err, said)
	}
	return bytes.Contains(said, []byte(shownAsMarked))
}

// lapsed fails the test, unless it is marked with just that lapse.
func (o outcome) lapsed(t *testing.T, l lapse, format string, args ...any) {
	t.Helper()
	if isMarked(t, l) {
		t.Log("as marked:", fmt.Sprintf(format, args...))
	} else {
		o.demand(t, false, format, args...)
	}
}

// isMarked reports whether a mark of the test covers a lapse, and then counts that mark as shown.
func isMarked(t *testing.T, l lapse) bool {
	t.Helper()
	for name := t.Name(); name != "."; name = path.Dir(name) {
		found, _ := marks.Load(name)
		switch m, marked := found.(*placedMark); {
		case marked && m.covers(l):
			m.shown.Store(true)
			return true
		case marked:
			t.Logf("exceeded mark: %+v is beyond %+v", l, m.mark)
		}
	}
	return false
}

func TestAMarkCoversOnlyItsOwnLapse(t *testing.T) {
	m := mark{regions: []string{"north"}, from: 10, to: 20, most: 500}
	for l, want := range map[lapse]bool{
		{short, "north", 10, 20, 500}:   true,
		{short, "south", 10, 20, 500}:   false,
		{short, "north", 9.99, 20, 500}: false,
		{short, "north", 10, 20.1, 500}: false,
		{short, "north", 10, 20, 501}:   false,
		{waited, "", 10, 10, 40}:        false,
	} {
		if m.covers(l) != want {
			t.Errorf("%+v: covered is %v", l, !want)
		}
	}
}
