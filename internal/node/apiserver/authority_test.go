package apiserver_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/directory"
)

func siteOf(name string) topology.Site {
	return topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3"}
}

// answerAsFirstNode stops node 1, and answers at its address with its identity. It returns a
// client for the others.
func (w *world) answerAsFirstNode(thief http.Handler) (honest *client.Client) {
	w.stop(1)
	others := w.profile
	others.Nodes = others.Nodes[1:]
	honest = must(client.NewWithDialer(others, w.bench.Dial))
	w.Cleanup(honest.Close)
	w.await("the others have leaders", func() bool { return honest.Vet(w.ctx, applicants("north", 40)[30:], nil) == nil })
	identity := must(nodedir.LoadIdentity(w.bench.Disk, nodedir.IdentityPath(folder, "n1")))
	routes := http.NewServeMux()
	routes.Handle("/", thief)
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {}) // the client asks before a change
	server := &http.Server{Handler: routes, TLSConfig: must(identity.Credentials.APIConfig()), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	listener := must(w.bench.Net.Host(1).Listen(w.profile.Nodes[0]))
	go func() { _ = server.ServeTLS(listener, "", "") }()
	w.Cleanup(func() { _ = server.Close() })
	return honest
}

// The client shows the authority's certificate wherever it is sent.
func TestAStolenNodeCannotRedirectTheAuthorityToAnotherAct(t *testing.T) {
	redirectTo := func(w *world, path string) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			http.Redirect(out, r, "https://"+w.profile.Nodes[1]+path, http.StatusTemporaryRedirect)
		})
	}
	t.Run("revoke another device", func(t *testing.T) {
		inWorld(t, 5, func(w *world) {
			homes := w.homes("coast", 2)
			meant, bystander := homes[0], homes[1]
			honest := w.answerAsFirstNode(redirectTo(w, "/v1/devices/"+bystander.ID.String()))
			w.authority.Prefer(0)
			err := w.authority.Revoke(w.ctx, meant.ID)
			if state := must(honest.Device(w.ctx, bystander.ID)).State; state == "revoked" {
				w.Errorf("revoking %s revoked %s for good", meant.Name, bystander.Name)
			}
			if state := must(honest.Device(w.ctx, meant.ID)).State; err == nil && state != "revoked" {
				w.Errorf("revoking %s succeeded, and it is %q", meant.Name, state)
			}
		})
	})
	t.Run("end every token", func(t *testing.T) {
		inWorld(t, 5, func(w *world) {
			// No redirect is needed where the client calls the addresses that one node lists.
			honest := w.answerAsFirstNode(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				_ = json.NewEncoder(out).Encode(api.Cluster{Nodes: []api.Node{{Reachable: true, API: w.profile.Nodes[1] + "/v1/token-resets#"}}})
			}))
			w.authority.Prefer(0)
			_, _ = w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n5"}})
			time.Sleep(time.Second)
			if _, err := honest.Whoami(w.ctx); err != nil {
				w.Errorf("the operator sent a decision, and now: %v", err)
			}
		})
	})
	t.Run("drain a sound node", func(t *testing.T) {
		inWorld(t, 6, func(w *world) {
			honest := w.answerAsFirstNode(redirectTo(w, "/v1/nodes/n2/drain"))
			w.authority.Prefer(0)
			_ = w.authority.ReopenStatement(w.ctx, 1)
			for _, entry := range must(honest.Audit(w.ctx, 0)) {
				if strings.Contains(entry.Action, "drain") {
					w.Errorf("the operator asked to reopen a statement, and the audit log says that %s %s", entry.Actor, entry.Action)
				}
			}
		})
	})
}

// Two operators, or two terminals, change the nodes at the same time. Whatever each is told was done must be done.
func TestTwoChangesOfTheNodesAtOnceDoNotUndoEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		stopped []topology.NodeID
		joins   []api.JoinRequest
	}{
		"two new nodes": {joins: []api.JoinRequest{{Site: siteOf("x")}, {Site: siteOf("y")}}},
		"two stolen nodes": {stopped: []topology.NodeID{4, 5}, joins: []api.JoinRequest{
			{Site: siteOf("x"), Replaces: "n4", Stolen: true}, {Site: siteOf("y"), Replaces: "n5", Stolen: true},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.stop(c.stopped...)
				time.Sleep(5 * time.Second)
				authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
				failures := make([]error, len(c.joins))
				var operators sync.WaitGroup
				for i, join := range c.joins {
					operators.Go(func() { _, failures[i] = authority.Admit(w.ctx, w.authority, join, w.bench.Disk, folder) })
				}
				operators.Wait()
				for i, join := range c.joins {
					if failures[i] != nil { // "run the same command again"
						must(authority.Admit(w.ctx, w.authority, join, w.bench.Disk, folder))
					}
				}

				var listed []string
				for _, n := range must(w.Keys(w.ctx)).Nodes {
					listed = append(listed, n.Name)
				}
				for _, join := range c.joins {
					if slices.Contains(listed, join.Replaces) {
						w.Errorf("the stolen %s was shut out, but the newest directory tells homes to trust it: %v", join.Replaces, listed)
					}
					if !slices.Contains(listed, join.Name) {
						w.Errorf("%s was admitted, but the newest directory lacks it: %v", join.Name, listed)
					}
				}
			})
		})
	}
}

// "If the command fails half way, run it again." Two nodes are stolen. The first replacement is interrupted once the
// cluster has taken it, and before the authority signs. The operator replaces the other node, and then repeats the first.
func TestAnInterruptedReplacementCanBeRepeatedAfterAnother(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(4, 5)
		time.Sleep(5 * time.Second)
		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		first := api.JoinRequest{Site: siteOf("x"), Replaces: "n4", Stolen: true, Cluster: authority.Cluster}
		must(w.authority.AddNode(w.ctx, first))
		must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("y"), Replaces: "n5", Stolen: true}, w.bench.Disk, folder))

		if _, err := authority.Admit(w.ctx, w.authority, first, w.bench.Disk, folder); err != nil {
			w.Errorf("repeating the first replacement: %v", err)
		}
		for _, n := range must(w.Keys(w.ctx)).Nodes {
			if n.Name == first.Replaces {
				w.Errorf("homes are still told to trust the stolen %s", n.Name)
			}
		}
	})
}

// A slowThief is a thief's API. It keeps each directory that the authority hands it, and
// answers a request for the keys as it would have before it was replaced.
type slowThief struct {
	keys   api.Keys
	onAdd  func()
	mu     sync.Mutex
	signed [][]byte
}

func (s *slowThief) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	switch r.Method + " " + r.URL.Path {
	case "GET /v1/keys":
		_ = json.NewEncoder(out).Encode(s.keys)
	case "GET /v1/cluster":
		_ = json.NewEncoder(out).Encode(api.Cluster{})
	case "PUT /v1/keys/directory":
		var in api.Publication
		_ = json.NewDecoder(r.Body).Decode(&in)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.signed = append(s.signed, in.Directory)
		out.WriteHeader(http.StatusServiceUnavailable)
	case "POST /v1/nodes":
		if s.onAdd != nil {
			s.onAdd()
		}
		fallthrough
	default:
		out.WriteHeader(http.StatusServiceUnavailable)
	}
}

// demandNoneAfter fails if the thief, node 1, holds a directory that lists it and is newer than the one that told of the theft.
func (s *slowThief) demandNoneAfter(w *world, theft uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.signed) == 0 {
		w.Error("the thief was sent no directory")
	}
	for _, signed := range s.signed {
		if d := must(directory.Open(w.profile.Anchor.Authority, signed)); d.Serial >= theft && d.Node(1) != nil {
			w.Errorf("directory %d told of the theft. The thief then got directory %d, which lists it and has the last theft at %d", theft, d.Serial, d.LastTheft)
		}
	}
}

// The thief holds up an "add" until it has been replaced. It is then the first to be sent the directory that the
// add signs, which lists it. No home that has heard of the theft may take that one.
func TestAReplacedThiefIsSignedForByNoSlowerCommand(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		thief := &slowThief{keys: must(w.Keys(w.ctx))}
		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		var theft uint64
		thief.onAdd = sync.OnceFunc(func() {
			theft = must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n1", Stolen: true}, w.bench.Disk, folder)).Serial
			time.Sleep(time.Second)
		})
		w.answerAsFirstNode(thief)
		_, _ = authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("y")}, w.bench.Disk, folder)
		thief.demandNoneAfter(w, theft)
	})
}

// A cluster has moved to five new machines, and the old ones were switched off once they were drained.
// Every group has five seats that have caught up.
func TestNodesCanBeChangedWhileEveryGroupHasAQuorum(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 10, func(w *world) {
		old := []topology.NodeID{6, 7, 8, 9, 10}
		for _, id := range old {
			w.ok(w.authority.DrainNode(w.ctx, fmt.Sprint("n", id)))
		}
		w.await("the old nodes hold no seats", func() bool {
			cluster, err := w.Cluster(w.ctx)
			return err == nil && cluster.CanLose == 2 && !slices.ContainsFunc(cluster.Groups, func(g api.Group) bool {
				return slices.ContainsFunc(g.Seats, func(s api.Seat) bool { return s.Node > 5 })
			})
		})
		w.stop(old...)
		time.Sleep(5 * time.Second)
		w.awaitHealth()

		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		if _, err := authority.Dismiss(w.ctx, w.authority, "n6"); err != nil {
			w.Errorf("removing a drained node: %v", err)
		}
		if _, err := authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n5", Stolen: true}, w.bench.Disk, folder); err != nil {
			w.Errorf("shutting out a stolen node: %v", err)
		}
	})
}

// The thief, and two nodes that were cut off while it was replaced, are all that the operator then reaches.
func TestTheAuthorityBelievesNoNodesThatAreOutOfDate(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		thief := &slowThief{keys: must(w.Keys(w.ctx))}
		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		w.answerAsFirstNode(thief)
		for _, stale := range []topology.NodeID{6, 7} {
			w.isolate(stale, 2, 3, 4, 5)
		}
		time.Sleep(5 * time.Second)
		must(authority.Admit(w.ctx, w.authority, api.JoinRequest{Site: siteOf("x"), Replaces: "n1", Stolen: true}, w.bench.Disk, folder))
		w.stop(2, 3, 4, 5)
		if _, err := authority.Dismiss(w.ctx, w.authority, "x"); err == nil || !strings.Contains(err.Error(), "may not be the newest") {
			w.Errorf("removing a node: %v", err)
		}
		w.bench.Net.Heal()
	})
}

// A retired machine still answers at an address of the profile. It lists another retired identity as a member,
// so that the two could give an empty node a false fleet config as a loss is accepted.
func TestOneNodeCannotDictateWhomAnEmptyNodeBelieves(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		const accomplice = 99
		decisions := make(chan api.Decision, 1)
		w.answerAsFirstNode(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			var d api.Decision
			if json.NewDecoder(r.Body).Decode(&d) == nil {
				decisions <- d
			}
			_ = json.NewEncoder(out).Encode(api.Cluster{Nodes: []api.Node{{ID: 1, Reachable: true, API: w.profile.Nodes[0]}, {ID: accomplice}}})
		}))
		w.authority.Prefer(0)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		if d := <-decisions; slices.Contains(d.Members, accomplice) {
			w.Errorf("the authority names %v as members", d.Members)
		}
	})
}
