package main

import (
	"context"
	"log/slog"

	"kiwara.example/kiwara/internal/frontend/fix"
)

type fixSessionFlags struct {
	SenderCompID string `default:"KIWARA" help:"The bridge's CompID."`
	TargetCompID string `default:"BROKER" help:"The initiator's CompID."`
	Password     string `required:"" env:"KIWARA_FIX_PASSWORD" placeholder:"TEXT" help:"The Password (554) of each logon."`
}

type fixCommand struct {
	bridgeFlags
	Directory string `required:"" placeholder:"DIRECTORY" help:"Where the session and its orders are stored."`
	Listen    string `default:"127.0.0.1:9878" help:"The acceptor's address. Beyond loopback it requires TLS."`
	fixSessionFlags

	CancelOnDisconnect bool `help:"Cancel the session's orders when its connection ends."`
}

func (c *fixCommand) Run(ctx context.Context) error {
	surviveClosedLog()
	defer startLogQueue().Close()
	network, trader, err := c.readCredentials()
	if err != nil {
		return err
	}
	return fix.Run(ctx, fix.Options{
		Network: network, Trader: trader, Directory: c.Directory, ListenAddress: c.Listen,
		SenderCompID: c.SenderCompID, TargetCompID: c.TargetCompID, Password: c.Password,
		TLSCertificatePath: c.TLSCertificate, TLSKeyPath: c.TLSKey, CancelOnDisconnect: c.CancelOnDisconnect, Logger: slog.Default(),
	})
}
