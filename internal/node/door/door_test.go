package door

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestIdleConnectionsLeaveHalfOfTheDescriptors(t *testing.T) {
	for limit, want := range map[uint64]uint64{MinOpenFiles: 512, 4096: 2048, 1 << 20: Hall + Seats} {
		var d Door
		server := &http.Server{TLSConfig: new(tls.Config)}
		if err := d.Guard(server, limit); err != nil {
			t.Fatal(err)
		}
		const opened = 2 * (Hall + Seats)
		for i := range opened {
			raw, _ := net.Pipe()
			conn := tls.Server(raw, server.TLSConfig)
			server.ConnState(conn, http.StateNew)
			if i%2 == 0 {
				request := httptest.NewRequestWithContext(server.ConnContext(t.Context(), conn), http.MethodGet, "/", nil)
				d.Seat(request, "token", func() bool { return false })
			}
		}
		if kept := opened - d.Closed(); kept != want {
			t.Errorf("with %d open files allowed, %d connections are kept, want %d", limit, kept, want)
		}
	}
}

func TestTooLowALimitOnOpenFilesIsNamed(t *testing.T) {
	if err := new(Door).Guard(new(http.Server), 256); !strings.Contains(fmt.Sprint(err), "open files is 256") {
		t.Errorf("got %v", err)
	}
}
