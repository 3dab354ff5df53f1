package apiserver_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
)

func TestEveryRouteRefusesAMissingOrWeakToken(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		roles := []string{"meter", "read", "customers", "operate", "administer"}
		var secrets []string
		for _, role := range roles {
			secrets = append(secrets, must(w.CreateToken(w.ctx, role, role)).Secret)
		}
		revoked := must(w.CreateToken(w.ctx, "gone", "administer")).Secret
		w.ok(w.RevokeToken(w.ctx, "gone"))
		changes := len(must(w.Audit(w.ctx, 0)))

		var spec struct {
			Paths map[string]map[string]struct{ Security []map[string][]string }
		}
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/openapi.json", nil, &spec))
		if len(spec.Paths) < 25 {
			w.Fatalf("the description has only %d paths", len(spec.Paths))
		}
		for _, probe := range []string{"/healthz", "/readyz"} {
			if resp, _ := w.request(http.MethodGet, probe, "", nil); resp.StatusCode != http.StatusOK || len(spec.Paths[probe]) != 1 {
				w.Errorf("%s, with no token: %s, and it is described as %v", probe, resp.Status, spec.Paths[probe])
			}
			delete(spec.Paths, probe)
		}
		for pattern, methods := range spec.Paths {
			for method, op := range methods {
				method, path := strings.ToUpper(method), regexp.MustCompile(`{\w+}`).ReplaceAllString(pattern, "1")
				weak := map[string][]string{
					"[map[token:[]]]":           nil,
					"[map[token:[meter]]]":      secrets[1:3],
					"[map[token:[read]]]":       secrets[:1],
					"[map[token:[customers]]]":  secrets[:2],
					"[map[token:[operate]]]":    secrets[:3],
					"[map[token:[administer]]]": secrets[:4],
					"[map[authority:[]]]":       secrets,
				}
				tooWeak, known := weak[fmt.Sprint(op.Security)]
				if !known || method != http.MethodGet && !slices.Contains(tooWeak, secrets[1]) {
					w.Errorf("%s %s asks for the role %v", method, pattern, op.Security)
				}
				if !slices.Contains(tooWeak, secrets[0]) && pattern != "/v1/whoami" && pattern != "/v1/clock" && !slices.Contains([]string{"POST /v1/meter", "POST /v1/meter/undated"}, method+" "+pattern) {
					w.Errorf("%s %s is open to the meter's token", method, pattern)
				}
				want := map[string]int{"": 401, "prearm_guess": 401, revoked: 401}
				for _, token := range tooWeak {
					want[token] = 403
				}
				for token, status := range want {
					resp, body := w.request(method, path, token, []byte("{}"))
					var problem api.Problem
					if json.Unmarshal(body, &problem) != nil || resp.StatusCode != status || problem.Status != status || resp.Header.Get("Content-Type") != "application/problem+json" {
						w.Errorf("%s %s with %q: %s %s, want %d", method, pattern, token, resp.Status, body, status)
					}
				}
			}
		}
		if entries := must(w.Audit(w.ctx, 0)); len(entries) != changes {
			w.Errorf("refused requests left %v", entries[changes:])
		}
		for i, role := range roles {
			if me := must(w.with(secrets[i]).Whoami(w.ctx)); me.Role != role || me.Secret != "" {
				w.Errorf("whoami = %+v, want %s", me, role)
			}
		}
	})
}

func TestAStreamEndsWithItsToken(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		console := w.with(must(w.CreateToken(w.ctx, "wall", "read")).Secret)
		var times []time.Time
		err := console.WatchCapacity(w.ctx, func(c api.Capacity) {
			if age := time.Since(c.Time); age > time.Second {
				w.Errorf("a reading came %v old", age)
			}
			times = append(times, c.Time)
			if len(times) == 4 {
				w.ok(w.RevokeToken(w.ctx, "wall"))
			} else if len(times) > 10 {
				w.Fatal("the stream outlives its token")
			}
		})
		if err == nil || len(times) < 4 || times[3].Sub(times[2]).Round(100*time.Millisecond) != time.Second {
			w.Errorf("the stream gave %v, then %v", times, err)
		}
	})
}

func TestChangesAreAuditedAndReachANodeWithNoFleetSeat(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		last := w.At(5)
		ops := w.with(must(last.CreateToken(w.ctx, "ops", "operate")).Secret).At(5)
		device := must(ops.Enroll(w.ctx, applicants("coast", 1), nil))[0]
		w.ok(w.authority.Revoke(w.ctx, device.ID))
		w.ok(w.authority.Revoke(w.ctx, device.ID))
		if keys := must(last.RotateKeys(w.ctx, api.Rotation{})); len(keys.Secrets) != 2 {
			w.Errorf("after a rotation the secrets are %v", keys.Secrets)
		}
		must(ops.Enroll(w.ctx, applicants("north", 1), nil))
		var log []string
		for _, entry := range must(last.Audit(w.ctx, 1)) {
			log = append(log, entry.Actor+" "+strings.Join(strings.Fields(entry.Action)[:2], " "))
		}
		if want := []string{"admin made token", "ops began to", "ops enrolled 1", "authority revoked device", "admin asked for", "prearm made the", "ops began to", "ops enrolled 1"}; !slices.Equal(log, want) {
			w.Errorf("the audit log is %q, want %q", log, want)
		}
		w.ok(w.PostMeter(w.ctx, []api.Sample{{Time: time.Now(), Hz: 50.01}}))
		if trace := must(last.Frequency(w.ctx)); len(trace.Samples) != 1 || trace.Samples[0].Hz != 50.01 {
			w.Errorf("frequency = %v", trace)
		}
	})
}

func TestTheClientMovesOnFromASilentNode(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.bench.Net.Pause(1)
		defer w.bench.Net.Heal()
		if c := must(w.Cluster(w.ctx)); c.Node != 2 || c.Nodes[0].Reachable || c.CanLose != 1 {
			w.Errorf("node %d answered, with %+v", c.Node, c)
		}
		began := time.Now()
		must(w.Whoami(w.ctx))
		if time.Since(began) > time.Second {
			w.Error("the client went back to the silent node")
		}
	})
}
