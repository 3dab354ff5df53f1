package belief

import (
	"errors"
	"testing"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

const capacity = 10_000 * driver.WattHour

// A feed gives a screen one reading a second.
type feed struct {
	Screen
	now time.Time
}

func newFeed() *feed { return &feed{Screen{Rating: 5000}, time.Unix(1e9, 0)} }

func (f *feed) take(s driver.State, seconds int) (believed driver.State) {
	for range seconds {
		f.now = f.now.Add(time.Second)
		believed, _ = f.Take(f.now, s)
	}
	return believed
}

func (f *feed) celsius(c float64, seconds int) driver.State {
	return f.take(driver.State{Celsius: &c}, seconds)
}

func (f *feed) percent(p unit.Joules, seconds int) (least, most unit.Joules, doubted bool) {
	s := f.take(driver.State{Stored: capacity * p / 100, Capacity: capacity}, seconds)
	return 100 * s.Stored / capacity, 100 * (s.Stored + s.Unsure) / capacity, s.Doubt != ""
}

// Promise 7. These are what a DS18B20, or what reads one, gives when it fails.
func TestAFailedThermometerNeverWarmsATank(t *testing.T) {
	for _, failed := range []float64{85, 127.9, 4095.9, -127, 0} {
		for _, before := range []int{0, 60} {
			f := newFeed()
			f.celsius(40, before)
			for second := range 3600 {
				if s := f.celsius(failed, 1); s.Doubt == "" || s.Celsius != nil && (*s.Celsius > 40 || second >= 10) {
					t.Fatalf("%d s after it came to read %g, believed %+v", second, failed, s)
				}
			}
			if s := f.celsius(41, 1); s.Doubt != "" || *s.Celsius != 41 {
				t.Errorf("once it is mended, believed %+v", s)
			}
		}
	}
}

func TestATankThatCreepsUpTo85IsBelieved(t *testing.T) {
	f := newFeed()
	for tenths := 800; tenths <= 850; tenths++ {
		if s := f.celsius(float64(tenths)/10, 5); s.Doubt != "" {
			t.Fatal(s.Doubt)
		}
	}
}

// Promise 7.
func TestALeapOfTemperatureCountsAtOnceOnlyIfItIsAFall(t *testing.T) {
	f := newFeed()
	f.celsius(60, 5)
	if s := f.celsius(30, 1); *s.Celsius > 30 {
		t.Errorf("after a fall to 30 it believes %g", *s.Celsius)
	}
	f = newFeed()
	f.celsius(40, 5)
	if s := f.celsius(70, 120); *s.Celsius > 40 {
		t.Errorf("two minutes after it stuck at 70 it believes %g", *s.Celsius)
	}
	if s := f.celsius(70.1, 1); *s.Celsius != 70.1 {
		t.Errorf("once it has moved there it believes %g", *s.Celsius)
	}
}

// Promises 1 and 7.
func TestAChargeIsHeldToWhatItCanHaveBecome(t *testing.T) {
	for name, c := range map[string]struct {
		from, to    unit.Joules
		seconds     int
		least, most unit.Joules
	}{
		"blank for a while":     {60, 0, 9, 59, 60},
		"full for a while":      {15, 100, 9, 14, 15},
		"blank for long":        {60, 0, 11, 0, 60},
		"stuck at full":         {15, 100, 180, 9, 100},
		"recalibrated to less":  {60, 52, 1, 52, 60},
		"recalibrated to more":  {15, 40, 1, 14, 40},
		"recalibrated, to full": {92, 100, 30, 91, 100},
	} {
		f := newFeed()
		f.percent(c.from, 5)
		if least, most, doubted := f.percent(c.to, c.seconds); least != c.least || most != c.most || !doubted {
			t.Errorf("%s: it lies from %d%% to %d%%, in doubt: %v", name, least, most, doubted)
		}
		if least, _, doubted := f.percent(c.from, 1); least != c.from || doubted {
			t.Errorf("%s: once it is back it is %d%%, in doubt: %v", name, least, doubted)
		}
	}
}

func TestABatteryThatStartsBlankIsBelievedOnceItIsNot(t *testing.T) {
	f := newFeed()
	f.percent(0, 30)
	if least, _, doubted := f.percent(60, 1); least != 60 || doubted {
		t.Errorf("it is %d%%, in doubt: %v", least, doubted)
	}
}

func TestWhatNoEquipmentCouldGiveIsAFailedRead(t *testing.T) {
	f := newFeed()
	f.percent(60, 1)
	for _, s := range []driver.State{{Draw: 65_535, Capacity: capacity}, {Draw: -32_767, Capacity: capacity}, {}} {
		if believed, err := f.Take(f.now, s); err == nil {
			t.Errorf("believed %+v", believed)
		}
	}
}

func TestOnlyASoundSecondReadingOverrulesTheFirst(t *testing.T) {
	wild := func(x int) bool { return x > 100 }
	for _, c := range []struct {
		first, second, want int
		err                 error
	}{{1, 2, 1, nil}, {900, 2, 2, nil}, {900, 800, 900, nil}, {900, 0, 900, errors.New("no answer")}} {
		if got := Confirm(c.first, wild, func() (int, error) { return c.second, c.err }); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
