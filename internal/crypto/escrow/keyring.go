package escrow

import "kiwara.example/kiwara/internal/protocol"

// Keyring is one matcher's master keys of one epoch. It is immutable.
type Keyring struct {
	epoch   uint32
	matcher int
	// masterKeys and coefficients have one entry per held set.
	masterKeys   []Key
	coefficients []byte
}

// NewKeyring retains masterKeys, which are in the order of ListHeldSetIndexes.
func NewKeyring(network *protocol.Network, epoch uint32, matcher int, masterKeys []Key) *Keyring {
	keyring := &Keyring{epoch: epoch, matcher: matcher, masterKeys: masterKeys}
	for _, setIndex := range ListHeldSetIndexes(network, matcher) {
		keyring.coefficients = append(keyring.coefficients, evaluateBasis(ListSets(network)[setIndex], 0, getPoint(matcher)))
	}
	return keyring
}

// ComputeShares writes the share of envelopes[i] to shares[i*KeyBytes:], in constant time.
// It skips the envelopes of other epochs, so a mixed list takes one call per epoch.
func (k *Keyring) ComputeShares(network *protocol.Network, envelopes []protocol.Envelope, shares Vector) {
	for i := range envelopes {
		envelope := &envelopes[i]
		if envelope.Epoch != k.epoch {
			continue
		}
		var share Key
		for held, subkey := range DeriveSubkeys(network, k.epoch, k.masterKeys, envelope.Trader, envelope.Key) {
			term := computePRF(&subkey, &envelope.Commitment)
			addProduct(share[:], term[:], k.coefficients[held])
		}
		copy(shares[i*KeyBytes:], share[:])
	}
}
