//go:build audit

package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/unit"
)

// A clerk is one operator's program. It makes one call at a time, each to any
// node, and remembers what was confirmed.
type clerk struct {
	name string
	// step makes one change, and reports whether it was confirmed.
	step func(*desk) bool
	// review holds one node's answers to all that was confirmed.
	review func(ctx context.Context, node *client.Client) error
}

// A desk makes a clerk's calls, and writes each one down.
type desk struct {
	*trial
	ctx    context.Context
	dice   *rand.Rand
	name   string
	record *os.File
}

// clerkPatience is shorter than some pauses, so some calls are left in doubt.
const clerkPatience = 4 * time.Second

// call reports whether a node said yes. One that refuses fails the test,
// unless its status is among those allowed.
func (d *desk) call(what string, do func(context.Context, *client.Client) error, allowed ...int) bool {
	ctx, cancel := context.WithTimeout(d.ctx, clerkPatience)
	defer cancel()
	node, began := d.dice.IntN(len(d.cluster.Nodes)), d.now()
	err := do(ctx, d.client.At(node))
	fmt.Fprintf(d.record, "%v to %v, node %d: %s: %s: %v\n", began, d.now(), node, d.name, what, err)
	if code := status(err); code != 0 && code != http.StatusServiceUnavailable && !slices.Contains(allowed, code) {
		d.Errorf("at %v node %d answered %q with %d: %v", began, node, what, code, err)
	}
	return err == nil
}

// insist repeats a call until it is confirmed, or the run is over.
func (d *desk) insist(what string, do func(context.Context, *client.Client) error) bool {
	for d.ctx.Err() == nil {
		if d.call(what, do) {
			return true
		}
		time.Sleep(50 * time.Millisecond)
	}
	return false
}

// status is zero unless a node refused.
func status(err error) int {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Status
	}
	return 0
}

// employ has clerks work until the last 20 s, and then has every node reviewed.
func (t *trial) employ(clerks ...clerk) {
	record, err := os.OpenFile(t.path("logs", "operators.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	t.must(err)
	t.Cleanup(func() { record.Close() })
	for i, c := range clerks {
		confirmed, tried := 0, 0
		t.meanwhile = append(t.meanwhile, func(ctx context.Context) {
			d := &desk{trial: t, ctx: ctx, dice: t.dice(uint64(1 + i)), name: c.name, record: record}
			for t.until(0); ctx.Err() == nil && t.now() < t.Duration-20*time.Second; time.Sleep(100 * time.Millisecond) {
				tried++
				if c.step(d) {
					confirmed++
				}
			}
		})
		t.afterwards = append(t.afterwards, func() {
			t.Logf("%s: %d of %d steps confirmed", c.name, confirmed, tried)
			if confirmed == 0 {
				t.Errorf("%s got nothing done", c.name)
			}
			var nodes sync.WaitGroup
			for node := range t.cluster.Nodes {
				nodes.Go(func() {
					if err := c.review(t.Context(), t.client.At(node)); err != nil {
						t.Errorf("%s, at node %d: %v", c.name, node, err)
					}
				})
			}
			nodes.Wait()
		})
	}
}

// audited demands that the audit log has no gap, and each of the words in an entry.
func audited(ctx context.Context, node *client.Client, words []string) error {
	var log strings.Builder
	for after := uint64(0); ; {
		entries, err := node.Audit(ctx, after)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			break
		}
		for _, e := range entries {
			after++
			if e.Number != after {
				return fmt.Errorf("audit entry %d is numbered %d", after, e.Number)
			}
			fmt.Fprintln(&log, e.Actor, e.Action)
		}
	}
	for _, want := range words {
		if !strings.Contains(log.String(), want) {
			return fmt.Errorf("the audit log lacks %q", want)
		}
	}
	return nil
}

// registrar enrols devices and revokes some. Each change must show at once, on any node.
func (t *trial) registrar() clerk {
	var enrolled []api.Credential
	var logged []string
	revoked := map[checkin.DeviceID]bool{}
	shows := func(ctx context.Context, node *client.Client, c api.Credential) error {
		got, err := node.Device(ctx, c.ID)
		if err == nil && (got.Applicant != c.Applicant || got.Fallback != c.Fallback || (got.State == "revoked") != revoked[c.ID]) {
			t.Errorf("%s, revoked %v, is shown as %+v", c.Name, revoked[c.ID], got)
		}
		return err
	}
	step := func(d *desk) bool {
		c := api.Credential{Applicant: api.Applicant{
			Name: fmt.Sprint("guest-", len(enrolled)), Region: t.Regions[d.dice.IntN(len(t.Regions))].Name, Rating: 100,
		}}
		c.PublicKey = handshaketest.UnusedKey(c.Name)
		if !d.insist("enrol "+c.Name, func(ctx context.Context, node *client.Client) error {
			got, err := node.Enroll(ctx, []api.Applicant{c.Applicant}, nil)
			if err == nil {
				c = got[0]
			}
			return err
		}) {
			return false
		}
		t.guests.Store(uint64(c.ID), nil)
		enrolled, logged = append(enrolled, c), append(logged, fmt.Sprintf("admin began to enrol 1 devices, from %q", c.Name))
		if d.dice.IntN(2) == 0 && d.insist("revoke "+c.Name, func(ctx context.Context, node *client.Client) error { return node.Revoke(ctx, c.ID) }) {
			revoked[c.ID], logged = true, append(logged, fmt.Sprintf("authority revoked device %q", c.Name))
		}
		for _, c := range []api.Credential{c, enrolled[d.dice.IntN(len(enrolled))]} {
			d.call("look up "+c.Name, func(ctx context.Context, node *client.Client) error { return shows(ctx, node, c) })
		}
		return true
	}
	return clerk{"registrar", step, func(ctx context.Context, node *client.Client) error {
		for _, c := range enrolled {
			if err := shows(ctx, node, c); err != nil {
				return fmt.Errorf("%s: %w", c.Name, err)
			}
		}
		return audited(ctx, node, logged)
	}}
}

// tokenAdmin makes tokens and revokes most. One whose call was left in doubt may go either way.
func (t *trial) tokenAdmin() clerk {
	valid, made := map[api.Token]bool{}, 0
	step := func(d *desk) bool {
		var token api.Token
		made++
		if !d.call(fmt.Sprint("make token-", made), func(ctx context.Context, node *client.Client) (err error) {
			token, err = node.CreateToken(ctx, fmt.Sprint("token-", made), "read")
			return err
		}) {
			return false
		}
		if d.dice.IntN(5) == 0 {
			valid[token] = true
		} else if d.call("revoke "+token.Name, func(ctx context.Context, node *client.Client) error { return node.RevokeToken(ctx, token.Name) }) {
			valid[token] = false
		}
		time.Sleep(200 * time.Millisecond)
		return true
	}
	return clerk{"tokenAdmin", step, func(ctx context.Context, node *client.Client) error {
		cluster, err := node.Cluster(ctx)
		if err != nil {
			return err
		}
		for token, want := range valid {
			profile := t.cluster.Profile
			profile.Token = token.Secret
			holder, err := client.New(profile)
			if err != nil {
				return err
			}
			_, err = holder.At(cluster.Node - 1).Whoami(ctx)
			holder.Close()
			if want && err != nil || !want && status(err) != http.StatusUnauthorized {
				return fmt.Errorf("%s, which is valid: %v, got: %w", token.Name, want, err)
			}
		}
		return nil
	}}
}

// keyRotator rotates the keys every few seconds.
func (t *trial) keyRotator() clerk {
	var keys api.Keys
	step := func(d *desk) bool {
		time.Sleep(time.Duration(d.dice.IntN(6000)) * time.Millisecond)
		return d.insist("rotate the keys", func(ctx context.Context, node *client.Client) (err error) {
			keys, err = node.RotateKeys(ctx, api.Rotation{})
			return err
		})
	}
	return clerk{"keyRotator", step, func(ctx context.Context, node *client.Client) error {
		now, err := node.Keys(ctx)
		if err != nil {
			return err
		}
		newest := now.Secrets[len(now.Secrets)-1].Epoch
		if len(keys.Secrets) > 0 && newest < keys.Secrets[len(keys.Secrets)-1].Epoch {
			return fmt.Errorf("the secrets went back from %v to %v", keys.Secrets, now.Secrets)
		}
		if epochs := t.devices.Epochs(); epochs[newest] != t.Devices() {
			return fmt.Errorf("the devices' keys are of the epochs %v, and not all of %d", epochs, newest)
		}
		return nil
	}}
}

// trader moves share from the first region to the second, and back, until the
// last fault. It also returns the second's larger share.
func (t *trial) trader() (clerk, unit.Watts) {
	from, to := t.Regions[0], t.Regions[1]
	moved, lastFault := t.Share()/4, t.Faults[len(t.Faults)-1].Until()
	var want api.Contract
	step := func(d *desk) bool {
		shift := moved
		if want.Shares[to.Name] > to.Share() {
			shift = 0
		} else if t.now() > lastFault {
			return false
		}
		want = api.Contract{
			Product: t.Contract.Product, Lease: api.InSeconds(t.Contract.Lease), Sustain: api.InSeconds(t.Contract.Sustain),
			Shares: map[string]unit.Watts{from.Name: from.Share() - shift, to.Name: to.Share() + shift},
		}
		defer time.Sleep(time.Duration(d.dice.IntN(7000)) * time.Millisecond)
		return d.insist(fmt.Sprint("sell ", want.Shares), func(ctx context.Context, node *client.Client) error {
			_, err := node.Overselling().SetContract(ctx, want)
			return err
		})
	}
	return clerk{"trader", step, func(ctx context.Context, node *client.Client) error {
		got, err := node.Contract(ctx)
		if err == nil && (got.Changing || fmt.Sprint(got.Contract.Shares, got.Ordered.Shares) != fmt.Sprint(want.Shares, want.Shares)) {
			err = fmt.Errorf("the contract is %+v, and the last one confirmed %v", got, want.Shares)
		}
		return err
	}}, to.Share() + moved
}
