package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/core/format"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/internal/node/shardserver"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// A bug runs as part of applying each entry, and returns what the state machine is to get.
type bug func(group topology.GroupID, entry []byte) []byte

func (m *machine) intercept(group topology.GroupID, entry []byte) []byte {
	m.processor.apply(entry)
	if m.tenancy != nil {
		m.tenancy.apply(entry)
	}
	if planted := m.bug.Load(); planted != nil {
		return (*planted)(group, entry)
	}
	return entry
}

// An alarm reads the nodes' logs, and fails any run in which a seat halts or
// differs from the others. So every test here is also one of determinism.
type alarm struct{ *cluster }

func (a alarm) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError || a.congested
}

func (a alarm) WithAttrs([]slog.Attr) slog.Handler { return a }
func (a alarm) WithGroup(string) slog.Handler      { return a }

func (a alarm) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "elected leader" {
		a.elections.Add(1)
	}
	attrs := map[string]slog.Value{}
	for attr := range r.Attrs {
		attrs[attr.Key] = attr.Value
	}
	_, ofAnEntry := attrs["index"]
	_, ofAPanic := attrs["panic"]
	if r.Level >= slog.LevelError && (ofAnEntry || ofAPanic) && !a.bugged.Load() {
		a.mishap(fmt.Errorf("%s: %v", r.Message, attrs))
	}
	return nil
}

func plantBug(b bug, machines ...int) chore {
	return on(func(m *machine) error {
		m.bugged.Store(true)
		m.bug.Store(&b)
		return nil
	}, machines...)
}

// once is a bug that strikes at the first of a group's entries that fits, on every
// node that has the bug, and at that entry again whenever it is replayed.
func once(group topology.GroupID, fits func(entry []byte) bool, strike func(entry []byte) []byte) bug {
	var first atomic.Pointer[[]byte]
	return func(g topology.GroupID, entry []byte) []byte {
		if g != group || !fits(entry) {
			return entry
		}
		first.CompareAndSwap(nil, &entry)
		if !bytes.Equal(entry, *first.Load()) {
			return entry
		}
		return strike(entry)
	}
}

func contains(text string) func([]byte) bool {
	return func(entry []byte) bool { return bytes.Contains(entry, []byte(text)) }
}

// warning waits for a warning whose message matches a pattern, and returns what the pattern's groups matched.
func (o *operator) warning(code, pattern string) (w api.Warning, matched []string, err error) {
	err = o.insist(20*time.Second, func() error {
		cluster, err := o.client.Cluster(o.ctx)
		for _, w = range cluster.Warnings {
			matched = regexp.MustCompile(pattern).FindStringSubmatch(w.Message)
			if w.Code == code && matched != nil {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("no warning %s says %q: there are %+v", code, pattern, cluster.Warnings))
	})
	return w, matched, err
}

func warns(code, pattern string) chore {
	return func(o *operator) error {
		_, _, err := o.warning(code, pattern)
		return err
	}
}

// hasMetric demands a line in some node's metrics.
func hasMetric(pattern string) chore {
	return func(o *operator) error {
		body, err := o.client.Open(o.ctx, http.MethodGet, "/metrics")
		if err != nil {
			return err
		}
		defer body.Close()
		text, err := io.ReadAll(body)
		if !regexp.MustCompile(pattern).Match(text) {
			return errors.Join(err, fmt.Errorf("no metric is %s", pattern))
		}
		return err
	}
}

// skipAsAdvised does what the warning's remedy says.
func skipAsAdvised(group, cause string) chore {
	return func(o *operator) error {
		w, matched, err := o.warning("seat_halted", group+` cannot apply entry (\d+): .*`+cause)
		if err != nil {
			return err
		}
		if w.Severity != api.Critical || !strings.HasSuffix(w.Remedy, "prearm cluster skip "+group+" "+matched[1]) {
			return fmt.Errorf("the warning is %+v", w)
		}
		index, _ := strconv.ParseUint(matched[1], 10, 64)
		if err := o.client.Skip(o.ctx, api.Skip{Group: group, Index: index - 1}); err == nil || !strings.Contains(err.Error(), "is halted at entry") {
			return fmt.Errorf("skipping a confirmed entry gave %w", err)
		}
		return o.client.Skip(o.ctx, api.Skip{Group: group, Index: index})
	}
}

// audited demands so many entries in the audit log with the given text.
func audited(times int, text string) chore {
	return func(o *operator) error {
		return o.insist(5*time.Second, func() error {
			var entries []api.AuditEntry
			err := o.client.Call(o.ctx, http.MethodGet, "/v1/audit", nil, &entries)
			found := slices.DeleteFunc(slices.Clone(entries), func(e api.AuditEntry) bool { return !strings.Contains(e.Action, text) })
			if len(found) != times {
				return errors.Join(err, fmt.Errorf("the audit log has %q %d times: %+v", text, len(found), entries))
			}
			return err
		})
	}
}

func setShareInVain(o *operator) error {
	ctx, cancel := context.WithTimeout(o.ctx, 10*time.Second)
	defer cancel()
	if setShare("north", 60_000)(&operator{cluster: o.cluster, ctx: ctx}) == nil {
		return errors.New("a contract that nobody applied was confirmed")
	}
	return nil
}

var allFive = []int{0, 1, 2, 3, 4}

// The fleet group is halted for 35 s, through a dip and three leases, and one node is away when it is skipped.
func TestAHaltedFleetGroupStopsNoShard(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for _, cause := range []string{"panic: a bug", "not finished"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			plant := func(o *operator) error {
				return plantBug(once(topology.Fleet, contains(`"Propose"`), func(entry []byte) []byte {
					if cause == "not finished" {
						<-o.ctx.Done()
						return entry
					}
					panic("a bug")
				}), allFive...)(o)
			}
			s := upkeep("halted-fleet")
			s.Duration = 70 * time.Second
			play(t, s, crash,
				at(8*time.Second), plant, setShareInVain,
				at(42*time.Second), hasMetric(`prearm_seat_halted_index{group="fleet"} [1-9]`), on(kill, 4), skipAsAdvised("fleet", cause),
				at(50*time.Second), on(start, 4), spread(10*time.Second, allFive...),
				audited(1, "had fleet skip entry"), audited(0, "set the contract"), inForce(110_000),
			).demandNoLapse(t)
		})
	}
}

// The north has come down to the proposal, and stays short until the entry is skipped. It then gets its own share back.
func TestAFleetGroupThatHaltsAsItRecordsASmallerShareLetsNoLeaseLapse(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	saysSo := func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "contract_proposed" && w.Severity == api.Critical }) {
			err = fmt.Errorf("the warnings are %+v", c.Warnings)
		}
		return err
	}
	s := upkeep("halted-sale")
	s.Duration = 70 * time.Second
	o := play(t, s, crash,
		at(8*time.Second), plantBug(once(topology.Fleet, contains(`"Amend"`), func([]byte) []byte { panic("a bug") }), allFive...), setShareInVain,
		at(42*time.Second), saysSo, on(kill, 4), skipAsAdvised("fleet", "panic: a bug"),
		at(50*time.Second), on(start, 4), spread(10*time.Second, allFive...),
		audited(1, "had fleet skip entry"), audited(0, "set the contract"), inForce(110_000),
	)
	o.demandHistory(t)
	o.demand(t, o.LapsedDevices == 0, "%d devices' leases ran out", o.LapsedDevices)
}

// The north's shard halts in its storm. Its reports are sent again, and none is lost.
func TestAHaltedShardStopsNoOther(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	garbleInTheStorm := func(o *operator) error {
		fits := func(data []byte) bool {
			entry, err := shard.DecodeEntry(data)
			return err == nil && entry.Time.Time().Sub(o.zero) > 24800*time.Millisecond && len(entry.CheckIns) > 0
		}
		return plantBug(once(1, fits, func([]byte) []byte { return []byte("garbage") }), allFive...)(o)
	}
	southArmed := func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && (c.Regions[0].Unknown != 1 || c.Regions[1].Armed < c.Regions[1].Share.Percent(97)) {
			err = fmt.Errorf("the regions are %+v", c.Regions)
		}
		return err
	}
	s := upkeep("halted-shard")
	s.Duration = 70 * time.Second
	play(t, s, crash,
		garbleInTheStorm,
		at(45*time.Second), southArmed, skipAsAdvised("shard-1", "older than the others"), audited(1, "had shard-1 skip entry"),
	).demandHistory(t)
}

// One home's report halts its shard. The home sends it until it is saved, so a skip alone would not last.
func TestAHomeThatHaltsItsShardIsBarredAndLosesNothing(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	var culprit checkin.DeviceID
	plant := func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Region: "north", Limit: 1})
		if err != nil {
			return err
		}
		culprit = page.Devices[0].ID
		return plantBug(func(_ topology.GroupID, data []byte) []byte {
			_ = shardserver.ReportsIn(format.Shipped, data, func(id checkin.DeviceID, _ checkin.ReportNumber) { // the fleet group's entries hold none
				if id == culprit {
					panic("a bug")
				}
			})
			return data
		}, allFive...)(o)
	}
	bar := func(o *operator) error { return o.client.Bar(o.ctx, culprit) }
	unbar := func(o *operator) error { return o.client.Unbar(o.ctx, culprit) }
	northArmed := func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && c.Regions[0].Armed < c.Regions[0].Share.Percent(90) {
			err = fmt.Errorf("the regions are %+v", c.Regions)
		}
		return err
	}
	s := upkeep("barred")
	s.Duration = 70 * time.Second
	play(t, s, crash,
		at(2*time.Second), plant, at(30*time.Second), warns("seat_halted", "a bug"), bar, skipAsAdvised("shard-1", "a bug"),
		at(52*time.Second), northArmed, warns("barred_devices", "no plan"),
		plantBug(func(_ topology.GroupID, data []byte) []byte { return data }, allFive...), unbar, audited(1, "lifted the bar"),
	).demandHistory(t)
}

// misreadName is a bug that changes the name of a token as it is stored.
func misreadName(group topology.GroupID, as string) bug {
	return once(group, contains("planted"), func(entry []byte) []byte { return bytes.ReplaceAll(entry, []byte("planted"), []byte(as)) })
}

func makeToken(o *operator) error {
	return o.client.Call(o.ctx, http.MethodPost, "/v1/tokens", map[string]string{"name": "planted", "role": "read"}, nil)
}

// agreeAgain waits until every seat has agreed with the majority, at an entry that is yet to come.
func agreeAgain(o *operator) error {
	before, err := o.client.Cluster(o.ctx)
	return errors.Join(err, o.insist(20*time.Second, func() error {
		now, err := o.client.Cluster(o.ctx)
		for id, g := range now.Groups {
			for i, seat := range g.Seats {
				if seat.Agreed <= before.Groups[id].Seats[i].Applied {
					return fmt.Errorf("group %d has the seat %+v", id, seat)
				}
			}
		}
		return err
	}))
}

// One node's fleet group differs in the first storm, and the leader of a shard in the second.
func TestSeatsThatDifferAreRefilledUnderLoad(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s := upkeep("diverged")
	s.Duration = 70 * time.Second
	play(t, s, crash,
		at(3*time.Second), plantBug(misreadName(topology.Fleet, "misread"), 2), makeToken,
		warns("seat_diverged", "fleet on node "+site(2).Name),
		at(24*time.Second), misleadLeader(1), warns("seat_diverged", "shard-1"),
		spread(10*time.Second, allFive...), agreeAgain,
	).demandNoLapse(t)
}

// misleadLeader has a shard's leader remember a clock reading that was never in the log.
func misleadLeader(group topology.GroupID) chore {
	return func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		if err != nil {
			return err
		}
		var struck atomic.Bool
		return plantBug(func(g topology.GroupID, data []byte) []byte {
			entry, err := shard.DecodeEntry(data)
			if g != group || err != nil || struck.Swap(true) {
				return data
			}
			entry.Stamp.Heard = append(entry.Stamp.Heard, ledger.Reading{Clock: 1, At: 1})
			return entry.Append(nil)
		}, *cluster.Groups[group].Leader-1)(o)
	}
}

func TestStatesWithNoMajorityRaiseAnAlarmAndAreKept(t *testing.T) {
	t.Parallel()
	untouched := func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		if slices.ContainsFunc(cluster.Groups[topology.Fleet].Seats, func(s api.Seat) bool { return s.Divergence != nil }) {
			return fmt.Errorf("the seats are %+v", cluster.Groups[topology.Fleet].Seats)
		}
		return err
	}
	// No three seats arrive at the same fleet config, so the token never works, and must not be confirmed.
	makeTokenInVain := func(o *operator) error {
		if _, err := o.client.CreateToken(o.ctx, "planted", "read"); err == nil || !strings.Contains(err.Error(), "not yet in force") {
			return fmt.Errorf("making the token gave: %w", err)
		}
		return nil
	}
	play(t, upkeep("disputed"), crash,
		at(3*time.Second), plantBug(misreadName(topology.Fleet, "misread"), 0, 1), plantBug(misreadName(topology.Fleet, "mangled"), 2), makeTokenInVain,
		at(40*time.Second), warns("states_disputed", "fleet"), hasMetric(`prearm_seat_disputed{group="fleet"} 1`), untouched, backUp,
	).demandNoLapse(t)
}
