package prequalify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"prearm/internal/core/nordic"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// maxPlays is how often a test is begun, if real dips keep ending it.
const maxPlays = 3

// Programme plays the tests, and writes each one's files into a folder as soon as it is over. It skips any that the
// folder already holds, for the same region, product and share. So a run that was interrupted goes on where it stopped.
func (p *Player) Programme(ctx context.Context, tests []nordic.Test, dir, area string) (results []Result, _ error) {
	if err := os.MkdirAll(filepath.Join(dir, "played"), 0o755); err != nil {
		return nil, err
	}
	for _, test := range tests {
		result, err := p.playOnce(ctx, test, filepath.Join(dir, "played", test.Name+".json"))
		if err == nil {
			err = result.Save(dir, area)
		}
		if err != nil {
			return nil, fmt.Errorf("%w\nRun the same command again to go on from %s", err, test.Name)
		}
		results = append(results, result)
	}
	return results, nil
}

// tested returns what the region has sold of a test's kind, once that is armed.
func (p *Player) tested(ctx context.Context, test nordic.Test) (product string, share unit.Watts, _ error) {
	if test.Kind.Normal() {
		_, region, err := p.awaitNormal(ctx)
		return plan.FCRN.String(), region.Sold, err
	}
	_, region, err := p.awaitRest(ctx)
	return region.Product.String(), region.Share, err
}

func (p *Player) playOnce(ctx context.Context, test nordic.Test, path string) (r Result, _ error) {
	product, share, err := p.tested(ctx, test)
	if err != nil {
		return r, err
	}
	text, _ := os.ReadFile(path) // a test whose file is missing or torn, or does not say who played it, is played again
	if json.Unmarshal(text, &r) == nil && r.Played > 0 && reflect.DeepEqual(r.Test, test) && r.Region == p.Region && r.Product == product && r.Capacity == share {
		fmt.Fprintf(p.Progress, "%s: already played; delete %s to play it again\n", test.Name, path)
		return r, nil
	}
	for range maxPlays {
		if r, err = p.Play(ctx, test); !errors.Is(err, ErrYielded) && !errors.Is(err, errCutShort) {
			break
		}
		fmt.Fprintln(p.Progress, err)
	}
	if err != nil {
		return r, err
	}
	text, err = json.Marshal(r)
	return r, errors.Join(err, os.WriteFile(path, text, 0o644))
}
