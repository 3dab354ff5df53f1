package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/node/fleetserver"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/plan"
)

func details(faults []api.Fault) []error {
	return each(faults, func(f api.Fault) error { return &huma.ErrorDetail{Location: f.Location, Message: f.Message} })
}

// A shardBatch is the applicants of one shard, and their places in the request.
type shardBatch struct {
	applicants []roster.Applicant
	rows       []int
}

type enrolmentRequest struct {
	DryRun bool `query:"dry_run" doc:"Refuse what would be refused, and enrol nothing."`
	Body   api.Applications
}

// An admitted is what a device's shard returns on enrolling it: its id and its fallback.
type admitted struct {
	ID       checkin.DeviceID
	Fallback api.Curve
}

func (s *Server) enroll(ctx context.Context, in *enrolmentRequest) (*body[api.Enrolment], error) {
	if i := slices.IndexFunc(in.Body.Devices, func(a api.Applicant) bool { return a.Kind.Switched() }); i >= 0 && s.side() == plan.High {
		return nil, invalid("%q is a %v, and this fleet answers rises in frequency, which only a battery can", in.Body.Devices[i].Name, in.Body.Devices[i].Kind)
	}
	members, err := onLeader(ctx, s, enrolmentCall, s.admit, *in)
	if err != nil {
		return nil, err
	}
	if in.DryRun {
		return reply(s.vetWholeList(ctx, in.Body))
	}
	config := s.cfg.FleetConfig()
	listed, err := config.Keys.OpenDirectory()
	if err != nil {
		return nil, err
	}
	homes := s.cfg.HomePlan()
	credentials := make([]api.Credential, min(len(members), len(in.Body.Devices)))
	for i := range credentials {
		credentials[i] = credential(config, listed, homes, in.Body.Devices[i], members[i])
	}
	return reply(api.Enrolment{Devices: credentials}, nil)
}

// deviceTerms reads from the shards themselves, so that it does not depend on the fleet group's leader.
func (s *Server) deviceTerms(ctx context.Context, in *body[api.TermsRequest]) (*body[api.DeviceTerms], error) {
	ids, config := in.Body.Devices, s.cfg.FleetConfig()
	if len(ids) > api.MaxEnrolment {
		return nil, invalid("%d devices: ask about %d at most", len(ids), api.MaxEnrolment)
	}
	rows := make(map[shard.ID][]int)
	for row, id := range ids {
		if _, exists := config.Topology.RegionOf(id.Shard()); !exists {
			return nil, roster.ErrNotEnrolled
		}
		rows[config.Topology.ShardOf(id)] = append(rows[config.Topology.ShardOf(id)], row)
	}
	ordered := config.Rollout.Ordered.Terms
	terms := api.DeviceTerms{Lease: api.InSeconds(ordered.Lease), Sustain: api.InSeconds(ordered.Sustain)}
	terms.Fallbacks, terms.Enrolled = make([]api.Curve, len(ids)), make([]api.Applicant, len(ids))
	return reply(terms, inParallel(rows, func(id shard.ID, own []int) error {
		members, err := s.cfg.Shards.Enrolments(ctx, id, each(own, func(row int) checkin.DeviceID { return ids[row] }))
		region, _ := config.Topology.RegionOf(id)
		if errors.Is(err, roster.ErrNotEnrolled) && region.Splits > 0 {
			return huma.Error404NotFound(fmt.Sprintf("region %q has no device with one of these ids. It has split, so an id cannot be worked out from a name: "+
				"use those in the credentials, as a client of the nodes' version does", region.Name))
		}
		for i, m := range members[:min(len(own), len(members))] {
			terms.Fallbacks[own[i]] = api.CurveOf(m.Fallback)
			terms.Enrolled[own[i]] = api.Applicant{Name: m.Name, Region: region.Name, Kind: m.Kind, Rating: m.Rating, PublicKey: m.PublicKey}
		}
		return err
	}))
}

// admit checks, audits and enrols the applicants. It runs on the fleet group's leader.
func (s *Server) admit(ctx context.Context, in enrolmentRequest) ([]admitted, error) {
	applicants, config := in.Body.Devices, s.cfg.FleetConfig()
	if len(applicants) == 0 || len(applicants) > api.MaxEnrolment {
		return nil, invalid("%d devices: send 1 to %d at a time", len(applicants), api.MaxEnrolment)
	}
	if faults := checkApplicants(applicants, config); len(faults) > 0 {
		return nil, huma.Error422UnprocessableEntity("some devices are not valid, so none was enrolled", details(faults)...)
	}
	if faults := checkTagsOf(in.Body); len(faults) > 0 {
		return nil, huma.Error422UnprocessableEntity("some tags are not valid, so no device was enrolled", details(faults)...)
	}
	if in.DryRun {
		in.Body.HeldIDs = nil // their shards may have to be made
	}
	if err := s.awaitRoom(ctx, in.Body); err != nil {
		return nil, err
	}
	for {
		x, batches, newcomers, err := s.prepareEnrolment(ctx, in.Body)
		if err != nil {
			return nil, err
		}
		if in.DryRun {
			return nil, s.vetNames(ctx, applicants)
		}
		err = s.order(ctx, 0, x)
		switch {
		case err == nil:
			return s.readAdmitted(ctx, applicants, batches, newcomers)
		case isConflict(err):
			return nil, cmp.Or(s.vetNames(ctx, applicants), err) // the first names the rows
		case refusedAs(err, fleet.Stale):
			err = s.cfg.Fleet.AwaitOrders(ctx, fleet.OrderFilter{Shards: slices.AppendSeq(slices.Collect(maps.Keys(batches)), maps.Keys(x.Sought.Seen))})
		}
		if err != nil {
			return nil, err
		}
	}
}

// prepareEnrolment places and checks the applicants. It returns the ordering that enrols those that are new, and how many they are.
func (s *Server) prepareEnrolment(ctx context.Context, in api.Applications) (x fleet.Ordering, _ map[shard.ID]*shardBatch, count int, _ error) {
	progress, err := s.cfg.Fleet.Progress(ctx)
	if err != nil {
		return x, nil, 0, err
	}
	placed, err := s.place(ctx, in)
	if err != nil {
		return x, nil, 0, err
	}
	t := s.cfg.FleetConfig().Topology
	if placed.routes != nil {
		t.Routes = t.Routes.With(placed.routes...)
	}
	batches := sortIntoShards(in, placed.ids, t)
	orders, newcomers, err := s.vet(ctx, in, batches, progress)
	x = fleet.Ordering{Orders: orders, Claim: namesOf(newcomers), KeyOwners: ownersOf(newcomers), Note: enrolmentNote(in.Devices, len(newcomers))}
	x.Sought, x.FirstRoutes = placed.search(newcomers, progress), placed.routes
	return x, batches, len(newcomers), err
}

// vet has the shards check an enrolment. It returns the applicants that are not yet members, and the orders that enrol them.
func (s *Server) vet(ctx context.Context, in api.Applications, batches map[shard.ID]*shardBatch, progress fleetserver.Progress) (orders []fleet.Order, newcomers []api.Applicant, err error) {
	var mu sync.Mutex
	config, unheard, added := s.cfg.FleetConfig(), make(map[string]int), make(map[string]int)
	err = inParallel(batches, func(id shard.ID, own *shardBatch) error {
		v, err := s.cfg.Shards.Vet(ctx, id, directive.Order{Enroll: own.applicants, LeastShare: config.LeastShare(id, config.Schedule)})
		if err != nil || len(v.Newcomers) == 0 {
			return own.explain(err)
		}
		mu.Lock()
		defer mu.Unlock()
		order := fleet.Order{Shard: id, Seen: progress[id].Orders}
		for i, a := range own.applicants {
			if _, isNew := slices.BinarySearch(v.Newcomers, i); isNew {
				order.Enroll, newcomers = append(order.Enroll, a), append(newcomers, in.Devices[own.rows[i]])
				if len(in.Tags) > 0 {
					order.Tags = append(order.Tags, api.JoinTags(in.Tags[a.Name]))
				}
			}
		}
		orders = append(orders, order)
		region, _ := config.Topology.RegionOf(id)
		unheard[region.Name] += v.Members - s.members(id)
		added[region.Name] += len(v.Newcomers)
		return nil
	})
	for _, region := range config.Topology.Regions {
		err = cmp.Or(err, s.checkRegionRoom(ctx, region, unheard[region.Name], added[region.Name]))
	}
	if err != nil {
		return nil, nil, err
	}
	return orders, newcomers, s.checkDiskRoom(ctx, len(newcomers))
}

// readAdmitted reads back what the shards made of an enrolment, and audits its end.
func (s *Server) readAdmitted(ctx context.Context, applicants []api.Applicant, batches map[shard.ID]*shardBatch, newcomers int) ([]admitted, error) {
	result := make([]admitted, len(applicants))
	err := inParallel(batches, func(id shard.ID, own *shardBatch) error {
		v, err := s.cfg.Shards.Vet(ctx, id, directive.Order{Enroll: own.applicants})
		if err != nil || len(v.Fallbacks) != len(own.rows) {
			return cmp.Or(err, fmt.Errorf("shard %d refused its part", id))
		}
		for i, row := range own.rows {
			result[row] = admitted{ID: own.applicants[i].ID, Fallback: api.CurveOf(v.Fallbacks[i])}
		}
		return nil
	})
	if err != nil { // other shards may have taken theirs, so this is no 4xx
		return nil, fmt.Errorf("the enrolment may be only partly done: %s", err.Error())
	}
	if newcomers > 0 {
		s.noteDone(ctx, fmt.Sprintf("enrolled %d devices, %s", newcomers, firstAndLast(applicants)))
	}
	return result, nil
}

// noteDoneTimeout is the longest that a change which is done waits for the audit log to say so.
const noteDoneTimeout = 2 * time.Second

// noteDone audits the end of a change whose beginning is audited already, and has been counted against the rate limit.
// The change stands even if this fails.
func (s *Server) noteDone(ctx context.Context, note string) {
	who := caller(ctx)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteDoneTimeout)
	defer cancel()
	_ = s.cfg.Fleet.Do(ctx, who.Name, fleet.Command{Secret: who.secret, Change: &fleet.Ordering{Note: note}})
}

// checkApplicants adds to [api.CheckApplicants] that no name may be a possible id. A command that was given
// such a name, as by an operator who reads it in the audit log, would act on another device.
func checkApplicants(applicants []api.Applicant, config *fleet.Config) []api.Fault {
	faults := api.CheckApplicants(applicants, config.Regions())
	for i, a := range applicants {
		var id checkin.DeviceID
		if len(a.Name) != checkin.IDDigits || id.UnmarshalText([]byte(a.Name)) != nil {
			continue
		}
		if _, possible := config.Topology.RegionOf(id.Shard()); possible && len(faults) < api.MaxFaults {
			faults = append(faults, api.DeviceFault(i, fmt.Sprintf("name %q could be the id of another device: give it a prefix", a.Name)))
		}
	}
	return faults
}

func checkTagsOf(in api.Applications) (faults []api.Fault) {
	named := 0
	for i, a := range in.Devices {
		tags, given := in.Tags[a.Name]
		if !given {
			continue
		}
		named++
		if err := api.CheckTags(tags); err != nil && len(faults) < api.MaxFaults {
			faults = append(faults, api.DeviceFault(i, err.Error()))
		}
	}
	if named < len(in.Tags) {
		faults = append(faults, api.Fault{Location: "body.tags", Message: "one of these names is not among the devices: spell it as there"})
	}
	return faults
}

// enrolmentNote returns the audit log's words for an enrolment that may repeat an earlier one. They are written first,
// so that no device is enrolled without them, and so cannot say that it is done.
func enrolmentNote(applicants []api.Applicant, newcomers int) string {
	names := firstAndLast(applicants)
	switch repeated := len(applicants) - newcomers; {
	case repeated == 0:
		return fmt.Sprintf("began to enrol %d devices, %s", newcomers, names)
	case newcomers == 0:
		return fmt.Sprintf("fetched again the credentials of %d devices, %s", repeated, names)
	default:
		return fmt.Sprintf("began to enrol %d devices and to fetch again the credentials of %d, %s", newcomers, repeated, names)
	}
}

func firstAndLast(applicants []api.Applicant) string {
	return fmt.Sprintf("from %q to %q", applicants[0].Name, applicants[len(applicants)-1].Name)
}

func sortIntoShards(in api.Applications, ids []checkin.DeviceID, t topology.Topology) map[shard.ID]*shardBatch {
	batches := make(map[shard.ID]*shardBatch)
	for row, a := range in.Devices {
		id := ids[row]
		own := batches[t.ShardOf(id)]
		if own == nil {
			own = &shardBatch{}
			batches[t.ShardOf(id)] = own
		}
		applicant := roster.Applicant{ID: id, Name: a.Name, Kind: a.Kind, Rating: a.Rating, PublicKey: a.PublicKey}
		if held, ok := in.Held[a.Name]; ok {
			applicant.Holds, applicant.HeldRating = new(held.Plan()), in.HeldRatings[a.Name]
		}
		own.applicants = append(own.applicants, applicant)
		own.rows = append(own.rows, row)
	}
	return batches
}

func inParallel[T any](batches map[shard.ID]T, do func(shard.ID, T) error) error {
	var group errgroup.Group
	for id, own := range batches {
		group.Go(func() error { return do(id, own) })
	}
	return group.Wait()
}

// explain turns a shard's refusal, which starts with a device's name, into a fault that gives that
// device's row in the request.
func (own *shardBatch) explain(err error) error {
	if !errors.Is(err, roster.ErrRefused) {
		return err
	}
	_, reason, _ := strings.Cut(err.Error(), roster.ErrRefused.Error()+": ")
	i := slices.IndexFunc(own.applicants, func(a roster.Applicant) bool { return strings.HasPrefix(reason, strconv.Quote(a.Name)) })
	if i < 0 {
		return huma.Error409Conflict(err.Error())
	}
	return huma.Error409Conflict("a device clashes with one that is enrolled", details([]api.Fault{api.DeviceFault(own.rows[i], reason)})...)
}

func credential(config *fleet.Config, listed *directory.Directory, homes *balance.Plan, a api.Applicant, m admitted) api.Credential {
	terms := config.Rollout.Ordered.Terms
	c := api.Credential{
		ID: m.ID, Applicant: a, Authority: config.Keys.Authority, Serial: listed.Serial,
		Fallback: m.Fallback, Envelope: api.EnvelopeOf(config.Envelope, m.Fallback.Plan()),
		Lease: api.InSeconds(terms.Lease), Sustain: api.InSeconds(terms.Sustain), FallbackLimit: checkin.FallbackLimit(m.ID, a.Kind, a.Rating),
	}
	gateways := homes.Gateways(m.ID, func(topology.NodeID) bool { return true })
	chosen := listed.Choose(gateways, m.ID)
	c.Gateways, c.HTTPS = make([]string, 0, len(chosen)), make([]string, 0, len(chosen))
	for _, n := range chosen {
		c.Gateways = append(c.Gateways, n.UDP)
		c.HTTPS = append(c.HTTPS, n.HTTPS)
	}
	return c
}
