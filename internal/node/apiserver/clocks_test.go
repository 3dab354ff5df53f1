package apiserver_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// restartWithClocksMoved leaves no node that could know of the step.
func (w *world) restartWithClocksMoved(by time.Duration) { w.restartAfter(10*time.Second, by) }

func (w *world) restartAfter(outage, clocksMoved time.Duration) {
	w.stop(1, 2, 3, 4, 5)
	time.Sleep(outage)
	w.bench.Clock.Jump(clocksMoved)
	for id := topology.NodeID(1); id <= 5; id++ {
		w.start(id)
	}
	w.awaitHealth()
}

func TestAClockThatIsAheadDropsNoBlock(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		bare := must(w.Contract(w.ctx)).Contract
		bare.BasedOn = "" // it is set again and again
		book := func(from time.Time, length time.Duration) []api.Block {
			c := bare
			c.Blocks = []api.Block{{From: from, To: from.Add(length), Shares: map[string]unit.Watts{"coast": 15_000}}}
			return must(w.SetContract(w.ctx, c)).Contract.Blocks
		}
		book(time.Now(), lease)
		book(time.Now().Add(day), time.Hour)

		time.Sleep(lease)
		w.restartWithClocksMoved(30 * day)
		if blocks := book(time.Now().Add(2*day), time.Hour); len(blocks) != 2 || blocks[0].From.Before(time.Now()) {
			w.Errorf("the blocks are %+v, want the two that are still to come", blocks)
		}
	})
}

func TestAClockThatIsAheadDeletesNoReportEarly(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.settledDip(homes, 1)
		must(w.CloseStatement(w.ctx, 1, 1))
		must(w.authority.SetRetention(w.ctx, 10*day))

		w.restartWithClocksMoved(30 * day)
		_, receipt := w.exportNext()
		must(w.authority.ConfirmExport(w.ctx, receipt))
		early := receipt.Plan
		early.Since, early.Before = early.Before, time.Now().Add(20*day).Truncate(time.Second)
		_, err := w.authority.ConfirmExport(w.ctx, api.ExportReceipt{Plan: early, SHA256: receipt.SHA256[1:] + "0"})
		w.refused(err, 409, "not past the retention period")

		w.restartWithClocksMoved(-30 * day)
		if _, err := w.file(1, client.RecordsCSV); err != nil {
			w.Errorf("a statement that is a minute old: %v", err)
		}
		w.dip()
		if _, err := w.Settle(w.ctx, 2); err != nil {
			w.Errorf("the next event: %v", err)
		}
	})
}

// In UTC these lie in the years 10000 and -1, which JSON cannot write.
func TestNoTimeSpoilsLaterAnswers(t *testing.T) {
	const last, first = "9999-12-31T23:59:59-23:00", "0000-01-01T00:00:00+23:00"
	inWorld(t, 5, func(w *world) {
		for _, period := range [][2]string{{"2999-01-01T00:00:00Z", last}, {first, "2998-01-01T00:00:00Z"}} {
			body := fmt.Sprintf(`{"product":"static","lease_s":30,"sustain_s":60,"shares_w":{"north":10000,"coast":10000},
				"blocks":[{"from":%q,"to":%q,"shares_w":{"coast":8000}}]}`, period[0], period[1])
			if resp, text := w.request(http.MethodPut, "/v1/contract", w.profile.Token, []byte(body)); resp.StatusCode != http.StatusUnprocessableEntity {
				w.Errorf("a block from %s to %s: %s: %s", period[0], period[1], resp.Status, text)
			}
			if _, err := w.Contract(w.ctx); err != nil {
				w.Fatalf("the contract can no longer be read: %v", err)
			}
		}
		if resp, text := w.request(http.MethodGet, "/v1/availability?to="+last, w.profile.Token, nil); resp.StatusCode != http.StatusUnprocessableEntity {
			w.Errorf("availability: %s: %s", resp.Status, text)
		}
	})
}

// The meter is not live here, so nothing shows the nodes that their clocks are wrong.
func TestAReportByAClockThatNothingConfirmsIsNeverMissing(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for _, wrong := range []time.Duration{time.Minute, 30 * day, -5 * time.Second, -day} {
		t.Run(wrong.String(), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				w.restartWithClocksMoved(wrong)
				crossing := time.Now().Add(2 * time.Second)
				time.Sleep(14 * time.Second)
				for i, h := range homes[1:] {
					report, era := h.report(1, crossing.Add(wrong)), w.exchange(h, checkin.Request{}).Era
					report.Dating.Era = era
					if i%2 == 0 {
						report.Dating = checkin.Dating{NotBefore: checkin.Moment{Era: era, Time: report.Crossing.Add(-time.Second)}}
						report.Crossing = 0
					}
					w.checkIn(h, report)
				}
				w.restartWithClocksMoved(-wrong)
				w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
				if s := must(w.Settle(w.ctx, 1)); s.Missing != 1 {
					w.Errorf("one home did not report, and the totals are %+v", s.Totals)
				}
			})
		})
	}
}

// With no live meter, nothing says that the clocks are wrong until they are set.
func TestArmedTimeMovesToItsTrueHalfHourWhenTheClocksAreSet(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for _, wrong := range []time.Duration{day, -day} {
		t.Run(wrong.String(), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.restartWithClocksMoved(wrong)
				homes := w.armedFleet()
				w.live(homes, time.Minute)
				w.bench.Clock.Jump(-wrong)
				w.live(homes, 20*time.Second)

				var today, otherDays unit.Watts
				for _, h := range must(w.Availability(w.ctx, time.Now().Add(-2*day), time.Now().Add(2*day))) {
					if time.Since(h.From).Abs() < time.Hour {
						today += h.Mean
					} else {
						otherDays += h.Mean
					}
				}
				if least := 2 * share * 80 / 1800; today < least || otherDays > 0 {
					w.Errorf("the means add up to %d W today and %d W on other days, want %d W and none", today, otherDays, least)
				}
			})
		})
	}
}

func TestArmedTimeUnderEarlierLeadersMovesToo(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(-day)
		homes := w.armedFleet()
		for id := topology.NodeID(1); id <= 5; id++ {
			w.live(homes, 10*time.Second)
			w.stop(id)
			time.Sleep(3 * time.Second)
			w.start(id)
			w.awaitHealth()
		}
		w.bench.Clock.Jump(day)
		w.live(homes, 20*time.Second)

		var today unit.Watts
		for _, h := range must(w.Availability(w.ctx, time.Now().Add(-2*day), time.Now().Add(2*day))) {
			if time.Since(h.From).Abs() < time.Hour {
				today += h.Mean
			} else if h.Mean > 0 {
				w.Errorf("the half hour from %v has a mean of %d W", h.From, h.Mean)
			}
		}
		if least := 2 * share * 80 / 1800; today < least {
			w.Errorf("today's means add up to %d W, want %d W", today, least)
		}
	})
}

// The statement was closed while the clocks were a minute fast, so it could not place the report.
func TestAReportThatIsPlacedOnlyAfterClosingIsAStray(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(time.Minute)
		h := w.armedFleet()[0]
		crossing := w.dip()
		report := h.report(1, crossing.Add(time.Minute))
		report.Dating.Era = w.exchange(h, checkin.Request{}).Era
		w.checkIn(h, report)
		if s := must(w.Settle(w.ctx, 1)); s.Activations != 0 {
			w.Fatalf("the totals are %+v", s.Totals)
		}
		must(w.CloseStatement(w.ctx, 1, 1))

		w.bench.Clock.Jump(-time.Minute)
		time.Sleep(10 * time.Second)
		w.checkIn(h)
		strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations
		if len(strays) != 1 || strays[0].Event != 1 || strays[0].Stray != "late" {
			w.Errorf("the report is in no statement, and the strays are %+v", strays)
		}
	})
}

// After a loss, a report that is saved beyond a closed statement's cut may be one that it paid, sent again.
func TestAfterALossNoReportIsSaidToBeSurelyLate(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		crossing := w.dip()
		must(w.Settle(w.ctx, 1))
		must(w.CloseStatement(w.ctx, 1, 1))
		time.Sleep(time.Second)
		w.stop(1, 2, 3)
		for id := range topology.NodeID(3) {
			w.ok(w.bench.Disk.RemoveAll(nodedir.DataPath(folder, fmt.Sprint("n", id+1))))
			w.start(id + 1)
		}
		time.Sleep(10 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(5 * time.Second)
		w.confirm()
		w.awaitHealth()
		w.checkIn(h, h.report(1, crossing))
		if strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations; len(strays) != 1 || strays[0].Stray != "late_or_paid" {
			w.Errorf("the strays are %+v", strays)
		}
	})
}

// The clocks were fast by just the time between two like dips, so the report of the
// first was paid in the second. Once they are set, it moves to the first.
func TestAReportIsNotPaidInTwoClosedStatements(t *testing.T) {
	const apart = time.Minute
	for _, closedBeforeTheClocksAreSet := range []bool{true, false}[:depth.Choose(1, 2, 2)] {
		t.Run(fmt.Sprint(closedBeforeTheClocksAreSet), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.restartWithClocksMoved(apart)
				h := w.armedFleet()[0]
				crossing := w.dip()
				report := h.report(1, crossing.Add(apart))
				report.Dating.Era = w.exchange(h, checkin.Request{}).Era
				w.checkIn(h, report)
				time.Sleep(time.Until(crossing.Add(apart - 2*time.Second)))
				w.dip()
				if s := must(w.Settle(w.ctx, 2)); s.Activations != 1 {
					w.Fatalf("the second event's totals are %+v", s.Totals)
				}
				if closedBeforeTheClocksAreSet {
					must(w.CloseStatement(w.ctx, 2, 1))
				}

				w.bench.Clock.Jump(-apart)
				time.Sleep(10 * time.Second)
				w.checkIn(h)
				if s := must(w.Settle(w.ctx, 1)); s.Activations != 1 {
					w.Fatalf("the first event's totals are %+v", s.Totals)
				}
				if closedBeforeTheClocksAreSet {
					_, err := w.CloseStatement(w.ctx, 1, 1)
					w.refused(err, http.StatusConflict, "closed statement of event 2")
					w.ok(w.authority.ReopenStatement(w.ctx, 2))
				} else {
					must(w.CloseStatement(w.ctx, 1, 1))
					_, err := w.CloseStatement(w.ctx, 2, 1)
					w.refused(err, http.StatusConflict, "closed statement of event 1")
				}

				must(w.Settle(w.ctx, 2))
				second := must(w.CloseStatement(w.ctx, 2, 2))
				first := must(w.CloseStatement(w.ctx, 1, 1))
				if first.Activations != 1 || second.Activations != 0 {
					w.Errorf("the closed totals are %+v and %+v", first.Totals, second.Totals)
				}
			})
		})
	}
}

func TestAReportIsNotMissingForARecordingWhoseClockWasWrong(t *testing.T) {
	for _, wrong := range []time.Duration{-2 * time.Minute, 2 * time.Minute}[:depth.Choose(1, 2, 2)] {
		t.Run(wrong.String(), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				w.restartAfter(3*time.Minute, 0) // so that the homes were enrolled by either clock
				w.meterLive()
				crossing := time.Now()
				time.Sleep(14 * time.Second)
				w.live(homes, time.Second)
				for _, h := range homes[2:] {
					w.checkIn(h, h.report(1, crossing))
				}
				falseTrip := homes[1].report(1, crossing)
				falseTrip.Duration = time.Second
				w.checkIn(homes[1], falseTrip)
				w.restartAfter(4*time.Minute, 0)
				w.ok(w.PostMeter(w.ctx, recording(crossing.Add(wrong-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))

				// No meter read the clock that enrolled the two homes with no fitting report.
				want := api.Totals{Records: len(homes) - 2, MembershipUnknown: 2, Unplaced: len(homes) - 2}
				if wrong > 0 { // the event is then dated after the meter's first reading
					want = api.Totals{Records: len(homes), Missing: 2, Unplaced: len(homes) - 2}
				}
				if s := must(w.Settle(w.ctx, 1)); s.Totals != want {
					w.Errorf("the totals are %+v, want %+v", s.Totals, want)
				}
				if n := strings.Count(w.export(w.Client, 1, client.RecordsCSV), ",unplaced,"); n != want.Unplaced {
					w.Errorf("the export has %d unplaced records, want %d", n, want.Unplaced)
				}
			})
		})
	}
}

func TestAReportBetweenTwoLongOutagesIsNotMissing(t *testing.T) {
	const outage, wrong = 3 * day, 30 * day
	for _, confirmed := range []bool{true, false}[:depth.Choose(1, 2, 2)] {
		t.Run(fmt.Sprint(confirmed), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				if confirmed {
					w.meterLive()
				}
				w.restartAfter(outage, wrong)
				crossing := time.Now().Add(2 * time.Second)
				time.Sleep(14 * time.Second)
				for _, h := range homes[1:] {
					report := h.report(1, crossing.Add(wrong))
					report.Dating.Era = w.exchange(h, checkin.Request{}).Era
					w.checkIn(h, report)
				}
				w.restartAfter(outage, -wrong)
				if confirmed {
					w.meterLive()
				}
				w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
				if s := must(w.Settle(w.ctx, 1)); s.Missing != 1 || s.Unplaced != len(homes)-1 {
					w.Errorf("one home did not report, and the totals are %+v", s.Totals)
				}
			})
		})
	}
}

// importDips posts a recording of dips as deep as the given frequencies, which begin a minute apart.
func (w *world) importDips(crossing time.Time, nadirs ...float64) {
	for i, hz := range nadirs {
		start := crossing.Add(time.Duration(i)*time.Minute - time.Second)
		w.ok(w.PostMeter(w.ctx, recording(start, 50, 49.8, hz, hz, hz, 49.8, 50, 50, 50, 50, 50, 50, 50)))
	}
}

// reportDip has homes report a dip that begins now, and is as deep as the given frequency.
func (w *world) reportDip(homes []*home, number checkin.ReportNumber, hz float64) (crossing time.Time) {
	crossing = time.Now()
	w.live(homes, 14*time.Second)
	for _, h := range homes {
		report := h.report(number, crossing)
		report.Depth = plan.Trigger - unit.FromHz(hz)
		w.checkIn(h, report)
	}
	return crossing
}

func TestAReportIsNotMissingForARecordingThatIsAMonthOut(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.meterLive()
		w.restartAfter(30*day, 0)
		w.meterLive()
		crossing := w.reportDip(homes[1:], 1, 49.6)
		w.importDips(crossing.Add(-29*day), 49.6)
		want := api.Totals{Records: len(homes), Missing: 1, Unplaced: len(homes) - 1}
		if s := must(w.Settle(w.ctx, 1)); s.Totals != want || s.Clock != "recording" {
			w.Errorf("the totals are %+v by the clock %q, want %+v", s.Totals, s.Clock, want)
		}
		if n := strings.Count(w.export(w.Client, 1, client.RecordsCSV), ",unplaced,"); n != want.Unplaced {
			w.Errorf("the export has %d unplaced records, want %d", n, want.Unplaced)
		}
	})
}

// The recording is slow by just the time between two unlike dips, so the first one's reports lie in the second.
func TestARecordingThatIsOutByTheTimeBetweenUnlikeDipsPaysNeither(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.meterLive()
		w.live(homes, 2*time.Minute)
		crossing := w.reportDip(homes, 1, 49.3)
		w.live(homes, time.Until(crossing.Add(time.Minute)))
		w.reportDip(homes, 2, 49.7)
		w.importDips(crossing.Add(-time.Minute), 49.3, 49.7)
		for event := range uint64(2) {
			if s := must(w.Settle(w.ctx, event+1)); s.Totals != (api.Totals{Records: len(homes), Unplaced: len(homes)}) {
				w.Errorf("event %d has the totals %+v, want every record unplaced", event+1, s.Totals)
			}
		}
	})
}

// The nodes' clocks are a minute fast, and no meter has ever read them.
func TestOnlyTheOperatorsWordMakesAWallClockCount(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(time.Minute)
		homes := w.armedFleet()
		w.live(homes, 90*time.Second) // so that they were enrolled by either clock
		crossing := time.Now()
		w.live(homes, 14*time.Second)
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing.Add(time.Minute)))
		}
		w.importDips(crossing, 49.6)
		expect := func(clock string, activations, unplaced int) {
			w.Helper()
			if s := must(w.Settle(w.ctx, 1)); s.Clock != clock || s.Activations != activations || s.Unplaced != unplaced {
				w.Errorf("by the clock %q the totals are %+v, want %q, %d activations and %d unplaced", s.Clock, s.Totals, clock, activations, unplaced)
			}
		}
		expect("wall", 0, len(homes))
		w.refused(w.TrustClock(w.ctx, api.TrustMeter), http.StatusForbidden, "--authority")
		w.ok(w.authority.TrustClock(w.ctx, api.TrustMeter))
		expect("recording", 0, len(homes))

		link := api.ClockLink{From: crossing, To: crossing.Add(time.Hour), Ahead: 60, Reason: "the time server was out"}
		w.ok(w.authority.LinkClock(w.ctx, link))
		expect("linked", len(homes), 0)
		linked := w.export(w.Client, 3, client.RecordsCSV)
		link.Remove = true
		w.ok(w.authority.LinkClock(w.ctx, link))
		expect("recording", 0, len(homes))
		if w.export(w.Client, 3, client.RecordsCSV) != linked {
			w.Errorf("the revision that rested on the link has changed")
		}

		var log strings.Builder
		for _, entry := range must(w.Audit(w.ctx, 0)) {
			log.WriteString(entry.Action + "\n")
		}
		for _, want := range []string{"there is no live meter", "there is a live meter", "as 1m0s ahead of it, in place of 0 links (the time server was out)", "removed 1 links"} {
			if !strings.Contains(log.String(), want) {
				w.Errorf("the audit log lacks %q:\n%s", want, &log)
			}
		}
	})
}

func TestALiveMetersStatementTrustsNoClock(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(time.Hour)
		homes := w.armedFleet()
		w.meterLive()
		crossing := time.Now().Add(time.Second)
		w.live(homes, 14*time.Second)
		w.ok(w.PostLive(w.ctx, api.Trace{Boot: 1, Samples: recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)}))
		w.refused(w.PostLive(w.ctx, api.Trace{Boot: 2, Samples: recording(crossing, 50)}), http.StatusConflict, "clock has gone back")
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing.Add(time.Hour)))
		}
		if s := must(w.Settle(w.ctx, 1)); s.Clock != "measured" || s.Activations != len(homes) {
			w.Errorf("by the clock %q the totals are %+v", s.Clock, s.Totals)
		}
	})
}

// A stolen token posts readings of the nodes' clocks that are two minutes out, and claim to be of the time round an earlier event.
// They come from a boot with no samples, so there is no trace of the thief's to replace.
func TestAStolenMeterTokensReadingsCanBeUndone(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.ok(w.authority.TrustClock(w.ctx, api.TrustMeter))
		live := func(hz ...float64) []api.Sample {
			trace := recording(time.Now().Add(time.Second), hz...)
			w.postLive(trace, 0, func(int) uint64 { return 1 })
			return trace
		}
		crossing := live(slices.Concat(steady(50, 30), []float64{49.8, 49.6, 49.6, 49.6, 49.8}, steady(50, 180))...)[30].Time
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		before := must(w.Settle(w.ctx, 1))

		since := time.Now()
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "meter")).Secret)
		var trips []api.Trip
		for _, trip := range thief.ClockReader().Read(w.ctx, time.Now) {
			trips = append(trips, trip) // one true reading ties the thief's boot to the meter's
			for second := -20; second <= 20; second++ {
				when := crossing.Add(time.Duration(second) * time.Second)
				reading := api.Reading{Clock: trip.Clock, Millis: trip.Millis + when.Sub(trip.Sent).Milliseconds()}
				trips = append(trips, api.Trip{Reading: reading, Sent: when.Add(2 * time.Minute)})
			}
		}
		_ = thief.PostLive(w.ctx, api.Trace{Boot: 7, Trips: trips, Samples: recording(time.Now().Add(day), 50)}) // its sample is refused
		w.ok(w.RevokeToken(w.ctx, "stolen"))
		calm := live(steady(50, 60)...)
		if during := must(w.Settle(w.ctx, 1)); during.Totals == before.Totals {
			w.Fatal("the forgery did nothing, so this test shows nothing")
		}

		must(w.authority.ReplaceMeter(w.ctx, api.Recording{From: since, Samples: calm, Reason: "a stolen token", Forged: true}))
		if after := must(w.Settle(w.ctx, 1)); before.Activations != len(homes) || after.Totals != before.Totals {
			w.Errorf("the totals were %+v, and after the guide's steps they are %+v", before.Totals, after.Totals)
		}
	})
}

// bookCoast books a block that has coast's share at watts for an hour, from a time ahead.
func (w *world) bookCoast(ahead time.Duration, watts unit.Watts) {
	c := must(w.Contract(w.ctx)).Contract
	c.Blocks = []api.Block{{From: time.Now().Add(ahead), To: time.Now().Add(ahead + time.Hour), Shares: map[string]unit.Watts{"coast": watts}}}
	must(w.SetContract(w.ctx, c))
}

func (w *world) soldInAll() unit.Watts { return must(w.Capacity(w.ctx)).Fleet.Share }

func (w *world) postSample(query string, ahead time.Duration) {
	body := fmt.Sprintf(`{"samples": [{"t": %q, "hz": 50}]}`, time.Now().Add(ahead).Format(time.RFC3339Nano))
	w.request(http.MethodPost, "/v1/meter"+query, w.profile.Token, []byte(body))
}

func TestRecordingsThatAreSentOnAScheduleAreNotTakenForALiveMeter(t *testing.T) {
	for query, every := range map[string]time.Duration{"?must_agree=true": time.Second, "": 20 * time.Second} {
		t.Run(every.String(), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				standing := w.soldInAll()
				w.bookCoast(every+5*time.Second, 15_000)
				w.postSample(query, -time.Hour)
				time.Sleep(every)
				w.postSample(query, -time.Hour)
				time.Sleep(15 * time.Second)
				if w.soldInAll() <= standing {
					w.Error("the block has not begun")
				}
			})
		})
	}
}

func TestAMetersTimeThatHoldsTheFleetDownIsShownUntilItIsCalledForged(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		standing, since := w.soldInAll(), time.Now()
		warned := func() bool {
			return slices.ContainsFunc(must(w.Cluster(w.ctx)).Warnings, func(x api.Warning) bool { return x.Code == "meter_clock_differs" })
		}
		w.bookCoast(day-time.Minute, 8_000)
		for range 3 {
			w.postSample("", day)
			time.Sleep(time.Second)
		}
		time.Sleep(20 * time.Second)
		if w.soldInAll() != standing && !warned() {
			w.Error("the fleet is held at tomorrow's block, with no warning")
		}
		must(w.authority.ReplaceMeter(w.ctx, api.Recording{From: since, To: time.Now(), Reason: "theft", Forged: true}))
		time.Sleep(5 * time.Second)
		if sold := w.soldInAll(); sold != standing || warned() {
			w.Errorf("%d W are said to be sold, of %d; warned: %v", sold, standing, warned())
		}
	})
}

func TestAContractOfAnEarlierLeaderMovesWhenTheClocksAreSet(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(day)
		w.armedFleet()
		sold := must(w.Contract(w.ctx)).Contract
		sold.Shares["north"] /= 2
		must(w.SetContract(w.ctx, sold))
		leader := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[topology.Fleet].Leader)
		w.stop(leader)
		time.Sleep(3 * time.Second)
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		w.bench.Clock.Jump(-day)
		time.Sleep(10 * time.Second)
		w.dip()
		if s := must(w.Settle(w.ctx, 1)); s.Share != share+share/2 {
			w.Errorf("the dip is scored against %d W", s.Share)
		}
	})
}
