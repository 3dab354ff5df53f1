package agent

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/device"
	"prearm/internal/agent/emulated"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A sunnyHome has a battery, solar panels of 4 kW, a limit of 3.68 kW, and a meter.
type sunnyHome struct {
	*home
	sun       atomic.Int64
	meterDead atomic.Bool
}

func newSunnyHome(t *testing.T, meterIsLate bool) *sunnyHome {
	h, site := &sunnyHome{home: newHome(t)}, &connection{limit: 3680, solar: 4000}
	h.tap = site.addTap(rating)
	var last unit.Watts
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go watchMeter(ctx, func() (shown unit.Watts, _ error) {
		if shown, last = last, -h.now().delivering()-unit.Watts(h.sun.Load()); h.meterDead.Load() {
			return 0, errors.New("no answer")
		} else if meterIsLate {
			return shown, nil
		}
		return last, nil
	}, checkOf(t), site)
	h.start()
	h.pass(lease)
	return h
}

// Promises 2 and 7.
func TestABatteryKeepsTheSiteWithinItsExportLimit(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 30 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := newSunnyHome(t, phase%(60*ms) == 0)
			if h.pass(phase); h.status().Offer != 3680 {
				t.Fatalf("in the dark: %+v", h.status())
			}
			h.grid(dip, time.Second)
			for range 100 {
				h.pass(100 * ms)
				h.wantDelivering(share, "while the meter shows only its own response,")
			}
			h.sun.Store(2000)
			h.pass(4500 * ms)
			h.wantDelivering(1680, "once the sun is out")
			h.wantPage("GET", "/", "may export only 3680 W", "solar panels use</dt><dd>2.00 kW")
			h.meterDead.Store(true)
			h.pass(8 * time.Second)
			h.wantDelivering(0, "with no meter")
		})
	}
}

func TestDevicesShareAnExportLimit(t *testing.T) {
	site := &connection{limit: 4000, solar: 1000}
	large, small, car := site.addTap(6000), site.addTap(3000), site.addTap(0)
	least := func(of *tap, draw unit.Watts) unit.Watts {
		e := device.Equipment{Draw: draw, Least: -of.battery, Lasting: -of.battery}
		of.bound(&e, draw, 0, 0)
		return e.Least
	}
	if got := [...]unit.Watts{least(car, 7000), least(large, 0), least(small, 0)}; got != [...]unit.Watts{0, -2000, -1000} {
		t.Errorf("beside a car that may be shed, the least draws are %v", got)
	}
	if least(large, -2500); least(small, 0) != -500 || least(car, 7000) != 0 {
		t.Errorf("beside a battery that exports by itself, the other's is %d", least(small, 0))
	}
	if least(large, -5000); least(car, 7000) != device.OffLimits {
		t.Error("a car may be shed though it alone keeps the site within its limit")
	}
}

func TestAProbeKeepsWithinTheExportLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, limit := newHome(t), &ExportConfig{Limit: new(unit.Watts(3680)), Solar: new(unit.Watts(1000))}
		found, err := probe(t.Context(), h, &withinExport{Equipment: h, ExportConfig: limit}, enrolled.Applicant, Limits{})
		if err != nil || len(found.Refusals) > 0 || found.Delivered != 2680 {
			t.Errorf("got %+v, %v", found, err)
		}
	})
}

func TestAProbeLeavesAnotherBatteryWhatItExports(t *testing.T) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := free.Addr().String()
	free.Close()
	c, _ := parseConfig([]byte(strings.Replace(siteFile, "a:1", address, 1)))
	second := c.Each()[2]
	if _, err := second.probeLimit(t.Context(), plan.Low); err == nil {
		t.Error("a battery that cannot be read is taken to be idle")
	}
	go emulated.RunInverter(t.Context(), address, emulated.Grid{}, func(unit.Watts) {}) //nolint:errcheck // the test would then fail
	first, _ := c.Each()[1].openInverter()
	defer first.Close()
	for began := time.Now(); ; time.Sleep(20 * ms) {
		_, unread := first.Read(t.Context())
		unheld := first.Hold(t.Context(), -2000, revertTimeout)
		if limit, err := second.probeLimit(t.Context(), plan.Low); err == nil && *limit.Limit-*limit.Solar == 1680 {
			return
		} else if time.Since(began) > 20*time.Second {
			t.Fatalf("the probe's limit is %+v: %v", limit, errors.Join(err, unread, unheld))
		}
	}
}

func TestABatteryTakesNoShareOfALimitThatItNeverRespondsTowards(t *testing.T) {
	s := site{connections: []*connection{{limit: 3680}}}
	forRises := setup{credential: enrolled, oneWay: true}
	forRises.credential.Envelope.Side = plan.High
	ahead, _ := s.connect(setup{credential: enrolled, oneWay: true})
	_, back := s.connect(forRises)
	for _, discharge := range []unit.Watts{0, 1000, 3000} {
		back.note(-discharge, -discharge, -discharge)
		if left, held := ahead.left(), back.mayHold(0); left != 3680-discharge || held != 3680 {
			t.Errorf("it discharges %d W: it may be held at %d W, and leaves its neighbour %d W", discharge, held, left)
		}
	}
	if ahead.note(-2000, -2000, -2000); back.mayHold(0) != 1680 {
		t.Errorf("beside a discharge of 2000 W it may be held at %d W", back.mayHold(0))
	}
}
