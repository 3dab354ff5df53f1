package apiserver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/checkin"
)

func (w *world) feedAfter(cursor string) (items []api.FeedItem, next string) {
	for {
		page := must(w.Feed(w.ctx, cursor, 0))
		if items, cursor = append(items, page.Items...), page.Next; len(page.Items) == 0 {
			return items, cursor
		}
	}
}

func typesOf(items []api.FeedItem, prefixes ...string) (types []string) {
	for _, item := range items {
		if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(item.Type, p) }) {
			types = append(types, item.Type)
		}
	}
	return types
}

func TestTheFeedTellsOfEventsStatementsAlarmsAndDevices(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 1)
		id := homes[0].ID
		w.live(homes, 4*time.Second)
		w.checkIn(homes[0], homes[0].report(1, w.dip()))
		revision := must(w.Settle(w.ctx, 1)).Revision
		must(w.CloseStatement(w.ctx, 1, revision))
		w.ok(w.authority.ReopenStatement(w.ctx, 1))
		w.ok(w.Suspend(w.ctx, id))
		w.live(homes, 10*time.Second)
		w.ok(w.Acknowledge(w.ctx, w.alarm(w.Client, "suspended_devices").ID))
		w.ok(w.Resume(w.ctx, id))
		w.ok(w.Tag(w.ctx, []checkin.DeviceID{id}, []string{"mill"}))
		w.ok(w.Rerate(w.ctx, id, share/2))
		w.ok(w.RemoveCustomer(w.ctx, "coast-0"))
		w.ok(w.ReturnCustomer(w.ctx, "coast-0"))
		w.move(homes[0], "north")
		w.ok(w.authority.Revoke(w.ctx, id))
		w.ok(w.authority.Forget(w.ctx, id))
		time.Sleep(time.Minute)

		items, _ := w.feedAfter("")
		want := strings.Fields(`devices.enrolled event.began event.ended statement.revised statement.closed statement.reopened devices.suspended devices.resumed
			devices.tagged devices.rerated devices.removed devices.returned devices.moved devices.revoked devices.forgotten`)
		if got := slices.Compact(typesOf(items, "dev", "event", "statement")); !slices.Equal(got, want) {
			w.Errorf("the feed has %q,\nwant %q", got, want)
		}
		if text := string(must(json.Marshal(items))); strings.Contains(text, homes[0].Name) || strings.Contains(text, "mill") {
			w.Errorf("the feed has the name or the tag of a forgotten device: %s", text)
		}
		var suspension []string
		for _, item := range items {
			switch kind, _, _ := strings.Cut(item.Type, "."); {
			case kind == "alarm" && item.Alarm.Code == "suspended_devices":
				suspension = append(suspension, item.Type)
			case item.Time.IsZero(), kind == "devices" && !slices.Equal(item.Devices, []checkin.DeviceID{id}), item.Type == "devices.moved" && item.Region != "north",
				item.Type == "statement.closed" && *item.Statement != api.FeedStatement{Event: 1, Revision: revision}:
				w.Errorf("the feed has %+v", item)
			}
		}
		if want := []string{"alarm.raised", "alarm.acknowledged", "alarm.ended"}; !slices.Equal(suspension, want) {
			w.Errorf("of the suspension's alarm, the feed has %q", suspension)
		}
	})
}

func TestTheFeedGoesOnAtAnyNodeThroughChangesOfLeader(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx, stop := context.WithCancel(w.ctx)
		var followed []api.FeedItem
		var following sync.WaitGroup
		following.Go(func() {
			_ = w.token("office", "read").FollowFeed(ctx, "", func(item api.FeedItem) error {
				followed = append(followed, item)
				return nil
			}, func(error) {})
		})
		all := applicants("north", 7500)
		for some := range slices.Chunk(all, 2500) {
			must(w.Enroll(w.ctx, some, nil))
			leader, _, _ := w.roles()
			w.stop(leader)
			time.Sleep(5 * time.Second)
			w.start(leader)
			w.awaitHealth()
		}
		time.Sleep(time.Minute)
		stop()
		following.Wait()

		items, _ := w.feedAfter("")
		cursors := func(items []api.FeedItem) (all []string) {
			for _, item := range items {
				all = append(all, item.Cursor+" "+item.Type)
			}
			return all
		}
		if !slices.Equal(cursors(followed), cursors(items)) {
			w.Errorf("a follower was told %q,\nand the feed has %q", cursors(followed), cursors(items))
		}
		told := map[checkin.DeviceID]int{}
		for i, item := range items {
			for _, id := range item.Devices {
				if told[id]++; told[id] > 1 {
					w.Fatalf("%v is enrolled twice", id)
				}
			}
			if rest := must(w.At(i%6).Feed(w.ctx, item.Cursor, 0)).Items; !slices.Equal(cursors(rest), cursors(items[i+1:])) {
				w.Errorf("after %s, node %d gives %q", item.Cursor, i%6+1, cursors(rest))
			}
		}
		if len(told) != len(all) {
			w.Errorf("the feed tells of %d devices, of %d", len(told), len(all))
		}
	})
}

func TestAReaderOfTheFeedIsWokenAtOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.homes("coast", 1)
		time.Sleep(2 * time.Minute) // the first alarms are raised
		_, cursor := w.feedAfter(api.FeedNow)
		began := time.Now()
		if page := must(w.Feed(w.ctx, cursor, 20*time.Second)); len(page.Items) > 0 || page.Next != cursor || time.Since(began) < 20*time.Second {
			w.Errorf("with no news, the answer after %v is %+v", time.Since(began), page)
		}
		removed := make(chan time.Time, 1)
		time.AfterFunc(3300*time.Millisecond, func() {
			_ = w.RemoveCustomer(w.ctx, "coast-0")
			removed <- time.Now()
		})
		page := must(w.Feed(w.ctx, cursor, time.Minute))
		if woken := time.Now(); fmt.Sprint(typesOf(page.Items, "")) != "[devices.removed]" || woken.Sub(<-removed) > 100*time.Millisecond {
			w.Errorf("at %v the reader got %+v", woken, page)
		}
		_, err := w.Feed(w.ctx, "yesterday", 0)
		w.refused(err, 422, "is no cursor")
	})
}

func TestTheFeedSaysWhatARestoreHasForgotten(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.homes("coast", 1)
		_, early := w.feedAfter(api.FeedNow)
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		time.Sleep(10 * time.Second)
		w.ok(w.RemoveCustomer(w.ctx, "coast-0"))
		removed := time.Now()
		_, late := w.feedAfter(api.FeedNow)

		w.restore(backup.Bytes())
		for range 10 { // until the late cursor's number has been given again
			_, err := w.Feed(w.ctx, late, 0)
			w.refused(err, 410, "a restore or an accepted loss has forgotten it")
			w.ok(w.ReturnCustomer(w.ctx, "coast-0"))
		}
		items, _ := w.feedAfter(early)
		if got := slices.Compact(typesOf(items, "gap", "dev")); !slices.Equal(got, []string{"gap", "devices.returned"}) {
			w.Fatalf("from before the backup, the feed has %q", got)
		}
		if gap := items[slices.IndexFunc(items, func(i api.FeedItem) bool { return i.Gap != nil })].Gap; gap.From.After(removed) || gap.To.Before(removed) {
			w.Errorf("the gap %+v leaves out the forgotten removal, at %v", gap, removed)
		}
	})
}
