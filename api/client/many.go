package client

import (
	"context"

	"github.com/segmentio/encoding/json"
)

// decode reads an answer about thousands of devices. The standard library would take four times as long, which is most of the client's time.
func (a rawAnswer) decode(out any) error { return json.Unmarshal(a, out) }

// fetchMany is fetch, for such an answer.
func fetchMany[T any](ctx context.Context, c *Client, r request) (out T, _ error) {
	answer, err := fetch[rawAnswer](ctx, c, r)
	if err == nil {
		err = answer.decode(&out)
	}
	return out, err
}
