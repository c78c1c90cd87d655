package escrow

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const dealingVersion = 1

// KeyID names the master key that one dealer contributes for one set.
type KeyID struct {
	Epoch  uint32
	Dealer uint8
	Set    Set
}

// Append appends the canonical bytes of id.
func (id KeyID) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(append(binary.BigEndian.AppendUint32(buffer, id.Epoch), id.Dealer), uint16(id.Set))
}

// ReadKeyID reads what KeyID.Append wrote.
func ReadKeyID(decoder *codec.Decoder) KeyID {
	return KeyID{protocol.ReadEpoch(decoder), decoder.Uint8(), Set(decoder.Uint16())}
}

// HashKey returns the public commitment to key as the master key id.
func (id KeyID) HashKey(network *protocol.Network, key Key) protocol.Hash {
	return network.Digest(protocol.DomainEscrowKey, id.Append(nil), key[:])
}

// DeriveNodeSecret returns the HKDF-SHA256 of nodeKey's seed, salted with the network ID.
func DeriveNodeSecret(network *protocol.Network, nodeKey *signature.PrivateKey, info string) Key {
	seed := nodeKey.Seed()
	secret, _ := hkdf.Key(sha256.New, seed[:], network.ID[:], info, KeyBytes) // Only an invalid length fails.
	return Key(secret)
}

// KeyReference is a master key's ID and hash.
type KeyReference struct {
	KeyID
	Hash protocol.Hash
}

// Dealing commits one matcher to a master key for each set that it holds. A signature states that
// its signer has stored those of the keys that it holds, and a quorum of them certifies the dealing.
type Dealing struct {
	// Epoch and SetupBatch are a result of Network.EscrowSetupAt. The signers are those as of SetupBatch.
	Epoch      uint32
	SetupBatch uint64
	Dealer     uint8
	// Hashes is in the order of ListHeldSetIndexes.
	Hashes     []protocol.Hash
	Signatures protocol.Signatures
}

// NewDealing returns the unsigned dealing of the keys that getKey returns.
func NewDealing(network *protocol.Network, dealer int, epoch uint32, setupBatch uint64, getKey func(KeyID) Key) *Dealing {
	dealing := &Dealing{Epoch: epoch, SetupBatch: setupBatch, Dealer: uint8(dealer)}
	for _, setIndex := range ListHeldSetIndexes(network, dealer) {
		id := KeyID{epoch, dealing.Dealer, ListSets(network)[setIndex]}
		dealing.Hashes = append(dealing.Hashes, id.HashKey(network, getKey(id)))
	}
	return dealing
}

// ListKeys returns the references of the keys of d.
func (d *Dealing) ListKeys(network *protocol.Network) (references []KeyReference) {
	for i, setIndex := range ListHeldSetIndexes(network, int(d.Dealer)) {
		references = append(references, KeyReference{KeyID{d.Epoch, d.Dealer, ListSets(network)[setIndex]}, d.Hashes[i]})
	}
	return references
}

func (d *Dealing) appendUnsigned(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, dealingVersion), d.Epoch)
	return codec.AppendHashes(append(binary.BigEndian.AppendUint64(buffer, d.SetupBatch), d.Dealer), d.Hashes)
}

// Digest returns the digest that matchers sign.
func (d *Dealing) Digest(network *protocol.Network) protocol.Hash {
	return network.Digest(protocol.DomainEscrowDealing, d.appendUnsigned(nil))
}

// Append appends the canonical bytes of d.
func (d *Dealing) Append(buffer []byte) []byte { return d.Signatures.Append(d.appendUnsigned(buffer)) }

// ReadDealing reads what Dealing.Append wrote. It verifies no signature.
func ReadDealing(network *protocol.Network, decoder *codec.Decoder) Dealing {
	decoder.Version(dealingVersion)
	d := Dealing{protocol.ReadEpoch(decoder), decoder.Uint64(), uint8(decoder.Int(len(network.Matchers) - 1)), decoder.Hashes(), protocol.ReadSignatures(decoder)}
	if expected := len(ListHeldSetIndexes(network, int(d.Dealer))); len(d.Hashes) != expected {
		decoder.Failf("the dealing has %d hashes, expected %d", len(d.Hashes), expected)
	}
	return d
}

// VerifyCertificate checks that a quorum signed d.
func (d *Dealing) VerifyCertificate(network *protocol.Network) error {
	return network.VerifyQuorum(d.SetupBatch, d.Digest(network), d.Signatures)
}
