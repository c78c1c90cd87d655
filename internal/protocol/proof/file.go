package proof

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// A proof starts with formatVersion and its kind.
const (
	formatVersion             = 1
	kindRecords, kindBalances = 1, 2
)

// Statement is what a proof shows: either Sections of one trader in Batch, or Accounts after Batch.
type Statement struct {
	Batch uint64
	// TimeMS is 0 without Sections.
	TimeMS   int64
	Sections []Section
	Accounts []shardstate.Account
}

// EncodeRecords returns the proof of sections under an encoded protocol.ResultCertificate.
func EncodeRecords(certificate []byte, sections []Section) []byte {
	encoded := append([]byte{formatVersion, kindRecords}, certificate...)
	for _, section := range sections {
		encoded = append(encoded, section.Proven...)
	}
	return encoded
}

// EncodeBalances returns the proof of accounts. Of certificate it includes only the header and the signatures.
func EncodeBalances(certificate *shardstate.Certificate, accounts *shardstate.AccountProof) []byte {
	encoded := certificate.Signatures.Append(certificate.Header.Append([]byte{formatVersion, kindBalances}))
	encoded = codec.AppendCount(codec.AppendCount(codec.AppendHashes(encoded, accounts.ShardPath), accounts.LeafIndex), accounts.LeafCount)
	encoded = append(codec.AppendHashes(append(encoded, accounts.Salt[:]...), accounts.Path), accounts.ShardRoot[:]...)
	return accounts.AppendRow(encoded)
}

// Verify returns what an untrusted proof shows about network.
func Verify(network *protocol.Network, encoded []byte) (Statement, error) {
	decoder := codec.NewDecoder(encoded)
	decoder.Version(formatVersion)
	switch kind := decoder.Uint8(); kind {
	case kindRecords:
		return verifyRecords(network, decoder)
	case kindBalances:
		return verifyBalances(network, decoder)
	default:
		decoder.Failf("proof kind is %d, expected %d or %d", kind, kindRecords, kindBalances)
		return Statement{}, decoder.Err()
	}
}

func verifyRecords(network *protocol.Network, decoder *codec.Decoder) (Statement, error) {
	certificate := protocol.ReadResultCertificate(decoder)
	if decoder.Err() != nil || decoder.Remaining() == 0 {
		return Statement{}, cmp.Or(decoder.Err(), errors.New("the proof has no section"))
	}
	sections, err := VerifySections(network, &certificate.Header, decoder.Raw(decoder.Remaining()))
	return Statement{Batch: certificate.Header.Batch, TimeMS: certificate.Header.TimeMS, Sections: sections}, cmp.Or(certificate.Verify(network), err)
}

func verifyBalances(network *protocol.Network, decoder *codec.Decoder) (Statement, error) {
	header, signatures := shardstate.ReadHeader(decoder), protocol.ReadSignatures(decoder)
	accounts := shardstate.AccountProof{ShardPath: decoder.Hashes(), LeafIndex: decoder.Int(math.MaxInt32), LeafCount: decoder.Int(math.MaxInt32)}
	decoder.Fill(accounts.Salt[:])
	accounts.Path, accounts.ShardRoot = decoder.Hashes(), decoder.Hash()
	accounts.ReadRow(decoder, network.Parameters.ShardCount)
	if err := decoder.Finish(); err != nil {
		return Statement{}, err
	}
	if network.FindRecovery(header.Batch) != nil {
		return Statement{}, fmt.Errorf("batch %d is void, because a disaster recovery skipped it", header.Batch)
	}
	return Statement{Batch: header.Batch, Accounts: accounts.Accounts}, accounts.Verify(network, &header, signatures)
}
