package apiserver_test

import (
	"prearm/api"
	"prearm/internal/core/fleet"
)

// confirm is the operator's step after a loss in the fleet group.
func (w *world) confirm() {
	w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Tokens: []string{fleet.FirstToken}, Roster: true}))
}
