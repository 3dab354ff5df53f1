package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const rise = 2*plan.Nominal - dip

// A twoWayHome has one battery, and an agent in each of two fleets. The battery is up's.
type twoWayHome struct{ up, down *home }

// newTwoWayHome has a site that may draw 7 kW, of which the house takes load.
func newTwoWayHome(t *testing.T, load unit.Watts) twoWayHome {
	h := twoWayHome{newHome(t), newHome(t)}
	h.up.stored = 5000 * driver.WattHour
	site := &connection{limit: 7000, solar: 7000, side: plan.High}
	h.down.side, h.down.tap = plan.High, site.addTap(rating)
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go watchMeter(ctx, func() (unit.Watts, error) { return load - h.up.now().delivering(), nil }, checkOf(t), site)
	h.up.steward = h.up.newSteward()
	h.down.steward, h.down.second, h.up.back = h.up.steward, true, h.down.tap
	battery := newSharedBattery(h.up, h.up.steward)
	h.up.startOn(battery.seenBy(plan.Low), 200*ms)
	h.down.startOn(battery.seenBy(plan.High), 200*ms)
	h.up.pass(lease)
	return h
}

func (h twoWayHome) grid(hz unit.Millihertz, d time.Duration) {
	h.down.set(func(f *facts) { f.hz = hz })
	h.up.grid(hz, d)
}

func TestABatteryChargesInARiseAndOffersBothWaysThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 3000)
		upOffer := h.up.status().Offer
		if s := h.down.status(); s.Mode != Armed || s.Offer != 4000 || s.Threshold != 50.201 || h.down.now().last.Telemetry.Side != plan.High {
			t.Fatalf("in calm: %+v", s)
		}
		h.grid(rise, time.Second)
		for range 100 {
			h.up.wantDelivering(-share, "in a rise")
			if up, down := h.up.status(), h.down.status(); up.Mode != Armed || up.Offer != upOffer || down.Offer != 4000 {
				t.Fatalf("in a rise, up says %+v, and down %+v", up, down)
			}
			h.up.pass(100 * ms)
		}
		h.down.wantPage("GET", "/", "Taking an extra 3.00 kW", "grid</dt><dd>3.00 kW", "rest of your home uses</dt><dd>3.00 kW")
		h.grid(plan.Nominal, time.Minute)
		h.up.wantDelivering(0, "afterwards")
		reports := h.down.now().reports
		if len(reports) != 1 || reports[0].Baseline != 0 || reports[0].Energy.Joules() < 11*float64(share) || len(h.up.now().reports) > 0 {
			t.Errorf("down reported %+v, and up %+v", reports, h.up.now().reports)
		}
		if r := h.down.status().Responses; len(r) != 1 || r[0].LowestHz < rise.Hz() {
			t.Errorf("the owner is shown %+v", r)
		}
	})
}

// A static response is held for up to 45 s after its release, so the overshoot finds it still running.
func TestResponsesOfBothSidesAddUpAndAreReportedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 3000)
		h.grid(dip, 10*time.Second)
		h.up.wantDelivering(share, "in the dip")
		if s := h.down.status(); s.Mode != Armed || s.Offer != 4000 {
			t.Fatalf("in the dip, down says %+v", s)
		}
		h.grid(rise, 900*ms)
		if h.up.wantDelivering(0, "with both responding"); h.up.status().Mode != Responding || h.down.status().Delivering != share {
			t.Fatalf("up says %+v, and down %+v", h.up.status(), h.down.status())
		}
		h.grid(rise, 59100*ms)
		h.up.wantDelivering(-share, "once up has let go")
		h.grid(plan.Nominal, time.Minute)
		h.up.wantDelivering(0, "afterwards")
		for seconds, side := range map[float64]*home{11: h.up, 61: h.down} {
			r := side.now().reports
			if s := side.status(); len(r) != 1 || r[0].Baseline != 0 || s.Mode != Armed || side.now().wasLate {
				t.Fatalf("it reported %+v, and says %+v", r, s)
			}
			if got := r[0].Energy.Joules() / float64(share); got < seconds-0.5 || got > seconds+0.5 {
				t.Errorf("it reported %.2f s of its share, want %v", got, seconds)
			}
		}
	})
}

// Promise 7.
func TestABatteryIsNotChargedPastTheImportLimitOrItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 5000)
		h.grid(rise, 5*time.Second)
		if s := h.down.status(); s.Offer != 2000 || !strings.Contains(strings.Join(s.Notes, ""), "may import only 7000 W") {
			t.Errorf("beside a load of 5 kW: %+v", s)
		}
		h.up.wantDelivering(0, "with no share")
	})
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 0)
		h.grid(rise, 5*time.Second)
		h.up.wantDelivering(-share, "in a rise")
		h.up.set(func(f *facts) { f.stored = 9000 * driver.WattHour })
		h.up.pass(time.Second)
		h.up.wantDelivering(0, "once it is nearly full")
	})
}

func TestOneOptOutCoversBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTwoWayHome(t, 0)
		h.grid(rise, 5*time.Second)
		page := newPage(t.Context(), "", h.up.agent, h.down.agent)
		for path, form := range map[string]string{"/limits?device=garage": "reserve_percent=30", "/opt-out?device=garage": ""} {
			request, answer := httptest.NewRequest(http.MethodPost, "http://localhost"+path, strings.NewReader(form)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			if page.ServeHTTP(answer, request); answer.Code != 200 {
				t.Fatalf("%s: %v", path, answer.Body)
			}
		}
		h.up.pass(time.Second)
		h.up.wantDelivering(0, "opted out")
		for _, s := range []Status{h.up.status(), h.down.status()} {
			if s.Mode != OptedOut || s.Limits.ReservePercent != 30 {
				t.Errorf("%+v", s)
			}
		}
	})
}

func TestAMistakeInAnsweringRisesIsNamed(t *testing.T) {
	const file = "state: s\ncredential: up.json\nbattery: {url: 'tcp://a:1'}\ndown: {credential: down.json, key: k}\nimport: {limit_w: 7000, load_w: 3000}\n"
	high := enrolled
	high.Envelope.Side, high.PublicKey[0] = plan.High, enrolled.PublicKey[0]+1
	for _, c := range []struct {
		old, text, want string
		edit            func(*api.Credential)
	}{
		{want: "<nil>"},
		{old: "import:", text: "#", want: "give the site's import limit"},
		{old: ", load_w: 3000", want: "import needs"},
		{old: ", key: k", want: "a key of its own"},
		{old: "credential: up", text: "credential: down", want: "goes under down"},
		{want: "goes under down", edit: func(c *api.Credential) { c.Envelope.Side = plan.Low }},
		{want: "under one name", edit: func(c *api.Credential) { c.Name = "shed" }},
		{want: "one key in both", edit: func(c *api.Credential) { c.PublicKey = enrolled.PublicKey }},
	} {
		dir, down := folder(t.TempDir()), high
		if c.edit != nil {
			c.edit(&down)
		}
		put(t, dir.path("agent.yaml"), strings.Replace(file, c.old, c.text, 1))
		config, err := LoadConfig(dir.path("agent.yaml"))
		err = cmp.Or(err, dir.writeJSON("up.json", enrolled), dir.writeJSON("down.json", down))
		for _, d := range config.Each() {
			if err == nil {
				_, err = d.loadCredential()
			}
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
