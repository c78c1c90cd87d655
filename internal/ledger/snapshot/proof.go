package snapshot

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// proofByteCost is the estimated time to read, decode and hash one byte of a snapshot.
const proofByteCost = 5 * time.Nanosecond

// ProveBalances answers a ledgerrpc.QueryBalanceProof from the newest certified snapshot up to query.Batch.
func (f Files) ProveBalances(query *ledgerrpc.Query) ledgerrpc.Reply {
	files, err := f.list()
	files = slices.DeleteFunc(files, func(file fileInfo) bool {
		return !file.isCertified || file.batch < query.FirstBatch || file.batch > query.Batch
	})
	if err != nil || len(files) == 0 || len(query.Accounts) != 1 {
		return ledgerrpc.Reply{}
	}
	certified, err := f.ReadCertified(files[len(files)-1].batch)
	if err != nil {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
	}
	reply := ledgerrpc.Reply{Cost: proofByteCost * time.Duration(len(certified.Data))}
	accounts, err := certified.Certificate.ProveAccount(query.Accounts[0], func(visitor shardstate.Visitor) error {
		return certified.Scan(f.Network.Parameters.ShardCount, visitor)
	})
	if err == nil && accounts.Accounts[0].Owner == query.Trader {
		reply.Proof = proof.EncodeBalances(certified.Certificate, accounts)
	}
	return reply
}
