package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"prearm/internal/fleet"
)

func namesOf(applicants []Applicant) fleet.Names {
	keys := make(map[string]fleet.NameKeys)
	for _, a := range applicants {
		keys[a.Region] = append(keys[a.Region], fleet.KeyOf(a.Name))
	}
	return fleet.NewNames(keys)
}

// claimNames gives the applicants' names to their regions, and notes who asked.
func (s *Server) claimNames(ctx context.Context, applicants []Applicant, note string) error {
	err := s.do(ctx, fleet.Command{Claim: namesOf(applicants), Note: note})
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok && refusal.Ground == fleet.Conflict {
		if clash := s.vetNames(ctx, applicants); clash != nil {
			return clash // which says the row
		}
	}
	return err
}

// vetNames refuses the applicants whose names belong to other regions.
func (s *Server) vetNames(ctx context.Context, applicants []Applicant) error {
	taken, err := s.cfg.Fleet.Taken(ctx, namesOf(applicants))
	if err != nil || len(taken) == 0 {
		return err
	}
	var faults []Fault
	for i, a := range applicants {
		if region, ok := taken[fleet.KeyOf(a.Name)]; ok && len(faults) < maxFaults {
			faults = append(faults, DeviceFault(i, fmt.Sprintf("%q is already a name in %s: give each device its own", a.Name, region)))
		}
	}
	return huma.Error409Conflict("a name is taken, so no device was enrolled", details(faults)...)
}
