package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestSpoolYieldsAFullDiskToTheLogs(t *testing.T) {
	failedStore := &memorystore.Store{}
	failedStore.SetFault(memorystore.Full)
	stores := []objectstore.Store{&memorystore.Store{}, failedStore}
	var disks []*memoryfs.Disk
	c := matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		disks = append(disks, memoryfs.New())
		config.FS, config.Archive.Stores = disks[config.Index].Root(), stores
		matchertest.CreateVoteLog(t, config.FS)
		return matcher.New(config, environment)
	})
	runUntilBatch := func(batch uint64) {
		require.True(t, c.RunUntil(time.Minute, func() bool { return c.Ledgers[0].Status().Batch >= batch }), "batch %d", batch)
	}
	runUntilBatch(65)
	for _, disk := range disks {
		disk.SetCapacity(disk.UsedBytes())
	}
	runUntilBatch(69)
}
