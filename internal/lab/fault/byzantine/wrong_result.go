package byzantine

import (
	"slices"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const forgedCreditUnits = 1_000_000

func (m *Matcher) sendWrongResult(to node.ID, message node.Message) {
	switch decoded := m.decodeMessage(message).(type) {
	case *certify.Attestation:
		if decoded.Subject == certify.SubjectResult {
			m.countLie("wrong_result_signatures")
			forged := m.forgeResult(protocol.ReadResultHeader(codec.NewDecoder(decoded.Header)))
			message.Payload = m.signAttestation(decoded.Subject, forged.Certificate.Header.Append(nil))
			m.pushForgedResult(forged)
		}
	case *ledgerrpc.Entry:
		m.countLie("wrong_entries")
		message = m.forgeEntry(decoded).Message()
	case *protocol.CutNotice:
		if len(decoded.Verdicts) > 0 {
			m.countLie("wrong_verdicts")
			decoded.Verdicts[0].Code = decoded.Verdicts[0].Code%protocol.VerdictOverQuota + 1
			message.Payload = decoded.Append(nil)
		}
	}
	if message.Kind == peers.KindSnapshotPart {
		m.countLie("wrong_snapshot_parts")
		message.Payload = flipLastBit(message.Payload)
	}
	if message.Kind == peers.KindSignatureCheck {
		m.countLie("wrong_signature_checks")
		message.Payload = forgeCheck(message.Payload)
	}
	if message.Kind == peers.KindStoredChecks {
		m.countLie("wrong_signature_checks")
		checks, _ := chunks.DecodeStoredChecks(message.Payload)
		for i := range checks {
			checks[i] = forgeCheck(checks[i])
		}
		message.Payload = chunks.EncodeStoredChecks(checks)
	}
	m.environment.Send(to, message)
}

func forgeCheck(encoded []byte) []byte {
	check, _ := chunks.DecodeSignatureCheck(encoded)
	return chunks.SignatureCheck{Chunk: check.Chunk, InvalidIndexes: []uint16{0}}.Encode()
}

// pushForgedResult sends forged once to every ledger node, subscribed or not.
func (m *Matcher) pushForgedResult(forged *ledgerrpc.Entry) {
	if forged.Batch() <= m.pushedBatch {
		return
	}
	m.pushedBatch = forged.Batch()
	for ledger := range m.network.Ledgers {
		m.countLie("wrong_entries")
		m.environment.Send(node.Ledger(ledger), forged.SelectShards(ledgerrpc.ListHostedShards(m.network, ledger)).Message())
	}
}

// forgeResult returns a result in which each shard only credits one account.
// It depends on nothing but header, so lying matchers agree without talking.
func (m *Matcher) forgeResult(header protocol.ResultHeader) *ledgerrpc.Entry {
	shardSlices := make([][]byte, m.network.Parameters.ShardCount)
	for shard := range shardSlices {
		credit := protocol.Record{
			Kind:    protocol.RecordPosting,
			Posting: protocol.Posting{Account: protocol.AccountID(shard), Delta: forgedCreditUnits, Balance: forgedCreditUnits},
		}
		shardSlices[shard] = protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 0, credit.Append(nil))
	}
	return ledgerrpc.NewEntry(header, shardSlices, ledgerrpc.NewSliceTree(m.network, shardSlices))
}

// forgeEntry returns the same shards of the forged result. It presents the true
// signatures under the true header in even batches, and under the forged one in odd ones.
func (m *Matcher) forgeEntry(entry *ledgerrpc.Entry) *ledgerrpc.Entry {
	forged := m.forgeResult(entry.Certificate.Header)
	forged.Slices = slices.DeleteFunc(forged.Slices, func(candidate ledgerrpc.Slice) bool {
		return !slices.ContainsFunc(entry.Slices, func(slice ledgerrpc.Slice) bool { return slice.Shard == candidate.Shard })
	})
	forged.Certificate.Signatures = entry.Certificate.Signatures
	if entry.HasSignatures() && entry.Batch()%2 == 0 {
		forged.Certificate = entry.Certificate
	}
	return forged
}
