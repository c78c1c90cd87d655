package main

import (
	"cmp"
	"context"
	"log/slog"

	"kiwara.example/kiwara/internal/frontend/fixfeed"
	"kiwara.example/kiwara/internal/frontend/listener"
)

type fixFeedCommand struct {
	readerFlags
	tlsFlags
	Listen string `default:"127.0.0.1:9879" help:"The acceptor's address. Beyond loopback it requires TLS."`
	fixSessionFlags
}

func (c *fixFeedCommand) Run(ctx context.Context) error {
	surviveClosedLog()
	defer startLogQueue().Close()
	network, trader, err := c.readCredentials()
	endpoint, endpointErr := listener.NewEndpoint(c.Listen, c.Password, c.TLSCertificate, c.TLSKey)
	if err := cmp.Or(err, endpointErr); err != nil {
		return err
	}
	return fixfeed.Run(ctx, fixfeed.Options{
		Network: network, Trader: trader, Endpoint: endpoint, SenderCompID: c.SenderCompID, TargetCompID: c.TargetCompID, Password: c.Password, Logger: slog.Default(),
	})
}
