package ledgerclient

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ReadAccountOrders reads a page of the orders that are open in the increasing accounts of trader, from firstOrderID.
func (r *Reader) ReadAccountOrders(batch uint64, trader protocol.TraderID, accounts []protocol.AccountID, firstOrderID uint64, done func(*ledgerrpc.Reply, error)) {
	r.requester.sendQuery(ledgerrpc.Query{
		Kind: ledgerrpc.QueryAccountOrders, Shard: protocol.ShardOf(trader, r.getShardCount()), Batch: batch,
		Trader: trader, Accounts: accounts, FirstOrderID: firstOrderID, Client: ledgerrpc.GetTraderClient(trader),
	}, done)
}

// ReadBatchTime reads the time of a settled batch into the ledgerrpc.Reply.TimeMS of its result.
func (r *Reader) ReadBatchTime(batch uint64, client ledgerrpc.ClientID, done func(*ledgerrpc.Reply, error)) {
	shard := protocol.ShardOf(protocol.AccountID(client), r.getShardCount())
	r.requester.sendQuery(ledgerrpc.Query{Kind: ledgerrpc.QueryBatchTime, Shard: shard, FirstBatch: batch, Batch: batch, Client: client}, done)
}

// ReadBalanceProof reads the ledgerrpc.Reply.Proof of account at a snapshot from firstBatch to lastBatch.
func (r *Reader) ReadBalanceProof(firstBatch, lastBatch uint64, trader protocol.TraderID, account protocol.AccountID, done func(*ledgerrpc.Reply, error)) {
	r.requester.sendQuery(ledgerrpc.Query{
		Kind: ledgerrpc.QueryBalanceProof, Shard: protocol.ShardOf(account, r.getShardCount()), FirstBatch: firstBatch, Batch: lastBatch,
		Trader: trader, Accounts: []protocol.AccountID{account}, Client: ledgerrpc.GetTraderClient(trader),
	}, done)
}
