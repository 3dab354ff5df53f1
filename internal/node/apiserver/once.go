package apiserver

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"prearm/internal/core/fleet"
)

type changeKey struct{}

// withChange keeps a request's [api.ChangeHeader].
func withChange(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, changeKey{}, name)
}

func changeOf(ctx context.Context) string {
	name, _ := ctx.Value(changeKey{}).(string)
	return name
}

// changeID returns the id of the command that makes a change, from all that was asked for. Each try gives the same,
// whichever node is asked, so the log answers a repeat with the first outcome. It is zero if the change has no name.
func changeID(ctx context.Context, asked ...any) uint64 {
	if changeOf(ctx) == "" {
		return 0
	}
	text, err := json.Marshal([]any{changeOf(ctx), caller(ctx).Name, asked})
	if err != nil {
		return 0 // nor can its command be written to the log
	}
	digest := sha256.Sum256(text)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// doOnce is do for a command that is the same in each try of a change.
func (s *Server) doOnce(ctx context.Context, c fleet.Command) error {
	c.ID = changeID(ctx, c)
	return s.do(ctx, c)
}
