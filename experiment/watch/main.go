// Command watch follows many books and prints how far it is behind.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"kiwara.example/kiwara/client"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	network, err := client.ReadNetwork(os.Args[1])
	if err != nil {
		panic(err)
	}
	var group sync.WaitGroup
	for part := range 3 {
		group.Go(func() {
			sdk, err := client.Dial(ctx, client.Config{Network: network})
			if err != nil {
				panic(err)
			}
			var ids []client.InstrumentID
			for id := range 1000 {
				ids = append(ids, client.InstrumentID(part+3*id))
			}
			var events, books, snapshots int
			var lags [6]int
			for event, err := range sdk.WatchBooks(ctx, ids...) {
				if err != nil {
					fmt.Println("books", part, "events", events, "books", books, "snapshots", snapshots, "batches behind 0..5+", lags, err)
					return
				}
				events++
				books += len(event.Books)
				if event.IsSnapshot {
					snapshots++
				}
				lags[min(5, max(0, int(sdk.SettledBatch())-int(event.Batch)))]++
			}
		})
	}
	group.Wait()
}
