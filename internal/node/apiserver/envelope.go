package apiserver

import (
	"context"
	"reflect"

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
			return nil, s.do(ctx, fleet.Command{Change: &fleet.Widen{Signed: warrant.Signed(in.Body.Signed)}})
		})
}

// side returns the mirror through which every frequency and baseline passes, on its way in or out.
func (s *Server) side() plan.Side { return s.cfg.FleetConfig().Envelope.Side }

func envelopeOf(config *fleet.Config) api.FleetEnvelope {
	band, side := config.Band(), config.Envelope.Side
	e := api.FleetEnvelope{
		Envelope: api.EnvelopeOf(config.Widest(), plan.Curve{}), Presets: []string{},
		Nominal: band.Nominal().Hz(), Trigger: side.Hz(band.Trigger()), Release: side.Hz(band.Release()),
	}
	if config.Widening != nil {
		e.Widened = config.Widening.Issued.Time()
	}
	for _, p := range contract.Presets {
		if config.Schedule.Standing.Under(p).CheckEnvelope(config.Widest()) == nil {
			e.Presets = append(e.Presets, p.String())
		}
	}
	if p := e.Envelope.Continuous; p != 0 {
		e.Presets = append(e.Presets, p.String())
	}
	return e
}

// productSchema stands for [contract.Product] in the API's description.
type productSchema struct{}

func (productSchema) Schema(r huma.Registry) *huma.Schema {
	names := each(contract.Presets, func(p contract.Product) any { return p.String() })
	return &huma.Schema{OneOf: []*huma.Schema{{Type: huma.TypeString, Enum: names}, r.Schema(reflect.TypeFor[contract.Definition](), true, "")}}
}
