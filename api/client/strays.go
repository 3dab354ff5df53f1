package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"prearm/api"
)

// straysAtOnce is the size of a page. For each, the cluster reads all of the period's reports.
const straysAtOnce = 100_000

// Strays lists all the saved activations that are in no statement: those of the period,
// and all that are undated. With zero times the period is the last day.
func (c *Client) Strays(ctx context.Context, from, to time.Time) (all api.Strays, _ error) {
	for {
		path := fmt.Sprintf("/v1/strays?limit=%d&after=%s&%s", straysAtOnce, url.QueryEscape(all.Next), period(from, to))
		page, err := fetch[api.Strays](ctx, c, request{method: http.MethodGet, path: path, timeout: longTimeout})
		if lacksParameter(err, "limit", "after") { // the first format has no pages
			return fetch[api.Strays](ctx, c, request{method: http.MethodGet, path: "/v1/strays?" + period(from, to), timeout: longTimeout})
		}
		if err != nil {
			return api.Strays{}, err
		}
		page.Activations = slices.Insert(page.Activations, 0, all.Activations...)
		page.Lacking = append(page.Lacking, all.Lacking...)
		slices.Sort(page.Lacking)
		page.Lacking = slices.Compact(page.Lacking)
		if all = page; all.Next == "" {
			return all, nil
		}
	}
}
