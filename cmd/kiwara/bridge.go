package main

import (
	"cmp"

	"kiwara.example/kiwara/client"
)

// bridgeFlags serve the commands that accept orders beside a trader's key.
type bridgeFlags struct {
	Network        string          `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file that the operators publish."`
	Trader         client.TraderID `required:"" env:"KIWARA_TRADER" placeholder:"ID" help:"Your trader ID."`
	Key            string          `required:"" env:"KIWARA_KEY" placeholder:"FILE" help:"Your private key file. A trade-only key is sufficient for orders."`
	TLSCertificate string          `and:"tls" placeholder:"FILE" help:"A PEM certificate chain."`
	TLSKey         string          `and:"tls" placeholder:"FILE" help:"The certificate's PEM private key."`
}

func (f *bridgeFlags) readCredentials() (*client.Network, client.Trader, error) {
	network, networkErr := client.ReadNetwork(f.Network)
	key, keyErr := client.ReadKey(f.Key)
	return network, client.Trader{ID: f.Trader, Key: key}, cmp.Or(networkErr, keyErr)
}
