package apiserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

func namesOf(applicants []api.Applicant) fleet.Names {
	keys := make(map[string]fleet.NameKeys)
	for _, a := range applicants {
		keys[a.Region] = append(keys[a.Region], fleet.KeyOf(a.Name))
	}
	return fleet.NewNames(keys)
}

// claimNames gives the applicants' names to their regions, and notes who asked.
func (s *Server) claimNames(ctx context.Context, applicants []api.Applicant, note string) error {
	err := s.do(ctx, fleet.Command{Claim: namesOf(applicants), Note: note})
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok && refusal.Ground == fleet.Conflict {
		if clash := s.vetNames(ctx, applicants); clash != nil {
			return clash // this error names the rows
		}
	}
	return err
}

// vetNames refuses the applicants whose names belong to other regions.
func (s *Server) vetNames(ctx context.Context, applicants []api.Applicant) error {
	taken, err := s.cfg.Fleet.Taken(ctx, namesOf(applicants))
	if err != nil || len(taken) == 0 {
		return err
	}
	var faults []api.Fault
	for i, a := range applicants {
		if region, ok := taken[fleet.KeyOf(a.Name)]; ok && len(faults) < api.MaxFaults {
			faults = append(faults, api.DeviceFault(i, s.explainTaken(ctx, a.Name, region)))
		}
	}
	return huma.Error409Conflict("a name is taken, so no device was enrolled", details(faults)...)
}

// explainTaken returns the message for a name that belongs to another region. A name stays taken even
// if its enrolment failed, since that enrolment may yet take effect.
func (s *Server) explainTaken(ctx context.Context, name, region string) string {
	owner, _ := s.cfg.FleetConfig().Topology.Region(region)
	if found, err := s.findDevice(ctx, name, []topology.Region{owner}); err == nil && len(found.Devices) == 0 {
		return fmt.Sprintf("%q is already a name in %s, from an enrolment that has not finished: repeat that one, or choose another name", name, region)
	}
	return fmt.Sprintf("%q is already a name in %s: give each device its own", name, region)
}
