package loadgen

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	readTimeout  = 3 * time.Second
	maxOpenReads = 4096
	// crossShardAccountCount consecutive accounts are on as many shards.
	crossShardAccountCount = 4
)

// sendReads sends this generator's part of reads_per_s until the load ends.
// Every second read spans several shards, if its trader has several accounts.
func (g *Generator) sendReads(clock Clock) {
	load := g.options.Workload
	random := rand.New(rand.NewPCG(^load.Seed, uint64(g.options.Index)))
	intervalSeconds := float64(g.options.Count) / load.ReadsPerSecond
	var openCount atomic.Int64
	for count := 1; float64(count)*intervalSeconds < load.Duration().Seconds(); count++ {
		dueAt := time.Duration(float64(count) * intervalSeconds * float64(time.Second))
		if clock.SleepUntil(g.lifetime, dueAt) != nil {
			break
		}
		connection := g.chooseReader(random)
		if connection == nil {
			continue
		}
		trader := connection.credentials[random.IntN(len(connection.credentials))].ID
		read := &history.Read{Connection: connection.index, Accounts: g.chooseAccounts(random, trader, count%2 == 0), SentAt: dueAt}
		recordFailure := func() {
			g.recorder.addRecord(func(buffer []byte) []byte { return history.AppendFailedRead(buffer, dueAt) })
		}
		if openCount.Load() == maxOpenReads {
			recordFailure()
			continue
		}
		openCount.Add(1)
		g.goroutines.Go(func() {
			defer openCount.Add(-1)
			if connection.readBalances(trader, read) != nil && g.lifetime.Err() == nil {
				recordFailure()
			}
		})
	}
}

// chooseReader returns nil while all of the generator's traders are cold.
func (g *Generator) chooseReader(random *rand.Rand) *connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.readers) == 0 {
		return nil
	}
	return g.readers[random.IntN(len(g.readers))]
}

func (g *Generator) chooseAccounts(random *rand.Rand, trader protocol.TraderID, isCrossShard bool) []protocol.AccountID {
	firstAccount, ownedCount := g.population.AccountRange(trader)
	accounts := make([]protocol.AccountID, 1, crossShardAccountCount)
	if isCrossShard {
		accounts = accounts[:min(crossShardAccountCount, ownedCount)]
	}
	offset := random.IntN(ownedCount - len(accounts) + 1)
	for i := range accounts {
		accounts[i] = firstAccount + protocol.AccountID(offset+i)
	}
	return accounts
}

func (c *connection) readBalances(trader protocol.TraderID, read *history.Read) error {
	g := c.generator
	read.MinBatch = c.client.SettledBatch()
	g.recorder.openRead(read)
	defer g.recorder.closeRead(read)
	ctx, cancel := context.WithTimeout(g.lifetime, readTimeout)
	defer cancel()
	answer, err := c.client.GetBalances(ctx, trader, read.Accounts...)
	if err != nil {
		return err
	}
	read.SetAnswer(answer, g.getClock().Elapsed())
	g.recorder.addRecord(read.Append)
	return nil
}
