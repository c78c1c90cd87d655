package peers

import "kiwara.example/kiwara/internal/node"

// Kinds of the messages between matchers. They also exchange node.KindChunk.
const (
	// KindConsensus carries a message of package consensus.
	KindConsensus = node.FirstMatcherKind + iota
	// KindReport carries the sender's encoded sequencer.Report.
	KindReport
	// KindChunkRequest carries a chunks.Request. The receiver answers with the
	// chunks and checks that it has.
	KindChunkRequest
	// KindAttestation carries an encoded Attestation.
	KindAttestation
	// KindAttestationRetry repeats an Attestation, and asks for the receiver's
	// certificate or, if it has none, its signature.
	KindAttestationRetry
	// KindSnapshotOffer carries the Attestation that certifies the sender's
	// newest stable snapshot.
	KindSnapshotOffer
	// KindSnapshotRequest carries a bulk.Part without data.
	KindSnapshotRequest
	// KindSnapshotPart answers KindSnapshotRequest.
	KindSnapshotPart
	// KindSignatureCheck carries an encoded SignatureCheck.
	KindSignatureCheck
	// KindProbe carries an ordering.Probe.
	KindProbe
	// KindBacklog carries only a version, which is not read. It asks the receiver to expect no signature checks from the sender for a while.
	KindBacklog
	// KindStoredChecks carries the encoded SignatureChecks that a KindChunkRequest asks for.
	KindStoredChecks
)

// Kinds of the messages that open an escrowed batch.
const (
	// KindShares carries an escrow.VectorPart of the sender's shares of a cut, encrypted unless that is finalized.
	KindShares = node.FirstMatcherKind + 24 + iota
	// KindEnvelopeKeys carries an escrow.VectorPart of the keys that the sender has accepted.
	KindEnvelopeKeys
	// KindVectorRequest asks for the receiver's shares or keys of one batch.
	KindVectorRequest
	// KindShareDigest carries an escrow.VectorPart whose Data is the digest of the sender's shares.
	KindShareDigest
	// KindMasks carries the sender's escrow.Masks of a block.
	KindMasks
)
