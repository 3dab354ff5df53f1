package agent

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func (h *home) postLimits(form string) int {
	request, response := httptest.NewRequest(http.MethodPost, "http://localhost/limits", strings.NewReader(form)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	newPage(h.t.Context(), "", h.agent).ServeHTTP(response, request)
	return response.Code
}

// Promise 7.
func TestTheOwnerChangesALimitInMidResponseAndForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, time.Second)
		for _, bad := range []string{"", "reserve_percent=none", "reserve_percent=12.5", "reserve_percent=101", "reserve=90", "min_celsius=40", "departure=07:30&need_kwh=5"} {
			if code := h.postLimits(bad); code/100 != 4 || h.status().Limits != (Limits{ReservePercent: 20}) {
				t.Errorf("%q got %d, and left %+v", bad, code, h.status().Limits)
			}
		}
		h.wantDelivering(share, "after changes that were refused")
		h.postLimits("reserve_percent=85")
		h.pass(100 * ms)
		h.wantDelivering(0, "under its new reserve")
		h.kill()
		h.start()
		h.wantPage("GET", "/limits", `value="85"`, "</html>")
	})
}

func TestTheLimitsThatWereChangedLastStand(t *testing.T) {
	dir, inFile := folder(t.TempDir()), Limits{Departure: "07:30", NeedKWh: 10}
	chosen, err := inFile.with(url.Values{"need_kwh": {"20,5"}})
	if err := errors.Join(err, dir.writeJSON(limitsFile, chosenLimits{chosen, inFile})); err != nil {
		t.Fatal(err)
	}
	for i, c := range [][2]Limits{
		{inFile, {Departure: "07:30", NeedKWh: 20.5}}, {{Departure: "06:00", NeedKWh: 10}, {Departure: "06:00", NeedKWh: 20.5}}, {}, {inFile, inFile},
	} {
		if got, err := dir.limits(c[0]); got != c[1] || err != nil {
			t.Errorf("start %d has %+v, %v", i, got, err)
		}
	}
	put(t, dir.path(limitsFile), "{")
	if _, err := dir.limits(inFile); !errors.Is(err, errLimitsLost) {
		t.Errorf("a damaged file gives %v", err)
	}
}

func TestTheOwnerIsShownWholeResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, time.Minute)
		h.grid(calm, lease)
		held := h.now().until.Sub(h.now().from)
		h.grid(dip, 5*time.Second)
		h.wantPage("GET", "/", "going on now")
		h.kill()
		h.grid(calm, time.Minute)
		h.start()
		h.wantPage("GET", "/", "the rest is not known", "3000&nbsp;W", "</html>")
		list := h.status().Responses
		if r := list[1]; len(list) != 2 || (r.Length.Duration()-held).Abs() > 100*ms || math.Abs(r.WattHours/(float64(share)*held.Hours())-1) > 0.005 || r.LowestHz > dip.Hz()+0.002 {
			t.Errorf("it was held for %v, and lists %+v", held, list)
		}
	})
}

func TestAnEmptyValueTakesEachLimitAway(t *testing.T) {
	all := Limits{ReservePercent: 20, MinCelsius: new(45.0), Departure: "07:30", NeedKWh: 9}
	if l, err := all.with(url.Values{"reserve_percent": {""}, "min_celsius": {""}, "departure": {""}, "need_kwh": {" "}}); err != nil || l != (Limits{}) {
		t.Errorf("got %+v, %v", l, err)
	}
}
