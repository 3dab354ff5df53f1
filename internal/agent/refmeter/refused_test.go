package refmeter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"prearm/api"
	"prearm/protocol/unit"
)

// Promise 10. The cluster refuses boot 1's dip, and takes boot 2's calm. At first a file is in the way of the folder.
func TestARefusedDipIsNeverDroppedAndRaisesTheAlarmUntilItIsDeleted(t *testing.T) {
	var alarm bool
	m := &Meter{State: t.TempDir(), Log: slog.New(slog.DiscardHandler), waited: maxWaits, Post: func(_ context.Context, post api.Trace) error {
		if post.Boot == 1 {
			return &api.Problem{Status: http.StatusConflict}
		}
		alarm = post.HoldsRefused
		return nil
	}}
	folder, now := filepath.Join(m.State, refusedFolder), unit.UTC(1000)
	m.backlog.keep(sample{runID{boot: 1}, now, 49_600})
	after := func(step string, err error, wantAlarm bool, wantWaiting int) {
		for range 2 {
			now += 1000
			m.backlog.keep(sample{runID{boot: 2}, now, 50_000})
			err = errors.Join(err, m.post(t.Context()))
		}
		if err != nil || alarm != wantAlarm || len(m.backlog.samples) != wantWaiting {
			t.Fatalf("%s: the alarm is %v, %d samples wait, and the error is %v", step, alarm, len(m.backlog.samples), err)
		}
	}
	after("nothing can be written", os.WriteFile(folder, nil, 0o600), true, 1)

	err := errors.Join(os.Remove(folder), os.Mkdir(folder, 0o700))
	for i := range 100 {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".csv")), nil, 0o600))
	}
	after("there are a hundred recordings", err, true, 0)
	if kept, _ := os.ReadDir(folder); len(kept) != 101 {
		t.Errorf("there are %d recordings", len(kept))
	}
	after("they are deleted", os.RemoveAll(folder), false, 0)
}
