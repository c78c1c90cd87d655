package main

import (
	"cmp"

	"kiwara.example/kiwara/client"
)

// bridgeFlags serve the commands that accept orders beside a trader's key.
type bridgeFlags struct {
	Network string          `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file that the operators publish."`
	Trader  client.TraderID `required:"" env:"KIWARA_TRADER" placeholder:"ID" help:"Your trader ID."`
	Key     string          `required:"" env:"KIWARA_KEY" placeholder:"FILE" help:"Your private key file. A trade-only key is sufficient for orders."`
	tlsFlags
}

func (f *bridgeFlags) readCredentials() (*client.Network, client.Trader, error) {
	network, networkErr := client.ReadNetwork(f.Network)
	key, keyErr := client.ReadKey(f.Key)
	return network, client.Trader{ID: f.Trader, Key: key}, cmp.Or(networkErr, keyErr)
}

type tlsFlags struct {
	TLSCertificate string `and:"tls" placeholder:"FILE" help:"A PEM certificate chain."`
	TLSKey         string `and:"tls" placeholder:"FILE" help:"The certificate's PEM private key."`
}

// readerFlags serve the commands that read public data, and optionally a trader's fills. They take no trader from the
// environment, which would add a drop copy to a service that is meant to be public.
type readerFlags struct {
	Network string           `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file that the operators publish."`
	Trader  *client.TraderID `and:"trader" placeholder:"ID" help:"Provide this trader's drop copy."`
	Key     string           `and:"trader" placeholder:"FILE" help:"That trader's private key file. A read-only key is sufficient."`
}

// readCredentials returns no trader without --trader.
func (f *readerFlags) readCredentials() (*client.Network, *client.Trader, error) {
	network, err := client.ReadNetwork(f.Network)
	if err != nil || f.Trader == nil {
		return network, nil, err
	}
	key, err := client.ReadKey(f.Key)
	return network, &client.Trader{ID: *f.Trader, Key: key}, err
}
