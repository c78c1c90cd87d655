package ledgerclient

import (
	"maps"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Both constants are arguments of protocol.Parameters.ScaleBatchCount.
const (
	// leaseRenewalBatches is the age from which a read renews its batch, and the least distance between two renewals.
	leaseRenewalBatches = 4
	// maxRenewedBatches bounds the renewals within that distance. It exceeds the batches that a ledger node keeps.
	maxRenewedBatches = 512
)

// renewLease keeps the state of query.Batch readable on every ledger node. A node keeps an old state only while
// it is read there, but the next page may need another shard, or another replica.
func (r *requester) renewLease(query *ledgerrpc.Query) {
	watermark, renewalBatches := r.replicas.watermark.Batch(), r.network.Parameters.ScaleBatchCount(leaseRenewalBatches)
	if !readsState(query) || watermark < max(query.Batch, r.renewedBatches[query.Batch])+renewalBatches {
		return
	}
	maps.DeleteFunc(r.renewedBatches, func(_, renewedAt uint64) bool { return renewedAt+renewalBatches <= watermark })
	if uint64(len(r.renewedBatches)) == r.network.Parameters.ScaleBatchCount(maxRenewedBatches) {
		return
	}
	r.renewedBatches[query.Batch] = watermark
	for _, id := range r.replicas.watermark.ListReplicas() {
		// The shards of one assignment share a state. No request waits for the reply.
		for _, shard := range r.listAssignmentShards(id) {
			r.environment.Send(id, (&ledgerrpc.Query{ID: r.nextRequestID, Kind: ledgerrpc.QueryOpenOrder, Shard: shard, Batch: query.Batch, Client: query.Client}).Message())
			r.nextRequestID++
		}
	}
}

// listAssignmentShards returns one shard that the ledger node still hosts from each of its assignments.
func (r *requester) listAssignmentShards(replica node.ID) (shards []int) {
	for _, assignment := range ledgerrpc.ListAssignments(r.network, replica.Index) {
		for _, shard := range assignment.Shards {
			if r.replicas.watermark.HasBatch(replica, shard, 0) {
				shards = append(shards, shard)
				break
			}
		}
	}
	return shards
}

func readsState(query *ledgerrpc.Query) bool {
	return !query.Kind.IsHistory() && query.Kind != ledgerrpc.QueryBalanceProof && query.Kind != ledgerrpc.QueryLevelChanges
}
