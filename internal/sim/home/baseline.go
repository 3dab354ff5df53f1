package home

import "prearm/protocol/unit"

// Baseline is the published baseline, by the physics: what the equipment drew, uncommanded, just before it responded.
func (h *Home) Baseline() unit.Watts { return h.currentBaseline() }
