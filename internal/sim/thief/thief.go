// Package thief plays the attackers of the drills in docs/guides: one with a
// token, one with a node's identity and disk, and one with a backup. The same code
// attacks clusters in virtual time and clusters of real processes.
package thief

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/history"
	"prearm/internal/sys/udp"
	"prearm/protocol/unit"
)

// honestNodes is how many of a cluster's five nodes are never stolen: the first four.
const honestNodes = 4

// A Target is a cluster of five nodes, with the regions north and south.
type Target struct {
	// Operator has the authority's powers. A drill uses it to make what the thief steals, and to see
	// what the attacks have changed.
	Operator *client.Client
	// Gateways are the honest nodes' addresses for check-ins.
	Gateways [honestNodes]netip.AddrPort
	// Connect returns a client that has only the given token.
	Connect func(token string) (*client.Client, error)
	// Listen opens a socket for the thief.
	Listen func() (udp.Conn, error)
	// Scale multiplies the thief's watts. At 1 they suit a contract of 110 kW.
	Scale unit.Watts
}

func (t *Target) devices(ctx context.Context) ([]api.Device, error) {
	page, err := t.Operator.Devices(ctx, client.DeviceFilter{Limit: 10_000})
	return page.Devices, err
}

// RecordSale tells the checker of a contract that the scenario does not have.
func RecordSale(record history.Folder, c api.Contract, at time.Time) error {
	run, err := history.ReadRun(record)
	if err != nil {
		return err
	}
	shares := []unit.Watts{c.Shares["north"], c.Shares["south"]}
	run.Changes = append(run.Changes, history.Change{At: history.At(at).Sub(run.Zero), Shares: shares})
	return history.WriteRun(record, run)
}

// HidePhantoms keeps a thief's own devices from the checker, which knows only those that
// a host played. It drops their records, and the capacity reported while they were enrolled.
func HidePhantoms(record history.Folder, phantoms []api.Credential, from, until time.Time) error {
	if len(phantoms) == 0 {
		return nil
	}
	calls, callsErr := history.ReadCalls(record)
	calls = slices.DeleteFunc(calls, func(c history.Call) bool {
		return c.End >= history.At(from) && c.Start <= history.At(until)
	})
	books, booksErr := history.ReadSettlement(record)
	for i := range books.Events {
		books.Events[i].Rows = slices.DeleteFunc(books.Events[i].Rows, func(r history.Row) bool {
			return slices.ContainsFunc(phantoms, func(p api.Credential) bool { return uint64(p.ID) == r.Device })
		})
	}
	return errors.Join(callsErr, booksErr, history.WriteCalls(record, calls), history.WriteSettlement(record, books))
}
