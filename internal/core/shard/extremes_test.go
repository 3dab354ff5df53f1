package shard_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 8. A shard whose snapshot cannot be read can neither restart nor be restored.
func TestTheVaguestReportLeavesASnapshotThatCanBeRead(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	dating := checkin.Dating{Era: math.MaxUint32, Uncertainty: math.MaxUint32 * checkin.UncertaintyStep}
	report := checkin.Report{Nonce: math.MaxUint32, Number: 1<<53 - 1, Crossing: checkin.MaxTime, Dating: dating, Duration: time.Second}
	if _, reply, _ := w.ask(checkin.Request{Number: 1, Nonce: 7, Reports: []checkin.Report{report}}); reply.Saved != report.Number {
		t.Fatalf("the reply is %+v", reply)
	}
	snapshot := w.regions[0].Snapshot()
	if twin, err := shard.Restore(snapshot); err != nil || !bytes.Equal(twin.Snapshot(), snapshot) {
		t.Errorf("the snapshot does not come back as it was: %v", err)
	}
}

// extreme returns zero, one unit, or a field's limit.
func extreme[T ~int | ~int32 | ~int64 | ~uint32 | ~uint64](dice *rand.Rand, one, limit T) T {
	return []T{0, one, limit}[dice.IntN(3)]
}

func extremeRequest(dice *rand.Rand, number checkin.Number) checkin.Request {
	span := func() time.Duration { return extreme(dice, time.Millisecond, 1<<32*time.Millisecond) }
	watts := func() unit.Watts { return extreme(dice, 1, checkin.MaxWatts) }
	date := func() checkin.Date {
		at := checkin.Moment{Era: extreme[checkin.Era](dice, 1, math.MaxUint32), Time: extreme[unit.UTC](dice, 1, checkin.MaxTime)}
		return checkin.Date{Moment: at, Uncertainty: extreme[time.Duration](dice, 1, math.MaxUint32) * checkin.UncertaintyStep}
	}
	crossing := date()
	r := checkin.Report{
		Number: 1 + extreme[checkin.ReportNumber](dice, 1, 1<<53-2), Version: extreme(dice, 1, checkin.MaxVersion), Curve: plan.Curve{Watts: watts()},
		Crossing: crossing.Time, Dating: checkin.Dating{Era: crossing.Era, Uncertainty: crossing.Uncertainty, NotBefore: date().Moment, NotAfter: date().Moment, Gap: span()},
		Baseline: -watts(), ToFull: span(), Duration: span(), Energy: -extreme(dice, 1, checkin.MaxEnergy),
		Merged: extreme[uint32](dice, 1, math.MaxUint32), Skipped: extreme(dice, 1, checkin.MaxPoints-1), Power: []checkin.Breakpoint{{After: span(), Watts: watts()}},
		Notes: checkin.Notes{Given: true, Assumed: extreme(dice, 1, checkin.MaxEnergy), Unmeasured: span()},
	}
	q := checkin.Request{
		Number: number, Frozen: dice.IntN(2) == 0, Offer: watts(), Version: extreme(dice, 1, checkin.MaxVersion),
		Curve: plan.Curve{Watts: watts()}, Left: span(), Holding: plan.Curve{Watts: watts()}, Calm: span(), HeldFor: span(),
	}
	if r.Partial = dice.IntN(4) == 0; r.Partial {
		q.Part = &r
	} else {
		q.Reports = []checkin.Report{r}
	}
	return q
}

// Promise 8.
func TestNoRequestSpoilsASnapshotOrADeposit(t *testing.T) {
	w, dice, deposits := newWorld(t, 1, static, 3), rand.New(rand.NewPCG(1, 2)), 0
	for number := range checkin.Number(2000) {
		q := extremeRequest(dice, number+1)
		verdict, _, out := w.ask(q)
		_, unrestored := shard.Restore(w.regions[0].Snapshot())
		unread := deposit.Read(out.Saved.Data, func(checkin.DeviceID, *checkin.Report) { deposits++ })
		if verdict != shard.Accepted || unrestored != nil || unread != nil {
			t.Fatalf("after %+v, the verdict is %v, the snapshot %v, and the deposit %v", q, verdict, unrestored, unread)
		}
	}
	if deposits < 100 {
		t.Errorf("only %d reports and parts were stored", deposits)
	}
}
