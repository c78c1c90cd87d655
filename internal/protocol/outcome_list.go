package protocol

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

const outcomeListVersion = 1

// OutcomeList is a ledger node's statement that Nonces has the nonce of every outcome of Trader on Shards,
// from FirstBatch to LastBatch. It lets a client learn, through a gateway that may hide outcomes, that an envelope has none.
type OutcomeList struct {
	Signer                PublicKey
	Trader                TraderID
	FirstBatch, LastBatch uint64
	Shards                []uint16
	Nonces                []uint64
	Signature             signature.Signature
}

func (l *OutcomeList) appendUnsigned(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(append(buffer, outcomeListVersion), l.Signer[:]...), uint32(l.Trader))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, l.FirstBatch), l.LastBatch)
	buffer = codec.AppendList(buffer, l.Shards, func(shard *uint16, buffer []byte) []byte { return binary.BigEndian.AppendUint16(buffer, *shard) })
	return codec.AppendList(buffer, l.Nonces, func(nonce *uint64, buffer []byte) []byte { return binary.BigEndian.AppendUint64(buffer, *nonce) })
}

// Sign sets Signer and Signature.
func (l *OutcomeList) Sign(network *Network, key *signature.PrivateKey) {
	l.Signer = key.PublicKey()
	l.Signature = key.Sign(network.Digest(DomainOutcomeList, l.appendUnsigned(nil)))
}

// Encode returns the canonical bytes of l.
func (l *OutcomeList) Encode() []byte { return append(l.appendUnsigned(nil), l.Signature[:]...) }

// DecodeOutcomeList verifies no signature.
func DecodeOutcomeList(data []byte) (*OutcomeList, error) {
	decoder, list := codec.NewDecoder(data), &OutcomeList{}
	decoder.Version(outcomeListVersion)
	decoder.Fill(list.Signer[:])
	list.Trader, list.FirstBatch, list.LastBatch = TraderID(decoder.Uint32()), decoder.Uint64(), decoder.Uint64()
	list.Shards = codec.ReadList(decoder, (*codec.Decoder).Uint16)
	list.Nonces = codec.ReadList(decoder, (*codec.Decoder).Uint64)
	decoder.Fill(list.Signature[:])
	return list, finishDecoding("outcome list", decoder)
}

// verify accepts the key of a ledger node that is neither replaced nor revoked in keyBatch.
func (l *OutcomeList) verify(network *Network, keyBatch uint64) error {
	hasKey := func(id internode.ID) bool {
		return id.Role == internode.RoleLedger && slices.ContainsFunc(network.ListMembersSince(id, keyBatch), func(member Member) bool { return member.Key == l.Signer })
	}
	if !slices.ContainsFunc(network.ListNodesAt(keyBatch), hasKey) {
		return fmt.Errorf("signer %s is no ledger node in batch %d", l.Signer, keyBatch)
	}
	if !signature.Verify(l.Signer, network.Digest(DomainOutcomeList, l.appendUnsigned(nil)), l.Signature) {
		return fmt.Errorf("signature of ledger node %s is invalid", l.Signer)
	}
	return nil
}

// VerifyOutcomeLists takes encoded lists that must cover every shard for trader, from firstBatch on. It returns the last batch
// that all cover, and nonces that include those of every outcome up to it. keyBatch is the latest batch that is known to exist.
func VerifyOutcomeLists(network *Network, keyBatch uint64, trader TraderID, firstBatch uint64, encoded [][]byte) (nonces []uint64, lastBatch uint64, err error) {
	shardCount := network.Parameters.ShardCount
	if err := CheckRange("outcome list count", len(encoded), 1, shardCount); err != nil {
		return nil, 0, err
	}
	var shards []uint16
	lastBatch = math.MaxUint64
	for _, data := range encoded {
		list, err := DecodeOutcomeList(data)
		if err == nil {
			err = list.verify(network, keyBatch)
		}
		if err != nil {
			return nil, 0, err
		}
		if list.Trader != trader || list.FirstBatch > firstBatch || list.LastBatch < firstBatch {
			return nil, 0, fmt.Errorf("outcome list is for trader %d in batches %d to %d, expected trader %d in batch %d", list.Trader, list.FirstBatch, list.LastBatch, trader, firstBatch)
		}
		shards, nonces, lastBatch = append(shards, list.Shards...), append(nonces, list.Nonces...), min(lastBatch, list.LastBatch)
	}
	for shard := range uint16(shardCount) {
		if !slices.Contains(shards, shard) {
			return nil, 0, fmt.Errorf("no outcome list covers shard %d", shard)
		}
	}
	return nonces, lastBatch, nil
}
