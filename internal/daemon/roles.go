package daemon

import (
	"crypto/tls"
	"fmt"
	"net/http"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/server"
	"kiwara.example/kiwara/internal/ledger"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/eventloop"
	"kiwara.example/kiwara/internal/platform/certfile"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
	"kiwara.example/kiwara/web"
)

// alertCounters are exported as 0 from the start. A counter otherwise appears with its first
// increment, which Prometheus does not count as an increase.
var alertCounters = map[node.Role][]string{
	node.RoleMatcher: {"excused_misses"},
	node.RoleLedger:  {"ledger_repaired_batches", "ledger_wrong_results", "ledger_wrong_states"},
	node.RoleGateway: {"late_reveals", "refused_envelopes"},
}

func (d *daemon) createCore() error {
	for _, name := range alertCounters[d.id.Role] {
		d.environment.Metrics().AddCounter(name, 0)
	}
	stores, err := d.openArchiveStores()
	if err != nil {
		return err
	}
	switch d.id.Role {
	case node.RoleMatcher:
		d.createMatcher(stores)
	case node.RoleLedger:
		d.core = ledger.New(d.wrapEnvironment(), ledger.Config{
			Genesis: d.genesis, Network: d.network, Index: d.id.Index, FS: d.fileSystem, Key: d.key,
			Archive: resultarchive.Policy{Stores: stores, RetainedBatches: d.configuration.Archive.RetainedBatches},
		})
	case node.RoleGateway:
		return d.createGateway()
	}
	return nil
}

func (d *daemon) createMatcher(stores []objectstore.Store) {
	config := matcher.Config{Genesis: d.genesis, Network: d.network, Index: d.id.Index, Key: d.key, FS: d.fileSystem, TrustVoteLog: d.configuration.TrustVoteLog}
	config.CPUShare, config.IsCopy = d.cpuShare, d.isCopy
	config.Archive = inputarchive.Policy{Stores: stores, SnapshotStride: d.configuration.Archive.SnapshotStride, MaxSpoolBytes: d.configuration.Archive.MaxSpoolMiB << 20}
	config.Archive.MeasureDisk = func() (int64, int64) { return measureDisk(d.configuration.DataDirectory) }
	if !d.canMisbehave() {
		d.core = matcher.New(config, d.environment)
		return
	}
	d.core, d.setBehavior = d.behaviors.NewMatcher(d.environment, config)
}

// wrapEnvironment returns the environment of a gateway or a ledger node, which can flood on a test network.
func (d *daemon) wrapEnvironment() (environment node.Environment) {
	if !d.canMisbehave() {
		return d.environment
	}
	environment, d.setBehavior = d.behaviors.WrapEnvironment(d.environment, d.network, d.id, d.key, func() uint64 { return d.core.Status().Batch })
	return environment
}

func (d *daemon) createGateway() error {
	environment := d.wrapEnvironment()
	loops, dispatchers := d.createGatewayLoops(environment)
	// A gateway reads its traders from the ledger, so it need not keep their list.
	d.genesis.Traders, d.genesis.Allocations = nil, nil
	core := gateway.New(environment, gateway.Config{
		Network: d.network, Administrator: d.genesis.Administrator, Index: d.id.Index, Key: d.key, MaxSessions: getMaxSessions(), Loops: loops,
		AnonymousFramesPerSecond: d.anonymousFramesPerSecond,
	})
	d.core, d.drain = core, core.Drain
	mux := http.NewServeMux()
	api := server.NewHandler(core, dispatchers, d.partition.WaitUntilHealed)
	mux.Handle(kiwarav1.Path, api)
	api.RegisterPublicQueries(mux)
	mux.Handle("/", server.LimitDownloadRate(web.NewHandler()))
	mux.HandleFunc("GET /network.json", func(writer http.ResponseWriter, _ *http.Request) {
		admin.WriteJSON(writer, d.network.BuildFile())
	})
	if err := d.serveClients(mux, api); err != nil {
		return err
	}
	return d.serveBrowsers(mux, api)
}

// createGatewayLoops gives queries and replays a quarter of the cores.
func (d *daemon) createGatewayLoops(environment node.Environment) (loops *gateway.Loops, dispatchers []func(func())) {
	const maxSessionLoops = 8
	coreCount := parallel.CountWorkers()
	addLoop := func(name string, workerCount int) *eventloop.Loop {
		loop := d.loop.NewSecondary(name, environment.Send, workerCount)
		d.services = append(d.services, loop.ServeEvents)
		return loop
	}
	loops = &gateway.Loops{Main: mainLoop{environment, d.loop}, Read: addLoop("read_loop", max(1, coreCount/4))}
	for range min(coreCount, maxSessionLoops) {
		loop := addLoop("session_loop", 1)
		loops.Sessions, dispatchers = append(loops.Sessions, loop), append(dispatchers, loop.Dispatch)
	}
	return loops, dispatchers
}

// mainLoop is the node.Loop of an environment that wraps an event loop.
type mainLoop struct {
	node.Environment
	loop *eventloop.Loop
}

func (l mainLoop) Post(event func()) { l.loop.Post(event) }

// getMaxSessions leaves an eighth of the file descriptors for peers and handshakes.
func getMaxSessions() int {
	return int(min(getFileLimit()/8*7, gateway.DefaultMaxSessions))
}

func (d *daemon) serveClients(handler http.Handler, api *server.Handler) error {
	tlsConfig, err := pinnedtls.NewServerConfig(d.key)
	if err != nil {
		return err
	}
	listener, err := d.openPublishedListener("client_listen", d.configuration.ClientListen, d.member.ClientAddress)
	if err != nil {
		return err
	}
	d.addHTTPService(tls.NewListener(api.WrapListener(listener), server.LimitHandshakeRate(tlsConfig, parallel.CountWorkers())), handler, api.TrackConnection)
	return nil
}

func (d *daemon) serveBrowsers(handler http.Handler, api *server.Handler) error {
	if d.configuration.BrowserListen == "" {
		return nil
	}
	listener, err := d.openPublishedListener("browser_listen", d.configuration.BrowserListen, "")
	if err != nil {
		return err
	}
	listener = api.WrapListener(listener)
	if path := d.configuration.BrowserCertificateFile; path != "" {
		source, err := certfile.Open(path, d.configuration.BrowserKeyFile, d.logger)
		if err != nil {
			return fmt.Errorf("browser_certificate_file: %w", err)
		}
		tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: source.GetCertificate}
		listener = tls.NewListener(listener, server.LimitHandshakeRate(tlsConfig, parallel.CountWorkers()))
	}
	d.addHTTPService(listener, handler, api.TrackConnection)
	return nil
}
