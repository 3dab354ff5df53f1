package shardserver

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/proof"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/node/notary"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

var (
	authority = handshake.SigningKey{99}
	allSeats  = checkin.Seats{1, 2, 3, 4, 5}
	listed    = listing(authority, 10, allSeats[:]...)
)

func nodeKey(id uint16) handshake.SigningKey { return handshake.SigningKey{byte(id)} }

func listing(by handshake.SigningKey, serial uint64, nodes ...uint16) *directory.Directory {
	d := directory.Directory{Serial: serial}
	for _, id := range nodes {
		d.Nodes = append(d.Nodes, directory.Node{ID: id, Key: nodeKey(id).Public()})
	}
	return d.Sign(by.Private())
}

func keysOf(id topology.NodeID) notary.Keys {
	return notary.Keys{Own: nodeKey(uint16(id)), Authority: authority.Public, Directory: func() *directory.Directory { return listed }}
}

type home struct {
	id  checkin.DeviceID
	key handshake.DeviceKey
}

// enroll returns new homes, once every seat knows them.
func (c *cluster) enroll(count int) (homes []home) {
	var order directive.Order
	for i := range count {
		name := fmt.Sprint("home-", i)
		h := home{checkin.Place(name, []shard.ID{theShard}), handshake.NewDeviceKey()}
		homes = append(homes, h)
		order.Enroll = append(order.Enroll, roster.Applicant{ID: h.id, Name: name, Kind: checkin.Battery, Rating: unit.Kilowatt, PublicKey: h.key.Public()})
	}
	c.must(c.leader().do(c.t.Context(), &job{order: &order}))
	time.Sleep(2 * time.Second)
	return homes
}

func aReport() []byte {
	q := checkin.Request{Number: 1<<32 | 1, Nonce: 1, Reports: []checkin.Report{{Nonce: 1, Number: 1, Duration: time.Second, Energy: unit.Joule}}}
	return q.Append(nil)
}

// tagged returns a report whose tags are good only for the given seats, signed with the given key.
func (h home) tagged(signer handshake.DeviceKey, good ...uint16) shard.Batch {
	var tags [len(allSeats)]checkin.Tag
	for _, seat := range good {
		tags[seat-1] = nodeKey(seat).Pairing()(h.key.Public()).Tag(h.id, aReport())
	}
	return shard.Batch{}.Append(h.id, signer.Sign(h.id, checkin.WithTags(aReport(), allSeats, tags)))
}

func (h home) report() shard.Batch { return h.tagged(h.key, allSeats[:]...) }

// untagged returns a report as a device of the first release sends it.
func (h home) untagged() shard.Batch { return shard.Batch{}.Append(h.id, h.key.Sign(h.id, aReport())) }

func (c *cluster) leader() *proposer {
	for _, node := range c.nodes {
		p := node.proposer(theShard)
		if _, leading := p.group.Leading(); leading {
			return p
		}
	}
	c.t.Fatal("nobody leads")
	return nil
}

// afterLeader returns the node so many after the leader, which asks them in that order.
func (c *cluster) afterLeader(n uint16) uint16 {
	return (uint16(c.leader().server.cfg.Mesh.Self())-1+n)%topology.Voters + 1
}

// send passes a batch on as a gateway does, and returns the replies to the requests that were served.
func (c *cluster) send(batch shard.Batch) (replies []checkin.Reply) {
	answers := c.checkIn(batch)
	for len(answers) > 0 {
		verdict, body, rest := answers.Next()
		if answers = rest; verdict == shard.Accepted {
			var reply checkin.Reply
			c.must(reply.Decode(body))
			replies = append(replies, reply)
		}
	}
	return replies
}

func (c *cluster) saved() []filing.Filed {
	page, err := c.gateway.Extract(c.t.Context(), theShard, extract.Query{To: c.gateway.Time()})
	if err != nil {
		c.t.Fatal(err)
	}
	x, err := extract.DecodeExtract(page)
	c.must(err)
	return x.Reports
}

func (c *cluster) proofs() (sum notary.Stats) {
	for _, node := range c.nodes {
		sum.Forged += node.Stats().Proofs.Forged
		sum.Signatures += node.Stats().Proofs.Signatures
	}
	return sum
}

// Promise 9. The thief has a copy of one node's identity, which may be the leader's.
func TestAStolenGatewayCannotForgeAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h := c.enroll(1)[0]
		c.send(shard.Batch{}.Append(h.id, aReport()))
		for _, stolen := range allSeats {
			c.send(h.tagged(handshake.NewDeviceKey(), stolen))
		}
		if saved := c.saved(); len(saved) > 0 {
			t.Errorf("a forged report is saved: %+v", saved)
		}
		if got, want := c.proofs().Forged, uint64(1+len(allSeats)); got != want {
			t.Errorf("%d forgeries of %d are counted", got, want)
		}
	})
}

// voucherBy returns a voucher for a batch's first request, in one node's name and under another's key.
func voucherBy(named, signer uint16, batch shard.Batch) proof.Voucher {
	v := proof.Voucher{Node: named, Genuine: proof.Marks{1}, Findings: batch.Hash(theShard).Finding(proof.Marks{1})}
	v.Signature = [64]byte(ed25519.Sign(nodeKey(signer).Private(), v.Message()))
	return v
}

// Promise 9. The thief keeps every rule of Raft, and puts what it likes in its entries.
func TestAStolenLeaderCannotForgeAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		homes := c.enroll(2)
		p, thief, honest := c.leader(), c.afterLeader(0), c.afterLeader(1)
		forgery := shard.Batch{}.Append(homes[0].id, aReport())
		// ask has an honest seat judge a batch of one request, by what a home is said to have sent.
		ask := func(batch, sent shard.Batch) proof.Voucher {
			question := append(wire.Bytes(wire.Fixed(nil, uint64(theShard)), batch), sent[8:]...)
			answer, err := p.server.cfg.Mesh.Call(t.Context(), topology.NodeID(honest), "shard/vouch", question)
			c.must(err)
			return proof.ReadVoucher(new(wire.NewReader(answer)))
		}
		propose := func(d *directory.Directory, vouchers ...proof.Voucher) {
			c.proposeVouched(forgery, d, vouchers...)
		}
		const retired = 6
		own, second := voucherBy(thief, thief, forgery), voucherBy(retired, retired, forgery)
		altered := ask(forgery, homes[0].tagged(handshake.NewDeviceKey(), thief))
		altered.Genuine = own.Genuine
		another := ask(shard.Batch{}.Append(homes[1].id, aReport()), homes[1].report())
		if !another.Genuine.Has(0) {
			t.Fatal("the seat does not vouch for a true report")
		}
		otherRequest := homes[0].key.Sign(homes[0].id, (&checkin.Request{Reports: []checkin.Report{{Number: 2}}}).Append(nil))

		propose(listed)
		propose(listed, own)
		propose(listed, own, own)
		propose(listed, own, voucherBy(honest, thief, forgery))
		propose(listed, own, altered)
		propose(listed, own, another)
		propose(listed, own, ask(forgery, shard.Batch{}.Append(homes[0].id, otherRequest)))
		propose(listed, own, second)
		propose(listing(authority, listed.Serial-1, thief, retired), own, second)
		propose(listing(nodeKey(thief), listed.Serial+1, thief, retired), own, second)
		if saved := c.saved(); len(saved) > 0 {
			t.Errorf("a forged report is saved: %+v", saved)
		}

		propose(listed, own, voucherBy(honest, honest, forgery))
		if len(c.saved()) != 1 {
			t.Error("not even two nodes can file a report in this way, so the test shows nothing")
		}
	})
}

// Promises 6 and 9.
func TestNoTwoSeatsKeepATrueReportFromBeingSaved(t *testing.T) {
	for name, answer := range map[string]mesh.Handler{
		"silent": func(ctx context.Context, _ topology.NodeID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"garbled": func(context.Context, topology.NodeID, []byte) ([]byte, error) { return []byte{1, 1, 1}, nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			homes := c.enroll(2)
			for n := range uint16(2) {
				c.nodes[c.afterLeader(n+1)-1].cfg.Mesh.Handle("shard/vouch", answer)
			}
			began := time.Now()
			if replies := c.send(homes[0].report()); replies[0].Saved != 1 || time.Since(began) > time.Second/2 {
				t.Errorf("with two %s seats, the reply is %+v after %v", name, replies[0], time.Since(began))
			}
			began = time.Now()
			if c.send(homes[1].report()); time.Since(began) > 100*time.Millisecond {
				t.Errorf("the %s seats held up the next entry too, for %v", name, time.Since(began))
			}
		})
	}
}

// A leader whose link a storm has filled asks for slack for ten minutes. That is no reason to wait for one seat while the others answer.
func TestASlowSeatHoldsUpNoVoucherWhileTheLeadersLinkIsClear(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h := c.enroll(1)[0]
		c.slacks.Store(mesh.NodeID(c.afterLeader(0)), 3*time.Second)
		slow := mesh.NodeID(c.afterLeader(1))
		c.gateway = c.nodes[c.afterLeader(0)-1]
		c.net.Pause(slow)
		defer c.net.Resume(slow)
		began := time.Now()
		if replies := c.send(h.report()); replies[0].Saved != 1 || time.Since(began) > 300*time.Millisecond {
			t.Errorf("the reply is %+v after %v", replies[0], time.Since(began))
		}
	})
}

// Promise 8. Whatever one home makes of its tags, the others' reports in its batch are saved.
func TestTheSignatureDecidesWhereTagsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h, wrong := c.enroll(7), handshake.NewDeviceKey()
		replies := c.send(slices.Concat(
			h[0].tagged(wrong, c.afterLeader(0)), h[1].tagged(wrong, c.afterLeader(1)),
			h[2].tagged(h[2].key, c.afterLeader(0)), h[3].tagged(h[3].key, c.afterLeader(1)), h[4].tagged(h[4].key),
			h[5].untagged(), h[6].report(),
		))
		for i, want := range []checkin.ReportNumber{0, 0, 1, 1, 1, 1, 1} {
			if replies[i].Saved != want {
				t.Errorf("home %d has %d reports saved, want %d", i, replies[i].Saved, want)
			}
		}
	})
}

// A starvedClock is that of a node on which every step takes a second.
type starvedClock struct {
	clock.Clock
	starved *atomic.Bool
	ahead   atomic.Int64
}

func (c *starvedClock) Now() unit.Instant {
	if c.starved.Load() {
		c.ahead.Add(int64(time.Second))
	}
	return c.Clock.Now().Add(time.Duration(c.ahead.Load()))
}

const starvedHomes = 20

// starve gives a starved cluster a batch in which each home has a true report. It counts the requests that are served, and the reports that are saved.
func (c *cluster) starve(report func(home) shard.Batch) (served, checked int) {
	var batch shard.Batch
	for _, h := range c.enroll(starvedHomes) {
		batch = append(batch, report(h)...)
	}
	c.starved.Store(true)
	for _, reply := range c.send(batch) {
		served, checked = served+1, checked+int(reply.Saved)
	}
	if n := c.proofs().Forged; n > 0 {
		c.t.Errorf("%d true reports are counted as forged", n)
	}
	return served, checked
}

// Promise 8. A gateway waits plan.RequestLife for its batch, and all work that takes longer is lost.
func TestAStarvedLeaderServesABatchWithTheReportsThatItHadTimeToCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, checked := startCluster(t).starve(home.untagged)
		if spent := time.Duration(checked) * time.Second; served != starvedHomes || checked == 0 || spent > plan.RequestLife/2 {
			t.Errorf("%d requests of %d are served, and %d reports were checked in %v", served, starvedHomes, checked, spent)
		}
	})
}

func TestAStarvedLeaderLeavesNoReportForALaterCheckIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		if _, checked := c.starve(home.report); checked < starvedHomes {
			t.Errorf("%d reports of %d must be sent again", starvedHomes-checked, starvedHomes)
		}
		if n := c.proofs().Signatures; n > 0 {
			t.Errorf("%d signatures were checked", n)
		}
	})
}

func TestAnUnprovedCopyOfASavedReportListsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h := c.enroll(1)[0]
		bare := shard.Batch{}.Append(h.id, aReport())
		for i, batch := range []shard.Batch{bare, h.report(), bare} {
			c.send(batch)
			found, err := c.gateway.Lookup(t.Context(), theShard, []checkin.DeviceID{h.id})
			if c.must(err); found[0].Unproved != (i == 0) {
				t.Errorf("after request %d, its reports are unproved: %v", i, found[0].Unproved)
			}
		}
	})
}

// proposeVouched has the leader commit a batch with the given vouchers, unchecked.
func (c *cluster) proposeVouched(forgery shard.Batch, d *directory.Directory, vouchers ...proof.Voucher) {
	p := c.leader()
	term, _ := p.group.Leading()
	e := p.entry(term)
	e.CheckIns, e.Directory, e.Vouchers = forgery, d.Signed, vouchers
	_, err := p.group.Propose(e.Append(nil)).Wait()
	c.must(err)
}
