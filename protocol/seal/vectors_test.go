package seal_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
)

func TestTheVectorsOfTheProtocolDocument(t *testing.T) {
	const ms = time.Millisecond
	v := readVectors(t)
	same := func(what string, got, want any, err error) {
		t.Helper()
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: error %v\n got %x\nwant %x", what, err, got, want)
		}
	}

	sender := seal.Sender{Device: 0x0003a1b2c3d4e5f6, Epoch: 1}
	key := seal.Expand([32]byte(v["traffic_key"]))

	step := plan.Curve{Watts: 1500}
	request := checkin.Request{
		Number: checkin.NewNumber(7, 300), Offer: 4200, Version: 41, Curve: step, Left: 95_000 * ms, Holding: step,
		Reports: []checkin.Report{{
			Nonce: 0x5eed0007, Number: 3, Crossing: 1_767_225_600_000, Dating: checkin.Dating{Era: 2, Uncertainty: 60 * time.Millisecond}, Depth: 200,
			Version: 41, Curve: step, Baseline: -250,
			ToFull: 300 * ms, Duration: 20_000 * ms, Energy: 29_700_000,
			Power: []checkin.Breakpoint{{After: 100 * ms}, {After: 300 * ms, Watts: 1500}, {After: 20_000 * ms, Watts: 1500}},
		}},
	}
	reply := checkin.Reply{
		Number: request.Number, Confirm: true, Recorded: 41, Saved: 3, Time: 1_767_225_620_150, Era: 2, Next: 20_000 * ms, Resend: 1000 * ms,
		Plan:  plan.Plan{Version: 42, Curve: plan.Curve{Watts: 1800, Shape: plan.Line}, Lease: 120_000 * ms, Sustain: 900_000 * ms, Restore: 60},
		Renew: true, Gateways: checkin.Gateways{1, 2, 3, 4, 5},
	}
	if *update {
		requestIV, replyIV := append(countingIV(0x00)[:11], 0), countingIV(0x10)
		v["request"], v["reply"] = request.Append(nil), reply.Append(nil)
		v["sealed_request"] = encrypt0(t, v["traffic_key"], []byte("\x00\x03\xa1\xb2\xc3\xd4\xe5\xf6\x00\x01"), requestIV, nil, v["request"])
		v["sealed_reply"] = encrypt0(t, v["traffic_key"], nil, replyIV, requestIV[:11], v["reply"])
		writeVectors(t, v)
	}
	same("request", request.Append(nil), v["request"], nil)
	same("reply", reply.Append(nil), v["reply"], nil)

	parsed, err := seal.ParseRequest(v["sealed_request"])
	same("sender", parsed.Sender, sender, err)
	body, err := parsed.Open(nil, key)
	same("opened request", body, v["request"], err)
	body, err = seal.OpenReply(nil, key, parsed.IV.Request(), v["sealed_reply"])
	same("opened reply", body, v["reply"], err)

	same("sealed request", seal.AppendRequest(nil, sender, key, parsed.IV, v["request"]), v["sealed_request"], nil)

	// Our replies' IVs are random, so only what comes before one can be compared.
	if ours := seal.AppendReply(nil, key, parsed.IV.Request(), v["reply"]); !bytes.HasPrefix(ours, v["sealed_reply"][:9]) {
		t.Errorf("a sealed reply begins %.9x", ours)
	}

	exchange := seal.Exchange{MessageID: 0x1234, TokenSize: 2, Token: [8]byte{0xaa, 0xbb}}
	same("post", seal.AppendPost(nil, exchange, v["sealed_request"]), append(v["post_header"], v["sealed_request"]...), nil)
	same("ack", seal.AppendAck(nil, exchange, v["sealed_reply"]), append(v["ack_header"], v["sealed_reply"]...), nil)
}

func TestTheProtocolDocumentStatesTheConstants(t *testing.T) {
	stated := []any{160, 600, 16384, 1232, 1100, 8, 8192, 500, 50 * time.Second, 45 * time.Second, 10 * time.Second, time.Second}
	actual := []any{
		seal.ResendSize, handshake.HelloSize, directory.MaxSize,
		seal.MaxDatagram, checkin.MaxBody, checkin.MaxReports, checkin.MaxPoints, plan.DriftPPM,
		plan.QuietAfter, plan.RestoreWindow, plan.RequestLife, plan.ReleaseDwell,
	}
	if !reflect.DeepEqual(stated, actual) {
		t.Errorf("docs/protocol.md says %v, and the code %v: change the document, the example and this test", stated, actual)
	}
}
