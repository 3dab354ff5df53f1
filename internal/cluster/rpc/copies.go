package rpc

import (
	"context"
	"sync/atomic"
)

type copiesKey struct{}

// CountCopies returns a context under which [Leaders] count the copies of a request that they send.
func CountCopies(ctx context.Context) (context.Context, *atomic.Int64) {
	copies := new(atomic.Int64)
	return context.WithValue(ctx, copiesKey{}, copies), copies
}

// NoteCopy says that a copy of a request is about to be sent.
func NoteCopy(ctx context.Context) {
	if copies, ok := ctx.Value(copiesKey{}).(*atomic.Int64); ok {
		copies.Add(1)
	}
}
