package matcher

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// keyReplacementBatches exceeds the time for which a replaced key's signatures are still sent.
const keyReplacementBatches = 1000

// relayedKinds can fail although their sender is correct: it passes on what others signed or what
// its disk holds, answers a request of an earlier process, or has lost its disk.
var relayedKinds = []node.Kind{
	node.KindAmendmentProposal, peers.KindSnapshotOffer, peers.KindSnapshotPart,
	peers.KindDealing, peers.KindMasterKeyRequest, peers.KindMasterKeys,
}

// HandleMessage implements node.Core. While a log cannot be synced, the matcher
// ignores what it would have to store, and later catches up as after a partition.
func (m *Matcher) HandleMessage(from node.ID, message node.Message) {
	var err error
	switch {
	case message.Kind == node.KindAmendmentProposal:
		err = m.orderer.HandleAmendmentProposal(message.Payload)
	case from.Role == node.RoleLedger && message.Kind == node.KindLoad:
		err = m.handleLedgerWork(from, message.Payload)
	case from.Role == node.RoleLedger:
		m.feed.HandleMessage(from, message)
	case m.store.Err() != nil && (message.Kind == node.KindChunk || message.Kind == peers.KindConsensus || message.Kind == peers.KindSnapshotOffer):
		return
	case from.Role == node.RoleMatcher && m.isKeyRetired(from.Index, message):
		return
	case from.Role == node.RoleGateway:
		err = m.handleGatewayMessage(from, message)
	default:
		err = m.handleMatcherMessage(from, message)
	}
	switch {
	case err == nil:
	case slices.Contains(relayedKinds, message.Kind) || m.isReplacingKey():
		node.DropMessage(m.environment, from, err)
	default:
		node.RejectMessage(m.environment, from, err)
	}
	m.advance()
}

// isReplacingKey reports whether a correct peer may verify with other matcher keys than this
// matcher, because the two are on different sides of a key's replacement.
func (m *Matcher) isReplacingKey() bool {
	network, cutBatch := m.config.Network, m.orderer.Finalized().CutBatch
	for matcher := range network.Matchers {
		if network.MatcherAt(matcher, cutBatch-min(cutBatch, keyReplacementBatches)).Key != network.MatcherAt(matcher, cutBatch+keyReplacementBatches).Key {
			return true
		}
	}
	return false
}

// isKeyRetired reports whether the key of the link that delivered message may have been replaced. Only the link authenticates
// shares, key vectors and signature checks. The ledger supplies the current batch, because this matcher's disk may be old.
func (m *Matcher) isKeyRetired(matcher int, message node.Message) bool {
	network, batch := m.config.Network, uint64(math.MaxUint64)
	// An attestation is verified with the keys of its own batch, and the survey may need the certificates of the ledger's latest results.
	isAttestation := message.Kind == peers.KindAttestation || message.Kind == peers.KindAttestationRetry
	if survey := m.feed.Survey(); survey.IsComplete() || isAttestation && survey.CertifiedBatch() > 0 {
		// The lag lets the replaced process clear the effective batch, and vote until its handover.
		certifiedBatch := survey.CertifiedBatch()
		batch = network.ComputeProvenSettledBatch(certifiedBatch)
		if message.Kind == peers.KindConsensus {
			batch = min(batch, certifiedBatch-min(certifiedBatch, protocol.KeyRetirementBatches))
		}
	}
	return message.KeyEpoch < network.MatcherAt(matcher, batch).Epoch
}

func (m *Matcher) handleGatewayMessage(from node.ID, message node.Message) error {
	switch message.Kind {
	case node.KindChunk:
		m.chunks.HandleChunk(from, message.Payload)
		return nil
	case node.KindSubkeyRequests:
		return m.subkeys.HandleRequests(from.Index, message.Payload)
	case node.KindCutLeavesRequest:
		return m.notifier.handleLeavesRequest(from.Index, message.Payload)
	case node.KindAdmissionsRequest:
		return m.notifier.admissions.handleRequest(m.notifier.environment, from.Index, message.Payload)
	case node.KindCutNoticeRequest:
		return m.notifier.handleRequest(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a gateway", message.Kind)
}

func (m *Matcher) handleMatcherMessage(from node.ID, message node.Message) error {
	m.peers.RecordMessage(from.Index)
	switch message.Kind {
	case node.KindChunk:
		m.chunks.HandleChunk(from, message.Payload)
		return nil
	case peers.KindConsensus:
		return m.orderer.HandleMessage(from.Index, message.Payload)
	case peers.KindReport:
		m.guard.RecordReporter(from.Index)
		m.fetcher.ScheduleScan()
		return m.reporter.HandleReport(from.Index, message.Payload, m.orderer.ObserveActivity)
	case peers.KindProbe:
		return m.orderer.HandleProbe(from.Index, message.Payload)
	case peers.KindBacklog:
		m.peers.RecordBacklog(from.Index)
		return nil
	case peers.KindChunkRequest:
		return m.chunkServer.HandleRequest(from.Index, message.Payload)
	case peers.KindAttestation, peers.KindAttestationRetry:
		attestation, err := certify.DecodeAttestation(message.Payload)
		if err != nil {
			return err
		}
		if attestation.Subject == certify.SubjectCut {
			m.orderer.RecordSignedCut(from.Index, attestation.Batch())
		}
		return m.certifiers[attestation.Subject].HandleAttestation(from.Index, attestation, message.Kind == peers.KindAttestationRetry)
	case peers.KindSignatureCheck:
		return m.verifier.HandleCheck(from.Index, message.Payload)
	case peers.KindStoredChecks:
		return m.verifier.HandleStoredChecks(from.Index, message.Payload)
	case peers.KindShares, peers.KindShareDigest, peers.KindEnvelopeKeys:
		return m.escrow.HandleVector(from.Index, message)
	case peers.KindMasks:
		return m.escrow.HandleMasks(from.Index, message.Payload)
	case peers.KindVectorRequest:
		return m.escrow.HandleRequest(from.Index, message.Payload)
	case peers.KindDealing, peers.KindDealingSignature, peers.KindMasterKeyRequest, peers.KindMasterKeys:
		return m.epochs.HandleMessage(from.Index, message)
	case peers.KindSnapshotOffer:
		return m.downloader.HandleOffer(from.Index, message.Payload)
	case peers.KindSnapshotRequest:
		return m.snapshots.HandleRequest(from.Index, message.Payload)
	case peers.KindSnapshotPart:
		return m.downloader.HandlePart(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a matcher", message.Kind)
}

// HandleConnection implements node.Core.
func (m *Matcher) HandleConnection(peer node.ID, connected bool) {
	switch {
	case peer.Role == node.RoleMatcher:
		m.peers.SetConnected(peer.Index, connected)
		m.orderer.SetConnected(peer.Index, connected)
		m.escrow.HandleConnection(peer.Index)
		if connected {
			m.reporter.HandleConnected()
		}
	case peer.Role == node.RoleLedger && !connected:
		m.feed.HandleDisconnection(peer)
		m.estimator.ForgetLedger(peer)
	case peer.Role == node.RoleGateway && connected:
		m.notifier.resendNotices(peer.Index, m.orderer.Finalized().ClosedBatch+1)
	}
	m.advance()
}
