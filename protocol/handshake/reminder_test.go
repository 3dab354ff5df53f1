package handshake_test

import (
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
)

func TestOnlyAReplyThatSaysSoIsAReminder(t *testing.T) {
	c := newCluster(5)
	client := newClient(c, handshake.Kept{Directory: c.Directory, Key: c.Key(home)})
	client.Open(&checkin.Request{Number: 1})
	request := client.Send(nil, 0)
	first, again := asking(c, checkin.Reply{Number: 1})(request), asking(c, checkin.Reply{Number: 1, Reminder: true})(request)

	var reply checkin.Reply
	if result := client.Receive(again, 0, &reply); !result.Replied || result.Reminded {
		t.Errorf("in place of a lost reply, a reminder gave %+v", result)
	}
	client.Open(&checkin.Request{Number: 2, AckOnly: true})
	acknowledgement := client.Send(nil, 0)
	if result := client.Receive(first, 0, &reply); result.Replied || result.Reminded {
		t.Errorf("a copy of the last reply gave %+v", result)
	}
	if result := client.Receive(again, 0, &reply); result.Replied || !result.Reminded {
		t.Errorf("a reminder gave %+v", result)
	}
	client.Receive(asking(c, checkin.Reply{Number: 2})(acknowledgement), 0, &reply)
	if result := client.Receive(again, 0, &reply); result.Replied || result.Reminded {
		t.Errorf("an old reminder gave %+v", result)
	}
}
