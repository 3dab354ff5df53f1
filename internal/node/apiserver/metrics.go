package apiserver

import (
	"context"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/node/gateway"
)

func (s *Server) metricsRoutes() {
	s.registry.MustRegister(collector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	waiting := prometheus.NewRegistry()
	waiting.MustRegister(waitingCollector{collector{s}})
	serve(s, route{role: fleet.Read, pattern: "GET /metrics", id: "get-metrics", summary: "Get metrics for Prometheus", media: "text/plain"},
		func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
			shown := s.registry
			if caller(ctx).inDoubt {
				shown = waiting
			}
			return &huma.StreamResponse{Body: func(h huma.Context) {
				r, w := humago.Unwrap(h)
				promhttp.HandlerFor(shown, promhttp.HandlerOpts{}).ServeHTTP(w, r)
			}}, nil
		})
}

// A collector reads the reserve and the cluster at each scrape. It declares no metrics beforehand,
// which makes it what Prometheus's library calls an unchecked collector.
type collector struct{ *Server }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	m := metricWriter(out)
	m.traffic(c.Server)
	m.access(c.Server)
	m.gauge("barred_devices", "Devices whose check-ins are kept from their shards.", float64(len(c.cfg.FleetConfig().Barred)))
	v := view{cluster: c.clusterAndMeter(ctx), log: c.openAlarms(ctx)}
	m.cluster(v.cluster)
	var err error
	if v.capacity, err = c.tick(ctx); err == nil {
		m.capacity(v.capacity)
		m.alarms(c.showAlarms(&v))
	}
	now := c.now()
	if trace, err := c.cfg.Fleet.Frequency(ctx, 0); err == nil && len(trace) > 0 {
		last := trace[len(trace)-1]
		m.gauge("frequency_hertz", "The reference meter's latest reading.", c.side().Hz(last.Frequency))
		m.gauge("meter_age_seconds", "How old that reading is.", now.Sub(last.At).Seconds())
	}
	if meter, err := c.cfg.Fleet.MeterState(ctx); err == nil {
		m.flag("meter_holds_refused", "Whether the reference meter holds a dip that could not be dated.", meter.HoldsRefused)
	}
}

// A waitingCollector is all that a token gets from a node which has not caught up. It keeps PrearmNoLeader working.
type waitingCollector struct{ collector }

func (c waitingCollector) Collect(out chan<- prometheus.Metric) {
	metricWriter(out).cluster(c.whyItWaits(context.Background()))
}

// A metricWriter sends metrics to a scrape. Its methods take labels as alternating names and values.
type metricWriter chan<- prometheus.Metric

func (m metricWriter) put(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constant := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		constant[labels[i]] = labels[i+1]
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("prearm_"+name, help, nil, constant), kind, value)
}

func (m metricWriter) gauge(name, help string, value float64, labels ...string) {
	m.put(prometheus.GaugeValue, name, help, value, labels)
}

func (m metricWriter) counter(name, help string, value uint64, labels ...string) {
	m.put(prometheus.CounterValue, name, help, float64(value), labels)
}

func (m metricWriter) flag(name, help string, set bool, labels ...string) {
	var value float64
	if set {
		value = 1
	}
	m.gauge(name, help, value, labels...)
}

func (m metricWriter) traffic(s *Server) {
	for outcome, n := range s.cfg.Gateway() {
		m.counter("gateway_packets_total", "Packets from devices, by what became of them.", n, "outcome", gateway.Outcome(outcome).String())
	}
	m.counter("gateway_reminders_total", "Replies sent again in a storm, because they or their acknowledgements were lost.", s.cfg.Reminders())
	stats := s.cfg.Shards.Stats()
	m.counter("shard_entries_total", "Log entries committed by the shards that this node led.", stats.Entries)
	m.counter("shard_checkins_total", "Check-ins in those entries.", stats.CheckIns)
	m.counter("shard_copies_total", "Resent check-ins that were answered, and left out of those entries.", stats.Copies)
	const full = "Calls that found a queue full."
	m.counter("unsigned_reports_total", "Requests whose reports were dropped, since no enrolled device had signed them.", stats.Proofs.Forged)
	m.counter("signature_checks_total", "Devices' signatures that were checked, since their requests had no good tag.", stats.Proofs.Signatures)
	m.counter("pair_keys_total", "Pair keys that were worked out, and not read from the disk.", stats.Proofs.Paired)
	m.counter("queue_refusals_total", full, stats.TurnedAway, "queue", "shards")
	m.counter("queue_refusals_total", full, s.ordersTurnedAway.Load(), "queue", "orders")
	for _, g := range []*gate{s.exports, s.datings, s.lookups, s.enrolments, s.relayedEnrolments, s.streams, s.feeds} {
		m.counter("queue_refusals_total", full, g.turnedAway.Load(), "queue", g.name)
	}
	var calls uint64
	for _, g := range s.calls {
		calls += g.turnedAway.Load()
	}
	m.counter("queue_refusals_total", full, calls, "queue", "calls")
}

func (m metricWriter) cluster(c api.Cluster) {
	m.gauge("cluster_spare_nodes", "How many more nodes may fail with every group still working.", float64(c.CanLose))
	m.gauge("expected_storm_seconds", "How long a storm would keep the slowest node busy.", float64(c.ExpectedStorm))
	m.clock(c.Clock)
	m.gauge("cluster_format", "The format that the cluster has committed to.", float64(c.Format))
	m.gauge("key_epoch", "The epoch of the newest secret behind the devices' traffic keys.", float64(c.KeyEpoch))
	warned := func(code string) bool {
		return slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == code })
	}
	m.flag("homes_impersonated", "Whether someone has lately sent requests in the names of many homes.", warned("homes_impersonated"))
	m.flag("keys_not_renewed", "Whether many homes still use a secret that is due to be destroyed.", warned("keys_not_renewed"))
	for _, n := range c.Nodes {
		m.flag("peer_reachable", "Whether a node answers this one.", n.Reachable, "peer", n.Name)
		if n.ID == c.Node {
			m.gauge("node_homes_part", "The part of the homes that are to prefer this node.", n.HomesPart)
			m.gauge("node_packet_capacity", "The packets a second that this machine was measured to carry, or 0.", float64(n.PacketsPerSecond))
			m.gauge("build_info", "This node's version.", 1, "version", n.Version)
			m.gauge("build_format", "The newest format that this node's program has.", float64(n.NewestFormat))
			m.flag("restart_would_wait", "Whether a loss of power on this node would stop groups until absent nodes are back.", len(n.RestartWaitsFor) > 0)
		}
	}
	zones := c.Zones
	if len(zones) == 0 {
		zones = []api.Zone{{}} // always export the series: a missing one looks the same as a misspelt query
	}
	for _, z := range zones {
		m.gauge("zone_loss_stops_groups", "Working groups that would stop if the zone were lost now.", float64(len(z.Groups)), "zone", z.Name)
	}
	for _, g := range c.Groups {
		group := topology.GroupID(g.ID).String()
		m.flag("group_has_leader", "Whether this node can reach a leader of the group.", g.Leader != nil, "group", group)
		m.gauge("group_caught_up_seats", "Seats of the group, of five, that have caught up.", float64(g.CaughtUp()), "group", group)
		for _, seat := range g.Seats {
			if seat.Node == c.Node {
				m.flag("seat_leading", "Whether this node leads the group.", seat.State == api.SeatLeading, "group", group)
				m.flag("seat_caught_up", "Whether this node's seat has caught up.", seat.CaughtUp(), "group", group)
				m.gauge("seat_applied_index", "The last log entry that this node's seat applied.", float64(seat.Applied), "group", group)
				m.seatState(seat, group)
			}
		}
	}
}

func (m metricWriter) capacity(c api.Capacity) {
	m.flag("contract_changing", "Whether a change of contract is waiting for shards to shrink.", c.Change != nil)
	if c.Continuous != nil {
		m.continuous(c.Continuous)
	}
	for _, r := range c.Regions {
		gauge := func(name, help string, value float64) { m.gauge("region_"+name, help, value, "region", r.Name) }
		gauge("share_watts", "What the contract asks of the region, even while it is stood down.", float64(r.Sold()))
		gauge("share_limit_watts", "The share that bounds its plans in force; the old one during a change.", float64(r.ShareLimit))
		gauge("floor_watts", "What is surely armed. A shard that was not heard adds nothing.", float64(r.Armed))
		m.flag("region_contract_short", "Whether it is warned of as short, though the fleet is not.", reserve.WarnedShort(c.Warnings, r.Name), "region", r.Name)
		if !r.LoansUnknown {
			gauge("lent_watts", "Budget that other regions cover.", float64(r.Lent))
			gauge("borrowed_watts", "Budget covered for other regions.", float64(r.Borrowed))
		}
		gauge("unheard_shards", "Shards that did not answer.", float64(r.Unknown))
		if r.Unknown > 0 {
			continue // leave a gap in the graph, since a partial sum would pass for the whole
		}
		gauge("silent_shards", "Shards that have stopped hearing their devices, or are not heard by them.", float64(r.Silent))
		gauge("ceiling_watts", "What might respond.", float64(r.Ceiling))
		gauge("overdue_watts", "The part of the ceiling that is with devices which have missed two check-ins.", float64(r.Overdue))
		gauge("offered_watts", "What its devices say they could deliver.", float64(r.Offered))
		gauge("enrolled_devices", "Devices enrolled, less those revoked, and those removed that hold no lease.", float64(r.Devices.Enrolled))
		gauge("leased_devices", "Devices that surely hold a valid plan.", float64(r.Devices.Leased))
		gauge("armed_devices", "Leased devices with a share.", float64(r.Devices.Armed))
		gauge("pending_devices", "Devices that have yet to acknowledge new terms.", float64(r.Devices.Pending))
		gauge("responding_devices", "Devices that last said that they see a dip for their products, or are responding.", float64(r.Devices.Responding))
		gauge("suspect_devices", "Devices that have broken a bound in the last hour, and are not suspended.", float64(r.Devices.Suspect))
		gauge("suspended_devices", "Devices that an operator has suspended.", float64(r.Devices.Suspended))
		m.counter("region_reports_total", "Activation reports saved.", r.Reports, "region", r.Name)
	}
}
