//go:build ignore

// Command print_fills prints each fill that a verifying client of one trader receives, and each change of its connection.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	"kiwara.example/kiwara/client"
)

func printFills(settlement *client.Settlement) {
	for index, records := range settlement.Traders {
		for record := range records.All() {
			if record.Kind == client.RecordFill {
				fmt.Printf("fill index=%d trader=%d account=%d quantity=%d\n", index, records.Trader, record.Fill.Account, record.Fill.Quantity)
			}
		}
	}
}

func main() {
	traderID := flag.Uint("trader", 0, "trader ID; its key is in traderID.key")
	flag.Parse()
	network, err := client.ReadNetwork("network.json")
	if err != nil {
		log.Fatal(err)
	}
	key, err := client.ReadKey(fmt.Sprintf("trader%d.key", *traderID))
	if err != nil {
		log.Fatal(err)
	}
	connection, err := client.Dial(context.Background(), client.Config{
		Network: network, Traders: []client.Trader{{ID: client.TraderID(*traderID), Key: key}}, Gateways: []int{0, 1}, VerifySettlements: true,
		OnSettlement: printFills,
		OnConnection: func(gateway int, err error) { fmt.Printf("connection gateway=%d error=%v\n", gateway, err) },
	})
	if err != nil {
		log.Fatal(err)
	}
	<-connection.Done()
	log.Fatal(connection.Err())
}
