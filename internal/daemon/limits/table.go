package limits

import (
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	kiB = 1 << 10
	miB = 1 << 20
	// partBytes bounds a message with 1 MiB of content.
	partBytes = miB + 64*kiB
	// manifestBytes bounds an attestation of a snapshot's manifest.
	manifestBytes = 2*miB + 16*kiB
	// proofBytes bounds a cut notice without its verdicts.
	proofBytes = 8 * kiB
	// attachedEntryBytes bounds a result certificate with the small slices that are attached to it.
	attachedEntryBytes = 32 * kiB
	// surgeBytes is how far pushed slices may exceed the expected ones. Beyond that, the ledger node
	// fetches them once their certificate arrives.
	surgeBytes = 4 * miB
)

// Rate is a number of messages and of payload bytes per interval.
type Rate struct{ Count, Bytes int }

// Route names the messages of one kind from one role to another.
type Route struct {
	From, To node.Role
	Kind     node.Kind
}

// Row limits what one peer sends on a Route.
type Row struct {
	Route
	// MaxBytes bounds one payload. A longer one is invalid.
	MaxBytes int
	// Rate must exceed what a correct node sends at the largest batch and while it catches up, apart
	// from what the receiver expects. It is zero for a response, which is read only if it is expected.
	Rate Rate
	// ResponseTo, if set, is the kind of request that makes its sender expect one message of MaxBytes.
	ResponseTo node.Kind
	// IsAnswered, if set, selects those requests among the messages of that kind.
	IsAnswered func(payload []byte) bool
	// GrowsWithLoad is set for what every correct matcher sends in proportion to the chunks, which the receiver may not have seen.
	GrowsWithLoad bool
	// Push is set for messages whose size the receiver cannot know in advance.
	Push *Push
	// Service is set for a request whose response can be much larger.
	Service *Service
}

// Push lets a solicited peer go into debt: it sends messages above the burst at once, up to the allowed debt.
type Push struct {
	// Solicit returns the debt that a message of the receiver allows for responsePeriod, or 0.
	Solicit func(sent node.Message) (debtBytes int)
	// MaxUnsolicitedBytes bounds the messages that are read from any other peer. Nothing is expected from it.
	MaxUnsolicitedBytes int
}

// Service limits the responses to one kind of request. Each peer's requests wait in a queue of their own.
type Service struct {
	// IsRequest, if set, selects the requests among the messages of the kind.
	IsRequest func(payload []byte) bool
	// Responses are the kinds that are charged, whether they were requested or not.
	Responses []node.Kind
	// Bytes may be sent per interval. Each byte of a stored chunk adds ChunkShare, and IsSnapshot adds
	// one snapshot per snapshotServingTime, so that a peer catches up at any load and size of the state.
	Bytes      int
	ChunkShare float64
	IsSnapshot bool
}

// Limits that span several rows, for each peer.
var (
	// MatcherRate bounds the sum of a matcher's rows. A correct matcher sends up to 25 messages
	// per batch, and twice as many while it catches up.
	MatcherRate = Rate{48, 256 * kiB}
	// DiscardRate bounds unknown kinds, unexpected responses and oversized messages. Heartbeats have the same rate to themselves.
	DiscardRate = Rate{4, 32 * kiB}
	// connectionRate bounds new connections.
	connectionRate = Rate{Count: 1}
)

// voteKinds are the votes, reports, signatures and masks between matchers, and the probes that time their path.
var voteKinds = []node.Kind{peers.KindConsensus, peers.KindReport, peers.KindAttestation, peers.KindAttestationRetry, peers.KindMasks, peers.KindProbe}

// ListVoteKinds returns the kinds between two roles that no excess of another kind may delay. The
// transport must carry them on a connection of their own.
func ListVoteKinds(from, to node.Role) []node.Kind {
	if from != node.RoleMatcher || to != node.RoleMatcher {
		return nil
	}
	return voteKinds
}

// Table holds a Row for each Route that a correct node uses.
type Table map[Route]Row

// NewTable returns the table of a network with parameters.
func NewTable(parameters *protocol.Parameters) Table {
	table := Table{}
	addRows := func(from, to node.Role, rows []Row) {
		rows = append(rows, newRow(node.KindAmendments, 256*kiB, Rate{4, 32 * kiB}), newRow(node.KindScheduledAmendments, 32*kiB, Rate{4, 8 * kiB}))
		rows = append(rows, newRequest(node.KindStatusRequest, 64, 4, 64*kiB, node.KindStatusReply), newResponse(node.KindStatusReply, node.MaxStatusReplyBytes, node.KindStatusRequest))
		if to == node.RoleMatcher {
			rows = append(rows, newRow(node.KindAmendmentProposal, 32*kiB, Rate{1, 8 * kiB}))
		}
		for _, row := range rows {
			row.From, row.To = from, to
			table[row.Route] = row
		}
	}
	addRows(node.RoleMatcher, node.RoleMatcher, listMatcherToMatcher())
	addRows(node.RoleMatcher, node.RoleLedger, listMatcherToLedger())
	addRows(node.RoleMatcher, node.RoleGateway, listMatcherToGateway(parameters))
	addRows(node.RoleGateway, node.RoleMatcher, listGatewayToMatcher(parameters))
	addRows(node.RoleGateway, node.RoleLedger, listGatewayToLedger())
	addRows(node.RoleLedger, node.RoleMatcher, listLedgerToMatcher())
	addRows(node.RoleLedger, node.RoleLedger, listLedgerToLedger())
	addRows(node.RoleLedger, node.RoleGateway, listLedgerToGateway())
	return table
}

func (r Route) isVote() bool { return slices.Contains(ListVoteKinds(r.From, r.To), r.Kind) }

func newRow(kind node.Kind, maxBytes int, rate Rate) Row {
	return Row{Route: Route{Kind: kind}, MaxBytes: maxBytes, Rate: rate}
}

// newRequest returns the row of a message whose responses may take responseBytes per interval.
func newRequest(kind node.Kind, maxBytes, count, responseBytes int, responses ...node.Kind) Row {
	row := newRow(kind, maxBytes, Rate{count, count * maxBytes})
	row.Service = &Service{Responses: responses, Bytes: responseBytes}
	return row
}

// newResponse returns the row of a message that is read only once per request.
func newResponse(kind node.Kind, maxBytes int, request node.Kind) Row {
	return Row{Route: Route{Kind: kind}, MaxBytes: maxBytes, ResponseTo: request}
}

// newExpected returns the row of a message that is read only after node.PeerLimits.ExpectMessages.
func newExpected(kind node.Kind, maxBytes int) Row { return newRow(kind, maxBytes, Rate{}) }

func (r Row) withPush(push Push) Row {
	r.Push = &push
	return r
}

func (r Row) withChunkShare(share float64) Row {
	r.Service.ChunkShare = share
	return r
}

func (r Row) withResponseTo(request node.Kind, isAnswered func([]byte) bool) Row {
	r.ResponseTo, r.IsAnswered = request, isAnswered
	return r
}

func (r Row) withLoad() Row {
	r.GrowsWithLoad = true
	return r
}

func listMatcherToMatcher() []Row {
	consensusRow := newRow(peers.KindConsensus, partBytes, Rate{32, 64 * kiB})
	consensusRow.Service = &Service{IsRequest: consensus.IsRequest, Responses: []node.Kind{peers.KindConsensus}, Bytes: 64 * kiB, ChunkShare: 1.0 / 16}
	snapshotRequest := newRequest(peers.KindSnapshotRequest, 64, 16, 64*kiB, peers.KindSnapshotPart)
	snapshotRequest.Service.IsSnapshot = true
	return []Row{
		consensusRow.withResponseTo(peers.KindConsensus, consensus.IsBlockRequest).withLoad(),
		newRow(peers.KindBacklog, 1, Rate{1, kiB}),
		newRow(peers.KindProbe, 64, Rate{4, kiB}),
		newRow(peers.KindAttestation, manifestBytes, Rate{12, 32 * kiB}),
		newRow(peers.KindAttestationRetry, manifestBytes, Rate{8, 32 * kiB}),
		// A chunk makes its receiver expect references while it is pooled, and the checks, shares and keys of its envelopes.
		newRow(peers.KindReport, miB/3, Rate{8, 8 * kiB}).withLoad(),
		newRow(peers.KindSignatureCheck, 8*kiB, Rate{8, 8 * kiB}).withLoad(),
		newRow(peers.KindShares, 257*kiB, Rate{8, 16 * kiB}).withLoad(),
		newRow(peers.KindShareDigest, kiB/2, Rate{4, 2 * kiB}),
		newRow(peers.KindMasks, kiB/4, Rate{8, 2 * kiB}),
		newRow(peers.KindEnvelopeKeys, 257*kiB, Rate{4, 16 * kiB}).withResponseTo(peers.KindVectorRequest, nil).withLoad(),
		newRequest(peers.KindVectorRequest, 64, 24, 16*kiB, peers.KindShares, peers.KindEnvelopeKeys).withChunkShare(0.5),
		newRequest(peers.KindChunkRequest, 17*kiB, 24, 8*kiB, node.KindChunk, peers.KindStoredChecks).withChunkShare(1),
		newRow(peers.KindStoredChecks, 64*kiB, Rate{1, kiB}).withResponseTo(peers.KindChunkRequest, nil),
		newExpected(node.KindChunk, protocol.MaxChunkBytes),
		newRow(peers.KindSnapshotOffer, manifestBytes, Rate{1, 128 * kiB}),
		snapshotRequest,
		newResponse(peers.KindSnapshotPart, partBytes, peers.KindSnapshotRequest),
		newRow(peers.KindDealing, 16*kiB, Rate{6, 16 * kiB}),
		newRow(peers.KindDealingSignature, 128, Rate{6, kiB}),
		newRequest(peers.KindMasterKeyRequest, 8*kiB, 6, 8*kiB, peers.KindMasterKeys).withResponseTo(peers.KindDealing, nil),
		newResponse(peers.KindMasterKeys, 8*kiB, peers.KindMasterKeyRequest),
	}
}

func listMatcherToLedger() []Row {
	// A matcher asks only for the latest certificate. Each answer reads a batch from the disk, so it gets about one per interval.
	certificateFetchBytes := len(ledgerrpc.Fetch{}.Message().Payload)
	return []Row{
		// Each batch that a ledger node takes makes it expect more of that size. The first of a surge cannot wait for that.
		newRow(ledgerrpc.KindEntry, node.MaxPayloadBytes, Rate{6, 32 * kiB}).withPush(Push{solicitSlices, attachedEntryBytes}),
		newRequest(ledgerrpc.KindFetch, certificateFetchBytes, 2, kiB/2, ledgerrpc.KindEntry),
		newRow(ledgerrpc.KindStateCertificate, 64*kiB, Rate{1, 16 * kiB}),
		newRow(ledgerrpc.KindTransferOffer, 64, Rate{1, kiB}),
		newResponse(ledgerrpc.KindFragment, partBytes, ledgerrpc.KindFragment),
	}
}

// solicitSlices implements Push.Solicit for a ledger node, which has encoded sent itself.
func solicitSlices(sent node.Message) (debtBytes int) {
	switch sent.Kind {
	case ledgerrpc.KindProgress:
		if progress, _ := ledgerrpc.DecodeProgress(sent.Payload); progress.Subscribed {
			return surgeBytes
		}
	case ledgerrpc.KindFetch:
		if fetch, _ := ledgerrpc.DecodeFetch(sent.Payload); len(fetch.Shards) > 0 {
			return node.MaxPayloadBytes
		}
	}
	return 0
}

func listMatcherToGateway(parameters *protocol.Parameters) []Row {
	noticeBytes := proofBytes + protocol.MaxVerdictBytes*parameters.GatewayBatchEnvelopes
	return []Row{
		// Each chunk that a gateway sends makes it expect the verdicts, which can exceed MatcherRate.
		newRow(node.KindCutNotice, noticeBytes, Rate{8, 32 * kiB}).withResponseTo(node.KindCutNoticeRequest, nil),
		newRow(node.KindLoad, 64, Rate{8, kiB}),
		newRow(node.KindDispute, kiB, Rate{4, 4 * kiB}),
		newResponse(node.KindCutLeaves, min(noticeBytes+len(protocol.Hash{})*parameters.GatewayBatchEnvelopes, node.MaxPayloadBytes), node.KindCutLeavesRequest),
		newResponse(node.KindAdmissions, protocol.MaxAdmissionsBytes, node.KindAdmissionsRequest),
		newExpected(node.KindSubkeyResponses, 64*kiB),
	}
}

func listGatewayToMatcher(parameters *protocol.Parameters) []Row {
	commitBytes := parameters.GatewayBatchEnvelopes * (protocol.MaxChunkBytes / protocol.MaxChunkEnvelopes)
	return []Row{
		newRow(node.KindChunk, protocol.MaxChunkBytes, Rate{320, commitBytes + parameters.GatewayRevealBytes}),
		newRow(node.KindSubkeyRequests, escrow.MaxSubkeyRequests*escrow.SubkeyRequestBytes, Rate{256, 2 * miB}),
		newRequest(node.KindCutNoticeRequest, 64, 16, 4*miB, node.KindCutNotice),
		newRequest(node.KindCutLeavesRequest, 64, 2*protocol.MaxGateways, 8*miB, node.KindCutLeaves),
		newRequest(node.KindAdmissionsRequest, 64, 4, protocol.MaxAdmissionsBytes, node.KindAdmissions),
	}
}

func listGatewayToLedger() []Row {
	return []Row{
		// Queries wait in the ledger node's own fair queue.
		newRow(ledgerrpc.KindQuery, 4*miB, Rate{4096, 32 * miB}),
		newRow(ledgerrpc.KindSubscription, 64*kiB, Rate{1024, 32 * miB}),
		newRow(ledgerrpc.KindFragment, 64, Rate{1024, 64 * kiB}),
	}
}

func listLedgerToMatcher() []Row {
	return []Row{
		newRow(ledgerrpc.KindProgress, 8*kiB, Rate{64, 64 * kiB}),
		newRow(node.KindLoad, 64, Rate{64, 4 * kiB}),
		// The event loop copies a whole result for each fetch. A ledger node fetches only unsettled batches.
		newRow(ledgerrpc.KindFetch, 8*kiB, Rate{8, 64 * kiB}),
		newResponse(ledgerrpc.KindEntry, 16*kiB, ledgerrpc.KindFetch),
		newRow(ledgerrpc.KindFragment, 64, Rate{1024, 64 * kiB}),
	}
}

// bulkRate is that of a ledger node's slices, which have no size limit.
var bulkRate = Rate{4096, 256 * miB}

func listLedgerToLedger() []Row {
	return []Row{
		newRow(ledgerrpc.KindEntry, node.MaxPayloadBytes, bulkRate),
		newRow(ledgerrpc.KindFetch, 8*kiB, Rate{4096, miB}),
		newRow(ledgerrpc.KindSnapshotRequest, 64, Rate{1024, 64 * kiB}),
		newRow(ledgerrpc.KindSnapshotOffer, 64*kiB, Rate{1024, miB}),
		newResponse(ledgerrpc.KindSnapshot, node.MaxPayloadBytes, ledgerrpc.KindSnapshotRequest),
		newRow(ledgerrpc.KindInventory, miB, Rate{256, 4 * miB}),
		newRow(ledgerrpc.KindTransferOffer, 64, Rate{256, 16 * kiB}),
		newRow(ledgerrpc.KindFragment, partBytes, bulkRate),
	}
}

func listLedgerToGateway() []Row {
	return []Row{
		newRow(ledgerrpc.KindProgress, 8*kiB, Rate{1024, miB}),
		newRow(ledgerrpc.KindExcerpt, node.MaxPayloadBytes, bulkRate),
		newResponse(ledgerrpc.KindReply, node.MaxPayloadBytes, ledgerrpc.KindQuery),
		newRow(ledgerrpc.KindTransferOffer, 64, Rate{256, 16 * kiB}),
		newResponse(ledgerrpc.KindFragment, partBytes, ledgerrpc.KindFragment),
	}
}
