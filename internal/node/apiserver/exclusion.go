package apiserver

import (
	"context"
	"strings"
	"unicode"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
)

func (s *Server) exclusionRoutes() {
	const all, one = "/v1/events/{event}/exclusions", "/v1/events/{event}/exclusions/{id}"
	serve(s, route{role: fleet.Read, pattern: "GET " + all, id: "list-exclusions", summary: "List the devices that an event's next revision leaves out"},
		func(ctx context.Context, in *EventPath) (*body[[]api.Exclusion], error) {
			c, err := s.caseOf(ctx, in.Event)
			return reply(each(c.Exclusions, func(x settlement.Exclusion) api.Exclusion { return api.Exclusion(x) }), err)
		})
	serve(s, route{role: fleet.Operate, pattern: "PUT " + one, id: "exclude-device", summary: "Leave a device out of an event's next revisions"}, s.exclude)
	serve(s, route{role: fleet.Operate, pattern: "DELETE " + one, id: "include-device", summary: "Put a device back into an event's next revisions"},
		func(ctx context.Context, in *ExclusionPath) (*struct{}, error) {
			return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Exclude{Event: in.Event, Device: in.id()}})
		})
}

// ExclusionPath names one device in one event.
type ExclusionPath struct {
	EventPath
	DevicePath
}

type exclusionRequest struct {
	ExclusionPath
	Body api.Grounds
}

func (s *Server) exclude(ctx context.Context, in *exclusionRequest) (*struct{}, error) {
	// The reason goes into CSV files, where a spreadsheet would run it as a formula if it started with
	// one of =+-@.
	reason := strings.TrimSpace(in.Body.Reason)
	if reason == "" || strings.ContainsAny(reason[:1], "=+-@") {
		return nil, invalid("reason %q: say why, and start with a word", in.Body.Reason)
	}
	if err := checkReason(reason); err != nil {
		return nil, err
	}
	if _, err := s.device(ctx, in.id()); err != nil {
		return nil, err
	}
	return nil, s.doOnce(ctx, fleet.Command{Change: &fleet.Exclude{Event: in.Event, Device: in.id(), Reason: reason}})
}

// checkReason keeps out of the audit log whatever could forge or hide a line of it on a terminal.
func checkReason(reason string) error {
	if strings.ContainsFunc(reason, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return invalid("reason %q: write it on one line, with no control characters", reason)
	}
	return nil
}
