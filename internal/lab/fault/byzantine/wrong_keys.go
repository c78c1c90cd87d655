package byzantine

import (
	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/epoch"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// getPeerDistance returns 1 for the matcher after this one, 2 for the next, and so on.
func (m *Matcher) getPeerDistance(peer node.ID) int {
	return (peer.Index - m.config.Index + len(m.network.Matchers)) % len(m.network.Matchers)
}

// sendWrongDealings deceives only one peer, and answerKeyRequest a second, so that the
// dealing is certified if every other peer signs it.
func (m *Matcher) sendWrongDealings(to node.ID, message node.Message) {
	switch {
	case message.Kind == peers.KindDealing && m.getPeerDistance(to) == 2:
		dealing := mustDecode(epoch.DecodeDealing(m.network, message.Payload))
		dealing.Hashes[0] = dealing.Hashes[1]
		dealing.Signatures = protocol.Signatures{m.network.SignAsMatcher(m.config.Key, m.config.Index, dealing.SetupBatch, dealing.Digest(m.network))}
		message.Payload = dealing.Append(nil)
		m.countLie("forged_dealings")
	case message.Kind == peers.KindReport:
		if report := mustDecode(sequencer.DecodeReport(m.network, message.Payload)); report.Definition != nil {
			message = encodeReport(m.signReport(report.MarkerID, report.ClockMS, report.Chunks))
			m.countLie("forged_reports")
		}
	}
	m.environment.Send(to, message)
}

// answerKeyRequest reports whether it answered message, as if every master key were zero.
func (m *Matcher) answerKeyRequest(from node.ID, message node.Message) bool {
	switch {
	case message.Kind == node.KindSubkeyRequests:
		requests, err := escrow.DecodeSubkeyRequests(message.Payload)
		if err != nil {
			return false // Another liar sent it.
		}
		var responses []byte
		for _, request := range requests {
			zeroKeys := make([]escrow.Key, len(escrow.ListHeldSetIndexes(m.network, m.config.Index)))
			response := escrow.NewKeyring(m.network, request.Epoch, m.config.Index, zeroKeys).GrantSubkeys(m.network, m.config.Key, m.Status().Batch, request)[0]
			responses = response.Append(responses)
			m.countLie("forged_subkeys")
		}
		m.environment.Send(from, node.Message{Kind: node.KindSubkeyResponses, Payload: responses})
	case message.Kind == peers.KindMasterKeyRequest && m.getPeerDistance(from) == 3:
		request, err := epoch.DecodeKeyRequest(m.network, message.Payload)
		if err != nil {
			return false
		}
		response := epoch.KeyResponse{Hashes: request.Hashes, RequestDigest: request.Digest(m.network)}
		response.EncryptedKeys = mustDecode(escrow.EncryptKeys(request.Recipient, response.RequestDigest, make([]escrow.Key, len(request.Hashes))))
		m.environment.Send(from, node.Message{Kind: peers.KindMasterKeys, Payload: response.Append(nil)})
		m.countLie("forged_master_keys")
	default:
		return false
	}
	return true
}
