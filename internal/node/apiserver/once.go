package apiserver

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"prearm/internal/core/fleet"
)

// changeKey is the key of a request's [api.ChangeHeader] in its context.
type changeKey struct{}

// doOnce is do for a command that is the whole of a change. Each try of that change gives it the
// same id, whichever node is asked, so the log answers a repeat with the first outcome.
func (s *Server) doOnce(ctx context.Context, c fleet.Command) error {
	if change, _ := ctx.Value(changeKey{}).(string); change != "" {
		text, err := json.Marshal([]any{change, caller(ctx).Name, c})
		if err != nil {
			return err
		}
		digest := sha256.Sum256(text)
		c.ID = binary.BigEndian.Uint64(digest[:]) | 1
	}
	return s.do(ctx, c)
}
