package ledgerclient

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// minShardPageRows keeps the pages of a trader whose balances are on few shards from being short.
const minShardPageRows = 1024

// BalancePage holds non-zero balances in (account, asset) order.
type BalancePage struct {
	Balances []ledgerrpc.Balance
	// Next is where the next page starts, and nil after the last one.
	Next *ledgerrpc.BalanceKey
}

// ReadBalancePage reads up to limit balances of accounts from first on. A page that is not the
// last may be shorter. It fails with ErrNotOwner unless trader owns every account from first on.
func (r *Reader) ReadBalancePage(batch uint64, trader protocol.TraderID, accounts []protocol.AccountID, first ledgerrpc.BalanceKey, limit int, done func(BalancePage, error)) {
	queries := make([]ledgerrpc.Query, r.getShardCount())
	for _, account := range sortDistinct(accounts) {
		if shard := protocol.ShardOf(account, len(queries)); account >= first.Account {
			queries[shard].Shard, queries[shard].Accounts = shard, append(queries[shard].Accounts, account)
		}
	}
	queries = slices.DeleteFunc(queries, func(query ledgerrpc.Query) bool { return len(query.Accounts) == 0 })
	for i := range queries {
		query := &queries[i]
		query.Kind, query.Batch, query.Trader, query.Client = ledgerrpc.QueryBalances, batch, trader, ledgerrpc.GetTraderClient(trader)
		query.Limit = min(limit, max(2*limit/len(queries), minShardPageRows), ledgerrpc.MaxPageRows)
		if query.Accounts[0] == first.Account {
			query.FirstAsset = first.Asset
		}
	}
	gatherReplies(r.requester, queries, done, func(replies []*ledgerrpc.Reply) BalancePage { return mergeBalances(replies, limit) })
}

// mergeBalances returns the page that ends where the first of replies ends.
func mergeBalances(replies []*ledgerrpc.Reply, limit int) (page BalancePage) {
	for _, reply := range replies {
		if page.Balances = append(page.Balances, reply.Balances...); reply.HasMore && (page.Next == nil || reply.NextBalance.Compare(*page.Next) < 0) {
			page.Next = new(reply.NextBalance)
		}
	}
	page.Balances = slices.DeleteFunc(page.Balances, func(balance ledgerrpc.Balance) bool {
		return page.Next != nil && balance.Key().Compare(*page.Next) >= 0
	})
	if slices.SortFunc(page.Balances, ledgerrpc.CompareBalanceKeys); len(page.Balances) > limit {
		page.Balances, page.Next = page.Balances[:limit], new(page.Balances[limit].Key())
	}
	return page
}

// ReadBalances joins every page of ReadBalancePage. It fails with ErrTooLarge above ledgerrpc.MaxReplyRows.
func (r *Reader) ReadBalances(batch uint64, trader protocol.TraderID, accounts []protocol.AccountID, done func([]ledgerrpc.Balance, error)) {
	var balances []ledgerrpc.Balance
	var handlePage func(BalancePage, error)
	handlePage = func(page BalancePage, err error) {
		switch balances = append(balances, page.Balances...); {
		case err != nil:
			done(nil, err)
		case len(balances) > ledgerrpc.MaxReplyRows:
			done(nil, fmt.Errorf("the accounts have more than %d balances: %w", ledgerrpc.MaxReplyRows, ErrTooLarge))
		case page.Next == nil:
			done(balances, nil)
		default:
			r.ReadBalancePage(batch, trader, accounts, *page.Next, 8*ledgerrpc.MaxPageRows, handlePage)
		}
	}
	handlePage(BalancePage{Next: &ledgerrpc.BalanceKey{}}, nil)
}
