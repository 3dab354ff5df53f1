package conform

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

// linkRules are those of getting a request answered. The first five are also judged all through every trial.
var linkRules = []Rule{
	rule("no-crash", "extreme-values", "It does not end by itself, whatever it is sent.", func(b *bench) { b.join(); b.run(2 * interval) }),
	rule("coap", "transport", "Each message is a confirmable POST to a listed node.", func(b *bench) { b.join() }),
	rule("handshake", "the-handshake", "It fetches the directory and a traffic key.", func(b *bench) { b.join() }),
	rule("seal", "the-seal", "Each request is sealed under the traffic key, and names its first node.", func(b *bench) { b.join(); b.run(2 * interval) }),
	rule("request", "request", "Each request is well formed.", func(b *bench) { b.join(); b.run(2 * interval) }),

	rule("forged-directory", "the-directory", "It takes only a directory that the authority signed.", func(b *bench) {
		b.directory = b.directory.Sign(newKey().Private())
		b.bootInVain()
		b.must(!slices.ContainsFunc(b.hellos, func(h handshake.Hello) bool { return h.Serial != 0 }), "it names the serial of a forged directory")
	}),
	rule("old-directory", "the-directory", "It takes no directory that is older than its credential allows.", func(b *bench) {
		b.credential.Serial++
		b.bootInVain()
		b.must(len(b.requests) == 0, "it trusts a directory whose serial is under directory_serial")
	}),
	rule("forged-welcome", "the-handshake", "It takes a key only from a node of its directory.", func(b *bench) {
		for node := range b.nodeKeys {
			b.nodeKeys[node] = newKey()
		}
		b.bootInVain()
		b.must(len(b.requests) == 0, "it uses the key of a welcome whose signature is bad")
	}),
	rule("notice", "the-handshake", "On a notice it fetches a new key.", func(b *bench) {
		b.arm(step)
		b.replaceKey()
		b.must(b.await(interval+2*second, anyRequest) != nil, "it has no new key")
	}),
	rule("renew", "the-handshake", "On renew it fetches a new key.", func(b *bench) {
		b.arm(step)
		epoch := b.rotateKey()
		b.answerOnce(func(a *checkin.Reply) { a.Renew = true })
		b.must(b.await(2*interval, func(q *request) bool { return q.epoch == epoch }) != nil, "it still uses the old key")
		b.mustFor("handshake", b.hellos[0].Nonce != b.hellos[len(b.hellos)-1].Nonce, "its hello has the nonce of a welcome that it has accepted")
	}),
	rule("revocation", "the-handshake", "Once revoked, it hands the equipment back, and never responds or sends again.", func(b *bench) {
		b.arm(step)
		b.dip(second)
		b.revoke(b.authority)
		b.must(b.watts == 0, "it still gives %d W", b.watts)
		sent := len(b.hellos) + len(b.requests)
		b.boot()
		b.keeps(deep, 0, interval)
		b.must(len(b.hellos)+len(b.requests) == sent, "it sends again after a reboot")
	}),
	rule("forged-revocation", "the-handshake", "It ignores a revocation that the authority did not sign.", func(b *bench) {
		b.arm(step)
		b.revoke(b.nodeKeys[1])
		b.reaches(deep, share)
	}),

	rule("boot-count", "numbers", "Each start has a higher boot count, and counts its requests from 1 (rule 1).", func(b *bench) {
		before, after := b.join(), b.join()
		b.must(after.Number.Boot() > before.Number.Boot(), "boot %d follows boot %d", after.Number.Boot(), before.Number.Boot())
		b.must(uint32(after.Number) == 1, "the boot's first request has the sequence %d", uint32(after.Number))
	}),
	rule("nonce", "numbers", "Each start sends a new nonce (rule 1).", func(b *bench) {
		before, after := b.join(), b.join()
		b.must(before.Nonce != 0 && after.Nonce != 0 && before.Nonce != after.Nonce, "two boots began with the nonces %#x and %#x", before.Nonce, after.Nonce)
	}),
	rule("restart", "numbers", "On restart it goes on from that boot count (rule 1).", func(b *bench) {
		b.always = func(q *request, a *checkin.Reply) {
			if q.Number.Boot() < 70 && q.Nonce != 0 {
				*a = checkin.Reply{Number: q.Number, Restart: 70}
			}
		}
		b.join()
		q := b.await(interval, func(q *request) bool { return q.Number.Boot() >= 70 })
		b.must(q != nil && q.Number == checkin.NewNumber(70, 1), "it did not ask again as boot 70, sequence 1")
		b.must(b.join().Number.Boot() > 70, "that count did not outlast a reboot")
	}),
	rule("reply-number", "numbers", "It takes only the reply that bears its request's number (rule 2).", func(b *bench) {
		b.arm(step)
		b.granting = false
		for _, less := range []checkin.Number{1, checkin.NewNumber(1, 0)} { // the sequence, and the boot
			p := b.grant()
			b.answerOnce(func(a *checkin.Reply) { a.Plan, a.Number = p, a.Number-less })
			b.must(b.next().Version != p.Version, "it took the grant of a reply with another number")
		}
	}),
	rule("unknown-option", "bodies", "It skips an option whose tag it does not know.", func(b *bench) {
		b.arm(step)
		b.lastOption, b.terms.Curve = []byte{0xc8, 0x01, 3, 0, 1, 0xff}, line // tag 200, with three bytes
		b.awaitPlan(b.rule)
	}),
	rule("resend", "the-seal", "A resend has the same plaintext and request id, the next attempt, and 160 bytes.", func(b *bench) {
		for i, q := range b.goDeaf() {
			b.must(int(q.iv.Attempt()) == i, "send %d has the attempt %d", i, q.iv.Attempt())
			b.must(i == 0 || q.size >= 160, "a resend has only %d bytes", q.size)
		}
	}),
	rule("resend-turns", "numbers", "Resends go to other gateways in turn, after waits that grow by a third (rule 3).", func(b *bench) {
		sends, limit := b.goDeaf(), second
		for i, q := range sends[1:] {
			wait := q.at - sends[i].at
			b.must(wait >= limit*3/4-tick && wait <= limit+2*tick, "resend %d came after %v, and its limit is %v", i+1, wait, limit)
			b.must(!slices.ContainsFunc(sends[:i+1], func(old *request) bool { return old.node == q.node }), "resend %d went to node %d again", i+1, q.node)
			limit += limit / 3
		}
		b.deaf, b.always = false, func(_ *request, a *checkin.Reply) { a.Resend = 3 * second }
		b.next()
		b.deaf = true
		first := b.next()
		sent := len(b.requests)
		b.until(interval, func() bool { return len(b.requests) > sent })
		b.must(within(b.now-first.at, 3*second, slack), "told to resend after 3 s, it waited %v", b.now-first.at)
	}),
	rule("give-up", "numbers", "After 10 s it gives a request up for a new one, with its nonce (rules 4 and 1).", func(b *bench) {
		first := b.goDeaf()[0]
		q := b.await(first.at+14*second+slack-b.now, anyRequest) // it may wait for its next send, which is at most four times resend away
		b.must(q != nil, "the request of %v is still open", first.at)
		last := b.requests[slices.Index(b.requests, q)-1]
		b.must(last.at <= first.at+10*second+slack, "it resent the request of %v as late as %v", first.at, last.at)
		b.must(q.Number > first.Number && q.Nonce != 0, "the new request has no higher number, or no nonce")
	}),
	rule("change-gateway", "plans", "It does not stay with one gateway (rule 9).", func(b *bench) {
		b.arm(step)
		for range 2 {
			node := b.next().node
			b.must(b.await(silence+2*interval, func(q *request) bool { return q.node != node }) != nil, "it has stayed with node %d for over silence_s", node)
		}
	}),
}

func anyRequest(*request) bool { return true }

// bootInVain gives the firmware time for a handshake that should not succeed.
func (b *bench) bootInVain() {
	b.boot()
	b.mustFor("handshake", b.until(silence, func() bool { return len(b.hellos) > 0 }), "it has sent no hello")
	b.run(interval)
}

// revoke leads the firmware to a revocation with the given signer.
func (b *bench) revoke(signer handshake.SigningKey) {
	r := handshake.SignRevocation(signer.Private(), id, b.credential.PublicKey)
	b.revocation = &r
	b.replaceKey()
	hellos := len(b.hellos)
	b.mustFor("notice", b.until(2*interval, func() bool { return len(b.hellos) > hellos }), "it answers a notice with no hello")
	b.run(second)
}

// goDeaf stops answering an armed device, and returns the first four sends of its next request.
func (b *bench) goDeaf() []*request {
	b.arm(step)
	b.next()
	b.run(second)
	b.deaf = true
	first := b.next()
	from := slices.Index(b.requests, first)
	b.mustFor("resend-turns", b.until(6*second, func() bool { return len(b.requests) >= from+4 }), "it has not resent the request of %v three times", first.at)
	sends := b.requests[from : from+4]
	for _, q := range sends {
		b.mustFor("resend", q.first == first, "it sent a new request id, where a resend was due")
	}
	return sends
}
