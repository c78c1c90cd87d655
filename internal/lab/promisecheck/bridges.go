package promisecheck

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// privateAccountCount counts the issuer's, the buyer's and the seller's account of a private market.
	privateAccountCount = 3
	// privateQuoteSuffix extends the symbol of a private market's base asset to that of the market.
	privateQuoteSuffix = "-CASH"
)

// addPrivateMarket adds a trader with a market and assets of its own, which the model of the other traders never sees.
func addPrivateMarket(genesis *protocol.Genesis, baseSymbol string) {
	const initialUnits = 1 << 40
	issuer, quote := countAccounts(genesis), client.AssetID(len(genesis.Assets))
	genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: deriveKey("trader", len(genesis.Traders)).PublicKey(), AccountCount: privateAccountCount})
	genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: baseSymbol + "CASH", IssuerAccount: issuer}, protocol.Asset{Symbol: baseSymbol, IssuerAccount: issuer})
	genesis.Instruments = append(genesis.Instruments, protocol.Instrument{Symbol: baseSymbol + privateQuoteSuffix, Quote: quote, Base: quote + 1, LotUnits: 1, TickUnits: 1})
	genesis.Allocations = append(genesis.Allocations, protocol.Allocation{
		FirstAccount: issuer + 1, AccountCount: privateAccountCount - 1, AccountStride: 1, FirstAsset: quote, AssetCount: 2, Amount: initialUnits,
	})
}

func countAccounts(genesis *protocol.Genesis) (count client.AccountID) {
	for _, trader := range genesis.Traders {
		count += client.AccountID(trader.AccountCount)
	}
	return count
}

// runUntilKilled starts command, calls use, and kills the process. An earlier exit ends the context of use, and is an error.
func runUntilKilled(ctx context.Context, command *exec.Cmd, logPath string, use func(context.Context)) error {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr = log
	if err := command.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState describes the exit.
		close(exited)
		cancel()
	}()
	use(ctx)
	select {
	case <-exited:
		return fmt.Errorf("%s %s ended with %s; see %s", command.Args[0], command.Args[1], command.ProcessState, logPath)
	default:
		_ = command.Process.Kill() // It may just have exited, which the next process would show.
		<-exited
		return nil
	}
}

// waitForConnection returns nil if ctx ends first.
func waitForConnection(ctx context.Context, address string) (connection net.Conn) {
	_ = retryCall(ctx, func() (err error) {
		connection, err = net.Dial("tcp", address)
		return err
	})
	return connection
}

// readFinalHistory returns the history of trader once none of its earlier envelopes can take effect.
func readFinalHistory(ctx context.Context, networkPath string, trader client.Trader) (history []*client.Settlement, err error) {
	network, err := client.ReadNetwork(networkPath)
	if err != nil {
		return nil, err
	}
	reader, err := client.Dial(ctx, client.Config{Network: network, Traders: []client.Trader{trader}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	err = retryCall(ctx, func() error {
		history = nil
		if err := reader.WaitForEarlierEnvelopes(ctx); err != nil {
			return err
		}
		for settlement, err := range reader.ReadHistory(ctx, client.HistoryQuery{Trader: trader.ID}) {
			if err != nil {
				return err
			}
			history = append(history, settlement)
		}
		return nil
	})
	return history, err
}
