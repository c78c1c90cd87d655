package main

import (
	"encoding/json"
	"os"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

const maxAuctionFileBytes = 1 << 30

type clearCommand struct {
	File string `arg:"" help:"JSON file with one auction's orders, or - for stdin."`
}

func (*clearCommand) Help() string {
	return `Prices are ticks and quantities are lots. Earlier orders are earlier operations.
"batch", "reference_price", "instrument" and "input_digest" are optional.

  {"reference_price": 100, "instrument": 7, "input_digest": "<64 hex digits>",
   "orders": [{"account": 1, "side": "buy", "price": 101, "quantity": 10, "batch": 3},
              {"account": 2, "side": "sell", "price": 99, "quantity": 4}]}`
}

func (c *clearCommand) Run() error {
	var file auction.File
	if err := c.readFile(&file); err != nil {
		return err
	}
	report, err := auction.ClearFile(&file)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

func (c *clearCommand) readFile(file *auction.File) error {
	if c.File == "-" {
		return jsonfile.Decode(os.Stdin, maxAuctionFileBytes, file)
	}
	return jsonfile.Read(c.File, maxAuctionFileBytes, file)
}
