package feed_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"prearm/internal/core/annals"
	"prearm/internal/core/feed"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
)

// repeating returns a feed whose entries all have the same deposit.
func repeating(last uint64, deposit any) feed.Reader {
	text, _ := json.Marshal(deposit)
	return feed.Reader{Last: last, Scan: func(from, to int64, visit func([]byte) error) (err error) {
		for ; from <= to && err == nil; from++ {
			err = visit(text)
		}
		return err
	}}
}

func readAll(t testing.TB, r feed.Reader) (items, devices, pages int) {
	for cursor := (feed.Cursor{}); ; pages++ {
		page, err := r.After(cursor)
		if err == nil {
			cursor, err = feed.ParseCursor(page.Next)
		}
		if err != nil {
			t.Fatal(err)
		}
		if len(page.Items) == 0 {
			return items, devices, pages
		}
		for _, item := range page.Items {
			items, devices = items+1, devices+len(item.Devices)
		}
	}
}

func enrolment(n int) []annals.Fact {
	f := annals.Fact{Shard: 1}
	for i := range n {
		f.Enroll = append(f.Enroll, roster.Applicant{ID: checkin.DeviceID(1<<48 | i), Name: fmt.Sprint("c-", i, "/battery"), Rating: 5000})
	}
	return []annals.Fact{f}
}

func TestPagesAreBoundedAndLeaveNothingOut(t *testing.T) {
	if items, _, pages := readAll(t, repeating(3, feed.Bulletin{News: make(feed.News, 1500)})); items != 4500 || pages != 5 {
		t.Errorf("%d items in %d pages", items, pages)
	}
	if _, devices, pages := readAll(t, repeating(7, enrolment(9500))); devices != 66_500 || pages != 4 {
		t.Errorf("%d devices in %d pages", devices, pages)
	}
}

func TestACursorThatIsTooOldIsRefused(t *testing.T) {
	r := repeating(feed.Window+5, feed.Bulletin{News: make(feed.News, 1)})
	oldest, _ := r.Oldest()
	if _, err := r.After(oldest); err != nil || oldest.Entry != 5 {
		t.Errorf("after the oldest, %v: %v", oldest, err)
	}
	r.Last++
	if _, err := r.After(oldest); !errors.Is(err, feed.ErrTooOld) {
		t.Errorf("one entry later: %v", err)
	}
}

func TestAnEntryThatTheHistoryLacksIsNotPassedOver(t *testing.T) {
	r := feed.Reader{Last: 1, Scan: func(int64, int64, func([]byte) error) error { return nil }}
	if _, err := r.After(feed.Cursor{}); err == nil {
		t.Error("the page is empty, with no error")
	}
}

func TestWhatBecomesOfEvents(t *testing.T) {
	type events = []settlement.Event
	running, over := settlement.Event{ID: 1, Start: 10, End: 20}, settlement.Event{ID: 1, Start: 10, End: 30, Over: true}
	for want, change := range map[string][2]events{
		"[event.began]":                   {nil, {running}},
		"[]":                              {{running}, {{ID: 1, Start: 10, End: 25}}},
		"[event.ended]":                   {{running}, {over}},
		"[event.began event.ended]":       {{over}, {{ID: 2, Start: 1, End: 2, Over: true}, over}},
		"[event.changed event.withdrawn]": {{over, {ID: 2, Start: 40, End: 50, Over: true}}, {{ID: 1, Start: 10, End: 50, Over: true}}},
	} {
		var got []string
		for _, item := range feed.OfEvents(change[0], change[1]) {
			got = append(got, item.Type)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("from %v to %v: %v, want %s", change[0], change[1], got, want)
		}
	}
}

func BenchmarkReadingAMillionEnrolments(b *testing.B) {
	r := repeating(2000, enrolment(500))
	for b.Loop() {
		readAll(b, r)
	}
}
