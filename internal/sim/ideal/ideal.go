// Package ideal is a node that answers every packet at once and stores nothing.
// It takes the place of a real node once a fleet is armed, so the waits against
// it are what the devices, their network and the machines cost by themselves.
package ideal

import (
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const batchSize = 128

// Serve answers on every core until conn is closed. It tells homes to resend after the given time.
// With zero they keep the time that the real nodes last gave them.
func Serve(conn udp.Conn, secrets []seal.Secret, terms contract.Terms, resend time.Duration) {
	var receiving sync.Mutex // a Conn has one reader at a time
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			w := worker{keyring: seal.NewKeyring(secrets...), terms: terms, resend: resend}
			batch := udp.NewBatch(batchSize, seal.MaxDatagram)
			for {
				receiving.Lock()
				n, err := conn.Receive(batch, time.Second)
				receiving.Unlock()
				if errors.Is(err, net.ErrClosed) {
					return
				}
				conn.Send(w.answerAll(batch[:n]))
			}
		})
	}
	workers.Wait()
}

type worker struct {
	keyring *seal.Keyring
	terms   contract.Terms
	resend  time.Duration

	// Scratch.
	request      checkin.Request
	body, sealed []byte
	replies      []udp.Packet
}

// answerAll writes each reply over its request, and returns the replies.
func (w *worker) answerAll(requests []udp.Packet) []udp.Packet {
	w.replies = w.replies[:0]
	now := unit.FromTime(time.Now())
	for _, p := range requests {
		if reply, ok := w.answer(p.Data, now); ok {
			w.replies = append(w.replies, udp.Packet{Data: reply, Addr: p.Addr})
		}
	}
	return w.replies
}

func (w *worker) answer(packet []byte, now unit.UTC) (reply []byte, ok bool) {
	exchange, sealed, err := seal.ParsePost(packet)
	if err != nil {
		return nil, false
	}
	parsed, err := seal.ParseRequest(sealed)
	if err != nil {
		return nil, false
	}
	trafficKey, known := w.keyring.Key(parsed.Sender)
	if !known {
		return nil, false
	}
	key := seal.Expand(trafficKey)
	w.body, err = parsed.Open(w.body[:0], key)
	if err != nil || w.request.Decode(w.body) != nil {
		return nil, false
	}
	agreed := w.agree(&w.request, now)
	w.body = agreed.Append(w.body[:0])
	w.sealed = seal.AppendReply(w.sealed[:0], key, parsed.IV.Request(), w.body)
	return seal.AppendAck(packet[:0], exchange, w.sealed), true
}

// agree returns a reply that confirms every report and acknowledgement, and renews the
// plan that the device holds.
func (w *worker) agree(q *checkin.Request, now unit.UTC) checkin.Reply {
	period := w.terms.CheckIn
	reply := checkin.Reply{
		Number: q.Number, Recorded: q.Version, Time: now,
		Next: period*3/4 + rand.N(period/2), Resend: w.resend,
	}
	reply.PartSaved = q.Part != nil
	if len(q.Reports) > 0 {
		reply.Saved = q.Reports[len(q.Reports)-1].Number
	}
	if !q.AckOnly {
		curve := q.Curve.WithWatts(min(q.Curve.Watts, q.Offer))
		reply.Plan = plan.Plan{Version: q.Version + 1, Curve: curve, Lease: w.terms.Lease, Sustain: w.terms.Sustain}
	}
	return reply
}
