package apiserver

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/warrant"
)

func (s *Server) envelopeRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/envelope", id: "get-envelope", summary: "See what servers may ask of homes"},
		func(context.Context, *struct{}) (*body[api.FleetEnvelope], error) {
			return reply(envelopeOf(s.cfg.FleetConfig()), nil)
		})
	serve(s, route{role: fleet.Authority, pattern: "PUT /v1/envelope", id: "widen-envelope", summary: "Send every home a signed widening of its envelope"},
		func(ctx context.Context, in *body[api.Warrant]) (*struct{}, error) {
			if len(in.Body.Signed) == 0 {
				return nil, invalid("nothing is signed: see prearm envelope widen")
			}
			signed := warrant.Signed(in.Body.Signed)
			err := s.do(ctx, fleet.Command{Change: &fleet.Widen{Signed: signed}})
			if refusedAs(err, fleet.Conflict) {
				if missing := presetsLeftOut(s.cfg.FleetConfig(), signed); len(missing) > 0 {
					return nil, huma.Error409Conflict(err.Error() + " (missing: " + strings.Join(missing, ", ") + ")")
				}
			}
			return nil, err
		})
}

// presetsLeftOut names the presets that homes may be asked for now, and could not be under a widening.
// An operator's own products are not among them, since a widening holds limits and no names.
func presetsLeftOut(config *fleet.Config, signed warrant.Signed) []string {
	w, err := signed.Widening(config.Keys.Authority)
	if err != nil {
		return nil
	}
	now, then := config.Widest(), w.Apply(config.Envelope)
	if then.Continuous != 0 { // a fleet has only one, so no other can be named beside it
		now.Continuous = 0
	}
	kept := presetsWithin(config, then)
	return slices.DeleteFunc(presetsWithin(config, now), func(name string) bool { return slices.Contains(kept, name) })
}

func presetsWithin(config *fleet.Config, e plan.Envelope) []string {
	names := []string{}
	for _, p := range contract.Presets {
		if config.Schedule.Standing.Under(p).CheckEnvelope(e) == nil {
			names = append(names, p.String())
		}
	}
	if e.Continuous != 0 {
		names = append(names, e.Continuous.String())
	}
	return names
}

// side returns the mirror through which every frequency and baseline passes, on its way in or out.
func (s *Server) side() plan.Side { return s.cfg.FleetConfig().Envelope.Side }

func envelopeOf(config *fleet.Config) api.FleetEnvelope {
	band, side := config.Band(), config.Envelope.Side
	e := api.FleetEnvelope{
		Envelope: api.EnvelopeOf(config.Widest(), plan.Curve{}), Presets: presetsWithin(config, config.Widest()),
		Nominal: band.Nominal().Hz(), Trigger: side.Hz(band.Trigger()), Release: side.Hz(band.Release()),
	}
	if config.Widening != nil {
		e.Widened = config.Widening.Issued.Time()
	}
	return e
}

// productSchema stands for [contract.Product] in the API's description.
type productSchema struct{}

func (productSchema) Schema(r huma.Registry) *huma.Schema {
	names := each(contract.Presets, func(p contract.Product) any { return p.String() })
	return &huma.Schema{OneOf: []*huma.Schema{{Type: huma.TypeString, Enum: names}, r.Schema(reflect.TypeFor[contract.Definition](), true, "")}}
}
