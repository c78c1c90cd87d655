//go:build ignore

// Command dial_traders connects one client for the traders from 1 to a count, which share trader1.key.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"kiwara.example/kiwara/client"
)

func main() {
	traderCount := flag.Int("trader-count", 1, "number of traders")
	timeout := flag.Duration("timeout", 20*time.Second, "timeout of Dial")
	flag.Parse()
	network, err := client.ReadNetwork("network.json")
	if err != nil {
		log.Fatal(err)
	}
	key, err := client.ReadKey("trader1.key")
	if err != nil {
		log.Fatal(err)
	}
	startedAt := time.Now()
	config := client.Config{Network: network, OnConnection: func(gateway int, err error) {
		fmt.Printf("%.1f s: gateway %d: %v\n", time.Since(startedAt).Seconds(), gateway, err)
	}}
	for id := 1; id <= *traderCount; id++ {
		config.Traders = append(config.Traders, client.Trader{ID: client.TraderID(id), Key: key})
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	connection, err := client.Dial(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("connected after %.1f s\n", time.Since(startedAt).Seconds())
	connection.Close()
}
