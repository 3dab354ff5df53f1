package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Promise 10. A second thief moves a saved report, and its home moves it back, so soon that both requests are in one entry.
func TestAReportThatIsMovedAndMovedBackInOneEntryKeepsItsDate(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	r := w.regions[0]
	_, told, _ := w.ask(checkin.Request{Number: 1, Nonce: 7, AckOnly: true})
	right := checkin.Report{Nonce: 7, Number: 1, Crossing: told.Time.Add(-time.Minute), Dating: checkin.Dating{Era: told.Era}, Duration: time.Second}
	wrong := right
	wrong.Crossing = right.Crossing.Add(-time.Hour)

	var x extract.Extract
	number := checkin.Number(1)
	// send puts a request for each report in one entry, and reports whether the last was called saved.
	send := func(reports ...checkin.Report) (saved bool) {
		var batch shard.Batch
		for _, report := range reports {
			number++
			q := checkin.Request{Number: number, Reports: []checkin.Report{report}}
			batch = batch.Append(r.homes[0].ID, q.Append(nil))
		}
		out := w.commit(r, shard.Entry{CheckIns: batch})
		err := deposit.Read(out.Saved.Data, func(id checkin.DeviceID, stored *checkin.Report) {
			into := &x.Reports
			if stored.Partial {
				into = &x.Parts
			}
			*into = append(*into, filing.Filed{Index: r.index, Device: id, Report: *stored})
		})
		var reply checkin.Reply
		for answers := out.Answers; len(answers) > 0 && err == nil; {
			var body []byte
			_, body, answers = answers.Next()
			err = reply.Decode(body)
		}
		if err != nil {
			t.Fatal(err)
		}
		return reply.Saved == right.Number
	}
	if !send(right) || !send(wrong, right) && !send(right) {
		t.Fatal("the report was not saved")
	}
	x.DropWithdrawn()
	if len(x.Reports) != 1 || x.Reports[0].Report.Crossing != right.Crossing {
		t.Errorf("a reader gets %+v, where the report began at %v", x.Reports, right.Crossing)
	}
}
