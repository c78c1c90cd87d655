package client_test

import (
	"context"
	"fmt"
	"log"

	"kiwara.example/kiwara/client"
)

func Example() {
	if err := placeFirstOrder(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func placeFirstOrder(ctx context.Context) error {
	const trader, account = 1, 2
	network, err := client.ReadNetwork("network.json")
	if err != nil {
		return err
	}
	key, err := client.ReadKey("trader.key")
	if err != nil {
		return err
	}
	exchange, err := client.Dial(ctx, client.Config{Network: network, Traders: []client.Trader{{ID: trader, Key: key}}})
	if err != nil {
		return err
	}
	defer exchange.Close()

	placed, err := exchange.PlaceOrder(ctx, trader, client.Order{Account: account, Side: client.Buy, Quantity: 10, Price: 10_025})
	if err == nil {
		fmt.Printf("settled in batch %d with fill %+v\n", placed.Batch, placed.Fill)
	}
	return err
}
