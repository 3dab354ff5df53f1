package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"prearm/api"
)

// ErrBrokenChain says that an audit log has been edited, cut, or replaced by another.
var ErrBrokenChain = errors.New("the audit log's chain is broken")

// Audit returns all of the changes numbered above after, oldest first.
func (c *Client) Audit(ctx context.Context, after uint64) ([]api.AuditEntry, error) {
	entries := []api.AuditEntry{}
	for {
		page, err := c.auditPage(ctx, after)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page...)
		size := 0
		for _, entry := range page {
			size += len(entry.Action)
		}
		if len(page) < api.AuditPage && size < api.AuditPageBytes {
			return entries, nil
		}
		after = page[len(page)-1].Number
	}
}

func (c *Client) auditPage(ctx context.Context, after uint64) ([]api.AuditEntry, error) {
	return fetch[[]api.AuditEntry](ctx, c, get(fmt.Sprintf("/v1/audit?after=%d", after)))
}

// ContinueAudit returns the page of the audit log that follows the entry last. It fails with
// ErrBrokenChain unless the cluster's log holds that entry, and its hashes chain on from it. The zero
// entry asks for the first page.
func (c *Client) ContinueAudit(ctx context.Context, last api.AuditEntry) ([]api.AuditEntry, error) {
	page, err := c.auditPage(ctx, max(last.Number, 1)-1)
	if err != nil {
		return nil, err
	}
	if last.Number > 0 {
		if len(page) == 0 || page[0].Hash != last.Hash {
			return nil, fmt.Errorf("%w: the cluster's log does not hold entry %d as it was", ErrBrokenChain, last.Number)
		}
		page = page[1:]
	}
	for _, entry := range page {
		if !entry.Follows(last) {
			return nil, fmt.Errorf("%w: the cluster's entry %d does not follow entry %d", ErrBrokenChain, entry.Number, last.Number)
		}
		last = entry
	}
	return page, nil
}

// ReadAudit checks a copy of the audit log, one JSON entry to a line, and visits each entry. It
// returns the length in bytes of the complete lines, since a crash may have left half of one more.
func ReadAudit(copied io.Reader, visit func(api.AuditEntry)) (whole int64, err error) {
	var last api.AuditEntry
	for lines := bufio.NewReader(copied); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			if whole == 0 && !beginsAudit(line) {
				return 0, fmt.Errorf("%w at line 1", ErrBrokenChain)
			}
			return whole, nil
		} else if err != nil {
			return whole, err
		}
		var entry api.AuditEntry
		if json.Unmarshal(line, &entry) != nil || !entry.Follows(last) {
			return whole, fmt.Errorf("%w at line %d", ErrBrokenChain, last.Number+1)
		}
		visit(entry)
		last = entry
		whole += int64(len(line))
	}
}

// beginsAudit reports whether a crash can have left this of a copy's first line. A disk may show zeros for what it lost.
func beginsAudit(part []byte) bool {
	const opening = `{"number":1,`
	kept := strings.TrimRight(string(part), "\x00")
	return strings.HasPrefix(opening, kept) || strings.HasPrefix(kept, opening)
}
