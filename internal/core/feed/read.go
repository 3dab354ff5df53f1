package feed

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"prearm/api"
	"prearm/internal/core/annals"
)

const (
	// Window is how many entries a cursor may be behind.
	Window = 1_000_000
	// A page ends once it has pageItems, or names pageDevices. That is about 400 kB.
	pageItems, pageDevices = 1000, 20_000
)

// Key returns what the entry with a number is filed under. That is above any audit entry's number, and below any fact's key.
func Key(number uint64) int64 { return int64(1<<60 | number) }

// A Bulletin is the part of a deposit that has its entry's news. A page of the annals needs none: its facts are the news.
type Bulletin struct {
	News News `json:",omitempty"`
}

func newsIn(deposit []byte) (News, error) {
	if len(deposit) > 0 && deposit[0] == '[' {
		var facts []annals.Fact
		err := json.Unmarshal(deposit, &facts)
		return OfFacts(facts), err
	}
	var b Bulletin
	err := json.Unmarshal(deposit, &b)
	return b.News, err
}

// A Cursor is a place in the feed. The zero Cursor is before the first item.
type Cursor struct {
	// Entry is the number of the last that has been read. Read, unless zero, says that only so many of its items have.
	Entry uint64
	Read  int
	// Sum is of that entry's deposit. A restored cluster gives the numbers that it has forgotten to other entries.
	Sum uint32
}

const cursorFormat = "%d-%d-%08x"

func (c Cursor) String() string { return fmt.Sprintf(cursorFormat, c.Entry, c.Read, c.Sum) }

// ParseCursor reads what String wrote.
func ParseCursor(text string) (c Cursor, _ error) {
	_, err := fmt.Sscanf(text, cursorFormat, &c.Entry, &c.Read, &c.Sum)
	if err != nil || c.String() != text || c.Read < 0 || c.Entry == 0 && c != (Cursor{}) {
		return c, fmt.Errorf("%.64q is no cursor: give an item's cursor, a page's next, or %s", text, api.FeedNow)
	}
	return c, nil
}

const startAgain = ". Take a new cursor, with after=now. Then read the devices, events and alarms afresh, and go on from that cursor"

// Why the feed cannot go on from a cursor. Asking again will not help.
var (
	ErrForgotten = errors.New("this cluster does not have that cursor's item: a restore or an accepted loss has forgotten it, and may have undone what you were told, or it is another cluster's" + startAgain)
	ErrTooOld    = fmt.Errorf("that cursor is too old: the feed serves only its last %d entries%s", Window, startAgain)
)

var errPageFull = errors.New("the page is full")

// A Reader reads one seat's feed.
type Reader struct {
	// Last is the number of the newest entry.
	Last uint64
	// Scan visits in order the deposits that are filed under a range of keys, both ends included.
	Scan func(from, to int64, visit func(deposit []byte) error) error
}

// Oldest returns the oldest cursor that is served.
func (r Reader) Oldest() (Cursor, error) { return r.endOf(r.Last - min(r.Last, Window)) }

// Now returns the cursor after the newest item.
func (r Reader) Now() (Cursor, error) { return r.endOf(r.Last) }

func (r Reader) endOf(number uint64) (c Cursor, err error) {
	if number == 0 {
		return c, nil
	}
	err = r.each(number, number, func(end Cursor, _ []byte) error {
		c = end
		return nil
	})
	return c, err
}

// each fails if the history lacks an entry, so that no reader passes over one.
func (r Reader) each(first, last uint64, visit func(end Cursor, deposit []byte) error) error {
	next := first
	err := r.Scan(Key(first), Key(last), func(deposit []byte) error {
		next++
		return visit(Cursor{Entry: next - 1, Sum: crc32.ChecksumIEEE(deposit)}, deposit)
	})
	if err == nil && next <= last {
		err = fmt.Errorf("the fleet group's history lacks some of entries %d to %d of the feed", first, last)
	}
	return err
}

// After returns the page that follows a cursor.
func (r Reader) After(c Cursor) (api.FeedPage, error) {
	page, devices := api.FeedPage{Items: []api.FeedItem{}, Next: c.String()}, 0
	switch {
	case c.Entry > r.Last:
		return page, ErrForgotten
	case r.Last-c.Entry > Window:
		return page, ErrTooOld
	}
	err := r.each(max(c.Entry, 1), min(r.Last, c.Entry+pageItems), func(at Cursor, deposit []byte) error {
		switch {
		case at.Entry != c.Entry:
		case at.Sum != c.Sum:
			return ErrForgotten
		case c.Read == 0:
			return nil // a follower asks from here again and again, and an enrolment's page may have megabytes
		default:
			at = c
		}
		news, err := newsIn(deposit)
		if err != nil {
			return fmt.Errorf("reading entry %d of the feed: %w", at.Entry, err)
		}
		if at.Read >= len(news) {
			return ErrForgotten
		}
		for _, item := range news[at.Read:] {
			at.Read = (at.Read + 1) % len(news)
			item.Cursor, devices = at.String(), devices+len(item.Devices)
			page.Items, page.Next = append(page.Items, item), item.Cursor
			if len(page.Items) == pageItems || devices >= pageDevices {
				return errPageFull
			}
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}
