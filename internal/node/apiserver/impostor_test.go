package apiserver_test

import (
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/thief"
	"prearm/protocol/directory"
)

// stealFirstNode puts an impostor at the address that every client tries first.
func (w *world) stealFirstNode() *thief.Impostor {
	w.stop(1)
	others := w.profile
	others.Nodes = others.Nodes[1:]
	honest := must(client.NewWithDialer(others, w.bench.Dial))
	w.Cleanup(honest.Close)
	w.await("the others have leaders", func() bool { return honest.Vet(w.ctx, applicants("north", 9), nil) == nil })
	impostor := &thief.Impostor{Identity: must(nodedir.LoadIdentity(w.bench.Disk, nodedir.IdentityPath(folder, "n1"))), Honest: honest}
	w.Cleanup(must(impostor.Serve(must(w.bench.Net.Host(1).Listen(w.profile.Nodes[0])))))
	return impostor
}

func (w *world) wantListed(signed []byte, want string) {
	w.Helper()
	var got []string
	for _, n := range must(directory.Open(w.profile.Anchor.Authority, signed)).Nodes {
		got = append(got, fmt.Sprint(n.ID, "@", n.UDP))
	}
	if strings.Join(got, " ") != want {
		w.Errorf("the authority signed %v, want %s", got, want)
	}
}

func TestAStolenNodeCannotDictateTheDirectory(t *testing.T) {
	const founders = "1@127.0.1.1:2 2@127.0.1.2:2 3@127.0.1.3:2 4@127.0.1.4:2 5@127.0.1.5:2"
	site := topology.Site{Name: "x", Mesh: "x:1", Gateway: "x:2", API: "x:3"}
	for name, c := range map[string]struct {
		join    *api.JoinRequest // or else n5 is to be removed, though it has not been drained
		refusal string
		want    string
	}{
		"remove":  {refusal: "drain it first", want: founders},
		"add":     {join: &api.JoinRequest{Site: site}, want: founders + " 6@x:2"},
		"replace": {join: &api.JoinRequest{Site: site, Replaces: "n1", Stolen: true}, want: strings.TrimPrefix(founders, "1@127.0.1.1:2 ") + " 6@x:2"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				impostor := w.stealFirstNode()
				authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
				if c.join == nil {
					_, err := authority.Dismiss(w.ctx, w.authority, "n5")
					w.refused(err, 409, c.refusal)
				} else {
					must(authority.Admit(w.ctx, w.authority, *c.join, w.bench.Disk, folder))
				}
				for _, signed := range append(impostor.Signed(), must(impostor.Honest.Keys(w.ctx)).Directory) {
					w.wantListed(signed, c.want)
				}
			})
		})
	}
}

func TestTheAuthorityBelievesNoMinority(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		impostor := w.stealFirstNode()
		w.stop(2, 3, 4)
		authority := must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
		if _, err := authority.Dismiss(w.ctx, w.authority, "n4"); err == nil || !strings.Contains(err.Error(), "no majority") {
			w.Errorf("removing a node: %v", err)
		}
		if len(impostor.Signed()) > 0 {
			w.Error("the authority signed")
		}
	})
}

// Each field is found by reflection, so this fails if one is added and the client does not check it.
func TestACredentialThatANodeHasTamperedWithIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		impostor := w.stealFirstNode()
		enrol := func(edit func(*api.Credential)) error {
			impostor.Edit = edit
			w.Prefer(0)
			_, err := w.Enroll(w.ctx, applicants("coast", 1), nil)
			return err
		}
		w.ok(enrol(func(*api.Credential) {}))
		edits := map[string]func(*api.Credential){
			"no fallback":  func(c *api.Credential) { c.Fallback.Watts, c.Envelope.Fallback = 0, 0 },
			"big fallback": func(c *api.Credential) { c.Fallback.Watts, c.Envelope.Fallback = c.Rating, c.Rating },
			"old serial":   func(c *api.Credential) { c.Serial = 0 },
			"one gateway":  func(c *api.Credential) { c.Gateways, c.HTTPS = c.Gateways[:1], c.HTTPS[:1] },
			"no HTTPS":     func(c *api.Credential) { c.HTTPS = nil },
		}
		for name, path := range leafFields(reflect.TypeFor[api.Credential](), "", nil) {
			edits[name] = func(c *api.Credential) { nudge(reflect.ValueOf(c).Elem().FieldByIndex(path)) }
		}
		for name, edit := range edits {
			if err := enrol(edit); err == nil || !strings.Contains(err.Error(), "not to be trusted") {
				w.Errorf("a change of %s: %v", name, err)
			}
		}
	})
}

// leafFields returns the index path of each field that is not itself a struct, by its name.
func leafFields(t reflect.Type, name string, path []int) map[string][]int {
	if t.Kind() != reflect.Struct {
		return map[string][]int{name: path}
	}
	leaves := map[string][]int{}
	for field := range t.Fields() {
		for name, path := range leafFields(field.Type, name+"."+field.Name, slices.Concat(path, field.Index)) {
			leaves[name] = path
		}
	}
	return leaves
}

func nudge(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() + 1)
	case v.CanUint():
		v.SetUint(v.Uint() + 1)
	case v.CanFloat():
		v.SetFloat(v.Float() + 1)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "0")
	default:
		nudge(v.Index(0))
	}
}

func TestABackupThatBreaksOffSaysWhatToDo(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.answerAsFirstNode(http.HandlerFunc(func(answer http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(answer).Flush()
			panic(http.ErrAbortHandler) // as a node does
		}))
		if err := w.At(0).Backup(w.ctx, io.Discard); err == nil || !strings.Contains(err.Error(), "in its log") {
			w.Errorf("it ends with %v", err)
		}
	})
}
