package apiserver_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/unit"
)

// names returns those of every page of a search, and checks the pages' counts.
func (w *world) names(filter client.DeviceFilter) (names []string) {
	w.Helper()
	for {
		page := must(w.Devices(w.ctx, filter))
		if page.Skipped != len(names) || page.Next != "" && len(page.Devices) != filter.Limit {
			w.Fatalf("after %d devices, a page has %d and says that it skipped %d", len(names), len(page.Devices), page.Skipped)
		}
		for _, d := range page.Devices {
			names = append(names, d.Name)
		}
		if filter.After = page.Next; page.Next == "" {
			if page.Matches != len(names) {
				w.Errorf("%d devices came, of %d matches", len(names), page.Matches)
			}
			return names
		}
	}
}

func TestDevicesAreFoundByPartOfANameAnIDOrATag(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		list := slices.Concat(applicants("north", 120), applicants("coast", 5))
		credentials := must(w.Enroll(w.ctx, list, nil))
		var pilot []checkin.DeviceID
		for i := 0; i < len(list); i += 4 {
			pilot = append(pilot, credentials[i].ID)
		}
		w.ok(w.Tag(w.ctx, pilot, []string{"installer=SunCo", "pilot"}))
		for search, want := range map[string]int{"": 125, "SUNCO": 32, "th-11": 11, "coast": 5, credentials[7].ID.String()[5:]: 1, "nobody": 0} {
			for _, limit := range []int{7, 1000} {
				got := w.names(client.DeviceFilter{Search: search, Limit: limit})
				if slices.Sort(got); len(got) != want || len(slices.Compact(got)) != want {
					w.Errorf("in pages of %d, %q finds %d devices, want %d", limit, search, len(got), want)
				}
			}
		}

		w.ok(w.Tag(w.ctx, pilot[:1], nil))
		if got := w.names(client.DeviceFilter{Search: "pilot", Region: "north", Limit: 100}); len(got) != 29 {
			w.Errorf("with one untagged, the pilot has %d devices", len(got))
		}
		time.Sleep(time.Minute)
		since := time.Now().Add(-time.Second)
		must(w.Enroll(w.ctx, applicants("north", 123), nil))
		if got := w.names(client.DeviceFilter{EnrolledSince: since, Limit: 2}); len(got) != 3 {
			w.Errorf("the newest devices are %v", got)
		}
		w.refused(w.Tag(w.ctx, pilot, []string{"=cmd()"}), 422, "starting with a letter")
		w.refused(w.Tag(w.ctx, []checkin.DeviceID{pilot[0] + 1}, nil), 404, "no such device")
		_, err := w.Devices(w.ctx, client.DeviceFilter{State: "asleep"})
		w.refused(err, 422, "use one of new, armed")
	})
}

func TestAHomeOnItsFallbackIsFoundWithItsCause(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.ok(w.Suspend(w.ctx, homes[7].ID))
		w.live(homes[:8], lease+2*time.Second)
		page := must(w.Devices(w.ctx, client.DeviceFilter{Region: "coast", State: "fallback"}))
		want := []api.CauseTotal{
			{Cause: "unheard", Words: "stopped checking in", Devices: 1, Rating: share},
			{Cause: "suspended", Words: "suspended by an operator", Devices: 1, Rating: share},
		}
		if len(page.Devices) != 1 || page.Devices[0].ID != homes[8].ID || page.Devices[0].Cause != "unheard" || !slices.Equal(page.Causes, want) {
			w.Errorf("the page is %+v", page)
		}
	})
}

func TestAForgottenHomeLeavesNoNameAndChangesNoAmount(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		leaver := homes[0]
		w.ok(w.Tag(w.ctx, []checkin.DeviceID{leaver.ID}, []string{"high-street-7"}))
		crossing := w.dip()
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		before := must(w.Settle(w.ctx, 1))
		records, series := w.export(w.Client, 1, client.RecordsCSV), w.export(w.Client, 1, client.SeriesCSV)
		w.refused(w.authority.Forget(w.ctx, leaver.ID), 409, "revoke it first")
		w.ok(w.authority.Revoke(w.ctx, leaver.ID))

		w.refused(w.Forget(w.ctx, leaver.ID), 403, "authority")
		w.ok(w.authority.Forget(w.ctx, leaver.ID))
		w.ok(w.authority.Forget(w.ctx, leaver.ID))
		if after := must(w.Settle(w.ctx, 1)); after.Totals != before.Totals || w.export(w.At(2), 1, client.SeriesCSV) != series {
			w.Errorf("the statement was %+v, and is now %+v", before, after)
		}
		if got, want := w.export(w.At(2), 1, client.RecordsCSV), strings.Replace(records, leaver.Name, "", 1); got != want || want == records {
			w.Errorf("the records were\n%s\nand are now\n%s", records, got)
		}
		everything := must(json.Marshal(must(w.Devices(w.ctx, client.DeviceFilter{}))))
		for _, trace := range []string{leaver.Name, "high-street"} {
			if strings.Contains(string(everything), trace) {
				w.Errorf("%s is still in %s", trace, everything)
			}
		}
	})
}

func TestAHomeSaysWhyItOffersNothingAndWhatItRuns(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 2)[0]
		w.checkIn(h)
		h.Rating = 0 // and so is its offer
		w.exchange(h, checkin.Request{Status: checkin.Status{Reason: checkin.OptedOut, Program: "Maker/1.2"}})
		page := must(w.Devices(w.ctx, client.DeviceFilter{Search: "maker/1", Cause: "opted_out"}))
		if len(page.Devices) != 1 || page.Devices[0].Why != "opted out" || page.Devices[0].Program != "Maker/1.2" {
			w.Errorf("the page is %+v", page)
		}
	})
}

func TestAHomeThatCannotServeTheProductSaysSo(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		heater := withKeys("coast", 1)
		heater[0].Kind = checkin.WaterHeater
		c := must(w.Enroll(w.ctx, heater, nil))[0]
		homes := []*home{{Credential: c, client: handshake.NewClient(c.Handshake(handshaketest.DeviceKey(c.Name)), handshake.Kept{})}}
		for _, batteriesOnly := range []bool{true, false} {
			sold := must(w.Contract(w.ctx)).Contract
			product := contract.Static.Definition()
			product.Name, product.BatteriesOnly = "choosy", batteriesOnly
			sold.Product = must(product.Product())
			must(w.SetContract(w.ctx, sold))
			w.live(homes, 6*time.Second)
			if d := must(w.Device(w.ctx, c.ID)); (d.Cause == "unsuited") != batteriesOnly || (d.Offer == 0) != batteriesOnly || batteriesOnly && d.Why != "cannot serve this product" {
				w.Errorf("with batteries only %v, the heater is %+v", batteriesOnly, d)
			}
		}
	})
}

func TestRerating(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 1)
		h := homes[0]
		w.live(homes, 6*time.Second)
		// Reports that overlap, and together claim more than the rating allows.
		crossing := w.dip()
		var lies []checkin.Report
		for n := range 4 {
			r := h.report(checkin.ReportNumber(n+1), crossing)
			r.Energy = 1 << 39
			lies = append(lies, r)
		}
		w.checkIn(h, lies...)
		before := w.exportAll(w.Client, must(w.Settle(w.ctx, 1)).Revision)

		w.ok(w.Rerate(w.ctx, h.ID, share/2))
		w.live(homes, 6*time.Second)
		if d := must(w.Device(w.ctx, h.ID)); d.Rating != share/2 || h.plan.Curve.Watts != share/2 || slices.Contains(d.Breaches, "never_granted") {
			w.Errorf("rated down, it is %+v, and holds %v", d, h.plan.Curve)
		}
		w.refused(w.Rerate(w.ctx, h.ID, 2*share), 403, "authority")
		w.ok(w.authority.Rerate(w.ctx, h.ID, 2*share))
		h.Rating = 2 * share
		must(w.Enroll(w.ctx, []api.Applicant{h.Applicant}, nil))
		w.live(homes, 6*time.Second)
		if d := must(w.Device(w.ctx, h.ID)); d.Rating != 2*share || d.Offer != 2*share {
			w.Errorf("rated up, it is %+v", d)
		}
		if after := w.exportAll(w.At(2), 1); after != before {
			w.Errorf("the revision was\n%s\nand is now\n%s", before, after)
		}
		if again := must(w.Settle(w.ctx, 1)); again.Revision != 1 {
			w.Errorf("with the raised rating, the earlier event's statement is %+v", again)
		}
		w.checkIn(h, checkin.Report{
			Number: 5, Crossing: unit.FromTime(w.dip()), Dating: lies[0].Dating, Duration: 5 * time.Second, Energy: 1 << 39,
		})
		if later := must(w.Settle(w.ctx, 2)); later.Energy < h.Rating.For(5*time.Second).Joules() {
			w.Errorf("a later event's statement is %+v", later)
		}
	})
}

func TestAHomeIsListedUntilItsReportIsProved(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		h, report := homes[3], checkin.Request{Reports: []checkin.Report{{Number: 1, Duration: time.Second}}}
		own, unproved := h.client, client.DeviceFilter{Unproved: true, Limit: 100}
		h.client = handshake.NewClient(h.Handshake(handshaketest.DeviceKey("another")), own.Kept())
		if w.exchange(homes[0], report).Saved != 1 || w.exchange(h, report).Saved != 0 {
			t.Fatal("only the report under the right key should be saved")
		}
		w.checkIn(h)
		if got := w.names(unproved); !slices.Equal(got, []string{h.Name}) || !must(w.Device(w.ctx, h.ID)).Unproved {
			t.Errorf("%v are listed, and not %s", got, h.Name)
		}
		h.client = own
		if saved, got := w.exchange(h, report).Saved, w.names(unproved); saved != 1 || len(got) > 0 {
			t.Errorf("under its own key, report %d is saved and %v are listed", saved, got)
		}
	})
}

// O311.
func TestAHomeThatMovesBetweenTwoPagesIsListedOnce(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := slices.Concat(w.homes("north", 1), w.homes("coast", 2))
		filter := client.DeviceFilter{Search: "-", Limit: 1}
		var names []string
		for more := true; more; more = filter.After != "" {
			page := must(w.Devices(w.ctx, filter))
			for _, d := range page.Devices {
				names = append(names, d.Name)
			}
			if filter.After == "" {
				w.move(homes[0], "coast")
			}
			filter.After = page.Next
		}
		if slices.Sort(names); !slices.Equal(names, []string{"coast-0", "coast-1", "north-0"}) {
			w.Errorf("the pages list %v", names)
		}
		page := must(w.Devices(w.ctx, client.DeviceFilter{Search: "north-0"}))
		if page.Matches != 1 || page.Devices[0].Region != "coast" || page.Devices[0].State != "new" {
			w.Errorf("the home that has moved is listed as %+v", page)
		}
		if there := w.names(client.DeviceFilter{Region: "coast", Limit: 1}); len(there) != 3 {
			w.Errorf("its new region lists %v", there)
		}
	})
}

// O311. Homes from the coast are in the north's first shard. Between two pages it splits, and they leave and come back.
// A home only ever has one shard in a region, so they keep their places.
func TestAHomeFromAnotherRegionIsListedOnceThoughItsRegionSplits(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.homes("north", 1)
		guests := w.homes("coast", 3)
		for _, h := range guests {
			w.move(h, "north")
		}
		filter := client.DeviceFilter{Region: "north", Limit: 2}
		var names []string
		for more := true; more; more = filter.After != "" {
			page := must(w.Devices(w.ctx, filter))
			for _, d := range page.Devices {
				names = append(names, d.Name)
			}
			if filter.After == "" {
				w.homes("north", 12)
				w.awaitSplit(2)
				for _, h := range guests {
					w.move(h, "coast")
					w.move(h, "north")
				}
			}
			filter.After = page.Next
		}
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "coast") })
		if slices.Sort(names); !slices.Equal(names, []string{"coast-0", "coast-1", "coast-2"}) {
			w.Errorf("the pages list %v", names)
		}
		for _, limit := range []int{1, 5, 12, 13, 100} {
			all := w.names(client.DeviceFilter{Region: "north", Limit: limit})
			if slices.Sort(all); len(all) != 15 || len(slices.Compact(all)) != 15 {
				w.Errorf("pages of %d list %v", limit, all)
			}
		}
	}, func(spec *bootstrap.Spec) {
		pilot(spec)
		spec.Regions = append(spec.Regions, bootstrap.RegionSpec{Name: "coast", MW: pilotShare.MW()})
	})
}
