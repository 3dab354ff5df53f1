package apiserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/protocol/handshake"
)

func namesOf(applicants []api.Applicant) fleet.Names {
	keys := make(map[string]fleet.NameKeys)
	for _, a := range applicants {
		keys[a.Region] = append(keys[a.Region], fleet.KeyOf(a.Name))
	}
	return fleet.NewNames(keys)
}

func ownersOf(applicants []api.Applicant) fleet.KeyOwners {
	return fleet.NewKeyOwners(each(applicants, func(a api.Applicant) fleet.KeyOwner { return fleet.OwnerOf(handshake.Identity(a.PublicKey), a.Name) }))
}

// vetNames refuses the applicants whose names belong to other regions, or whose public keys to other devices.
func (s *Server) vetNames(ctx context.Context, applicants []api.Applicant) error {
	moved := func(a api.Applicant) bool { _, is := s.cfg.FleetConfig().Topology.Routes.Named(a.Name); return is } // its first region keeps its name
	names, err := s.cfg.Fleet.Taken(ctx, namesOf(slices.DeleteFunc(slices.Clone(applicants), moved)))
	if err != nil {
		return err
	}
	keys, err := s.cfg.Fleet.KeysTaken(ctx, ownersOf(applicants))
	if err != nil || len(names)+len(keys) == 0 {
		return err
	}
	var faults []api.Fault
	for i, a := range applicants {
		if len(faults) == api.MaxFaults {
			break
		}
		if region, ok := names[fleet.KeyOf(a.Name)]; ok {
			faults = append(faults, api.DeviceFault(i, s.explainTaken(ctx, a.Name, region)))
		} else if slices.Contains(keys, fleet.OwnerOf(handshake.Identity(a.PublicKey), a.Name)) {
			faults = append(faults, api.DeviceFault(i, fmt.Sprintf("%q has the public key of another device: make a new one, with prearm device keygen", a.Name)))
		}
	}
	return huma.Error409Conflict("a name or a public key is taken, so no device was enrolled", details(faults)...)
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
