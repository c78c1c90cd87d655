package escrow

import (
	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// shareGroupEnvelopes is the number of envelopes that share the expansion of a master key.
	shareGroupEnvelopes = 64
	// minRunEnvelopes consecutive envelopes of one key repay the separate derivation of its subkeys.
	minRunEnvelopes = 8
)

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

// ComputeShares writes the share of envelopes[i] to shares[i*KeyBytes:], in a time that depends on no secret.
// It skips the envelopes of other epochs, so a mixed list takes one call per epoch.
func (k *Keyring) ComputeShares(network *protocol.Network, envelopes []protocol.Envelope, shares Vector) {
	indexes := make([]int, 0, shareGroupEnvelopes)
	for start := 0; start < len(envelopes); {
		end := start + countRun(envelopes[start:])
		switch {
		case envelopes[start].Epoch != k.epoch:
		case end-start >= minRunEnvelopes:
			k.computeRunShares(network, envelopes[start:end], viewBlocks(shares)[start:end])
		default:
			for index := start; index < end; index++ {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > shareGroupEnvelopes-minRunEnvelopes || end == len(envelopes) {
			k.computeGroupShares(network, envelopes, indexes, viewBlocks(shares))
			indexes = indexes[:0]
		}
		start = end
	}
}

// countRun returns the number of leading envelopes that have the subkeys of the first.
func countRun(envelopes []protocol.Envelope) int {
	first, count := &envelopes[0], 1
	for count < len(envelopes) && envelopes[count].Trader == first.Trader && envelopes[count].Epoch == first.Epoch && envelopes[count].Key == first.Key {
		count++
	}
	return count
}

func getKeyInputBlock(envelope *protocol.Envelope) batchaes.Block {
	keyInput := envelope.GetKeyInput()
	return batchaes.Block(keyInput[:])
}

// computeRunShares derives the subkeys of envelopes once, and expands each once per group.
func (k *Keyring) computeRunShares(network *protocol.Network, envelopes []protocol.Envelope, shares []Key) {
	subkeys := DeriveSubkeys(network, k.epoch, k.masterKeys, envelopes[0].Trader, envelopes[0].Key)
	clear(shares)
	for start := 0; start < len(envelopes); start += shareGroupEnvelopes {
		var keyInputs, terms [shareGroupEnvelopes]batchaes.Block
		sums := shares[start:min(start+shareGroupEnvelopes, len(shares))]
		for i := range sums {
			keyInputs[i] = getKeyInputBlock(&envelopes[start+i])
		}
		for held := range subkeys {
			batchaes.EncryptBlocks(terms[:len(sums)], &subkeys[held], keyInputs[:])
			k.coefficients[held].addProduct(viewBytes(sums), viewBytes(terms[:len(sums)]))
		}
	}
}

// computeGroupShares sets the shares at up to shareGroupEnvelopes indexes.
func (k *Keyring) computeGroupShares(network *protocol.Network, envelopes []protocol.Envelope, indexes []int, shares []Key) {
	var digests [shareGroupEnvelopes]protocol.Hash
	network.DigestEach(protocol.DomainEscrowSubkey, digests[:len(indexes)], func(buffer []byte, i int) []byte {
		return appendSubkeyInput(buffer, k.epoch, envelopes[indexes[i]].Trader, &envelopes[indexes[i]].Key)
	})
	var subkeyInputs, keyInputs, sums [shareGroupEnvelopes]batchaes.Block
	for i, index := range indexes {
		subkeyInputs[i], keyInputs[i] = batchaes.Block(digests[i][:]), getKeyInputBlock(&envelopes[index])
	}
	// A partial vector of keys takes longer than a whole one.
	paddedCount := (len(indexes) + batchaes.InterleavedKeys - 1) / batchaes.InterleavedKeys * batchaes.InterleavedKeys
	k.addTerms(sums[:paddedCount], subkeyInputs[:], keyInputs[:])
	for i, index := range indexes {
		shares[index] = sums[i]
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
