package client_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"

	"prearm/api"
	"prearm/api/client"
)

// An operator's program asks how much reserve is armed.
func Example() {
	// With a real cluster: profile, err := client.LoadProfile("operator/profile.json").
	profile, stop := startStandIn()
	defer stop()

	cluster, err := client.New(profile)
	if err != nil {
		log.Fatal(err)
	}
	capacity, err := cluster.Capacity(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%.0f MW are armed, and %.0f MW are sold\n", capacity.Fleet.Armed.MW(), capacity.Fleet.Sold().MW())
	// Output: 183 MW are armed, and 180 MW are sold
}

// startStandIn starts a server that answers as a node would.
func startStandIn() (profile client.Profile, stop func()) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Capacity{Fleet: api.Reserve{Armed: 183_000_000, Share: 180_000_000}})
	}))
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw})
	return client.Profile{Nodes: []string{node.Listener.Addr().String()}, CA: string(ca)}, node.Close
}
