package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"

	"kiwara.example/kiwara/internal/frontend/index"
	"kiwara.example/kiwara/internal/protocol"
)

type indexCommand struct {
	readerFlags
	Database          string `default:"kiwara-index.db" env:"KIWARA_DATABASE" help:"A postgres:// URL, or the path of an SQLite file."`
	Markets           bool   `help:"Store the candles and official closes of every market, and serve them and 24-hour tickers."`
	Listen            string `default:"127.0.0.1:8790" help:"The address that serves the markets, without TLS or authentication."`
	AfterBatch        uint64 `placeholder:"N" help:"Start after this batch, if the database has no cursor yet. Default: the whole history."`
	DeleteLostBatches bool   `help:"Delete the rows of batches that a disaster recovery has lost, and continue."`
}

func (c *indexCommand) Run(ctx context.Context) (err error) {
	surviveClosedLog()
	defer startLogQueue().Close()
	if c.Trader == nil && !c.Markets {
		return errors.New("there is nothing to index, expected --markets, --trader or both")
	}
	if err := protocol.CheckRange("--after-batch", c.AfterBatch, 0, math.MaxInt64); err != nil {
		return err
	}
	options := index.Options{Database: c.Database, AfterBatch: c.AfterBatch, DeletesLostBatches: c.DeleteLostBatches, Logger: slog.Default()}
	options.Network, options.Trader, err = c.readCredentials()
	if err != nil {
		return err
	}
	if c.Markets {
		options.Listener, err = net.Listen("tcp", c.Listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer options.Listener.Close()
	}
	return index.Run(ctx, options)
}
