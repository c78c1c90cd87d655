package escrow

import (
	"crypto/sha256"
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
)

// KeyBytes is the length of every key and share.
const KeyBytes = 16

// Key is a master key, a subkey, an envelope key or a share of one.
type Key [KeyBytes]byte

// A Vector is the concatenated shares, or keys, of a list of envelopes.
type Vector = []byte

func computePRF(key *Key, input *protocol.Hash) Key {
	var preimage [KeyBytes + len(input)]byte
	copy(preimage[copy(preimage[:], key[:]):], input[:])
	digest := sha256.Sum256(preimage[:])
	return Key(digest[:])
}

// appendSubkeyInput appends the preimage of the digest from which a trader key's subkeys derive.
func appendSubkeyInput(buffer []byte, epoch uint32, trader protocol.TraderID, key *protocol.PublicKey) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, epoch), uint32(trader)), key[:]...)
}

// DeriveSubkeys returns the subkey of trader and key under each of masterKeys.
func DeriveSubkeys(network *protocol.Network, epoch uint32, masterKeys []Key, trader protocol.TraderID, key protocol.PublicKey) []Key {
	input := network.Digest(protocol.DomainEscrowSubkey, appendSubkeyInput(nil, epoch, trader, &key))
	subkeys := make([]Key, len(masterKeys))
	for i := range masterKeys {
		subkeys[i] = computePRF(&masterKeys[i], &input)
	}
	return subkeys
}
