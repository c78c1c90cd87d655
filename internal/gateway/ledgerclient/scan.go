package ledgerclient

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ScanAccountOrders calls visit, possibly off the event loop but never concurrently, for each order that is open
// in one of the increasing accounts of trader. done receives the ledger's estimated time.
func (r *Reader) ScanAccountOrders(batch uint64, trader protocol.TraderID, accounts []protocol.AccountID, visit func(*ledgerrpc.OpenOrder), done func(time.Duration, error)) {
	r.scanOrders([]ledgerrpc.Query{{
		Kind: ledgerrpc.QueryAccountOrders, Shard: protocol.ShardOf(trader, r.getShardCount()), Batch: batch,
		Trader: trader, Accounts: accounts, Client: ledgerrpc.GetTraderClient(trader),
	}}, 0, visit, done)
}

// ScanInstrumentOrders is ScanAccountOrders for every trader's orders in instrument.
func (r *Reader) ScanInstrumentOrders(batch uint64, client ledgerrpc.ClientID, instrument protocol.InstrumentID, visit func(*ledgerrpc.OpenOrder), done func(time.Duration, error)) {
	queries := make([]ledgerrpc.Query, r.getShardCount())
	for shard := range queries {
		queries[shard] = ledgerrpc.Query{
			Kind: ledgerrpc.QueryInstrumentOrders, Shard: shard, Batch: batch,
			Trader: protocol.TraderID(shard), Instruments: []protocol.InstrumentID{instrument}, Client: client,
		}
	}
	r.scanOrders(queries, 0, visit, done)
}

func (r *Reader) scanOrders(queries []ledgerrpc.Query, cost time.Duration, visit func(*ledgerrpc.OpenOrder), done func(time.Duration, error)) {
	gatherReplies(r, queries, func(next []ledgerrpc.Query, err error) {
		if len(next) == 0 {
			done(cost, err)
			return
		}
		r.scanOrders(next, cost, visit, done)
	}, func(replies []*ledgerrpc.Reply) (next []ledgerrpc.Query) {
		cost += sumCosts(replies)
		for i, reply := range replies {
			for j := range reply.Orders {
				visit(&reply.Orders[j])
			}
			if query := queries[i]; reply.HasMore {
				query.Trader, query.FirstOrderID = reply.NextTrader, reply.NextOrderID
				next = append(next, query)
			}
		}
		return next
	})
}

// ReadBatchTime reads the time of a settled batch into the ledgerrpc.Reply.TimeMS of its result.
func (r *Reader) ReadBatchTime(batch uint64, client ledgerrpc.ClientID, done func(*ledgerrpc.Reply, error)) {
	shard := protocol.ShardOf(protocol.AccountID(client), r.getShardCount())
	r.sendQuery(ledgerrpc.Query{Kind: ledgerrpc.QueryBatchTime, Shard: shard, FirstBatch: batch, Batch: batch, Client: client}, done)
}

// ReadBalanceProof reads the ledgerrpc.Reply.Proof of account at a snapshot from firstBatch to lastBatch.
func (r *Reader) ReadBalanceProof(firstBatch, lastBatch uint64, trader protocol.TraderID, account protocol.AccountID, done func(*ledgerrpc.Reply, error)) {
	r.sendQuery(ledgerrpc.Query{
		Kind: ledgerrpc.QueryBalanceProof, Shard: protocol.ShardOf(account, r.getShardCount()), FirstBatch: firstBatch, Batch: lastBatch,
		Trader: trader, Accounts: []protocol.AccountID{account}, Client: ledgerrpc.GetTraderClient(trader),
	}, done)
}
