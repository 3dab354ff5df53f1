package host

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
)

func ofKind(life *history.Life, kind history.Kind) []history.Record {
	return slices.DeleteFunc(slices.Clone(life.Records), func(r history.Record) bool { return r.Kind != kind })
}

func TestLiarsAreNamedInTheHistoryAndDeliverNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Duration, s.Fleet.Hostile.Share = 25*time.Second, 0.05
		liars, claims, replies := 0, 0, 0
		start(t, s).finish(func(life *history.Life) {
			claimed := len(ofKind(life, history.Claimed))
			if !life.Liar {
				if claimed > 0 {
					t.Errorf("honest device %x has %d claims", life.ID, claimed)
				}
				return
			}
			liars++
			claims += claimed
			replies += len(ofKind(life, history.Got))
			if sent := len(ofKind(life, history.Sent)); sent != claimed {
				t.Errorf("liar %x sent %d requests, with %d claims", life.ID, sent, claimed)
			}
			if acts := len(ofKind(life, history.Power)) + len(ofKind(life, history.Began)) + len(ofKind(life, history.Holds)); acts > 0 {
				t.Errorf("liar %x acted %d times", life.ID, acts)
			}
		})
		if liars < 30 || liars > 70 || claims < 50*liars {
			t.Errorf("%d liars made %d claims, want about 50 with 50 each or more", liars, claims)
		}
		if replies < claims/2 {
			t.Errorf("only %d of %d claims were answered, so most never reached the shard", replies, claims)
		}
	})
}

func TestADeviceGoesByItsFaultySensor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Frequency, s.Duration, s.Fleet.Stuck.Share = scenario.Default().Frequency, 20*time.Second, 0.2
		faulty, tripped := 0, 0
		start(t, s).finish(func(life *history.Life) {
			failures, began := ofKind(life, history.Misreads), ofKind(life, history.Began)
			if len(failures) == 0 {
				if len(began) > 0 {
					t.Errorf("device %x tripped on a calm grid", life.ID)
				}
				return
			}
			faulty++
			failed, reads := failures[0].At, failures[0].Sensor.Read(plan.Nominal)
			switch {
			case reads < plan.Trigger-50 && life.Until.Sub(failed) > time.Second:
				tripped++
				if len(began) == 0 || began[0].At < failed || began[0].At.Sub(failed) > 200*time.Millisecond {
					t.Errorf("device %x reads %v from %d, and began %+v", life.ID, reads, failed, began)
				}
			case reads > plan.Trigger+50 && len(began) > 0:
				t.Errorf("device %x reads %v, and tripped", life.ID, reads)
			}
		})
		if faulty < 160 || faulty > 240 || tripped < 25 {
			t.Errorf("%d sensors failed and %d tripped, want about 200 and 50", faulty, tripped)
		}
	})
}

func TestARolledBackDeviceBootsFromItsOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Duration = 40 * time.Second
		s.Faults = []scenario.Fault{{At: 30 * time.Second, Do: scenario.RollbackDevices, Share: 0.5, Age: 25 * time.Second}}
		rolledBack := 0
		start(t, s).finish(func(life *history.Life) {
			i := slices.IndexFunc(life.Records, func(r history.Record) bool { return r.Kind == history.RolledBack })
			if i < 0 {
				return
			}
			rolledBack++
			old := life.Records[i]
			var then, newest uint64
			for _, held := range ofKind(life, history.Holds) {
				if held.At < old.DiskAt.Add(-50*time.Millisecond) { // and so synced by then
					then = held.Version
				}
				if held.At < old.At {
					newest = held.Version
				}
			}
			if old.Version < then || old.Version >= newest || old.Report != 0 {
				t.Errorf("device %x held version %d then and %d last, and was rolled back to %+v", life.ID, then, newest, old)
			}
			after := &history.Life{Records: life.Records[i:]}
			if sent := ofKind(after, history.Sent); len(sent) == 0 || sent[0].Version != old.Version {
				t.Errorf("device %x was rolled back to version %d, and sent %+v", life.ID, old.Version, sent)
			}
		})
		if rolledBack < 440 || rolledBack > 560 {
			t.Errorf("%d devices were rolled back, want about half", rolledBack)
		}
	})
}
