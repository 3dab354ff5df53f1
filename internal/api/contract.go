package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"prearm/internal/contract"
	"prearm/internal/fleet"
	"prearm/internal/unit"
)

// patientHearing lets a shard get through an election.
const patientHearing = 3 * time.Second

func (s *Server) contractRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/contract", id: "get-contract", summary: "See the contract"},
		func(context.Context, *struct{}) (*body[ContractStatus], error) { return reply(s.contractStatus(), nil) })
	serve(s, route{role: fleet.Operate, pattern: "PUT /v1/contract", id: "set-contract", summary: "Replace the contract and its blocks"}, s.setContract)
}

func (s *Server) contractStatus() ContractStatus {
	charter := s.cfg.Charter()
	status := ContractStatus{
		Contract: contractOf(charter.Schedule.Standing), Ordered: contractOf(charter.Rollout.Ordered),
		Revision: charter.Rollout.Revision, Changing: charter.Rollout.Shrinking,
	}
	status.Contract.Blocks = each(charter.Schedule.Blocks, func(b contract.Block) Block {
		return Block{From: b.From.Time(), To: b.To.Time(), Product: &b.Product, Shares: b.Shares}
	})
	return status
}

func (s *Server) setContract(ctx context.Context, in *body[Contract]) (*body[ContractStatus], error) {
	schedule, charter := in.Body.schedule(), s.cfg.Charter()
	if err := schedule.Check(charter.Regions()); err != nil {
		return nil, invalid("%v", err)
	}
	now := s.now()
	schedule.Blocks = slices.DeleteFunc(schedule.Blocks, func(b contract.Block) bool { return b.To <= now })
	if err := s.checkFallbacks(ctx, charter, schedule); err != nil {
		return nil, err
	}
	err := s.do(ctx, fleet.Command{Amend: &schedule})
	return reply(s.contractStatus(), err)
}

// checkFallbacks makes do with old summaries, since a contract must be able to
// shrink while a shard is away, and a shard that is away enrols nobody.
func (s *Server) checkFallbacks(ctx context.Context, charter *fleet.Charter, schedule contract.Schedule) error {
	readings := s.read(ctx, charter.Topology, patientHearing)
	for _, region := range charter.Topology.Regions {
		var fallbacks unit.Watts
		toCome := region.Devices
		for _, r := range readings {
			if r.region != region.Name {
				continue
			}
			if !r.known {
				return fmt.Errorf("this node has never heard shard %d, and so cannot check its fallbacks", r.Shard)
			}
			fallbacks, toCome = fallbacks+r.Fallbacks, toCome-r.Enrolled
		}
		if err := schedule.CheckFallbacks(region.Name, fallbacks, float64(max(toCome, 0))/float64(region.Devices)); err != nil {
			return invalid("%v", err)
		}
	}
	return nil
}

func contractOf(c contract.Contract) Contract {
	return Contract{
		Product: c.Product, Lease: InSeconds(c.Lease), CheckIn: InSeconds(c.CheckIn), Sustain: InSeconds(c.Sustain),
		Fallback: &c.Fallback, Shares: c.Shares,
	}
}

func (c Contract) schedule() contract.Schedule {
	terms := contract.NewTerms(c.Product, c.Lease.Duration(), c.Sustain.Duration())
	if c.CheckIn != 0 {
		terms.CheckIn = c.CheckIn.Duration()
	}
	if c.Fallback != nil {
		terms.Fallback = *c.Fallback
	}
	blocks := each(c.Blocks, func(b Block) contract.Block {
		block := contract.Block{From: unit.FromTime(b.From), To: unit.FromTime(b.To), Product: c.Product, Shares: b.Shares}
		if b.Product != nil {
			block.Product = *b.Product
		}
		return block
	})
	return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: c.Shares}, Blocks: blocks}
}
