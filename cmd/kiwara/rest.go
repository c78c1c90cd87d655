package main

import (
	"context"
	"log/slog"

	"kiwara.example/kiwara/internal/frontend/listener"
	"kiwara.example/kiwara/internal/frontend/rest"
)

type restCommand struct {
	bridgeFlags
	Listen string `default:"127.0.0.1:8780" help:"The server's address. Beyond loopback it requires TLS."`
	Token  string `required:"" env:"KIWARA_REST_TOKEN" placeholder:"TEXT" help:"The bearer token of each request, at least 16 bytes."`
}

func (c *restCommand) Run(ctx context.Context) error {
	surviveClosedLog()
	defer startLogQueue().Close()
	network, trader, err := c.readCredentials()
	if err != nil {
		return err
	}
	endpoint, err := listener.NewEndpoint(c.Listen, c.Token, c.TLSCertificate, c.TLSKey)
	if err != nil {
		return err
	}
	seenCuts := rest.NewSeenCutStore(c.Network, network, trader.ID, c.Listen, slog.Default())
	return rest.Run(ctx, rest.Options{Network: network, Trader: trader, Endpoint: endpoint, SeenCuts: seenCuts, Token: c.Token, Logger: slog.Default()})
}
