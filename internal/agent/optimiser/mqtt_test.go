package optimiser

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	secret = "0123456789abcdef"
	topic  = "prearm/garage/schedule"
)

// A broker is Mosquitto on loopback, open to anyone, as in many homes.
type broker struct {
	t    *testing.T
	port string
	stop func()
}

func newBroker(t *testing.T) *broker {
	for _, program := range []string{"/usr/sbin/mosquitto", "mosquitto_rr"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("this test needs a broker: apt-get install mosquitto mosquitto-clients")
		}
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	_, port, _ := net.SplitHostPort(free.Addr().String())
	must(t, free.Close())
	return &broker{t: t, port: port}
}

func (b *broker) start() {
	file := filepath.Join(b.t.TempDir(), "broker.conf")
	must(b.t, os.WriteFile(file, []byte("listener "+b.port+" 127.0.0.1\nallow_anonymous true\n"), 0o644))
	cmd := exec.Command("/usr/sbin/mosquitto", "-c", file)
	must(b.t, cmd.Start())
	b.stop = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	b.t.Cleanup(b.stop)
}

// await runs one of Mosquitto's clients until it succeeds, and prints something that has the wanted text.
func (b *broker) await(want, client string, args ...string) {
	b.t.Helper()
	var out []byte
	var err error
	for range 300 {
		if out, err = exec.Command(client, append([]string{"-h", "127.0.0.1", "-p", b.port}, args...)...).CombinedOutput(); err == nil && strings.Contains(string(out), want) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	b.t.Fatalf("%s %q gave %s (%v), want %q", client, args, out, err, want)
}

func (b *broker) awaitStatus(want string) {
	b.t.Helper()
	b.await(want, "mosquitto_sub", "-t", "prearm/garage/status", "-C", "1", "-W", "30")
}

func (b *broker) send(payload, want string) {
	b.t.Helper()
	b.await(want, "mosquitto_rr", "-t", topic, "-e", "prearm/garage/result", "-W", "30", "-m", payload)
}

func (b *broker) link(c MQTTConfig, s *shelf) (l *Link, stop func()) {
	c.URL = "mqtt://127.0.0.1:" + b.port
	l = &Link{Config: &c, Name: "garage"}
	ctx, cancel := context.WithCancel(b.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		l.Run(ctx, func(m Message) error { return s.Take(m, noon) }, func() (any, error) {
			wish, _ := s.Schedule(noon).At(noon)
			return fmt.Sprint("wish ", wish), nil
		})
	})
	b.t.Cleanup(running.Wait)
	return l, func() { cancel(); running.Wait() }
}

func signed(key, topic, text string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(topic + "\n" + text))
	return fmt.Sprintf("%x\n%s", mac.Sum(nil), text)
}

func TestOnlyTheOwnersNewestMessageIsTakenFromABroker(t *testing.T) {
	t.Parallel()
	b, s := newBroker(t), new(shelf).restart()
	b.start()
	old := signed(secret, topic, oneStep(noon.Add(-time.Minute), time.Hour, 1))
	b.await("", "mosquitto_pub", "-t", topic, "-r", "-q", "1", "-m", old)
	_, stop := b.link(MQTTConfig{Secret: secret}, s)
	b.awaitStatus("wish 1")

	b.send(signed(secret, topic, oneStep(noon, time.Hour, 2)), `"accepted":true`)
	other := oneStep(noon, time.Hour, 3)
	for payload, want := range map[string]string{
		other:                               "not signed",
		signed("another key", topic, other): "signature is wrong",
		signed(secret, "prearm/shed/schedule", other): "signature is wrong",
		signed(secret, topic, `{"cancel": true}`):     "has no issued",
		old: "stale",
	} {
		b.send(payload, want)
		s.want(t, noon, 2)
	}
	stop()
	b.awaitStatus("offline")

	l, _ := b.link(MQTTConfig{Secret: secret}, s.restart())
	b.awaitStatus("wish 2")
	if down, refused := l.Faults(); down != nil || refused != nil {
		t.Errorf("the broker's old copy left %v and %v", down, refused)
	}
}

func TestALinkOutlivesItsBroker(t *testing.T) {
	t.Parallel()
	b, s := newBroker(t), new(shelf).restart()
	b.start()
	b.await("", "mosquitto_pub", "-t", "up", "-n")
	b.link(MQTTConfig{TrustBroker: true, Username: "agent", Password: "x"}, s)
	for draw := 1; draw <= 2; draw++ {
		b.awaitStatus(fmt.Sprint("wish ", draw-1))
		b.send(oneStep(noon, time.Hour, draw), `"accepted":true`)
		b.stop()
		b.start()
	}
	s.want(t, noon, 2)
}
