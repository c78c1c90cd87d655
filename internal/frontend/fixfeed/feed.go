// Package fixfeed is a FIX 4.4 acceptor that only reads: market data, and a drop copy of one trader's fills. docs/fix.md specifies it.
//
// It stores nothing. Each connection is a new session, whose subscriptions end with it. The exchange's history replaces a
// journal: an initiator resumes its drop copy by naming the last fill that it has.
package fixfeed

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/frontend/listener"
	"kiwara.example/kiwara/internal/frontend/trading"
)

const connectTimeout = 30 * time.Second

// Options configures the feed of one FIX session.
type Options struct {
	Network *client.Network
	// Trader is nil for a feed of market data alone.
	Trader   *client.Trader
	Endpoint *listener.Endpoint
	// SenderCompID names the feed, and TargetCompID the initiator.
	SenderCompID, TargetCompID string
	// Password must be in the Password (554) field of each logon.
	Password string
	Logger   *slog.Logger
}

// Run serves until ctx ends, which is not an error, or until the client stops.
func Run(ctx context.Context, options Options) error {
	config, trader := client.Config{Network: options.Network}, client.TraderID(0)
	if options.Trader != nil {
		config.Traders, trader = []client.Trader{*options.Trader}, options.Trader.ID
	}
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	sdk, err := client.Dial(connecting, config)
	if err != nil {
		return err
	}
	defer sdk.Close()
	socket, err := options.Endpoint.Listen()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-sdk.Done()
		stop()
	}()
	options.Logger.Info("accepting FIX connections", "address", socket.Addr().String())
	served := newApplication(trading.NewService(sdk, trader), options.Trader != nil)
	fixsession.Serve(ctx, socket, fixsession.Config{
		SenderCompID: options.SenderCompID, TargetCompID: options.TargetCompID, Password: options.Password, Logger: options.Logger,
		Application: served, RequestTypes: slices.Collect(maps.Keys(requestKinds)), ReportQueued: served.reportQueued,
	})
	return sdk.Err()
}
