package optimiser

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"

	"prearm/protocol/field"
)

const (
	leastSecret = 16
	// The status is looked at every statusInterval, and published if it has changed, or is statusLife old.
	statusInterval = time.Second
	statusLife     = time.Minute
	// brokerTimeout is how long the broker may take to answer, and the wait before it is dialled again.
	brokerTimeout = 5 * time.Second
)

// MQTTConfig says where the broker is, and whose messages to take.
type MQTTConfig struct {
	URL      string `yaml:"url"`
	Username string `yaml:"username"`
	Password string `yaml:"password"`
	// CA is a file with the certificates that a broker's must be signed by, in place of the system's.
	CA string `yaml:"ca"`
	// Topic comes before each battery's name; prearm if left out.
	Topic string `yaml:"topic"`
	// Secret is the key that each message must be signed with.
	Secret string `yaml:"secret"`
	// TrustBroker takes messages with no signature, for an optimiser that cannot make one. It is off because most home
	// brokers let anyone publish. Turn it on only if this one lets nobody else write the topic. See journal/shared-battery.md.
	TrustBroker bool `yaml:"trust_broker"`
}

// Check says what is wrong with the settings, if there are any. It does not connect.
func (c *MQTTConfig) Check() error {
	if c == nil {
		return nil
	}
	_, err := c.client()
	return err
}

// client returns the part of a client's settings that says how to reach the broker.
func (c *MQTTConfig) client() (client autopaho.ClientConfig, err error) {
	u, err := url.Parse(c.URL)
	switch {
	case err != nil || u.Hostname() == "" || u.User != nil || u.Scheme != "mqtt" && u.Scheme != "mqtts":
		return client, field.Errorf("mqtt.url", "mqtt.url: give mqtt://host or mqtts://host, with a port if need be, and any login as username and password")
	case strings.ContainsAny(c.Topic, "+#") || strings.HasPrefix(c.Topic, "$"):
		return client, field.Errorf("mqtt.topic", "mqtt.topic %q: give one with no wildcard", c.Topic)
	case c.TrustBroker && c.Secret != "":
		return client, field.Errorf("mqtt.trust_broker", "mqtt has both secret and trust_broker: keep one")
	case c.TrustBroker && c.Password == "":
		return client, field.Errorf("mqtt.trust_broker", "mqtt.trust_broker needs username and password: a broker that asks for no login lets anyone command the battery")
	case !c.TrustBroker && len(c.Secret) < leastSecret:
		return client, field.Errorf("mqtt", "mqtt needs a secret of %d characters or more, by which the optimiser signs its schedules: make one with openssl rand -hex 16", leastSecret)
	case c.CA != "" && u.Scheme != "mqtts":
		return client, field.Errorf("mqtt.ca", "mqtt.ca needs a url that begins with mqtts://")
	}
	u.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"mqtt": "1883", "mqtts": "8883"}[u.Scheme]))
	client = autopaho.ClientConfig{ServerUrls: []*url.URL{u}, ConnectUsername: c.Username, ConnectPassword: []byte(c.Password)}
	if c.CA != "" {
		client.TlsCfg = &tls.Config{RootCAs: x509.NewCertPool()}
		if text, err := os.ReadFile(c.CA); err != nil || !client.TlsCfg.RootCAs.AppendCertsFromPEM(text) {
			return client, field.Errorf("mqtt.ca", "mqtt.ca: %w", cmp.Or(err, fmt.Errorf("%s has no certificate in PEM", c.CA)))
		}
	}
	return client, nil
}

// open returns the message that was published on a topic. The signature covers the topic, so that one battery's
// schedule is not another's. The secret itself never reaches the broker, where anyone might read it.
func (c *MQTTConfig) open(topic string, payload []byte) (Message, error) {
	if !c.TrustBroker {
		first, rest, _ := bytes.Cut(payload, []byte("\n"))
		given, err := hex.DecodeString(string(bytes.TrimSpace(first)))
		if err != nil || len(given) != sha256.Size {
			return Message{}, errors.New("the message is not signed: its first line must be an HMAC-SHA256, in hex, of the topic, a newline and the rest")
		}
		mac := hmac.New(sha256.New, []byte(c.Secret))
		mac.Write(append([]byte(topic+"\n"), rest...))
		if payload = rest; !hmac.Equal(given, mac.Sum(nil)) {
			return Message{}, errors.New("the signature is wrong: with mqtt.secret, sign the topic, a newline, and every byte after the signature's line")
		}
	}
	m, err := Decode(payload)
	if err == nil && m.Issued == "" {
		err = errors.New("the message has no issued: over MQTT give the time at which it was made, since a broker may deliver it again much later")
	}
	return m, err
}

// A Link is one battery's connection to the broker.
type Link struct {
	Config *MQTTConfig
	// Name is the battery's.
	Name string

	down, refused atomic.Pointer[error]
}

// A Result answers a message.
type Result struct {
	Accepted bool   `json:"accepted"`
	Issued   string `json:"issued,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Faults returns why the broker cannot be used, and why the last message was refused. Either may be nil.
func (l *Link) Faults() (down, refused error) {
	return *cmp.Or(l.down.Load(), new(error)), *cmp.Or(l.refused.Load(), new(error))
}

func (l *Link) topic(leaf string) string {
	return strings.TrimSuffix(cmp.Or(l.Config.Topic, "prearm"), "/") + "/" + l.Name + "/" + leaf
}

func (l *Link) noteDown(err error) { l.down.Store(&err) }

// Run keeps the link up until ctx ends. take is given each sound message, and status returns what the optimiser
// is to be told. A broker that is away costs only new schedules.
func (l *Link) Run(ctx context.Context, take func(Message) error, status func() (any, error)) {
	l.noteDown(errors.New("it has not answered yet"))
	client, err := l.Config.client()
	if err != nil {
		l.noteDown(err)
		return
	}
	// When these are full the library's reader waits, and the broker with it.
	connected, messages := make(chan struct{}, 1), make(chan *paho.Publish, 1)
	l.configure(ctx, &client, connected, messages)
	broker, err := autopaho.NewConnection(ctx, client)
	if err != nil {
		l.noteDown(err)
		return
	}
	var last []byte
	var published time.Time
	for ticks := time.Tick(statusInterval); ; {
		select {
		case <-ctx.Done():
			<-broker.Done()
			return
		case <-connected:
			l.noteDown(l.subscribe(ctx, broker))
			last = nil
		case p := <-messages:
			l.answer(ctx, broker, p, take)
		case <-ticks:
		}
		now, err := status()
		if next, _ := json.Marshal(now); err == nil && (!bytes.Equal(next, last) || time.Since(published) > statusLife) {
			last, published = next, time.Now()
			l.publish(ctx, broker, "status", next, true)
		}
	}
}

func (l *Link) configure(ctx context.Context, c *autopaho.ClientConfig, connected chan<- struct{}, messages chan<- *paho.Publish) {
	c.KeepAlive, c.CleanStartOnInitialConnection = 30, true // the broker picks the client's id, so two sites cannot clash
	c.ConnectTimeout, c.ReconnectBackoff = brokerTimeout, autopaho.NewConstantBackoff(brokerTimeout)
	c.WillMessage = &paho.WillMessage{Topic: l.topic("status"), Payload: []byte(`{"source":"offline"}`), Retain: true}
	c.DisconnectPacketBuilder = func() *paho.Disconnect { return &paho.Disconnect{ReasonCode: 4} } // with the will
	c.ConnectPacketBuilder = func(p *paho.Connect, _ *url.URL) (*paho.Connect, error) {
		p.Properties = &paho.ConnectProperties{MaximumPacketSize: new(uint32(2 * MaxBytes)), ReceiveMaximum: new(uint16(4)), RequestProblemInfo: true}
		return p, nil
	}
	c.OnConnectError = l.noteDown
	c.OnConnectionDown = func() bool { l.noteDown(errors.New("the connection was lost")); return true }
	c.OnConnectionUp = func(*autopaho.ConnectionManager, *paho.Connack) {
		select {
		case connected <- struct{}{}:
		default:
		}
	}
	c.OnPublishReceived = append(c.OnPublishReceived, func(r paho.PublishReceived) (bool, error) {
		select {
		case messages <- r.Packet:
		case <-ctx.Done():
		}
		return true, nil
	})
}

func (l *Link) subscribe(ctx context.Context, broker *autopaho.ConnectionManager) error {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	_, err := broker.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: l.topic("schedule"), QoS: 1}}})
	return err
}

func (l *Link) answer(ctx context.Context, broker *autopaho.ConnectionManager, p *paho.Publish, take func(Message) error) {
	if len(p.Payload) == 0 {
		return // somebody has cleared the broker's copy
	}
	m, err := l.Config.open(l.topic("schedule"), p.Payload)
	if err == nil {
		err = take(m)
	}
	result := Result{Accepted: err == nil || errors.Is(err, ErrUnsaved), Issued: m.Issued}
	if err != nil {
		result.Error = err.Error()
	}
	if !p.Retain || !errors.Is(err, ErrStale) { // the broker's old copy is nobody's mistake
		l.refused.Store(&err)
	}
	text, _ := json.Marshal(result) // it is only text
	l.publish(ctx, broker, "result", text, false)
}

// publish does not try again: the next status has all that a lost one had.
func (l *Link) publish(ctx context.Context, broker *autopaho.ConnectionManager, leaf string, payload []byte, retain bool) {
	ctx, cancel := context.WithTimeout(ctx, brokerTimeout)
	defer cancel()
	_, _ = broker.Publish(ctx, &paho.Publish{Topic: l.topic(leaf), Payload: payload, Retain: retain})
}
