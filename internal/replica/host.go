package replica

import (
	"context"
	"errors"
	"io"

	"prearm/internal/archive"
)

type Host struct{}
type Group struct{}
type Future struct{}

func NewHost(cfg Config) *Host { return &Host{} }
func (h *Host) Open(id GroupID, m Machine, shelf *archive.Shelf) (*Group, error) {
	return nil, errors.ErrUnsupported
}
func (h *Host) Close(id GroupID)                 {}
func (h *Host) Drop(id GroupID) error            { return nil }
func (h *Host) Shutdown()                        {}
func (h *Host) Group(id GroupID) *Group          { return nil }
func (h *Host) Status() []Status                 { return nil }
func (h *Host) Decide(d Decision)                {}
func (h *Host) Leader(id GroupID) (NodeID, bool) { return 0, false }
func (h *Host) HandleLeader(method string, handler func(ctx context.Context, id GroupID, req []byte) ([]byte, error)) {
}
func (h *Host) AskLeader(ctx context.Context, id GroupID, method string, req []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}
func (h *Host) Backup(ctx context.Context, id GroupID, w io.Writer) error {
	return errors.ErrUnsupported
}
func (g *Group) Leading() (term uint64, ok bool) { return 0, false }
func (g *Group) Propose(entry []byte) Future     { return Future{} }
func (g *Group) Status() Status                  { return Status{} }
func (f Future) Wait() (any, error)              { return nil, errors.ErrUnsupported }
func (s Storage) Seed(id GroupID) error          { return errors.ErrUnsupported }
func (s Storage) Restore(id GroupID, shelf *archive.Shelf, backup io.Reader, amend func(snapshot []byte) ([]byte, error)) error {
	return errors.ErrUnsupported
}
func (s Storage) Entries(id GroupID, visit func(index uint64, entry []byte) error) error {
	return errors.ErrUnsupported
}
