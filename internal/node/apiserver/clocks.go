package apiserver

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"prearm/api"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

func (s *Server) clockRoutes() {
	serve(s, route{role: fleet.Meter, pattern: "GET /v1/clock", id: "read-clock", summary: "Read this node's monotonic clock, which needs no quorum"}, s.readClock)
	serve(s, route{role: fleet.Authority, pattern: "POST /v1/clock/links", id: "link-clock", summary: "State how far cluster time was from the trace"}, s.linkClock)
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/clock/trust", id: "trust-clock", summary: "Say whether there is a live meter"},
		func(ctx context.Context, in *body[api.ClockTrust]) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.TrustWall{Trust: in.Body.Trust == api.TrustWall}})
		})
}

func (s *Server) readClock(context.Context, *struct{}) (*body[api.NodeClock], error) {
	clocks := s.cfg.Clocks()
	answer := api.NodeClock{Reading: api.Reading{Clock: strconv.FormatUint(clocks.Clock, 16), Millis: int64(timeline.MillisOf(clocks.At))}}
	answer.Trigger = s.side().Hz(s.cfg.FleetConfig().Band().Trigger())
	answer.Timed = api.InSeconds(s.cfg.FleetConfig().Widest().Timed)
	moved := s.cfg.Moved()
	answer.Moved = map[string]string{}
	for _, node := range s.cfg.FleetConfig().Topology.Members() {
		answer.Nodes = append(answer.Nodes, node.API)
		if site, found := moved[node.ID]; found && site.API != node.API {
			answer.Moved[node.API] = site.API
		}
	}
	return reply(answer, nil)
}

// tiesOf returns what each of a live meter's round trips proves.
func tiesOf(trace api.Trace) ([]timeline.Tie, error) {
	if trace.Boot == 0 && len(trace.Trips) > 0 {
		return nil, invalid("there are trips, but no boot: say which clock dated them")
	}
	var ties []timeline.Tie
	for _, trip := range trace.Trips {
		clock, err := strconv.ParseUint(trip.Clock, 16, 64)
		if err != nil {
			return nil, invalid("%q is no clock: give what the node answered", trip.Clock)
		}
		sent := unit.FromTime(trip.Sent)
		if sent <= 0 || sent > unit.LastUTC {
			return nil, invalid("a trip was sent at %v: date it by the clock of the samples", trip.Sent)
		}
		// The node read its clock during the trip. Each of the three figures was rounded down by up to 1 ms.
		reading := timeline.Millis(trip.Millis)
		zero := timeline.Range{From: sent - unit.UTC(reading) - 1, To: sent - unit.UTC(reading) + unit.UTC(trip.Took) + 2}
		ties = append(ties, timeline.Tie{Clock: clock, From: reading, To: reading, Zero: zero})
	}
	return ties, nil
}

func (s *Server) linkClock(ctx context.Context, in *body[api.ClockLink]) (*struct{}, error) {
	l := in.Body
	if err := checkReason(l.Reason); err != nil {
		return nil, err
	}
	told := timeline.Range{From: unit.FromTime(l.From), To: unit.FromTime(l.To)}
	link := timeline.Link{Told: told, Ahead: timeline.Millis(l.Ahead.Duration().Milliseconds())}
	return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Link{Link: link, Remove: l.Remove, Reason: l.Reason}})
}

func clockOf(c mesh.Clocks) api.Clock {
	clock := api.Clock{Stepped: api.InSeconds(c.Stepped.Round(time.Millisecond))}
	if meter := cmp.Or(c.Meter, fleet.NowBy(c.Cluster, c.MeterHeld).Meter); meter != 0 && c.Cluster != 0 {
		clock.MeterAhead = new(api.InSeconds(meter.Sub(c.Cluster)))
	}
	return clock
}

// wallAhead returns how far a node's wall clock is ahead of cluster time.
func wallAhead(c mesh.Clocks) api.Seconds {
	if c.Cluster == 0 {
		return 0
	}
	return api.InSeconds(c.Wall.Sub(c.Cluster))
}

func (m metricWriter) clock(c api.Clock) {
	m.gauge("time_stepped_seconds", "How far cluster time has leapt in the last hour, unless the meter has confirmed it since.", float64(c.Stepped))
	if c.MeterAhead != nil {
		m.gauge("meter_clock_offset_seconds", "How far the live reference meter's clock is ahead of cluster time.", float64(*c.MeterAhead))
	}
}

// latestNow returns the later of cluster time and this node's wall clock. So a time is refused for
// being in the future only if both say that it is.
func (s *Server) latestNow() unit.UTC { return max(s.now(), s.cfg.Clocks().Wall) }

// earliestNow returns the earliest of cluster time, cluster time without its last jump, the meter's
// clock and the caller's. So nothing is deleted for being old unless all of them say that it is.
func (s *Server) earliestNow(ctx context.Context) unit.UTC {
	clocks, now := s.cfg.Clocks(), s.now()
	earliest := min(now, now.Add(-clocks.Stepped))
	for _, other := range []unit.UTC{clocks.Meter, caller(ctx).time} {
		// The meter's time lags by a post, and a Date header is in whole seconds.
		if other > 0 && other < now.Add(-unit.MeterTolerance) {
			earliest = min(earliest, other)
		}
	}
	return earliest
}

// dateOf returns the time in a request's Date header, or zero.
func dateOf(r *http.Request) unit.UTC {
	date, err := http.ParseTime(r.Header.Get("Date"))
	if err != nil {
		return 0
	}
	return unit.FromTime(date)
}
