package apiserver_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/unit"
)

func TestSettingAContractKeepsWhatItDoesNotMention(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		bare := must(w.Contract(w.ctx)).Contract
		bare.BasedOn = "" // it is set again and again
		bare.CheckIn, bare.Fallback = 0, nil
		block := func(hour int, region string) api.Contract {
			c, from := bare, time.Now().Truncate(time.Hour).Add(time.Duration(hour)*time.Hour)
			c.Blocks = []api.Block{{From: from, To: from.Add(time.Hour), Shares: map[string]unit.Watts{region: 15_000}}}
			return c
		}
		special := bare
		special.CheckIn, special.Fallback = 2, new(7)
		must(w.SetContract(w.ctx, special))

		// Five operators each book a block at once, through different nodes.
		var operators sync.WaitGroup
		for i := range 5 {
			operators.Go(func() { must(w.At(i).SetContract(w.ctx, block(5-i, "coast"))) })
		}
		operators.Wait()
		must(w.SetContract(w.ctx, block(1, "north")))
		c := must(w.SetContract(w.ctx, bare)).Contract
		if c.CheckIn != 2 || *c.Fallback != 7 || len(c.Blocks) != 5 || len(c.Blocks[0].Shares) != 2 {
			w.Fatalf("the contract is %+v", c)
		}

		moved := block(1, "coast")
		moved.Blocks[0].From = moved.Blocks[0].From.Add(time.Minute)
		_, err := w.SetContract(w.ctx, moved)
		w.refused(err, 409, "prearm contract cancel")
		must(w.CancelBlock(w.ctx, c.Blocks[0].From))
		c = must(w.SetContract(w.ctx, moved)).Contract
		if len(c.Blocks) != 5 || !c.Blocks[0].From.Equal(moved.Blocks[0].From) {
			w.Errorf("after moving a block the contract is %+v", c)
		}
	})
}

func TestANameIsEnrolledInOneRegion(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		for round := range 10 {
			name := fmt.Sprint("home-", round)
			var requests sync.WaitGroup
			var errs [2]error
			var lists [2][]api.Applicant
			for i, region := range []string{"north", "coast"} {
				lists[i] = applicants(region, 1)
				lists[i][0].Name, lists[i][0].PublicKey = name, handshaketest.UnusedKey(name+region)
				requests.Go(func() { _, errs[i] = w.At((round+i)%5).Enroll(w.ctx, lists[i], nil) })
			}
			requests.Wait()
			if found := must(w.Devices(w.ctx, client.DeviceFilter{Name: name})).Devices; len(found) != 1 {
				w.Fatalf("%d devices are named %s, after %v", len(found), name, errs)
			}
			loser := 0
			if errs[0] == nil {
				loser = 1
			}
			w.refused(errs[loser], 409, "is already a name in")
			w.refused(w.Vet(w.ctx, lists[loser], nil), 409, "is already a name in")
			must(w.Enroll(w.ctx, lists[1-loser], nil))
		}
	})
}

func TestAPublicKeyIsEnrolledUnderOneName(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		first := applicants("north", 1)
		twin := func(name, region string) api.Applicant {
			a := first[0]
			a.Name, a.Region = name, region
			return a
		}
		_, err := w.Enroll(w.ctx, []api.Applicant{first[0], twin("twin", "coast")}, nil)
		w.refused(err, 422, "same public key")

		must(w.Enroll(w.ctx, first, nil))
		for _, region := range []string{"north", "coast"} {
			second := []api.Applicant{twin("twin", region)}
			w.refused(w.Vet(w.ctx, second, nil), 409, "public key of another device")
			_, err := w.Enroll(w.ctx, second, nil)
			w.refused(err, 409, "public key of another device")
		}
		must(w.Enroll(w.ctx, first, nil)) // an enrolment can be repeated
	})
}

func TestAMisspeltParameterIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		err := w.Call(w.ctx, http.MethodPost, "/v1/devices?dry-run=true", api.Applications{Devices: applicants("coast", 1)}, nil)
		w.refused(err, 422, "dry-run")
	})
}

func TestAChangeThatWouldBeMisreadIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := string(must(json.Marshal(map[string]any{"devices": applicants("north", 1)})))
		for _, c := range []struct{ method, path, body string }{
			{"DELETE", "/v1/suspensions", `{"device":"0001000000000001"}`},
			{"POST", "/v1/devices?dry_run=", homes},
			{"POST", "/v1/devices?dry_run=true%zz", homes},
			{"POST", "/v1/devices?dry_run=false&dry_run=true", homes},
			{"POST", "/v1/tokens", `{"name":"guest","role":"read","ROLE":"administer"}`},
		} {
			if answer, text := w.request(c.method, c.path, w.profile.Token, []byte(c.body)); answer.StatusCode != http.StatusUnprocessableEntity {
				w.Errorf("%s %s got %s: %s", c.method, c.path, answer.Status, text)
			}
		}
		if answer, text := w.request("DELETE", "/v1/suspensions", w.profile.Token, []byte("{ }\n")); answer.StatusCode != http.StatusNoContent {
			w.Errorf("an empty object got %s: %s", answer.Status, text)
		}
	})
}

func TestNoFileIsSentWhereABreakWouldLookLikeItsEnd(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		transport := w.web.Transport.(*http.Transport)
		config := transport.TLSClientConfig.Clone()
		config.NextProtos = nil
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(w.profile.Nodes[0])
		}
		for path, want := range map[string]int{"/v1/events/1/statements/1/records.csv": 426, "/v1/capacity": 200} {
			conn := tls.Client(must(transport.DialContext(w.ctx, "tcp", w.profile.Nodes[0])), config)
			must(fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", path, w.profile.Token))
			answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
			if answer.StatusCode != want {
				w.Errorf("%s got %s", path, answer.Status)
			}
			w.ok(answer.Body.Close())
			_ = conn.Close()
		}
	})
}

func TestACancellationIsRefusedIfTheContractHasChangedSinceItWasRead(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c, from := must(w.Contract(w.ctx)).Contract, time.Now().Truncate(time.Hour).Add(2*time.Hour)
		book := func(length time.Duration) (basedOn string) {
			c.Blocks = []api.Block{{From: from, To: from.Add(length), Shares: map[string]unit.Watts{"coast": 15_000}}}
			c = must(w.SetContract(w.ctx, c)).Contract
			return c.BasedOn
		}
		cancel := func(basedOn string) error {
			return w.Call(w.ctx, "DELETE", "/v1/contract/blocks/"+from.UTC().Format(time.RFC3339)+"?based_on="+basedOn, nil, nil)
		}
		stale, fresh := book(time.Hour), book(12*time.Hour)
		w.refused(cancel(stale), 409, "has changed since")
		if blocks := must(w.Contract(w.ctx)).Contract.Blocks; len(blocks) != 1 || blocks[0].To.Sub(from) != 12*time.Hour {
			w.Errorf("after a refusal the blocks are %v", blocks)
		}
		if err := cancel(fresh); err != nil || len(must(w.Contract(w.ctx)).Contract.Blocks) != 0 {
			w.Errorf("the block was not cancelled: %v", err)
		}
	})
}

func TestAForecastHasTheHoursOfADayWhoseMidnightIsSkipped(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		if err := w.SetTimeZone(w.ctx, "America/Santiago"); err != nil {
			w.Fatal(err)
		}
		hours := must(w.Forecast(w.ctx, "2030-09-08", ""))
		if len(hours) != 2*23 || !hours[0].From.Equal(time.Date(2030, 9, 8, 4, 0, 0, 0, time.UTC)) {
			w.Errorf("two regions have %d hours, from %v", len(hours), hours[0].From)
		}
	})
}
