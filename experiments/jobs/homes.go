package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"filippo.io/edwards25519"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"prearm/internal/node"
	"prearm/internal/sim/host"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const dipsApart = 20 * time.Second

type home struct {
	ID       checkin.DeviceID
	Name     string
	Gateways [1]string
	era      checkin.Era
}

func keyOf(name string) handshake.DeviceKey { return sha256.Sum256([]byte(name)) }

func writeRoster(path string, first, count int) {
	const perPart = 10_000
	parts := make([][]byte, count/perPart+1)
	parts[0] = []byte("name,region,kind,rating_w,public_key\n")
	var writing sync.WaitGroup
	for p := range parts {
		writing.Go(func() {
			for i := first + p*perPart; i < first+min((p+1)*perPart, count); i++ {
				key := keyOf(fmt.Sprint("home-", i))
				public := new(edwards25519.Point).ScalarBaseMult(must(edwards25519.NewScalar().SetBytesWithClamping(key[:])))
				parts[p] = fmt.Appendf(parts[p], "home-%d,r%d,battery,5000,%x\n", i, i%*regions, public.BytesMontgomery())
			}
		})
	}
	writing.Wait()
	check(os.WriteFile(path, bytes.Join(parts, nil), 0o600))
}

func readHomes(count int) []home {
	file := must(os.Open("credentials"))
	defer file.Close()
	all, in := make([]home, count), json.NewDecoder(file)
	for i := range all {
		check(in.Decode(&all[i]))
	}
	return all
}

// report has every home send its own form of each report. It takes their traffic keys from a node's folder, to spare the handshakes.
func report(homes []home, reports []checkin.Report) error {
	secrets := must(node.ReadSecrets(vfs.Default, "c/n0/data"))
	var all errgroup.Group
	all.SetLimit(24)
	for some := range slices.Chunk(homes, 1000) {
		all.Go(func() error {
			conn := must(udp.Listen("127.0.0.1:0"))
			defer conn.Close()
			// The first request has no reports, and only learns each home's era.
			for from := -checkin.MaxReports; from < len(reports); from += checkin.MaxReports {
				q := checkin.Request{Number: checkin.NewNumber(0, uint32(from+checkin.MaxReports+1)), AckOnly: true}
				for dip := max(from, 0); dip < min(from+checkin.MaxReports, len(reports)); dip++ {
					q.Reports = append(q.Reports, reports[dip])
					q.Reports[dip-from].Number = checkin.ReportNumber(dip + 1)
				}
				if err := exchange(conn, some, q, secrets[len(secrets)-1]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func wattsOf(key handshake.DeviceKey, n checkin.ReportNumber) unit.Watts {
	return 2000 + unit.Watts(key[n%32])
}

// request returns a home's signed form of q.
func (h *home) request(q checkin.Request) []byte {
	own := keyOf(h.Name)
	q.Nonce = checkin.Nonce(binary.BigEndian.Uint64(own[:])) | 1
	for j := range q.Reports {
		r, w := &q.Reports[j], wattsOf(own, q.Reports[j].Number)
		r.Nonce, r.Dating.Era, r.Version, r.Curve, r.Baseline = q.Nonce, h.era, plan.Version(r.Number), plan.Curve{Watts: w}, w
		r.ToFull, r.Depth, r.Energy = min(300*time.Millisecond, r.Duration), 200, w.For(r.Duration)
		r.Power = []checkin.Breakpoint{{After: r.ToFull / 2}, {After: r.ToFull, Watts: w}, {After: r.Duration, Watts: w}}
	}
	if len(q.Reports) == 0 {
		return q.Append(nil)
	}
	return own.Sign(h.ID, h.tag(q.Append(nil)))
}

// exchange returns once every home has been told that its reports are saved.
func exchange(conn udp.Conn, homes []home, q checkin.Request, secret seal.Secret) error {
	keyring, open, keys, iv := seal.NewKeyring(secret), map[uint16]udp.Packet{}, make([]seal.Key, len(homes)), make([]seal.IV, len(homes))
	x := seal.Exchange{TokenSize: 8}
	binary.BigEndian.PutUint64(x.Token[:], uint64(q.Number))
	for i := range homes {
		from := seal.Sender{Device: homes[i].ID, Epoch: secret.Epoch}
		key, _ := keyring.Key(from)
		keys[i], iv[i], x.MessageID = seal.Expand(key), seal.NewIV(0), uint16(i)
		data := seal.AppendPost(nil, x, seal.AppendRequest(nil, from, keys[i], iv[i], homes[i].request(q)))
		open[x.MessageID] = udp.Packet{Data: data, Addr: must(host.Resolve(homes[i].Gateways[:]))[0]}
	}
	var wanted checkin.ReportNumber
	for _, r := range q.Reports {
		wanted = r.Number
	}
	in := udp.NewBatch(128, seal.MaxDatagram)
	for range 20 {
		for _, p := range open {
			conn.Send([]udp.Packet{p})
		}
		for again := time.Now().Add(3 * time.Second); len(open) > 0 && time.Now().Before(again); {
			for _, p := range in[:must(conn.Receive(in, 100*time.Millisecond))] {
				got, sealed, err := seal.ParseAck(p.Data)
				if err != nil || got.Token != x.Token {
					continue
				}
				var reply checkin.Reply
				i := got.MessageID
				if body, err := seal.OpenReply(nil, keys[i], iv[i].Request(), sealed); err == nil && reply.Decode(body) == nil && reply.Saved >= wanted {
					homes[i].era = reply.Era
					delete(open, i)
				}
			}
		}
	}
	if len(open) > 0 {
		return fmt.Errorf("%d of %d homes were never told that report %d is saved", len(open), len(homes), wanted)
	}
	return nil
}
