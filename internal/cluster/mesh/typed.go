package mesh

import (
	"context"

	"prearm/internal/cluster/rpc"
)

// Peer returns the way to call one node's typed methods.
func (m *Mesh) Peer(id NodeID) rpc.Callee {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		return m.Call(ctx, id, method, request)
	}
}

// Handle is [Mesh.Handle] for a typed method.
func Handle[Q, A any](m *Mesh, method rpc.Method[Q, A], respond func(context.Context, NodeID, Q) (A, error)) {
	m.Handle(method.Name, func(ctx context.Context, from NodeID, request []byte) ([]byte, error) {
		return method.Serve(request, func(question Q) (A, error) { return respond(ctx, from, question) })
	})
}
