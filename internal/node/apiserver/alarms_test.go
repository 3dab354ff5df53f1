package apiserver_test

import (
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

func findAlarm(alarms []api.Alarm, code string) (found api.Alarm) {
	if i := slices.IndexFunc(alarms, func(a api.Alarm) bool { return a.Code == code }); i >= 0 {
		found = alarms[i]
	}
	return found
}

func (w *world) alarm(c *client.Client, code string) api.Alarm {
	return findAlarm(must(c.Alarms(w.ctx)), code)
}

func TestAnAlarmKeepsItsStartAndItsAcknowledgementThroughAnElection(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 6, func(w *world) {
		homes := w.armedFleet()
		reader, seatless := w.token("wall", "read"), w.At(5)
		w.live(homes, 15*time.Second)
		if alarms := must(w.Alarms(w.ctx)); len(alarms) != 1 || alarms[0].Code != "meter_silent" {
			w.Fatalf("in calm the alarms are %+v", alarms)
		}

		cut := time.Now()
		w.live(homes[:6], 22*time.Second) // three homes are given longer than a real region
		raised := w.alarm(seatless, "region_silent")
		if raised.ID == 0 || raised.Region != "coast" || raised.Began.Before(cut) || raised.Began.After(cut.Add(15*time.Second)) {
			w.Fatalf("the coast fell silent at %v, and the alarm is %+v", cut, raised)
		}
		_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
		if !strings.Contains(string(metrics), `prearm_alarm{alert="PrearmRegionSilent",code="region_silent",region="coast",severity="critical",subject=""} 1`) {
			w.Error("the metrics lack the alarm")
		}
		w.refused(reader.Acknowledge(w.ctx, raised.ID), 403, "role")
		w.refused(w.Acknowledge(w.ctx, 999), 404, "no alarm 999")
		w.ok(seatless.Acknowledge(w.ctx, raised.ID))

		leader := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[0].Leader)
		w.stop(leader)
		time.Sleep(5 * time.Second)
		w.start(leader)
		w.awaitHealth()
		ofCoast := slices.DeleteFunc(must(w.Alarms(w.ctx)), func(a api.Alarm) bool { return a.Region != "coast" })
		if after := findAlarm(ofCoast, "region_silent"); after.ID != raised.ID || !after.Began.Equal(raised.Began) || after.AcknowledgedBy != "admin" {
			w.Errorf("the alarm was %+v, and is now %+v", raised, after)
		}

		w.live(homes, 20*time.Second)
		history := must(seatless.AlarmHistory(w.ctx, 100))
		if i := slices.IndexFunc(history, func(a api.Alarm) bool { return a.ID == raised.ID }); i < 0 || history[i].Ended.IsZero() || history[i].AcknowledgedBy != "admin" {
			w.Errorf("the history is %+v", history)
		}
	})
}

func TestTheLossOfTheQuorumIsAnAlarmAndIsRecordedAfterwards(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		time.Sleep(15 * time.Second)
		lost := time.Now()
		w.stop(3, 4, 5)
		time.Sleep(30 * time.Second)
		if a := w.alarm(w.Client, "no_leader"); a.Severity != api.Critical || a.Began.Sub(lost).Abs() > 8*time.Second {
			w.Errorf("the quorum was lost at %v, and the alarm is %+v", lost, a)
		}
		for id := range topology.NodeID(3) {
			w.start(3 + id)
		}
		w.awaitHealth()
		time.Sleep(20 * time.Second)
		history := must(w.AlarmHistory(w.ctx, 100))
		if a := findAlarm(history, "no_leader"); a.Began.Sub(lost).Abs() > 8*time.Second || a.Ended.Sub(a.Began) < 25*time.Second {
			w.Errorf("the quorum was lost at %v for 30 s, and the history is %+v", lost, history)
		}
	})
}

func TestANoticeThatLastsBecomesAWarningAndMustBeAcknowledgedAgain(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.Bar(w.ctx, w.homes("coast", 1)[0].ID))
		time.Sleep(15 * time.Second)
		notice := w.alarm(w.Client, "barred_devices")
		w.ok(w.Acknowledge(w.ctx, notice.ID))
		time.Sleep(5 * time.Minute)
		if a := w.alarm(w.At(2), "barred_devices"); notice.Severity != api.Notice || a.Severity != api.Degraded || a.ID != notice.ID || a.AcknowledgedBy != "" {
			w.Errorf("it was %+v, and is now %+v", notice, a)
		}
	})
}

// The first try is held up until the alarm has got worse, so it gets a 412, and the client sends it again.
func TestAnAcknowledgementThatIsSentAgainIsNotOfAWorseAlarm(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		disk := &smallDisk{FS: w.bench.Disk}
		disk.free.Store(2e9)
		w.stop(1, 2, 3, 4, 5)
		w.bench.View = disk
		for id := range topology.NodeID(5) {
			w.start(id + 1)
		}
		w.awaitHealth()
		time.Sleep(15 * time.Second)
		notice := w.alarm(w.Client, "disk_low")
		var once sync.Once
		ctx := httptrace.WithClientTrace(w.ctx, &httptrace.ClientTrace{WroteHeaderField: func(name string, _ []string) {
			if name == api.TurnHeader {
				once.Do(func() {
					disk.free.Store(1e9)
					time.Sleep(9 * time.Second)
				})
			}
		}})
		w.refused(w.At(0).Acknowledge(ctx, notice.ID), 409, "has got worse")
		if a := w.alarm(w.Client, "disk_low"); notice.Severity != api.Notice || a.Severity == api.Notice || a.ID != notice.ID || a.AcknowledgedBy != "" {
			w.Errorf("it was %+v, and is now %+v", notice, a)
		}
		w.ok(w.Acknowledge(w.ctx, notice.ID))
	})
}

// K29. A token has expired for a moment when it is revoked. Each comes a second later in the leader's round than the last.
func TestAnAlarmThatWasShownIsInTheHistory(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 6, func(w *world) {
		w.armedFleet()
		names, seatless := []string{"first", "second", "third", "fourth"}, w.At(5)
		for _, name := range names {
			must(w.authority.RequestToken(w.ctx, api.TokenRequest{Name: name, Role: "read", Life: 60}))
			time.Sleep(time.Minute + time.Second)
			if shown := w.alarm(seatless, "token_expired"); shown.Subject != name {
				w.Fatalf("the alarm of the %s token is %+v", name, shown)
			}
			w.ok(w.authority.RevokeToken(w.ctx, name))
		}
		time.Sleep(20 * time.Second)
		var recorded []string
		for _, a := range must(w.AlarmHistory(w.ctx, 100)) {
			if a.Code == "token_expired" && !a.Ended.IsZero() {
				recorded = append(recorded, a.Subject)
			}
		}
		if slices.Sort(recorded); !slices.Equal(recorded, slices.Sorted(slices.Values(names))) {
			w.Errorf("the history has those of %q", recorded)
		}
	})
}
