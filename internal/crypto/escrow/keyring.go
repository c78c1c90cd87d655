package escrow

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/protocol"
)

// shareGroupEnvelopes is the number of envelopes that share the expansion of a master key.
const shareGroupEnvelopes = 64

// Keyring is one matcher's master keys of one epoch. It is immutable.
type Keyring struct {
	epoch   uint32
	matcher int
	// The lists have one entry per held set.
	masterKeys   []Key
	coefficients []multiplier
}

// NewKeyring retains masterKeys, which are in the order of ListHeldSetIndexes.
func NewKeyring(network *protocol.Network, epoch uint32, matcher int, masterKeys []Key) *Keyring {
	keyring := &Keyring{epoch: epoch, matcher: matcher, masterKeys: masterKeys}
	for _, setIndex := range ListHeldSetIndexes(network, matcher) {
		keyring.coefficients = append(keyring.coefficients, newMultiplier(evaluateBasis(ListSets(network)[setIndex], 0, getPoint(matcher))))
	}
	return keyring
}

// ComputeShares writes the share of envelopes[i] to shares[i*KeyBytes:], in constant time.
// It skips the envelopes of other epochs, so a mixed list takes one call per epoch.
func (k *Keyring) ComputeShares(network *protocol.Network, envelopes []protocol.Envelope, shares Vector) {
	indexes := make([]int, 0, len(envelopes))
	for i := range envelopes {
		if envelopes[i].Epoch == k.epoch {
			indexes = append(indexes, i)
		}
	}
	for group := range slices.Chunk(indexes, shareGroupEnvelopes) {
		var digests [shareGroupEnvelopes]protocol.Hash
		network.DigestEach(protocol.DomainEscrowSubkey, digests[:len(group)], func(buffer []byte, i int) []byte {
			return appendSubkeyInput(buffer, k.epoch, envelopes[group[i]].Trader, &envelopes[group[i]].Key)
		})
		var subkeyInputs, keyInputs, sums [shareGroupEnvelopes]batchaes.Block
		for i, index := range group {
			keyInput := envelopes[index].GetKeyInput()
			subkeyInputs[i], keyInputs[i] = batchaes.Block(digests[i][:]), batchaes.Block(keyInput[:])
		}
		k.addTerms(sums[:len(group)], subkeyInputs[:], keyInputs[:])
		for i, index := range group {
			*(*Key)(shares[index*KeyBytes:]) = sums[i]
		}
	}
}

// addTerms adds the weighted term of each held set to each of sums.
func (k *Keyring) addTerms(sums, subkeyInputs, keyInputs []batchaes.Block) {
	terms := make([]Key, len(sums), shareGroupEnvelopes)
	for held := range k.masterKeys {
		batchaes.EncryptBlocks(terms, &k.masterKeys[held], subkeyInputs)
		batchaes.EncryptEach(terms, terms, keyInputs)
		k.coefficients[held].addProduct(viewBytes(sums), viewBytes(terms))
	}
}
