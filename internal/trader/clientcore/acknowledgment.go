package clientcore

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

const acknowledgmentVersion = 1

// Acknowledgment proves that an envelope was admitted to a batch. It can be stored as JSON, and
// anyone who has the network file can verify it offline.
type Acknowledgment struct {
	Version    int           `json:"version"`
	NetworkID  protocol.Hash `json:"network_id"`
	EnvelopeID protocol.Hash `json:"envelope_id"`
	// Batch admitted the envelope. It is below the certificate's batch if that cut included a retry.
	Batch uint64 `json:"batch"`
	// Path leads from the envelope's leaf at LeafIndex to GatewayProof.Cut.Root.
	LeafIndex    int                   `json:"leaf_index"`
	Path         []protocol.Hash       `json:"path"`
	GatewayProof protocol.GatewayProof `json:"gateway_proof"`
}

// Verify checks that a quorum of network's matchers admitted a.EnvelopeID to a.Batch.
func (a *Acknowledgment) Verify(network *protocol.Network) error {
	if err := protocol.CheckRange("version", a.Version, 1, acknowledgmentVersion); err != nil {
		return err
	}
	if a.NetworkID != network.ID {
		return fmt.Errorf("network_id is %s, expected %s", a.NetworkID, network.ID)
	}
	verdict := protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: a.Batch}
	leaves := []merkle.Leaf{{Index: a.LeafIndex, Hash: protocol.CutLeaf(network, a.EnvelopeID, verdict)}}
	if err := merkle.Verify(a.GatewayProof.Cut.Root, int(a.GatewayProof.Cut.EnvelopeCount), leaves, a.Path); err != nil {
		return fmt.Errorf("path of envelope %s in batch %d: %w", a.EnvelopeID, a.Batch, err)
	}
	return a.GatewayProof.Verify(network)
}

// admission locates the verdict that admits an envelope, in a proof that the envelopes of one message share.
type admission struct {
	proof *verdictProof
	index int
}

// BuildAcknowledgment returns the acknowledgment of e, or nil if it has none.
func (e *Envelope) BuildAcknowledgment(network *protocol.Network) *Acknowledgment {
	if !e.isAcknowledged() {
		return nil
	}
	proof, index := e.admission.proof, e.admission.index
	gateway, leafIndex := *proof.gateway, proof.leaves[index].Index
	gateway.Path, gateway.Certificate.Signatures = slices.Clone(gateway.Path), slices.Clone(gateway.Certificate.Signatures)
	path, err := merkle.ExtractPath(int(gateway.Cut.EnvelopeCount), proof.leaves, proof.multiproof, leafIndex)
	if err != nil {
		panic(err) // The multiproof has been verified.
	}
	return &Acknowledgment{
		Version: acknowledgmentVersion, NetworkID: network.ID, EnvelopeID: e.ID, Batch: proof.verdicts[index].Batch,
		LeafIndex: leafIndex, Path: append([]protocol.Hash{}, path...), GatewayProof: gateway,
	}
}
