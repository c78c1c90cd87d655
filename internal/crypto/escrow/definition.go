package escrow

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Definition fixes the master keys of an epoch. It is f + 1 certified dealings of one setup, in
// increasing order of dealer, so every set has a dealer among its holders.
type Definition []Dealing

// GetMaxDefinitionBytes bounds the encoded length of a Definition that verifies.
func GetMaxDefinitionBytes(network *protocol.Network) int {
	const overheadBytes = 16 + MaxMatchers*(1+64)
	if len(network.Matchers) > MaxMatchers {
		return 0
	}
	return (network.MaxFaulty() + 1) * (overheadBytes + len(ListSets(network))*codec.HashBytes)
}

// Append appends the canonical bytes of d.
func (d Definition) Append(buffer []byte) []byte {
	for i := range d {
		buffer = d[i].Append(buffer)
	}
	return buffer
}

// ReadDefinition reads what Definition.Append wrote. It verifies no signature.
func ReadDefinition(network *protocol.Network, decoder *codec.Decoder) Definition {
	d := make(Definition, network.MaxFaulty()+1)
	for i := range d {
		d[i] = ReadDealing(network, decoder)
		if i > 0 && (d[i].Epoch != d[0].Epoch || d[i].SetupBatch != d[0].SetupBatch || d[i].Dealer <= d[i-1].Dealer) {
			decoder.Failf("dealing %d is not of the same setup and a higher dealer than its predecessor", i)
		}
	}
	return d
}

// Verify checks the certificate of each dealing.
func (d Definition) Verify(network *protocol.Network) error {
	for i := range d {
		if err := d[i].VerifyCertificate(network); err != nil {
			return fmt.Errorf("dealing of matcher %d: %w", d[i].Dealer, err)
		}
	}
	return nil
}

// selectKeys returns, for each set, the key of the lowest dealer that holds it.
func (d Definition) selectKeys(network *protocol.Network) []KeyReference {
	sets := ListSets(network)
	selected := make([]KeyReference, len(sets))
	for _, dealing := range slices.Backward(d) {
		for _, reference := range dealing.ListKeys(network) {
			selected[slices.Index(sets, reference.Set)] = reference
		}
	}
	return selected
}
