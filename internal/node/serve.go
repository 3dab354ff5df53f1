package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/shard"
	"prearm/internal/node/apiserver"
	"prearm/internal/node/console"
	"prearm/internal/node/nodedir"
	"prearm/internal/node/settler"
)

const (
	// maxHeader bounds what a request can make a node hold before anything about it is checked.
	maxHeader = 8 << 10

	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// drainTimeout is how long a stopping node waits for handlers, whose contexts have ended.
	drainTimeout = time.Second
)

func (n *Node) serveAPI(listener net.Listener) error {
	secured, err := n.cfg.Identity.Credentials.APIConfig()
	if err != nil {
		return err
	}
	if err := useOwnCertificate(secured, n.cfg.OwnCertificate, n.log); err != nil {
		return err
	}
	server := &http.Server{
		Handler:           n.routes(),
		TLSConfig:         secured,
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeader,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return fmt.Errorf("reading the limit on open files: %w", err)
	}
	// Go has raised the soft limit to one under the hard one.
	if err := n.door.Guard(server, min(openFiles.Cur, openFiles.Max-1)+1); err != nil {
		return err
	}
	n.tasks.Go(func() {
		if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
			n.fail(err)
		}
	})
	n.onClose(func() {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	})
	return nil
}

// earningsFiles returns the node's, and offers them to its peers.
func (n *Node) earningsFiles() *settler.EarningsFiles {
	files := settler.NewEarningsFiles(n.folder.Disk, n.folder.Path(nodedir.EarningsDir), func(id shard.ID) (others []rpc.Callee) {
		for _, seat := range n.topology().Seats(topology.GroupID(id)) {
			if seat != n.self.ID && n.mesh.Reachable(seat) {
				others = append(others, n.mesh.Peer(seat))
			}
		}
		return others
	})
	mesh.Handle(n.mesh, settler.EarningsMethod, files.Serve)
	return files
}

func (n *Node) leads(id shard.ID) bool {
	leader, _ := n.host.Leader(topology.GroupID(id))
	return leader == n.self.ID
}

func (n *Node) routes() http.Handler {
	server := apiserver.New(apiserver.Config{
		Self: n.self.ID, Shards: n.shardServer, Fleet: n.fleetServer, Admin: n, Earnings: n.earningsFiles(),
		FleetConfig: n.knownConfig, NewerMayBeInForce: n.newerMayBeInForce,
		HomePlan: n.homePlan, Clocks: n.mesh.Clocks, HearMeter: n.mesh.HearMeter, Survey: n.survey, Congested: n.congested, Gateway: n.gateway.Stats, Reminders: n.gateway.Reminders, ForgottenSerial: n.gateway.ForgottenSerial, Log: n.log,
		Moved: n.movedSites, SlowNodes: n.host.NamedSlow, Leaders: n.host, Authorized: n.door.Seat, CaughtUp: n.standing, ClientSecret: os.Getenv("PREARM_OIDC_CLIENT_SECRET"),
	})
	server.HandleRelayed()
	n.tasks.Go(func() { server.Record(n.ctx) })
	n.tasks.Go(func() { server.SettleUnasked(n.ctx) })
	n.tasks.Go(func() { server.DenyDips(n.ctx) })
	n.tasks.Go(func() { server.RegainEarnings(n.ctx, n.leads) })
	server.Metrics().MustRegister(n.metrics()...)
	server.Handle("/c", n.gateway)
	server.Handle("/", console.Handler(server.Origins))
	return server
}
