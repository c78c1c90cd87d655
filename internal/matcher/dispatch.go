package matcher

import (
	"fmt"

	"kiwara.example/kiwara/internal/node"
)

// HandleMessage implements node.Core. While a log cannot be synced, the matcher
// ignores what it would have to store, and later catches up as after a partition.
func (m *Matcher) HandleMessage(from node.ID, message node.Message) {
	var err error
	switch {
	case from.Role == node.RoleLedger:
		m.feed.HandleMessage(from, message)
	case m.store.Err() != nil && (message.Kind == node.KindChunk || message.Kind == KindConsensus || message.Kind == KindSnapshotOffer):
		return
	case from.Role == node.RoleGateway:
		err = m.handleGatewayMessage(from, message)
	default:
		err = m.handleMatcherMessage(from, message)
	}
	if err != nil {
		m.host.rejectMessage(from, err)
	}
	m.advance()
}

func (m *Matcher) handleGatewayMessage(from node.ID, message node.Message) error {
	switch message.Kind {
	case node.KindChunk:
		m.chunks.handleChunk(from, message.Payload)
		return nil
	case node.KindCutNoticeRequest:
		return m.notifier.handleRequest(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a gateway", message.Kind)
}

func (m *Matcher) handleMatcherMessage(from node.ID, message node.Message) error {
	switch message.Kind {
	case node.KindChunk:
		m.fetcher.isUnresponsive[from.Index] = false
		m.chunks.handleChunk(from, message.Payload)
		return nil
	case KindConsensus:
		return m.orderer.machine.HandleMessage(from.Index, message.Payload)
	case KindReport:
		return m.reporter.handleReport(from.Index, message.Payload)
	case KindChunkRequest:
		return m.fetcher.handleRequest(from.Index, message.Payload)
	case KindAttestation, KindAttestationRetry:
		attestation, err := DecodeAttestation(message.Payload)
		if err != nil {
			return err
		}
		return m.certifiers[attestation.Subject].handleAttestation(from.Index, attestation, message.Kind == KindAttestationRetry)
	case KindSignatureCheck:
		return m.verifier.handleCheck(from.Index, message.Payload)
	case KindSnapshotOffer:
		return m.downloader.handleOffer(from.Index, message.Payload)
	case KindSnapshotRequest:
		return m.snapshots.handleRequest(from.Index, message.Payload)
	case KindSnapshotPart:
		return m.downloader.handlePart(from.Index, message.Payload)
	}
	return fmt.Errorf("message kind %d is not valid from a matcher", message.Kind)
}

// HandleConnection implements node.Core.
func (m *Matcher) HandleConnection(peer node.ID, connected bool) {
	switch {
	case peer.Role == node.RoleMatcher:
		m.host.isConnected[peer.Index] = connected
		m.orderer.machine.SetConnected(peer.Index, connected)
	case peer.Role == node.RoleGateway && connected:
		m.notifier.resendNotices(peer.Index, m.orderer.finalized.ClosedBatch+1)
	}
	m.advance()
}
