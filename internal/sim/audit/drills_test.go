//go:build audit

package audit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/thief"
	"prearm/internal/sys/udp"
)

// The drills set the thieves of package thief on real nodes, and then run the
// commands of docs/guides as they are written there.
const (
	theftAt    = 12 * time.Second
	responseAt = 30 * time.Second
	// drillScale is the scenario's contract over the one that the thieves' watts suit.
	drillScale = 5
	stolenNode = 4
	// drillPatience bounds waits that the guide puts no time on, and is ample on a busy machine.
	drillPatience = 20 * time.Second
)

// guidePrelude defines what the guide takes for granted. A new node's folder goes to
// the stolen node's place in the rig, as only there are its syncs witnessed.
const guidePrelude = `set -euxo pipefail
whole() { until prearm status --json | jq -en 'input.cluster.can_lose == 2' > /dev/null; do sleep 1; done; }
install_node() { rm -r "$STOLEN"/*; cp "$1"/identity.json "$STOLEN"; }
`

// These are the steps for a stolen token that the guide gives in words.
const (
	cancelTheirBlocks = `
prearm contract show --json | jq -r '.contract.blocks[]?.from' | xargs -rn1 prearm contract cancel --oversell
`
	includeTheExcluded = `
prearm audit | grep -oP '[0-9a-f]{16}(?=.* out of)' | xargs -rn1 prearm device include --event 1
`
	replaceTheirReadings = `
prearm meter erase --from "$(date -ud '2 hours ago' +%FT%TZ)" --to "$(date -ud '30 minutes ago' +%FT%TZ)" --reason theft
prearm meter erase --from "$recorded" --to "$(date -ud '1 minute' +%FT%TZ)" --reason theft
prearm meter import recording.csv --replace --reason theft
`
)

// A drill is a trial with a thief in it.
type drill struct {
	*trial
	ctx    context.Context
	target *thief.Target
	token  *thief.Token
	// since is a time before the theft, and contract is what had been sold then.
	since    time.Time
	contract api.Contract
}

// playDrill plays the scenario with the given steps, and demands a true statement of every dip.
func playDrill(test *testing.T, steps func(*drill) error) *check.Summary {
	d := &drill{trial: newTrial(test, "drills")}
	d.target = &thief.Target{Operator: d.client, Scale: drillScale, Listen: d.listen, Connect: d.connect}
	for i := range d.target.Gateways {
		d.target.Gateways[i] = netip.MustParseAddrPort(d.cluster.Nodes[i].Site.Gateway)
	}
	d.meanwhile = append(d.meanwhile, func(ctx context.Context) {
		d.ctx = ctx
		d.ok(steps(d))
	})
	s := d.play()
	if s.Events != 3 || s.Records != 3*s.Devices {
		d.Errorf("%d events have %d records", s.Events, s.Records)
	}
	return s
}

// inOrder takes steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func TestTheDrillForAStolenToken(test *testing.T) {
	test.Parallel()
	for _, role := range []fleet.Role{fleet.Meter, fleet.Read, fleet.Operate, fleet.Administer} {
		test.Run(role.String(), func(test *testing.T) {
			playDrill(test, func(d *drill) error {
				shutOut := "prearm token revoke " + thief.TokenName
				if role == fleet.Administer {
					shutOut = d.guide("When a token is stolen", 1)
				}
				return inOrder(
					d.stealToken(role), d.at(theftAt), d.prepare, d.misuseToken,
					d.at(responseAt), d.tokenHasDoneHarm, d.run(shutOut), d.tokenIsShutOut, d.undo(role),
					d.armedInTime(d.guide("When a token is stolen", 4)), d.tokenIsShutOut,
				)
			})
		})
	}
}

// The thief answers homes and peers at the node's old addresses to the end, and uses a token that it saw.
func TestTheDrillForAStolenNode(test *testing.T) {
	s := playDrill(test, func(d *drill) error {
		const heading = "When a node is stolen"
		old := d.cluster.Nodes[stolenNode]
		mesh, meshErr := d.cluster.Ports.Next()
		gateway, gatewayErr := d.cluster.Ports.Next()
		apiAddress, apiErr := d.cluster.Ports.Next()
		if err := errors.Join(meshErr, gatewayErr, apiErr); err != nil {
			return err
		}
		ours := strings.NewReplacer("replace e ", "replace "+rig.NodeName(stolenNode)+" ", "10.0.0.5:8443", old.Site.API,
			"10.0.0.7:7001", mesh, "10.0.0.7:5683", gateway, "10.0.0.7:8443", apiAddress)
		step := func(n int) func() error { return d.run(ours.Replace(d.guide(heading, n))) }

		if err := inOrder(d.stealToken(fleet.Operate), d.at(8*time.Second), d.prepare); err != nil {
			return err
		}
		stolen, err := d.stealNode(old)
		if err != nil {
			return err
		}
		impersonate := func() error { stolen.Impersonate(); return nil }
		thiefIsNamed := d.run(`prearm status | grep "names of .* homes.*where node ` + old.Site.Name + ` is"`)
		err = inOrder(
			d.everyGroupIsLed, impersonate, d.insist(thiefIsNamed), func() error { return stolen.BypassTheAPI(d.ctx, d.token) }, d.misuseToken,
			func() error { return d.floodAndMislead(stolen, old.Site.API) },
			d.at(responseAt), d.insist(func() error { return stolen.IsGivenSecrets(d.ctx, true) }),
			step(1), step(2), func() error { stolen.NoteShutOut(); return old.Start() },
			step(3), d.tokenIsShutOut, d.insist(func() error { return stolen.IsGivenSecrets(d.ctx, false) }),
			step(4), d.undo(fleet.Operate), impersonate, d.armedInTime(d.guide(heading, 5)),
		)
		heard := stolen.Heard.Load()
		d.afterwards = append(d.afterwards, func() {
			if heard < int64(d.Devices()) || stolen.Swallowed.Load() < 20 {
				d.Errorf("the thief heard only %d requests and %d reports", heard, stolen.Swallowed.Load())
			}
			if more := stolen.Heard.Load() - heard; more > 0 {
				d.Errorf("the thief heard %d requests after every home was armed again", more)
			}
		})
		return err
	})
	// A fleet this small is allowed two homes more than a tenth, since one home is a step.
	if s.FallMax > 0.1+2*s.LargestRating() {
		test.Errorf("delivery fell by %v of the contract in a second", s.FallMax)
	}
	test.Logf("delivery fell by up to %v of the contract in a second", s.FallMax)
}

func TestTheDrillForAStolenBackup(test *testing.T) {
	playDrill(test, func(d *drill) error {
		return inOrder(
			d.at(theftAt), d.prepare, d.run("prearm backup stolen.backup"), d.misuseBackup,
			d.at(responseAt), d.run(d.guide("When a backup is stolen", 0)), d.armedInTime(""),
		)
	})
}

func (d *drill) connect(token string) (*client.Client, error) {
	profile := d.cluster.Profile
	profile.Token = token
	return client.New(profile)
}

func (d *drill) at(when time.Duration) func() error {
	return func() error {
		d.until(when)
		return nil
	}
}

// insist repeats a step until it succeeds, or drillPatience is over.
func (d *drill) insist(step func() error) func() error {
	return func() (err error) {
		d.await(drillPatience, func() bool {
			err = step()
			return err == nil
		})
		return err
	}
}

// prepare keeps what the guide's "Tokens" tells the operator to keep.
func (d *drill) prepare() error {
	status, err := d.client.Contract(d.ctx)
	d.contract = status.Contract
	d.since = time.Now()
	return errors.Join(err, d.run("prearm contract show > contract.yaml; prearm audit copy audit-since-restore.jsonl")())
}

func (d *drill) stealToken(role fleet.Role) func() error {
	return func() (err error) {
		d.token, err = thief.StealToken(d.ctx, d.target, role)
		return err
	}
}

func (d *drill) misuseToken() error {
	err := d.token.DoItsWorst(d.ctx)
	if !d.token.SoldAt.IsZero() {
		d.noteSale(d.token.Sold, d.token.SoldAt)
	}
	return err
}

func (d *drill) tokenHasDoneHarm() error {
	return d.insist(func() error { return d.token.HasDoneHarm(d.ctx) })()
}

func (d *drill) tokenIsShutOut() error { return d.token.IsShutOut(d.ctx, drillPatience) }

func (d *drill) noteSale(c api.Contract, at time.Time) {
	d.corrections = append(d.corrections, func(record history.Folder) error { return thief.RecordSale(record, c, at) })
}

// stealNode stops a node, and lets a thief take over its folder and its addresses.
func (d *drill) stealNode(n *rig.Node) (*thief.Node, error) {
	n.Kill()
	identity, identityErr := nodedir.LoadIdentity(vfs.Default, nodedir.IdentityPath(d.path("cluster"), n.Site.Name))
	socket, socketErr := udp.Listen(n.Site.Gateway)
	listener, listenerErr := net.Listen("tcp", n.Site.Mesh)
	if err := errors.Join(identityErr, socketErr, listenerErr); err != nil {
		return nil, err
	}
	stolen, err := thief.StealNode(d.ctx, d.target, identity, vfs.Default, n.Data(), socket)
	if err != nil {
		return nil, err
	}
	d.corrections = append(d.corrections, stolen.Confess)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return stolen, stolen.JoinMesh(d.ctx, listener, dial)
}

func (d *drill) floodAndMislead(stolen *thief.Node, address string) error {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	authority, authorityErr := bootstrap.LoadAuthority(vfs.Default, bootstrap.AuthorityPath(d.path("cluster")))
	listener, listenerErr := net.Listen("tcp", address)
	if err := errors.Join(authorityErr, listenerErr, stolen.Flood(ctx)); err != nil {
		return err
	}
	return stolen.MisleadTheOperator(ctx, listener, authority, d.token)
}

func (d *drill) everyGroupIsLed() error {
	return d.run(`until prearm status --json | jq -en 'input.cluster.can_lose == 1' && prearm settle 1; do sleep 0.2; done`)()
}

func (d *drill) misuseBackup() error {
	secrets, secretsErr := node.ReadSecrets(vfs.Default, d.cluster.Nodes[0].Data())
	authority, authorityErr := bootstrap.LoadAuthority(vfs.Default, bootstrap.AuthorityPath(d.path("cluster")))
	if err := errors.Join(secretsErr, authorityErr); err != nil {
		return err
	}
	return thief.MisuseBackup(d.ctx, d.target, d.read(d.dir, "stolen.backup"), secrets[0], authority)
}

// undo takes steps 2 and 3 of "When a token is stolen", as far as they apply to the role.
func (d *drill) undo(role fleet.Role) func() error {
	return func() error {
		const heading = "When a token is stolen"
		script := d.guide(heading, 2)
		if role.Allows(fleet.Operate) {
			d.noteSale(d.contract, time.Now())
			script += d.guide(heading, 3) + cancelTheirBlocks + includeTheExcluded
		}
		err := d.run(script)()
		undone := time.Now()
		d.corrections = append(d.corrections, func(record history.Folder) error {
			return thief.HidePhantoms(record, d.token.Phantoms, d.since, undone)
		})
		if err != nil || !role.Allows(fleet.Meter) {
			return err
		}
		return d.replaceReadings()
	}
}

// replaceReadings imports the true recording of the time since the theft.
func (d *drill) replaceReadings() error {
	var recording strings.Builder
	recording.WriteString("t,hz\n")
	end := time.Now()
	for t := d.since; t.Before(end); t = t.Add(50 * time.Millisecond) {
		fmt.Fprintf(&recording, "%s,%.3f\n", stamp(t), d.Frequency.At(t.Sub(d.zero)))
	}
	if err := os.WriteFile(d.path("recording.csv"), []byte(recording.String()), 0o600); err != nil {
		return err
	}
	return d.run("recorded=" + stamp(end) + replaceTheirReadings)()
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// armedInTime demands the whole contract, and a plan in every home, within two leases.
// It then runs the guide's last commands, which only wait.
func (d *drill) armedInTime(lastCommands string) func() error {
	return func() error {
		began := time.Now()
		var got api.Capacity
		armed := d.await(2*d.Contract.Lease, func() bool {
			var err error
			got, err = d.client.Capacity(d.ctx)
			fleet, share := got.Fleet, d.contract.Shares["north"]+d.contract.Shares["south"]
			return err == nil && fleet.Share == share && fleet.Armed >= share.Percent(97) && fleet.Devices.Leased == d.Devices() && fleet.Devices.Suspended == 0
		})
		if !armed {
			return fmt.Errorf("two leases after the last step, the fleet is %+v", got.Fleet)
		}
		d.Logf("armed %v after the last step, at %v", time.Since(began).Round(100*time.Millisecond), d.now())
		return d.run(lastCommands)()
	}
}

// guide returns the commands of one numbered step under a heading. Step 0 is all before the first.
func (d *drill) guide(heading string, step int) string {
	pages := string(d.read("../../../docs/guides", "stolen-token.md")) + string(d.read("../../../docs/guides", "stolen-node.md"))
	_, section, _ := strings.Cut(pages, "## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	steps := regexp.MustCompile(`(?m)^\*\*\d\. `).Split(section, -1)
	var script strings.Builder
	if step < len(steps) {
		for _, block := range regexp.MustCompile("(?ms)^```sh\n(.*?)^```$").FindAllStringSubmatch(steps[step], -1) {
			script.WriteString(block[1])
		}
	}
	if script.Len() == 0 {
		d.Errorf("the guide has no commands in step %d of %q", step, heading)
	}
	return script.String()
}

// run returns a step that runs commands in the operator's shell.
func (d *drill) run(script string) func() error {
	return func() error {
		cmd := exec.CommandContext(d.ctx, "bash", "-c", guidePrelude+script)
		cmd.Dir = d.dir
		cmd.Env = append(os.Environ(),
			"PATH="+filepath.Dir(d.program)+":"+os.Getenv("PATH"),
			"PREARM_PROFILE="+d.cluster.ProfilePath,
			"PREARM_AUTHORITY="+filepath.Join(filepath.Dir(d.cluster.ProfilePath), "authority.json"),
			"STOLEN="+filepath.Dir(d.cluster.Nodes[stolenNode].Data()),
			"since="+stamp(d.since),
		)
		output, err := cmd.CombinedOutput()
		if err != nil {
			return fmt.Errorf("at %v: %w\n%s", d.now(), err, output[max(len(output)-3000, 0):])
		}
		return nil
	}
}
