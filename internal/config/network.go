package config

import (
	"fmt"

	"kiwara.example/kiwara/internal/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// ReadGenesis reads and validates the genesis file at path.
func ReadGenesis(path string) (*protocol.Genesis, *protocol.Network, error) {
	var genesis protocol.Genesis
	if err := jsonfile.Read(path, protocol.MaxGenesisBytes, &genesis); err != nil {
		return nil, nil, err
	}
	network, err := genesis.NewNetwork()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return &genesis, network, nil
}

// ReadNetwork reads and validates the network file at path.
func ReadNetwork(path string) (*protocol.Network, error) {
	var file protocol.NetworkFile
	if err := jsonfile.Read(path, protocol.MaxGenesisBytes, &file); err != nil {
		return nil, err
	}
	network, err := protocol.NewNetwork(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}
