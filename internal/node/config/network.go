package config

import (
	"fmt"

	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// ReadGenesis reads and validates the genesis file at path. The returned network includes the
// amendments at amendmentPaths, each verified in turn.
func ReadGenesis(path string, amendmentPaths ...string) (*protocol.Genesis, *protocol.Network, error) {
	var genesis protocol.Genesis
	if err := readJSONFile("a genesis", path, protocol.MaxGenesisBytes, &genesis); err != nil {
		return nil, nil, err
	}
	network, err := genesis.NewNetwork()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, amendmentPath := range amendmentPaths {
		amendment, err := ReadAmendment(amendmentPath)
		if err != nil {
			return nil, nil, err
		}
		if network, err = network.Amend(amendment); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", amendmentPath, err)
		}
	}
	return &genesis, network, nil
}

// ReadAmendment reads the amendment file at path without verifying it.
func ReadAmendment(path string) (*protocol.Amendment, error) {
	amendment := &protocol.Amendment{}
	return amendment, readJSONFile("an amendment", path, maxNodeFileBytes, amendment)
}

// ReadDescriptors reads and verifies the descriptor files at paths.
func ReadDescriptors(paths ...string) ([]protocol.Descriptor, error) {
	descriptors := make([]protocol.Descriptor, len(paths))
	for i, path := range paths {
		if err := readJSONFile("a descriptor", path, maxNodeFileBytes, &descriptors[i]); err != nil {
			return nil, err
		}
		if err := descriptors[i].Verify(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return descriptors, nil
}

// ReadNetwork reads and validates the network file at path.
func ReadNetwork(path string) (*protocol.Network, error) {
	var file protocol.NetworkFile
	if err := readJSONFile("a network", path, protocol.MaxGenesisBytes, &file); err != nil {
		return nil, err
	}
	network, err := protocol.NewNetwork(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// readJSONFile names the expected kind of file in its error, because the kinds are easy to confuse.
func readJSONFile(kind, path string, maxBytes int64, target any) error {
	if err := jsonfile.Read(path, maxBytes, target); err != nil {
		return fmt.Errorf("expected %s file: %w", kind, err)
	}
	return nil
}
