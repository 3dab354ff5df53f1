package observe

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/history"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// ErrPartial is returned with a settlement that reports a shard as lacking.
var ErrPartial = errors.New("the settlement lacks a shard")

// statementsAtOnce lets the nodes make one statement while the last is being read.
const statementsAtOnce = 2

// Settle returns the final settlement, once Watch has returned. It keeps asking
// for a whole one until its timeout has run out.
func (o *Observer) Settle(ctx context.Context, timeout time.Duration) (history.Settlement, error) {
	for deadline := time.Now().Add(timeout); ; {
		s, err := o.settle(ctx)
		if err == nil || time.Now().After(deadline) || !clock.Sleep(ctx, time.Second) {
			return s, err
		}
	}
}

func (o *Observer) settle(ctx context.Context) (history.Settlement, error) {
	var s history.Settlement
	if err := o.meter.finish(ctx, o.zero.Add(o.scenario.Duration)); err != nil {
		return s, fmt.Errorf("post the last of the meter's trace: %w", err)
	}
	events, err := o.client.Events(ctx)
	if err != nil {
		return s, fmt.Errorf("list the events: %w", err)
	}
	events = slices.DeleteFunc(events, func(e api.Event) bool { return e.End.Before(o.epoch) }) // of an earlier run on the same cluster
	settled := make([]history.Event, len(events))
	var fetching errgroup.Group
	fetching.SetLimit(statementsAtOnce)
	for i, event := range events {
		fetching.Go(func() (err error) {
			if settled[i], err = o.statement(ctx, event); err != nil {
				return fmt.Errorf("settle event %d: %w", event.ID, err)
			}
			return nil
		})
	}
	if err := fetching.Wait(); err != nil {
		return s, err
	}
	s.Events = append(s.Events, settled...)
	partial := slices.ContainsFunc(settled, func(e history.Event) bool { return e.Partial })
	strays, err := o.client.Strays(ctx, o.epoch.Add(-time.Hour), time.Now().Add(time.Hour))
	if err != nil {
		return s, fmt.Errorf("list the activations that fit no event: %w", err)
	}
	for _, a := range strays.Activations {
		s.Unmatched = append(s.Unmatched, history.ReportID{Device: uint64(a.Device), Number: uint64(a.Number)})
	}
	if s.Quarters, err = o.quarters(ctx); err != nil {
		return s, err
	}
	if partial || len(strays.Lacking) > 0 {
		return s, ErrPartial
	}
	return s, nil
}

func (o *Observer) statement(ctx context.Context, event api.Event) (history.Event, error) {
	settled := history.Event{Start: unit.FromTime(event.Start)}
	if event.State != "running" {
		settled.End = unit.FromTime(event.End)
	}
	statement, err := o.client.Settle(ctx, event.ID)
	if err != nil {
		return settled, err
	}
	settled.Partial = len(statement.Lacking) > 0
	settled.Response, err = o.response(ctx, event.ID, statement.Revision)
	if err != nil {
		return settled, err
	}
	records, w := io.Pipe()
	defer records.Close()
	go func() { w.CloseWithError(o.client.Export(ctx, event.ID, statement.Revision, client.RecordsCSV, w)) }()
	settled.Rows, err = readRecords(records)
	return settled, err
}

// response fetches the fleet's power, from which a statement's score is worked out.
func (o *Observer) response(ctx context.Context, event uint64, revision int) (*history.Response, error) {
	body, err := o.client.Open(ctx, http.MethodGet, fmt.Sprintf("/v1/events/%d/statements/%d/series", event, revision))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var series api.Series
	err = json.NewDecoder(body).Decode(&series)
	return &history.Response{From: unit.FromTime(series.From), Step: series.Step.Duration(), Watts: series.Response}, err
}

// readRecords reads a statement's CSV, which is what the buyer is sent.
func readRecords(r io.Reader) ([]history.Row, error) {
	reader := csv.NewReader(r)
	reader.ReuseRecord = true
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	header = slices.Clone(header)
	var column [4]int
	for i, name := range []string{"device", "status", "activations", "energy_j"} {
		column[i] = slices.Index(header, name)
		if column[i] < 0 {
			return nil, fmt.Errorf("the records have no column %q", name)
		}
	}
	var rows []history.Row
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		device, err1 := strconv.ParseUint(fields[column[0]], 16, 64)
		outcome, err2 := history.ParseOutcome(fields[column[1]])
		activations, err3 := strconv.Atoi(fields[column[2]])
		energy, err4 := strconv.ParseFloat(cmp.Or(fields[column[3]], "0"), 64) // empty if missing
		row := history.Row{Device: device, Outcome: outcome, Activations: activations, Energy: unit.FromJoules(energy)}
		if err := errors.Join(err1, err2, err3, err4, readNotes(&row, header, fields)); err != nil {
			return nil, fmt.Errorf("record %d: %w", len(rows)+1, err)
		}
		rows = append(rows, row)
	}
}
