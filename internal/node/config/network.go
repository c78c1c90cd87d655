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
	network, err = ApplyAmendmentFiles(network, amendmentPaths)
	return &genesis, network, err
}

// ApplyAmendmentFiles returns network after the amendments at amendmentPaths. It skips one that IsScheduled.
func ApplyAmendmentFiles(network *protocol.Network, amendmentPaths []string) (*protocol.Network, error) {
	for _, amendmentPath := range amendmentPaths {
		amendment, err := ReadAmendment(amendmentPath)
		if err != nil {
			return nil, err
		}
		if amendment.IsScheduled() {
			continue
		}
		if network, err = amendment.apply(network); err != nil {
			return nil, fmt.Errorf("%s: %w", amendmentPath, err)
		}
	}
	return network, nil
}

// AmendmentFile is the content of an amendment file. Exactly one field is set.
type AmendmentFile struct {
	Node *protocol.Amendment
	Live *protocol.LiveAmendment
}

// ReadAmendment reads the amendment file at path without verifying it.
func ReadAmendment(path string) (file AmendmentFile, err error) {
	var fields map[string]any
	if err := readJSONFile("an amendment", path, maxNodeFileBytes, &fields); err != nil {
		return file, err
	}
	if _, isLive := fields["change"]; isLive {
		file.Live = &protocol.LiveAmendment{}
		return file, readJSONFile("an amendment", path, maxNodeFileBytes, file.Live)
	}
	file.Node = &protocol.Amendment{}
	return file, readJSONFile("an amendment", path, maxNodeFileBytes, file.Node)
}

// IsScheduled reports whether f is a live amendment without confirmations. It may yet be voided, so it changes nothing.
func (f AmendmentFile) IsScheduled() bool { return f.Live != nil && len(f.Live.Confirmations) == 0 }

func (f AmendmentFile) apply(network *protocol.Network) (*protocol.Network, error) {
	if f.Live != nil {
		return network, network.Adopt(f.Live)
	}
	return network.Amend(f.Node)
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
