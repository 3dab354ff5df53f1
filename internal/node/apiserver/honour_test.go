package apiserver_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
)

// hold sends the first node a request whose body, of the given length, is yet to come.
func (w *world) hold(pattern, token string, length int) *tls.Conn {
	asking := must(http.NewRequestWithContext(w.ctx, http.MethodGet, "https://"+w.profile.Nodes[0]+"/healthz", nil))
	asking.Close = true
	health := must(w.web.Do(asking))
	health.Body.Close()
	conn := must(w.greet("http/1.1"))
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%s: %s\r\nContent-Length: %d\r\n\r\n",
		pattern, token, api.TurnHeader, health.Header.Get(api.TurnHeader), length)
	time.Sleep(10 * time.Millisecond) // for it to take its place
	return conn
}

const closing = "POST /v1/events/1/statements/1/close"

// takeSparePlace takes the place in the gate for exports that no one token can.
func (w *world) takeSparePlace() *tls.Conn {
	return w.hold(closing, must(w.CreateToken(w.ctx, "third", "operate")).Secret, 2)
}

func TestARevokedTokensRequestsGiveUpTheirPlaces(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := must(w.CreateToken(w.ctx, "stolen", "operate")).Secret
		for range 34 {
			defer w.hold(closing, stolen, 2).Close()
		}
		defer w.takeSparePlace().Close()
		if resp, _ := w.request(http.MethodGet, "/v1/strays", stolen, nil); resp.StatusCode != http.StatusServiceUnavailable {
			w.Fatalf("the gate is not full: %s", resp.Status)
		}
		w.ok(w.RevokeToken(w.ctx, "stolen"))
		time.Sleep(5 * time.Second)
		began := time.Now()
		if resp, body := w.request(http.MethodGet, "/v1/strays", w.profile.Token, nil); resp.StatusCode != http.StatusOK || time.Since(began) > 10*time.Second {
			w.Errorf("after %v the operator gets %s", time.Since(began), body)
		}
	})
}

func TestAReadThatWaitedWhileItsTokenWasRevokedIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := must(w.CreateToken(w.ctx, "stolen", "read")).Secret
		first, second := w.hold(closing, w.profile.Token, 2), w.hold(closing, w.profile.Token, 2)
		defer w.takeSparePlace().Close()
		read := w.hold("GET /v1/strays", stolen, 0)
		defer read.Close()
		w.ok(w.RevokeToken(w.ctx, "stolen"))
		time.Sleep(500 * time.Millisecond)
		first.Close()
		second.Close()
		if answer, _ := io.ReadAll(read); !strings.HasPrefix(string(answer), "HTTP/1.1 401") {
			w.Errorf("it gets %.20q", answer)
		}
	})
}

// Each connection asks for more backups than it can hold, so one of them stalls, in the gate.
func TestARevokedTokensUnreadBackupsGiveUpTheirPlaces(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stolen := must(w.CreateToken(w.ctx, "stolen", "administer")).Secret
		for range 2 {
			conn := must(w.greet("http/1.1"))
			defer conn.Close()
			fmt.Fprint(conn, strings.Repeat("GET /v1/backup HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+stolen+"\r\n\r\n", 100))
		}
		time.Sleep(25 * time.Second)
		defer w.takeSparePlace().Close()
		w.ok(w.RevokeToken(w.ctx, "stolen"))
		began := time.Now()
		if resp, body := w.request(http.MethodGet, "/v1/strays", w.profile.Token, nil); resp.StatusCode != http.StatusOK || time.Since(began) > 10*time.Second {
			w.Errorf("after %v the operator gets %s", time.Since(began), body)
		}
	})
}

func TestATokenCanRevokeItself(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		own := w.with(must(w.CreateToken(w.ctx, "own", "administer")).Secret)
		w.bench.Net.SetDelay(50 * time.Millisecond)
		w.ok(own.RevokeToken(w.ctx, "own"))
	})
}

// enrolLater begins to enrol one home on the coast.
func (w *world) enrolLater(c *client.Client) <-chan error {
	answer := make(chan error, 1)
	go func() {
		answer <- c.Call(w.ctx, http.MethodPost, "/v1/devices", api.Applications{Devices: applicants("coast", 1)}, nil)
	}()
	return answer
}

// awaitAudit returns as soon as a node's audit log ends with a line of the actor's.
func (w *world) awaitAudit(node topology.NodeID, actor string) {
	for last := []api.AuditEntry{{}}; last[0].Actor != actor; time.Sleep(5 * time.Millisecond) {
		w.ok(w.At(int(node)-1).Call(w.ctx, http.MethodGet, "/v1/audit?newest=1", nil, &last))
	}
}

func (w *world) onRoster(node topology.NodeID) bool {
	var found struct{ Devices []api.Device }
	w.ok(w.At(int(node)-1).Call(w.ctx, http.MethodGet, "/v1/devices?region=coast&name=coast-0", nil, &found))
	return len(found.Devices) > 0
}

// It waits for its shard to vet it.
func TestAnEnrolmentThatWaitsEndsWithItsToken(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		groups := must(w.Cluster(w.ctx)).Groups
		fleet, coast := topology.NodeID(*groups[0].Leader), topology.NodeID(*groups[len(groups)-1].Leader)
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(int(fleet) - 1)
		w.bench.Net.Cut(fleet, coast)
		answer := w.enrolLater(thief)
		time.Sleep(100 * time.Millisecond)
		w.ok(w.At(int(fleet)-1).RevokeToken(w.ctx, "stolen"))
		w.bench.Net.Heal()
		if err := <-answer; err == nil || w.onRoster(1) {
			w.Errorf("the enrolment ended with %v, and the device is enrolled: %t", err, w.onRoster(1))
		}
	})
}

// The fleet group's leader has checked the token, and its message to the shard's leader is then held up.
func TestAnEnrolmentOnItsWayToAShardDoesNotLandAfterARevocation(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		groups := must(w.Cluster(w.ctx)).Groups
		fleet, coast := topology.NodeID(*groups[0].Leader), topology.NodeID(*groups[len(groups)-1].Leader)
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(int(fleet) - 1)
		w.bench.Net.SetDistance(fleet, coast, 100*time.Millisecond)
		answer := w.enrolLater(thief)
		w.awaitAudit(fleet, "stolen")
		w.bench.Net.SetDistance(fleet, coast, 0)
		w.bench.Net.Cut(fleet, coast)
		time.Sleep(100 * time.Millisecond)
		w.ok(w.At(int(fleet)-1).RevokeToken(w.ctx, "stolen"))
		time.Sleep(50 * time.Millisecond)
		before := w.onRoster(coast)
		w.bench.Net.Heal()
		w.Log("the enrolment ended with", <-answer)
		time.Sleep(time.Second)
		if !before && w.onRoster(coast) {
			w.Error("the device was enrolled after the revocation was confirmed")
		}
	})
}

// The node that confirms the revocation cannot reach the shard's leader, which hears of it only over the slow link that the enrolment is on.
func TestAnEnrolmentAheadOfItsRevocationOnASlowLinkDoesNotLand(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		const fleet, other, coast = 1, 2, 8 // two leaders and a follower. Nodes 7 to 9 are a majority of coast's shard.
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(fleet - 1)
		for far := topology.NodeID(7); far <= 9; far++ {
			w.bench.Net.Cut(other, far)
		}
		for near := topology.NodeID(1); near <= 6; near++ {
			for far := topology.NodeID(7); far <= 9; far++ {
				w.bench.Net.SetDistance(near, far, 250*time.Millisecond)
			}
		}
		time.Sleep(3 * time.Second)
		answer := make(chan error, 1)
		go func() {
			answer <- thief.Call(w.ctx, http.MethodPost, "/v1/devices", api.Applications{Devices: applicants("coast", 1)}, nil)
		}()
		for last := []api.AuditEntry{{}}; last[0].Actor != "stolen"; time.Sleep(20 * time.Millisecond) {
			w.ok(w.At(other-1).Call(w.ctx, http.MethodGet, "/v1/audit?newest=1", nil, &last))
		}
		w.ok(w.At(other-1).RevokeToken(w.ctx, "stolen"))
		before := w.onRoster(coast)
		w.Log("the enrolment ended with", <-answer)
		time.Sleep(time.Second)
		if !before && w.onRoster(coast) {
			w.Error("the device was enrolled after the revocation was confirmed")
		}
	})
}

// The order is in the audit log, and its message to the shard's leader is then held up.
func TestASuspensionOnItsWayToAShardDoesNotLandAfterARevocation(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		groups := must(w.Cluster(w.ctx)).Groups
		fleet, coast := topology.NodeID(*groups[0].Leader), topology.NodeID(*groups[len(groups)-1].Leader)
		id := must(w.Enroll(w.ctx, applicants("coast", 1), nil))[0].ID
		suspended := func() bool { return must(w.At(int(coast)-1).Device(w.ctx, id)).State == "suspended" }
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(int(fleet) - 1)
		w.bench.Net.SetDistance(fleet, coast, 100*time.Millisecond)
		answer := make(chan error, 1)
		go func() {
			answer <- thief.Call(w.ctx, http.MethodPut, fmt.Sprintf("/v1/devices/%v/suspension", id), nil, nil)
		}()
		for last := []api.AuditEntry{{}}; last[0].Actor != "stolen"; time.Sleep(5 * time.Millisecond) {
			w.ok(w.At(int(fleet)-1).Call(w.ctx, http.MethodGet, "/v1/audit?newest=1", nil, &last))
		}
		w.bench.Net.SetDistance(fleet, coast, 0)
		w.bench.Net.Cut(fleet, coast)
		w.ok(w.At(int(fleet)-1).RevokeToken(w.ctx, "stolen"))
		before := suspended()
		w.bench.Net.Heal()
		w.Log("the suspension ended with", <-answer)
		time.Sleep(time.Second)
		if !before && suspended() {
			w.Error("the device was suspended after the revocation was confirmed")
		}
	})
}

// As with the enrolment above, the shard's leader hears of the revocation only over the slow link that the order is on.
func TestASuspensionAheadOfItsRevocationOnASlowLinkDoesNotLand(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		const fleet, other, coast = 1, 2, 8
		id := must(w.Enroll(w.ctx, applicants("coast", 1), nil))[0].ID
		suspended := func() bool { return must(w.At(coast-1).Device(w.ctx, id)).State == "suspended" }
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(fleet - 1)
		for far := topology.NodeID(7); far <= 9; far++ {
			w.bench.Net.Cut(other, far)
			for near := topology.NodeID(1); near <= 6; near++ {
				w.bench.Net.SetDistance(near, far, 250*time.Millisecond)
			}
		}
		time.Sleep(3 * time.Second)
		answer := make(chan error, 1)
		go func() {
			answer <- thief.Call(w.ctx, http.MethodPut, fmt.Sprintf("/v1/devices/%v/suspension", id), nil, nil)
		}()
		for last := []api.AuditEntry{{}}; last[0].Actor != "stolen"; time.Sleep(20 * time.Millisecond) {
			w.ok(w.At(other-1).Call(w.ctx, http.MethodGet, "/v1/audit?newest=1", nil, &last))
		}
		w.ok(w.At(other-1).RevokeToken(w.ctx, "stolen"))
		before := suspended()
		w.Log("the suspension ended with", <-answer)
		time.Sleep(time.Second)
		if !before && suspended() {
			w.Error("the device was suspended after the revocation was confirmed")
		}
	})
}
