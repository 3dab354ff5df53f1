package agent

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// scheduledHome is armed, and follows a schedule of one step.
func scheduledHome(t *testing.T, percent float64, draw unit.Watts) *sharedHome {
	h := newSharedHome(t, percent).start()
	h.wish(draw, 24*time.Hour)
	h.pass(30 * time.Second)
	if s := h.status(); s.Mode != Armed {
		t.Fatalf("not armed: %+v", s)
	}
	return h
}

func TestASchedule(t *testing.T) {
	inBubble(t, "is not needed", func(t *testing.T) {
		h := newSharedHome(t, 80).start()
		h.pass(time.Minute)
		if s := h.status(); h.plant.writes > 0 || s.Mode != Armed || s.Sharing.Source != FromInverter {
			t.Errorf("%d writes, and status %+v", h.plant.writes, s)
		}
	})
	inBubble(t, "is followed step by step, until it expires", func(t *testing.T) {
		h := newSharedHome(t, 80).start()
		h.request("PUT", "/schedule", fmt.Sprintf(`{"expires": %q, "steps": [{"from": %q, "draw_w": 2000.4}, {"from": %q, "auto": true}, {"from": %q, "draw_w": -700}]}`,
			after(4*time.Minute+30*time.Second), after(90*time.Second), after(150*time.Second), after(210*time.Second)))
		for minute, want := range []unit.Watts{0, 2000, 0, -700, 0} {
			h.pass(time.Minute)
			state, _ := h.plant.Read(t.Context())
			if h.wantDraw(want, fmt.Sprint("in minute ", minute+1)); state.Held != (want != 0) || h.status().Mode != Armed {
				t.Errorf("in minute %d: %+v, %+v", minute+1, state, h.status())
			}
		}
	})
	inBubble(t, "gives way to a share, and is told so", func(t *testing.T) {
		h := scheduledHome(t, 80, -9000)
		h.wantDraw(share-rating, "beside its share")
		h.wantPage("GET", "/schedule", `"source":"schedule"`, `"wish_w":-9000`, `"baseline_w":-2000`, `"least_draw_w":-2000`, `"most_draw_w":4400`, `"may_give_wh":4`, `"steps":[`)
		h.wantPage("GET", "/", "Your schedule would draw</dt><dd>-9.00 kW", "it is set to draw</dt><dd>-2.00 kW")
		h.grid(dip, time.Second)
		h.wantDraw(-rating, "in a dip")
	})
	for _, draw := range []unit.Watts{-1500, 0, 2000, 4000} {
		inBubble(t, fmt.Sprintf("of %d W is the baseline, and cannot undo a response", draw), func(t *testing.T) {
			h := scheduledHome(t, 60, draw)
			h.grid(dip, time.Second)
			h.wantDraw(draw-share, "within a second")
			h.wish(1000, time.Hour)
			h.pass(5 * time.Second)
			h.request("DELETE", "/schedule", "")
			h.pass(5 * time.Second)
			h.wantDraw(draw-share, "whatever the optimiser says,")
			h.wish(500, time.Hour)
			h.grid(calm, time.Minute)
			h.wantDraw(500, "afterwards")
			wantReport(h.home, draw, 12)
		})
	}
	inBubble(t, "costs no share by any step", func(t *testing.T) {
		h, draws := scheduledHome(t, 60, 0), []unit.Watts{0, 5, 2000, -rating, rating}
		for i := range len(draws) * len(draws) {
			for _, draw := range []unit.Watts{draws[i/len(draws)], draws[i%len(draws)]} {
				h.wish(draw, time.Hour)
				for range 100 {
					if h.pass(47 * ms); h.status().Offer != rating || h.status().Share != share {
						t.Fatalf("after a step to %d W: %+v", draw, h.status())
					}
				}
			}
		}
	})
	inBubble(t, "keeps the charge that is sold, and writes little", func(t *testing.T) {
		h := scheduledHome(t, 36, -rating)
		for range 45 {
			if h.pass(time.Minute); h.status().Share != share {
				t.Fatalf("at %.1f%%: %+v", h.plant.percent(), h.status())
			}
		}
		if h.wantDraw(0, "in the end"); h.plant.percent() < 30 || h.plant.writes > 46*12 || h.plant.changes > 10 {
			t.Errorf("it is at %.1f%% after %d writes, of which %d were changes", h.plant.percent(), h.plant.writes, h.plant.changes)
		}
	})
	inBubble(t, "goes on after an opt-out, down to the reserve", func(t *testing.T) {
		h := scheduledHome(t, 31, -rating)
		h.grid(dip, time.Second)
		h.request("POST", "/opt-out", "")
		h.pass(6 * time.Second)
		h.wantDraw(-rating, "opted out")
		h.grid(calm, 14*time.Minute)
		if h.wantDraw(0, "in the end"); h.plant.percent() < 20 || h.plant.percent() > 21.1 {
			t.Errorf("it is at %.1f%%", h.plant.percent())
		}
	})
	inBubble(t, "ends with the agent, and after a reboot waits for the dip to end", func(t *testing.T) {
		h := scheduledHome(t, 60, 4000)
		h.grid(dip, time.Second)
		h.kill()
		h.pass(revertTimeout)
		h.wantDraw(0, "with no agent")
		h.start()
		for range 300 {
			if h.pass(100 * ms); h.plant.draw() > 0 {
				t.Fatalf("it charges in a dip: %+v", h.status())
			}
		}
		h.grid(calm, time.Minute)
		h.wantDraw(4000, "after the dip")
	})
	inBubble(t, "is taken up again by an agent that restarts at once", func(t *testing.T) {
		h := scheduledHome(t, 60, 2000)
		h.kill()
		h.start().pass(25 * time.Second)
		h.wantDraw(2000, "after the restart")
		h.stop()
		h.pass(100 * ms)
		h.wantDraw(0, "once it is stopped")
	})
	inBubble(t, "does not fight the owner", func(t *testing.T) {
		h := scheduledHome(t, 60, 2000)
		_ = h.plant.Release(t.Context())
		h.pass(9 * time.Minute)
		h.wantDraw(0, "after a cancel at the inverter")
		h.wantPage("GET", "/schedule", "left alone for 10 minutes")
		h.pass(2 * time.Minute)
		h.wantDraw(2000, "later")
	})
	inBubble(t, "goes on once a lost link is back", func(t *testing.T) {
		h := scheduledHome(t, 60, 2000)
		h.set(func(f *facts) { f.mute = true })
		h.pass(20 * time.Second)
		h.set(func(f *facts) { f.mute = false })
		h.pass(20 * time.Second)
		h.wantDraw(2000, "with the link back")
	})
	inBubble(t, "is refused for an inverter that also has panels", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.plant.solar = true
		h.start().pass(5 * time.Second)
		answer := h.request("PUT", "/schedule", fmt.Sprintf(`{"expires": %q, "steps": [{"draw_w": 0}]}`, after(time.Hour)))
		if answer.Code != 422 || !strings.Contains(answer.Body.String(), "solar panels share") {
			t.Errorf("got %d %s", answer.Code, answer.Body)
		}
	})
	inBubble(t, "that is bad, stale or from a stranger changes nothing", func(t *testing.T) {
		h := scheduledHome(t, 60, 2000)
		good := fmt.Sprintf(`{"expires": %q, "steps": [{"draw_w": -1}]}`, after(time.Hour))
		for body, code := range map[string]int{good[:30]: 422, `{"cancel": true, "issued": "` + after(-time.Hour) + `"}`: 409} {
			if answer := h.request("PUT", "/schedule", body); answer.Code != code {
				t.Errorf("%s got %d %s", body, answer.Code, answer.Body)
			}
		}
		for password, code := range map[string]int{"": 403, "secret": 401} {
			answer := httptest.NewRecorder()
			newPage(t.Context(), password, h.agent).ServeHTTP(answer, httptest.NewRequest(http.MethodPut, "http://box.lan/schedule", strings.NewReader(good)))
			if answer.Code != code {
				t.Errorf("with no password it got %d, want %d", answer.Code, code)
			}
		}
		h.pass(5 * time.Second)
		h.wantDraw(2000, "as before,")
	})
}

func TestTheOwnerChoosesHowMuchToLend(t *testing.T) {
	for _, commanded := range []bool{false, true} {
		inBubble(t, fmt.Sprint(commanded), func(t *testing.T) {
			h := newSharedHome(t, 80).start()
			if commanded {
				h.wish(0, time.Hour)
			}
			h.request("POST", "/limits", "lend_percent=70")
			if h.pass(30 * time.Second); h.status().Offer != 3500 || *h.now().limits.LendPercent != 70 {
				t.Errorf("%+v", h.status())
			}
			h.grid(dip, time.Second)
			h.request("POST", "/limits", "lend_percent=20")
			h.pass(time.Second)
			h.wantDraw(-1000, "with a fifth lent")
			h.request("POST", "/limits", "lend_percent=0")
			h.pass(time.Second)
			h.wantDraw(0, "with none lent")
			if h.grid(calm, time.Minute); h.now().last.Status.Reason != checkin.OptedOut {
				t.Errorf("it tells the cluster %+v", h.now().last)
			}
		})
	}
}

func TestAScheduledBatteryAnswersBothWays(t *testing.T) {
	inBubble(t, "and each fleet is told of its own", func(t *testing.T) {
		h := newSharedHome(t, 55)
		h.down = newHome(t)
		h.start().wish(rating, time.Hour)
		h.pass(30 * time.Second)
		const baseline = rating - share - share/5
		h.wantDraw(baseline, "beside both shares")
		h.grid(dip, 10*time.Second)
		h.wantDraw(baseline-share, "in a dip")
		h.grid(rise, 900*ms)
		h.wantDraw(baseline, "with both responding")
		h.grid(rise, 59100*ms)
		h.wantDraw(baseline+share, "once up has let go")
		h.grid(plan.Nominal, time.Minute)
		h.wantDraw(baseline, "afterwards")
		wantReport(h.home, baseline, 11)
		wantReport(h.down, -baseline, 61)
		h.request("DELETE", "/schedule", "")
		h.pass(10 * time.Second)
		h.grid(rise, time.Second)
		h.wantDraw(share, "in a rise with no schedule")
	})
}

func TestSelfConsumption(t *testing.T) {
	wantSite := func(t *testing.T, h *house, want unit.Watts, when string) {
		t.Helper()
		for range 20 {
			if time.Sleep(500 * ms); max(h.draw()-want, want-h.draw()) > wishDeadband {
				t.Fatalf("%s the site draws %d W, want %d", when, h.draw(), want)
			}
		}
	}
	inBubble(t, "follows the house, and cancels no response", func(t *testing.T) {
		h, all := newSharedHome(t, 70), &household{}
		h.member = all.addMember()
		site := newHouse(t, []func() unit.Watts{h.plant.draw}, all)
		h.start()
		for _, load := range []int64{-2500, 1800, 700} {
			site.load.Store(load)
			h.pass(6 * time.Second)
			wantSite(t, site, 0, fmt.Sprint("with a load of ", load))
		}
		changes := h.plant.changes
		for i := range int64(60) {
			site.load.Store(700 + i%3*20)
			h.pass(time.Second)
		}
		if site.load.Store(700); h.plant.changes != changes {
			t.Errorf("it followed noise, by %d setpoints", h.plant.changes-changes)
		}
		h.grid(dip, 20*time.Second)
		wantSite(t, site, -share, "in a dip")
		h.grid(calm, time.Minute)
		wantSite(t, site, 0, "afterwards")
		wantReport(h.home, -700, 31)

		h.wish(1000, 20*time.Second)
		h.pass(time.Second)
		wantSite(t, site, 1700, "under a schedule")
		h.pass(10 * time.Second)
		wantSite(t, site, 0, "once that has expired")
		site.meterDead.Store(true)
		h.pass(6 * time.Second)
		h.wantDraw(0, "with no meter")
		h.wantPage("GET", "/", "meter has not been read")
	})
	inBubble(t, "takes no step of its own for the house's, though the meter sees it first", func(t *testing.T) {
		h, all := newSharedHome(t, 70), &household{}
		h.member = all.addMember()
		site := newHouse(t, []func() unit.Watts{h.plant.draw}, all)
		site.prompt.Store(true)
		site.load.Store(800)
		h.start().pass(30 * time.Second)
		for range 30 {
			h.wish(2000, time.Hour)
			h.pass(1500 * ms)
			h.request("DELETE", "/schedule", "")
			h.pass(100 * ms)
			h.wantDraw(-800, "after a schedule")
			h.pass(5430 * ms)
		}
	})
	inBubble(t, "is shared by two batteries, within an export limit", func(t *testing.T) {
		a, b, all, export := newSharedHome(t, 70), newSharedHome(t, 70), &household{}, &connection{limit: 0}
		a.member, b.member, a.tap, b.tap = all.addMember(), all.addMember(), export.addTap(rating), export.addTap(rating)
		site := newHouse(t, []func() unit.Watts{a.plant.draw, b.plant.draw}, all, export)
		site.load.Store(3000)
		a.start()
		b.start().pass(15 * time.Second)
		wantSite(t, site, 0, "with both")
		if a.wantDraw(-1500+meterNoise/2, "as its half"); a.status().Offer != 0 {
			t.Errorf("it offers what it may not export: %+v", a.status())
		}
		a.wish(-rating, time.Hour)
		site.load.Store(400)
		a.pass(6 * time.Second)
		wantSite(t, site, 0, "under a schedule that would export")
	})
	inBubble(t, "leaves one battery what the other cannot do", func(t *testing.T) {
		a, b, all := newSharedHome(t, 70), newSharedHome(t, 20), &household{}
		a.member, b.member = all.addMember(), all.addMember()
		site := newHouse(t, []func() unit.Watts{a.plant.draw, b.plant.draw}, all)
		site.load.Store(1500)
		a.start()
		b.start().pass(30 * time.Second)
		a.wantDraw(-1500, "beside an empty one")
		a.grid(dip, 20*time.Second) // b sees none, so only the sum keeps it from charging by the response
		wantSite(t, site, -share, "in a dip")
	})
}

// Promise 7.
func TestAScheduleKeepsToTheSitesLimits(t *testing.T) {
	inBubble(t, "with no meter", func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.tap, h.back = (&connection{limit: 4500, solar: 1000}).addTap(rating), (&connection{limit: 7000, solar: 4500, side: plan.High}).addTap(rating)
		h.start().wish(-rating, time.Hour)
		h.pass(30 * time.Second)
		h.wantDraw(-500, "beside its share")
		h.grid(dip, time.Second)
		h.wantDraw(-3500, "in a dip")
		h.wish(rating, time.Hour)
		h.grid(calm, time.Minute)
		h.wantDraw(2500-share/5, "charging")
	})
	inBubble(t, "when the sun comes out", func(t *testing.T) {
		h, export := newSharedHome(t, 60), &connection{limit: 3680, solar: 6000}
		h.tap = export.addTap(rating)
		site := newHouse(t, []func() unit.Watts{h.plant.draw}, export)
		site.load.Store(1000)
		h.start().wish(-rating, time.Hour)
		h.pass(time.Minute)
		h.wantDraw(-1650, "in the dark")
		h.grid(dip, 10*time.Second)
		h.wantDraw(-1650-share, "in a dip")
		site.load.Store(-5000)
		h.pass(6 * time.Second)
		h.wantDraw(5000-3680, "under more sun than the site may export")
	})
}

func TestAMistakeInSharingIsNamed(t *testing.T) {
	const (
		file  = "state: s\ncredential: c\nbattery: {url: 'tcp://a:1'}\n"
		meter = "meter: {url: 'tcp://a:2', draw_w: [{at: 52}]}"
	)
	for text, want := range map[string]string{
		"self_consumption: true\n" + meter:                                  "<nil>",
		"self_consumption: true":                                            "needs the site's meter",
		meter + "\nexport: {limit_w: 0, solar_w: 0, " + meter + "}":         "give it once",
		"owner: {lend_percent: 120}":                                        "use 0 to 100",
		"mqtt: {url: 'mqtt://a', secret: 0123456789abcdef}":                 "<nil>",
		"mqtt: {url: 'mqtt://a'}":                                           "needs a secret",
		"mqtt: {url: 'mqtt://a', trust_broker: true}":                       "needs username and password",
		"mqtt: {url: 'a:1883', secret: 0123456789abcdef}":                   "give mqtt://host",
		"mqtt: {url: 'mqtts://a', secret: 0123456789abcdef, ca: agent.yml}": "no certificate",
	} {
		path := folder(t.TempDir()).path("agent.yml")
		put(t, path, file+text+"\n")
		if _, err := LoadConfig(path); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
