package escrow

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/protocol"
)

// KeyBytes is the length of every key and share.
const KeyBytes = 16

// Key is a master key, a subkey, an envelope key or a share of one.
type Key [KeyBytes]byte

// A Vector is the concatenated shares, or keys, of a list of envelopes.
type Vector = []byte

// The lengths of a key and of the PRF's preimage in 32-bit words.
const (
	keyWords      = KeyBytes / 4
	preimageWords = keyWords + len(protocol.Hash{})/4
)

// laneKeys is batchhash.LaneCount keys.
type laneKeys [keyWords]batchhash.Word

// lanePRF evaluates the PRF on batchhash.LaneCount pairs of a key and an input.
type lanePRF struct {
	preimages batchhash.LaneBlock
	digests   batchhash.LaneDigests
}

func (p *lanePRF) initialize()              { p.preimages.Pad(preimageWords) }
func (p *lanePRF) keys() *laneKeys          { return (*laneKeys)(p.preimages[:]) }
func (p *lanePRF) inputs() []batchhash.Word { return p.preimages[keyWords:preimageWords] }

func (p *lanePRF) computeOutputs() *laneKeys {
	p.preimages.Sum(&p.digests)
	return (*laneKeys)(p.digests[:])
}

// applyPRF sets outputs[i] to the PRF of input under keys[i].
func applyPRF(outputs, keys []Key, input protocol.Hash) {
	var prf lanePRF
	prf.initialize()
	batchhash.WriteAllLanes(prf.inputs(), input[:])
	for start := 0; start < len(keys); start += batchhash.LaneCount {
		laneCount := min(batchhash.LaneCount, len(keys)-start)
		for lane := range laneCount {
			batchhash.WriteLane(prf.keys()[:], lane, keys[start+lane][:])
		}
		results := prf.computeOutputs()
		for lane := range laneCount {
			batchhash.ReadLane(results[:], lane, outputs[start+lane][:])
		}
	}
}

// appendSubkeyInput appends the preimage of the digest from which a trader key's subkeys derive.
func appendSubkeyInput(buffer []byte, epoch uint32, trader protocol.TraderID, key *protocol.PublicKey) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, epoch), uint32(trader)), key[:]...)
}

// DeriveSubkeys returns the subkey of trader and key under each of masterKeys.
func DeriveSubkeys(network *protocol.Network, epoch uint32, masterKeys []Key, trader protocol.TraderID, key protocol.PublicKey) []Key {
	input := network.Digest(protocol.DomainEscrowSubkey, appendSubkeyInput(nil, epoch, trader, &key))
	subkeys := make([]Key, len(masterKeys))
	applyPRF(subkeys, masterKeys, input)
	return subkeys
}
