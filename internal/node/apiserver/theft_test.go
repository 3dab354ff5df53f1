package apiserver_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/apiserver"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
)

const day = 24 * time.Hour

// token returns a client with a new token, which every node knows.
func (w *world) token(name, role string) *client.Client {
	c := w.with(must(w.CreateToken(w.ctx, name, role)).Secret)
	time.Sleep(time.Second)
	return c
}

func (w *world) whoami(c *client.Client) error {
	_, err := c.Whoami(w.ctx)
	return err
}

// jump sets every node's wall clock, and lets cluster time follow.
func (w *world) jump(by time.Duration) {
	w.bench.Clock.Jump(by)
	time.Sleep(2 * time.Second)
}

// Each route that a token can change something by must be in the threat model,
// which says how the change is undone.
func TestTheThreatModelCoversEveryChangeThatATokenCanMake(t *testing.T) {
	model := string(must(os.ReadFile("../../threat-model.md")))
	var spec struct {
		Paths map[string]map[string]struct{ Security []map[string][]string }
	}
	if err := json.Unmarshal(must(apiserver.New(apiserver.Config{}).OpenAPI()), &spec); err != nil {
		t.Fatal(err)
	}
	for path, methods := range spec.Paths {
		for method, op := range methods {
			route := fmt.Sprintf("`%s %s`", strings.ToUpper(method), path)
			if _, byToken := op.Security[0]["token"]; byToken && method != "get" && !strings.Contains(model, route) {
				t.Errorf("internal/threat-model.md does not say how %s is undone: say so, or let only the authority use it", route)
			}
		}
	}
}

func TestATokenExpiresWithAWarningAndTheAuthorityMakesAnother(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		meter := w.with(must(w.RequestToken(w.ctx, api.TokenRequest{Name: "meter", Role: "meter", Life: api.InSeconds(366 * day)})).Secret)
		_, err := w.RequestToken(w.ctx, api.TokenRequest{Name: "eternal", Role: "read", Life: api.InSeconds(367 * day)})
		w.refused(err, 422, "366 days")
		warned := func(want ...string) {
			w.Helper()
			all := codes(must(w.authority.Cluster(w.ctx)).Warnings) // the jumps are warned of too
			got := slices.DeleteFunc(all, func(code string) bool { return !strings.HasPrefix(code, "token_") })
			if !slices.Equal(got, want) {
				w.Errorf("the warnings are %q, want %q", got, want)
			}
		}
		w.jump(75 * day)
		warned()
		w.jump(2 * day)
		warned("token_expiring")
		if _, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil); !strings.Contains(string(metrics), `prearm_token_ends_soon{role="administer",token="admin"} 1`) {
			w.Error("the metrics do not warn of it")
		}
		w.jump(14 * day)
		warned("token_expired")
		w.refused(w.whoami(w.Client), 401, "expired")
		w.ok(w.whoami(meter))

		fresh := must(w.authority.CreateToken(w.ctx, "admin-2", "administer"))
		time.Sleep(time.Second)
		w.ok(w.with(fresh.Secret).RevokeToken(w.ctx, "admin"))
		warned()
	})
}

func TestClocksThatWereWrongForAWhileExpireNoToken(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.jump(10 * 366 * day)
		w.refused(w.whoami(w.Client), 401, "expired")
		must(w.authority.CreateToken(w.ctx, "meanwhile", "read")) // so the log holds the wrong time
		w.jump(-10 * 366 * day)
		w.await("the token works again", func() bool { return w.whoami(w.Client) == nil })
		w.ok(w.RevokeToken(w.ctx, "meanwhile"))
	})
}

func TestTheAuthorityShutsOutAThiefWhoHasRevokedEveryOtherToken(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 6, func(w *world) {
		thief := w.token("thief", "administer")
		w.ok(thief.RevokeToken(w.ctx, "admin"))
		spares := []*client.Client{thief}
		for {
			spare, err := thief.CreateToken(w.ctx, fmt.Sprint("spare-", len(spares)), "administer")
			if err != nil {
				w.refused(err, 409, "already 256 tokens")
				break
			}
			spares = append(spares, thief.WithToken(spare.Secret))
		}
		_, err := thief.CreateToken(w.ctx, "authority", "read")
		w.refused(err, 422, `"authority"`)
		_, err = thief.ResetTokens(w.ctx)
		w.refused(err, 403, "no token may do this")
		w.refused(w.whoami(w.Client), 401, "revoked")

		for i := range 6 { // through the leader, through followers, and through a node with no seat
			fresh := must(w.authority.At(i).ResetTokens(w.ctx))
			time.Sleep(time.Second)
			if left := must(w.with(fresh.Secret).Tokens(w.ctx)); len(left) != 1 {
				w.Errorf("%d tokens are left", len(left))
			}
		}
		for i, spare := range spares {
			w.refused(w.whoami(spare.At(i%6)), 401, "revoked")
		}
		log := must(w.authority.Audit(w.ctx, 0))
		if reset := log[len(log)-6]; reset.Actor != "authority" || !strings.HasPrefix(reset.Action, "revoked all 256 tokens") {
			w.Errorf("the audit log has %+v", reset)
		}
	})
}

func TestARequestHeldOpenAcrossARevocationChangesNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		body, sending := io.Pipe()
		held := must(http.NewRequest(http.MethodPost, "https://"+w.profile.Nodes[0]+"/v1/tokens", body))
		held.Header.Set("Authorization", "Bearer "+w.profile.Token)
		go func() {
			time.Sleep(time.Second)
			_, err := w.authority.ResetTokens(w.ctx)
			fmt.Fprint(sending, `{"name":"back-gateway","role":"administer"}`)
			sending.CloseWithError(err)
		}()
		resp := must(w.web.Do(held))
		defer resp.Body.Close()
		if left := must(w.authority.Tokens(w.ctx)); resp.StatusCode != http.StatusUnauthorized || len(left) != 1 {
			w.Errorf("the request got %s, and the tokens are %v", resp.Status, left)
		}
	})
}

func TestNoTokenCanDoWhatCannotBeUndone(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		_, added := w.AddNode(w.ctx, api.JoinRequest{Cluster: w.nodes[1].Cluster(), Site: topology.Site{Name: "x", Mesh: "x:1", Gateway: "x:2", API: "x:3"}})
		_, decided := w.Decide(w.ctx, api.Decision{AcceptLoss: true})
		for _, err := range []error{
			added, decided, w.DrainNode(w.ctx, "n1"), w.RemoveNode(w.ctx, "n1"),
			w.Revoke(w.ctx, w.homes("coast", 1)[0].ID), w.Call(w.ctx, http.MethodPut, "/v1/meter", struct{}{}, nil),
		} {
			w.refused(err, 403, "--authority")
		}
	})
}

func TestANodesCertificateIsNotTheAuthority(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		profile := w.profile
		profile.Token = ""
		profile.Authority = new(must(must(nodedir.LoadIdentity(w.bench.Disk, nodedir.IdentityPath(folder, "n5"))).Credentials.KeyPair()))
		thief := must(client.NewWithDialer(profile, w.bench.Dial))
		defer thief.Close()
		_, err := thief.ResetTokens(w.ctx)
		w.refused(err, 401, "token")
	})
}

func TestAStatementThatWasClosedTooSoonCanBeReopened(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 1)
		w.live(homes, 4*time.Second)
		crossing := w.dip()
		must(w.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision))
		closed := w.export(w.Client, 1, client.RecordsCSV)
		w.checkIn(homes[0], homes[0].report(1, crossing))

		w.refused(w.ReopenStatement(w.ctx, 1), 403, "--authority")
		w.ok(w.authority.ReopenStatement(w.ctx, 1))
		if again := must(w.Settle(w.ctx, 1)); again.Revision != 2 || again.Delivered != 1 || w.export(w.Client, 1, client.RecordsCSV) != closed {
			w.Errorf("after reopening, the statement is %+v", again)
		}
	})
}

func TestAFloodOfChangesIsSlowedAndStarvesNoHigherRole(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		thief := w.token("thief", "operate").At(0)
		contract := must(w.Contract(w.ctx)).Contract
		contract.BasedOn = "" // it is set again and again
		for from := time.Now().Truncate(day).Add(day); len(contract.Blocks) < 300; from = from.Add(time.Hour) {
			contract.Blocks = append(contract.Blocks, api.Block{From: from, To: from.Add(time.Hour), Shares: contract.Shares})
		}
		var err error
		for made := 0; err == nil && made < 20; made++ {
			_, err = thief.SetContract(w.ctx, contract)
		}
		w.refused(err, 503, "changes a second")
		w.ok(w.At(0).RevokeToken(w.ctx, "thief"))

		log := must(w.Audit(w.ctx, 0))
		set := log[slices.IndexFunc(log, func(e api.AuditEntry) bool { return e.Actor == "thief" })]
		if blocks := strings.Count(set.Action, "; from "); blocks != 300 {
			w.Errorf("the audit log lists %d of the contract's blocks", blocks)
		}
	})
}

func TestATokenCannotFillAShard(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		all := applicants("coast", 100_001)
		must(w.Enroll(w.ctx, all[:100_000], nil))
		_, err := w.Enroll(w.ctx, all[100_000:], nil)
		w.refused(err, 403, "twice its planned size")
		must(w.authority.Enroll(w.ctx, all[100_000:], nil))
	})
}

func TestAStrangersStalledRequestIsHungUpOn(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(w.profile.CA))
		for _, path := range []string{"/v1/meter", "/c", "/", "/healthz"} {
			conn := tls.Client(must(w.bench.Dial(w.ctx, "tcp", w.profile.Nodes[0])), &tls.Config{RootCAs: roots, ServerName: "127.0.1.1"})
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 1000\r\n\r\n", path)
			w.ok(conn.SetReadDeadline(time.Now().Add(12 * time.Second)))
			if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
				w.Errorf("a request for %s is still open after 12 s", path)
			}
			conn.Close()
		}

		// A caller with a token has no such deadline.
		ctx, cancel := context.WithTimeout(w.ctx, 70*time.Second)
		defer cancel()
		if err := w.WatchCapacity(ctx, func(api.Capacity) {}); ctx.Err() == nil {
			w.Errorf("a stream ended early: %v", err)
		}
	})
}

// The fleet group takes a snapshot every 64 entries here, so the log outlives many.
func TestTheAuditLogIsWholeOnAWipedNodeAndAcrossPages(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		for range api.AuditPage + 10 {
			must(w.Enroll(w.ctx, applicants("coast", 1), nil))
		}
		want := must(w.Audit(w.ctx, 0))
		var last api.AuditEntry
		for _, entry := range want {
			if !entry.Follows(last) {
				w.Fatalf("%+v does not follow %+v", entry, last)
			}
			last = entry
		}
		if last.Number != api.AuditPage+12 { // the first enrolment has two entries
			w.Fatalf("the log ends at %+v", last)
		}
		for id := range topology.NodeID(5) {
			w.stop(id + 1)
			w.ok(w.bench.Disk.RemoveAll(nodedir.DataPath(folder, fmt.Sprint("n", id+1))))
			w.start(id + 1)
			w.awaitHealth()
		}
		if got := must(w.Audit(w.ctx, 0)); !slices.Equal(got, want) {
			w.Errorf("after every disk was replaced, the log has %d entries of %d", len(got), len(want))
		}
		var newest []api.AuditEntry
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/audit?newest=2", nil, &newest))
		if !slices.Equal(newest, want[len(want)-2:]) {
			w.Errorf("the newest two are %v", newest)
		}
	})
}

// With a week of half hours booked, each change of the contract is an entry of some 30 KB.
func TestAPageOfTheAuditLogIsBoundedInBytes(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		sold := must(w.Contract(w.ctx)).Contract
		sold.BasedOn = ""
		for from := time.Now().Add(time.Hour); len(sold.Blocks) < 336; from = from.Add(30 * time.Minute) {
			sold.Blocks = append(sold.Blocks, api.Block{From: from, To: from.Add(30 * time.Minute), Shares: sold.Shares})
		}
		const changes = 50
		for range changes {
			must(w.authority.SetContract(w.ctx, sold))
		}
		whole := must(w.Audit(w.ctx, 0))
		if len(whole) <= changes {
			w.Fatalf("the client read %d entries, after %d changes", len(whole), changes)
		}
		for query, end := range map[string]bool{"after=0": false, "newest=100": true} {
			var page []api.AuditEntry
			w.ok(w.Call(w.ctx, http.MethodGet, "/v1/audit?"+query, nil, &page))
			size := 0
			for _, entry := range page[:len(page)-1] {
				size += len(entry.Action)
			}
			if last := page[len(page)-1]; size >= api.AuditPageBytes || (last == whole[len(whole)-1]) != end {
				w.Errorf("%s gives over %d bytes, up to entry %d of %d", query, size, last.Number, len(whole))
			}
		}
	})
}

func TestADecisionMadeWithNoQuorumReachesTheAuditLog(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		w.start(1)
		w.start(2)
		time.Sleep(5 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n5"}}))
		time.Sleep(time.Minute)
		w.start(3)
		w.start(4)
		time.Sleep(5 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n5"}}))
		time.Sleep(5 * time.Second)
		log := must(w.Audit(w.ctx, 1))
		if len(log) != 2 || !strings.Contains(log[0].Action, `["n5"] stopped`) || log[0].Actor != "authority" {
			w.Errorf("the audit log is %+v", log)
		}
	})
}

// The sixth node has no seat in the fleet group, so it relays.
func TestTheAuditLogTellsARepeatedEnrolmentFromANewOne(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		for _, n := range []int{2, 2, 3} {
			must(w.At(5).Enroll(w.ctx, applicants("coast", n), nil))
		}
		var log []string
		for _, entry := range must(w.Audit(w.ctx, 1)) {
			action, _, _ := strings.Cut(entry.Action, ",")
			log = append(log, action)
		}
		want := []string{
			"began to enrol 2 devices", "enrolled 2 devices", "fetched again the credentials of 2 devices",
			"began to enrol 1 devices and to fetch again the credentials of 2", "enrolled 1 devices",
		}
		if !slices.Equal(log, want) {
			w.Errorf("the audit log is %q, want %q", log, want)
		}
	})
}

// If the log kept only its latest 50,000 entries, a thief could flood it until its own were gone.
func TestAFloodOfChangesDoesNotPushOutAThiefsFirst(t *testing.T) {
	depth.SkipUnlessLong(t)
	const flooders, changesEach = 50, 1001
	inWorld(t, 5, func(w *world) {
		thief := w.with(must(w.CreateToken(w.ctx, "thief", "operate")).Secret)
		time.Sleep(time.Second) // for every node to learn the token
		loot := applicants("coast", 1)
		must(thief.Enroll(w.ctx, loot, nil))
		before := must(w.Audit(w.ctx, 0))

		var flood sync.WaitGroup
		for range flooders {
			flood.Go(func() {
				for range changesEach {
					must(w.authority.Enroll(w.ctx, loot, nil)) // a token would be slowed, and take over an hour
				}
			})
		}
		flood.Wait()
		after := must(w.Audit(w.ctx, 0))
		if len(after) < len(before)+flooders*changesEach || !slices.Equal(after[:len(before)], before) {
			w.Errorf("the log has %d entries, and begins with %+v", len(after), after[0])
		}
	})
}

// A thief's own device has reported a dip. Once it is disowned it is paid nothing, and the revision before stays as it was.
func TestARevisionThatPaysADeviceWhichHasSinceBeenDisownedCannotBeClosed(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.settledDip(homes, 1)
		w.ok(w.authority.Disown(w.ctx, homes[1].ID))
		_, err := w.CloseStatement(w.ctx, 1, 1)
		w.refused(err, 409, "has been disowned since revision 1")
		must(w.Settle(w.ctx, 1))
		// One that is not in the event changes nothing in it.
		w.ok(w.authority.Disown(w.ctx, w.homes("coast", 4)[3].ID))
		if closed := must(w.CloseStatement(w.ctx, 1, 2)); closed.Excluded != 1 {
			w.Errorf("the closed statement is %+v", closed)
		}
	})
}

func TestADisownedDeviceIsLeftOutOfLaterRevisions(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		paid := homes[1+slices.IndexFunc(homes[1:], func(h *home) bool { return h.plan.Curve.Watts > 0 })] // the first does not report
		w.settledDip(homes, 1)
		first, records := must(w.Settle(w.ctx, 1)), must(w.file(1, client.RecordsCSV))
		w.ok(w.authority.Disown(w.ctx, paid.ID))
		second := must(w.Settle(w.ctx, 1))
		if second.Excluded != 1 || second.Energy >= first.Energy || second.Records != first.Records {
			w.Errorf("the totals were %+v, and are %+v", first.Totals, second.Totals)
		}
		if must(w.file(1, client.RecordsCSV)) != records {
			w.Error("the first revision has changed")
		}
	})
}
