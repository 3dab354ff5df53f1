package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/annals"
	"prearm/protocol/checkin"
)

// Mended counts the devices that were put as an audit log says that they should be.
type Mended struct {
	Removed  int `json:"removed"`
	Returned int `json:"returned"`
	Moved    int `json:"moved"`
	// Forgotten were to be removed, but the cluster does not have them.
	Forgotten []checkin.DeviceID `json:"-"`
}

// UndoCustomers undoes the moves, removals and returns that some tokens have made since a time (promise 9).
func UndoCustomers(ctx context.Context, c *client.Client, tokens []string, since time.Time) (Mended, error) {
	audit, err := c.Audit(ctx, 0)
	if err != nil {
		return Mended{}, err
	}
	for _, name := range tokens {
		if !slices.ContainsFunc(audit, func(e api.AuditEntry) bool { return e.Actor == name }) {
			return Mended{}, fmt.Errorf("the audit log has no change by a token named %q, so nothing was undone: see prearm audit", name)
		}
	}
	undoing := annals.NewUndoing()
	for _, e := range audit {
		undoing.Read(e.Action, slices.Contains(tokens, e.Actor) && !e.Time.Before(since))
	}
	done, err := setRemoved(ctx, c, undoing.Removed, time.Time{})
	if err == nil {
		done.Moved, err = moveBack(ctx, c, undoing.Regions)
	}
	return done, err
}

// datesRemovalsFrom is the first format that takes [api.Removal.AsOf].
const datesRemovalsFrom = 5

// A word is the last that an audit log has on whether a device is removed, with the time at which that was first said.
type word struct {
	removed bool
	at      time.Time
}

func lastWords(audit []api.AuditEntry) map[checkin.DeviceID]word {
	words := make(map[checkin.DeviceID]word)
	for _, e := range audit {
		r := annals.RemovalIn(e.Action)
		w := word{!r.Return, e.Time}
		if r.AsOf != 0 {
			w.at = r.AsOf.Time()
		}
		for _, id := range r.Devices {
			words[id] = w
		}
	}
	return words
}

// RepeatRemovals removes and returns devices as a copy of the audit log last had them. It leaves alone those of which the
// cluster's own log has a later word. A replay counts by the time of its copy, so copies may be read in any order, and twice.
func RepeatRemovals(ctx context.Context, c *client.Client, copied []api.AuditEntry) (Mended, error) {
	said := lastWords(copied)
	if len(said) == 0 {
		return Mended{}, nil
	}
	audit, err := c.Audit(ctx, 0)
	if err != nil {
		return Mended{}, err
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return Mended{}, err
	}
	own, due := lastWords(audit), make(map[checkin.DeviceID]bool)
	var asOf time.Time
	for id, w := range said {
		if own[id].at.Before(w.at) {
			if due[id] = w.removed; w.at.After(asOf) {
				asOf = w.at
			}
		}
	}
	if cluster.Format < datesRemovalsFrom {
		asOf = time.Time{}
	}
	return setRemoved(ctx, c, due, asOf)
}

// setRemoved also orders what is so already. A shard may remember what the audit log has lost, and a later undoing goes by the log.
func setRemoved(ctx context.Context, c *client.Client, due map[checkin.DeviceID]bool, asOf time.Time) (done Mended, _ error) {
	ids := slices.Sorted(maps.Keys(due))
	devices, err := lookUp(ctx, c, ids)
	if err != nil {
		return done, err
	}
	changes, changed := make(map[bool][]checkin.DeviceID), make(map[bool]int)
	for _, id := range ids {
		switch d, known := devices[id]; {
		case !known && due[id]:
			done.Forgotten = append(done.Forgotten, id)
		case known && d.Revoked.IsZero():
			changes[due[id]] = append(changes[due[id]], id)
			if due[id] != (d.State == "removed") {
				changed[due[id]]++
			}
		}
	}
	for _, removed := range []bool{true, false} {
		if changes[removed] != nil && err == nil {
			err = c.SetRemovedAsOf(ctx, changes[removed], removed, asOf)
		}
	}
	done.Removed, done.Returned = changed[true], changed[false]
	return done, err
}

func moveBack(ctx context.Context, c *client.Client, due map[checkin.DeviceID]string) (moved int, _ error) {
	ids := slices.Sorted(maps.Keys(due))
	devices, err := lookUp(ctx, c, ids)
	if err != nil {
		return 0, err
	}
	regions, err := c.Regions(ctx)
	if err != nil {
		return 0, err
	}
	first := make(map[checkin.ShardID]string)
	for _, r := range regions {
		for _, s := range r.Shards {
			first[s.ID] = r.Name
		}
	}
	moves := make(map[string][]checkin.DeviceID)
	for _, id := range ids {
		to := cmp.Or(due[id], first[id.Shard()])
		if d, known := devices[id]; known && d.Revoked.IsZero() && cmp.Or(d.MovingTo, d.Region) != to {
			moves[to] = append(moves[to], id)
		}
	}
	for _, to := range slices.Sorted(maps.Keys(moves)) {
		if err := c.Move(ctx, moves[to], to); err != nil {
			return moved, err
		}
		moved += len(moves[to])
	}
	return moved, nil
}

const lookUpsAtOnce = 16

// lookUp leaves out the devices that the cluster does not have.
func lookUp(ctx context.Context, c *client.Client, ids []checkin.DeviceID) (map[checkin.DeviceID]api.Device, error) {
	found := make(map[checkin.DeviceID]api.Device, len(ids))
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(lookUpsAtOnce)
	for _, id := range ids {
		asking.Go(func() error {
			d, err := c.Device(ctx, id)
			if problem, answered := errors.AsType[*api.Problem](err); answered && problem.Status == http.StatusNotFound {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			found[id] = d
			return err
		})
	}
	return found, asking.Wait()
}
