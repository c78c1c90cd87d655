package escrow

import (
	"encoding/binary"
	"unsafe"

	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/protocol"
)

// KeyBytes is the length of every key and share.
const KeyBytes = 16

// Key is a master key, a subkey, an envelope key or a share of one.
type Key = batchaes.Block

// A Vector is the concatenated shares, or keys, of a list of envelopes.
type Vector = []byte

// viewBytes returns the memory of blocks.
func viewBytes(blocks []batchaes.Block) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(blocks))), len(blocks)*KeyBytes)
}

// viewBlocks reverses viewBytes.
func viewBlocks(vector Vector) []Key {
	return unsafe.Slice((*Key)(unsafe.Pointer(unsafe.SliceData(vector))), len(vector)/KeyBytes)
}

// applyPRF sets each of outputs to the PRF of input under the key at its index.
func applyPRF(outputs, keys []Key, input protocol.Hash) {
	for i := range outputs {
		outputs[i] = batchaes.Block(input[:])
	}
	batchaes.EncryptEach(outputs, keys, outputs)
}

// appendSubkeyInput appends the preimage of the digest from which a trader key's subkeys derive.
func appendSubkeyInput(buffer []byte, epoch uint32, trader protocol.TraderID, key *protocol.PublicKey) []byte {
	return protocol.Hash(*key).Append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, epoch), uint32(trader)))
}

// DeriveSubkeys returns the subkey of trader and key under each of masterKeys.
func DeriveSubkeys(network *protocol.Network, epoch uint32, masterKeys []Key, trader protocol.TraderID, key protocol.PublicKey) []Key {
	input := network.Digest(protocol.DomainEscrowSubkey, appendSubkeyInput(nil, epoch, trader, &key))
	subkeys := make([]Key, len(masterKeys))
	applyPRF(subkeys, masterKeys, input)
	return subkeys
}
