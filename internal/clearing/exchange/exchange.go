// Package exchange implements the clearing function that docs/market-rules.md defines, by running the steps of the
// packages trading, matching, posting and registry on a state.State.
//
// [Exchange.ApplyBatch] is deterministic: it uses no clock, I/O or floating point, and its result and the later
// snapshots do not depend on the number of cores. Traders run in parallel because an account belongs to one trader, and
// instruments because a book belongs to one instrument. Between the steps, book changes are routed to their instruments
// and executions to their traders, in an order that does not depend on how the work was divided.
//
// A matcher splits ApplyBatch to shorten the time to a batch's result. [Exchange.SpeculateTraders] and
// [Exchange.SpeculateResult] run the steps while reveals arrive, [Exchange.ComputeResult] rolls back and repeats the
// traders and the books that the final reveals affect, and [Exchange.Commit] compacts the state afterwards.
package exchange

import (
	"fmt"

	"kiwara.example/kiwara/internal/clearing/matching"
	"kiwara.example/kiwara/internal/clearing/posting"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/snapshot"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// Exchange is the state after some batch. It is not safe for concurrent use.
type Exchange struct {
	batch       *rules.Batch
	traderStep  *trading.Step
	auctionStep *matching.Step
	postingStep *posting.Step
	// result is the last one built for the running batch. It is out of date if traderStep has new output.
	result *Result
}

type (
	// Snapshot is an immutable view of an Exchange.
	Snapshot = snapshot.Snapshot
	// Rebuilder advances a state by the results of batches whose inputs are lost.
	Rebuilder = snapshot.Rebuilder
)

// New returns the state at batch 0. network must be the result of genesis.NewNetwork, which validates genesis.
// hashSeed affects no output. If traders cannot guess it, they cannot choose keys that collide in a hash table.
func New(genesis *protocol.Genesis, network *protocol.Network, hashSeed uint64) *Exchange {
	return newExchange(state.New(genesis, network, hashSeed))
}

// Restore returns the Exchange whose Snapshot encoded to data, as snapshot.Restore does its state.
func Restore(genesis *protocol.Genesis, network *protocol.Network, data []byte, hashSeed uint64) (*Exchange, error) {
	restored, err := snapshot.Restore(genesis, network, data, hashSeed)
	if err != nil {
		return nil, err
	}
	return newExchange(restored), nil
}

func newExchange(current *state.State) *Exchange {
	batch := rules.NewBatch(current)
	traderStep := &trading.Step{Batch: batch}
	auctionStep := matching.NewStep(traderStep)
	return &Exchange{batch: batch, traderStep: traderStep, auctionStep: auctionStep, postingStep: posting.NewStep(traderStep, auctionStep)}
}

// Header returns the header of the last committed batch. It is zero before the first batch.
func (e *Exchange) Header() protocol.ResultHeader { return e.batch.LastHeader }

// Snapshot takes a time that does not depend on the number of accounts or orders.
// Later batches pay for it until its Release. It panics while a batch is running, whose changes may be speculative.
func (e *Exchange) Snapshot() *Snapshot {
	if e.batch.Input != nil {
		panic(fmt.Sprintf("snapshot requested before batch %d is committed", e.batch.Header.Batch))
	}
	return snapshot.Take(e.batch.State)
}

// NewRebuilder takes ownership of start.
func NewRebuilder(start *Exchange) *Rebuilder {
	return snapshot.NewRebuilder(start.batch.State)
}
