package main

import (
	"context"
	"log/slog"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/fix"
)

type fixCommand struct {
	Network        string          `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file that the operators publish."`
	Trader         client.TraderID `required:"" env:"KIWARA_TRADER" placeholder:"ID" help:"Your trader ID."`
	Key            string          `required:"" env:"KIWARA_KEY" placeholder:"FILE" help:"Your private key file. A trade-only key is sufficient."`
	Directory      string          `required:"" placeholder:"DIRECTORY" help:"Where the session and its orders are stored."`
	Listen         string          `default:"127.0.0.1:9878" help:"The acceptor's address. Beyond loopback it requires --password and TLS."`
	SenderCompID   string          `default:"KIWARA" help:"The bridge's CompID."`
	TargetCompID   string          `default:"BROKER" help:"The initiator's CompID."`
	Password       string          `env:"KIWARA_FIX_PASSWORD" placeholder:"TEXT" help:"Require this Password (554) at logon."`
	TLSCertificate string          `and:"tls" placeholder:"FILE" help:"A PEM certificate chain."`
	TLSKey         string          `and:"tls" placeholder:"FILE" help:"The certificate's PEM private key."`

	CancelOnDisconnect bool `help:"Cancel the session's orders when its connection ends."`
}

func (c *fixCommand) Run(ctx context.Context) error {
	network, err := client.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	key, err := client.ReadKey(c.Key)
	if err != nil {
		return err
	}
	return fix.Run(ctx, fix.Options{
		Network: network, Trader: client.Trader{ID: c.Trader, Key: key}, Directory: c.Directory, ListenAddress: c.Listen,
		SenderCompID: c.SenderCompID, TargetCompID: c.TargetCompID, Password: c.Password,
		TLSCertificatePath: c.TLSCertificate, TLSKeyPath: c.TLSKey, CancelOnDisconnect: c.CancelOnDisconnect, Logger: slog.Default(),
	})
}
