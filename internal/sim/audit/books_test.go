//go:build audit

package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"prearm/api"
	"prearm/api/client"
)

// meterReader imports last week's dips, a call for each, and closes their statements.
func (t *trial) meterReader() clerk {
	week, posts := time.Now().Add(-7*24*time.Hour).Truncate(time.Second), 0
	closed := map[int64]bool{} // by the start of each trace that was confirmed
	find := func(ctx context.Context, node *client.Client) (map[int64]api.Event, error) {
		events, err := node.Events(ctx)
		found := map[int64]api.Event{}
		for _, e := range events {
			found[e.Start.Unix()] = e
		}
		for start, final := range closed {
			if e, ok := found[start]; err == nil && (!ok || final && e.State != "closed") {
				t.Errorf("at %v the event of %d, confirmed and closed: %v, is %+v", t.now(), start, final, e)
			}
		}
		return found, err
	}
	step := func(d *desk) bool {
		posts++
		start := week.Add(time.Duration(posts) * 10 * time.Minute)
		var trace []api.Sample
		for i, hz := range []float64{50, 49.6, 49.6, 50, 50, 50, 50, 50, 50, 50, 50, 50} {
			trace = append(trace, api.Sample{Time: start.Add(time.Duration(i) * time.Second), Hz: hz})
		}
		if !d.call("import a dip", func(ctx context.Context, node *client.Client) error { return node.PostMeter(ctx, trace) }) {
			return false
		}
		closed[start.Unix()] = false
		closed[start.Unix()] = d.call("settle and close it", func(ctx context.Context, node *client.Client) error {
			found, err := find(ctx, node)
			if err != nil {
				return err
			}
			s, err := node.Settle(ctx, found[start.Unix()].ID)
			if err == nil {
				_, err = node.CloseDespiteGap(ctx, s.Event, s.Revision, "no home saw this dip")
			}
			return err
		}, http.StatusConflict) // if a shard is lacking
		time.Sleep(400 * time.Millisecond)
		return true
	}
	return clerk{"meter reader", step, func(ctx context.Context, node *client.Client) error {
		_, err := find(ctx, node)
		return err
	}}
}

type export struct {
	event    uint64
	revision int
	file     client.File
}

// accountant settles the run's own events over and over, while reports come in.
// Whichever node exports a revision, whenever, the bytes must be the same.
func (t *trial) accountant() clerk {
	var mu sync.Mutex
	first := map[export][sha256.Size]byte{}
	compare := func(ctx context.Context, node *client.Client, x export) error {
		var file bytes.Buffer
		if err := node.Export(ctx, x.event, x.revision, x.file, &file); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		sum := sha256.Sum256(file.Bytes())
		if before, seen := first[x]; seen && before != sum {
			t.Errorf("at %v the bytes of %+v have changed", t.now(), x)
		}
		first[x] = sum
		return nil
	}
	step := func(d *desk) bool {
		time.Sleep(300 * time.Millisecond)
		var made api.Statement
		if !d.call("settle", func(ctx context.Context, node *client.Client) error {
			events, err := node.Events(ctx)
			if events = slices.DeleteFunc(events, func(e api.Event) bool { return e.End.Before(t.zero) }); len(events) == 0 {
				return errors.Join(err, errors.New("there is no event yet"))
			}
			made, err = node.Settle(ctx, events[d.dice.IntN(len(events))].ID)
			return err
		}, http.StatusConflict) { // if a shard is lacking that the last revision had
			return false
		}
		x := export{made.Event, made.Revision, []client.File{client.RecordsCSV, client.RecordsParquet}[d.dice.IntN(2)]}
		return d.call(fmt.Sprintf("export %+v", x), func(ctx context.Context, node *client.Client) error { return compare(ctx, node, x) })
	}
	return clerk{"accountant", step, func(ctx context.Context, node *client.Client) error {
		mu.Lock()
		exports := slices.Collect(maps.Keys(first))
		mu.Unlock()
		for _, x := range exports {
			if err := compare(ctx, node, x); err != nil {
				return fmt.Errorf("%+v: %w", x, err)
			}
		}
		return nil
	}}
}
