package escrow

import (
	"slices"
	"unsafe"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/protocol"
)

// Keyring is one matcher's master keys of one epoch. It is immutable.
type Keyring struct {
	epoch   uint32
	matcher int
	// The lists have one entry per held set. masterLanes repeats each master key in every lane.
	masterKeys   []Key
	masterLanes  []laneKeys
	coefficients []multiplier
}

// NewKeyring retains masterKeys, which are in the order of ListHeldSetIndexes.
func NewKeyring(network *protocol.Network, epoch uint32, matcher int, masterKeys []Key) *Keyring {
	keyring := &Keyring{epoch: epoch, matcher: matcher, masterKeys: masterKeys, masterLanes: make([]laneKeys, len(masterKeys))}
	for held, setIndex := range ListHeldSetIndexes(network, matcher) {
		batchhash.WriteAllLanes(keyring.masterLanes[held][:], masterKeys[held][:])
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
	var subkeyPRF, termPRF lanePRF
	subkeyPRF.initialize()
	termPRF.initialize()
	for group := range slices.Chunk(indexes, batchhash.LaneCount) {
		var inputs [batchhash.LaneCount]protocol.Hash
		network.DigestEach(protocol.DomainEscrowSubkey, inputs[:len(group)], func(buffer []byte, lane int) []byte {
			return appendSubkeyInput(buffer, k.epoch, envelopes[group[lane]].Trader, &envelopes[group[lane]].Key)
		})
		for lane, index := range group {
			batchhash.WriteLane(subkeyPRF.inputs(), lane, inputs[lane][:])
			batchhash.WriteLane(termPRF.inputs(), lane, envelopes[index].Commitment[:])
		}
		var sums laneKeys
		for held := range k.masterLanes {
			*subkeyPRF.keys() = k.masterLanes[held]
			*termPRF.keys() = *subkeyPRF.computeOutputs()
			k.coefficients[held].addProduct(sums.bytes(), termPRF.computeOutputs().bytes())
		}
		for lane, index := range group {
			batchhash.ReadLane(sums[:], lane, shares[index*KeyBytes:])
		}
	}
}

// bytes returns the memory of k. Field arithmetic is bytewise, so it does not depend on the layout.
func (k *laneKeys) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(k)), unsafe.Sizeof(*k)) }
