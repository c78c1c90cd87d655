package snapshot

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// The estimated times of a proof, and of reading, decoding and hashing one byte of a snapshot.
const (
	proofCost     = 200 * time.Microsecond
	proofByteCost = 5 * time.Nanosecond
)

// NewBalanceProver returns the function that answers a ledgerrpc.QueryBalanceProof from the newest certified snapshot up
// to query.Batch. It blocks, and its calls must not overlap. Only the first proof from a snapshot reads that snapshot.
func (f Files) NewBalanceProver() func(query *ledgerrpc.Query) ledgerrpc.Reply {
	return (&balanceProver{files: f}).proveBalances
}

type balanceProver struct {
	files Files
	// prover belongs to certificate. Both are nil at first.
	certificate *shardstate.Certificate
	prover      *shardstate.Prover
}

func (p *balanceProver) proveBalances(query *ledgerrpc.Query) ledgerrpc.Reply {
	files, err := p.files.list()
	if err != nil {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
	}
	files = slices.DeleteFunc(files, func(file fileInfo) bool {
		return !file.isCertified || file.batch < query.FirstBatch || file.batch > query.Batch
	})
	if len(files) == 0 || len(query.Accounts) != 1 {
		return ledgerrpc.Reply{}
	}
	byteCount, err := p.loadSnapshot(files[len(files)-1].batch)
	if err != nil {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
	}
	reply := ledgerrpc.Reply{Cost: proofCost + proofByteCost*time.Duration(byteCount)}
	if accounts, err := p.prover.ProveAccount(query.Accounts[0]); err == nil && accounts.Accounts[0].Owner == query.Trader {
		reply.Proof = proof.EncodeBalances(p.certificate, accounts)
	}
	return reply
}

// loadSnapshot returns the number of bytes that it has read.
func (p *balanceProver) loadSnapshot(batch uint64) (int, error) {
	if p.certificate != nil && p.certificate.Header.Batch == batch {
		return 0, nil
	}
	certified, err := p.files.ReadCertified(batch)
	if err != nil {
		return 0, err
	}
	prover, err := certified.Certificate.NewProver(p.files.Network, func(visitor shardstate.Visitor) error {
		return certified.Scan(p.files.Network.Parameters.ShardCount, visitor)
	})
	if err == nil {
		p.certificate, p.prover = certified.Certificate, prover
	}
	return len(certified.Data), err
}
