package checker

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

func (c *Checker) addRead(read *history.Read) {
	switch seen := max(read.MinBatch, c.report.CheckedBatches); {
	case read.Batch < seen:
		c.addViolation(PromiseOrderedReads, read.Batch, "connection %d read this batch after it had seen batch %d", read.Connection, seen)
	case read.Batch == c.report.CheckedBatches:
		c.checkBalances(read)
	default:
		batch := c.ensureBatch(read.Batch)
		batch.reads = append(batch.reads, read)
	}
}

// checkBalances compares a read with the model, which must be at read.Batch. An
// answer may omit zero balances.
func (c *Checker) checkBalances(read *history.Read) {
	c.report.CheckedReads++
	expected := map[protocol.AccountID]map[protocol.AssetID]int64{}
	for _, account := range read.Accounts {
		expected[account] = c.model.Balances(account)
	}
	compare := func(balance history.Balance) {
		if amount := expected[balance.Account][balance.Asset]; amount != balance.Amount {
			c.addViolation(PromiseOrderedReads, read.Batch, "connection %d read %d of asset %d in account %d, expected %d",
				read.Connection, balance.Amount, balance.Asset, balance.Account, amount)
		}
		delete(expected[balance.Account], balance.Asset)
	}
	for _, balance := range read.Balances {
		compare(balance)
	}
	for _, account := range read.Accounts {
		for _, omitted := range slices.Sorted(maps.Keys(expected[account])) {
			compare(history.Balance{Account: account, Asset: omitted})
		}
	}
}
