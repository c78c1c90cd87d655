package governance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type idleCore struct{ node.Core }

func (idleCore) Start()                              {}
func (idleCore) HandleConnection(node.ID, bool)      {}
func (idleCore) HandleMessage(node.ID, node.Message) {}
func (idleCore) Status() node.Status                 { return node.Status{} }

func TestRecoveryReplacesTheAmendmentsThatItHasLost(t *testing.T) {
	for _, keptCount := range []int{0, maxMessageAmendments + 1} {
		t.Run(fmt.Sprint(keptCount), func(t *testing.T) {
			genesis, absent := protocoltest.NewGenesis(), node.Ledger(0)
			stale := protocoltest.NewNetwork(genesis)
			amend := func(network *protocol.Network, count int) {
				for range count {
					index := len(network.LiveAmendments())
					protocoltest.Amend(network, uint64(1000+index), protocol.SetParameters("reveal_window_ms", fmt.Sprint(150+index)))
				}
			}
			amend(stale, keptCount)
			recovered := stale.Clone()
			amend(stale, 2)
			protocoltest.Amend(recovered, 451, protocol.Recovery{LastBatch: 20, ResumeBatch: 451}.Change())

			cluster, relays, failures := nodetest.NewCluster(t), map[node.ID]*Relay{}, map[node.ID]error{}
			startRelay := func(id node.ID, files storage.FS) {
				cluster.StartNode(id, func(environment *nodetest.Environment) node.Core {
					environment.OnFail = func(err error) { failures[id] = err }
					relays[id] = NewRelay(environment, Config{Network: protocoltest.NewNetwork(genesis), ID: id, FS: files}, idleCore{})
					return relays[id]
				})
				cluster.RunFor(time.Second)
			}
			createDirectory := func(network *protocol.Network) storage.FS {
				files := memoryfs.New().Root()
				require.NoError(t, WriteStored(files, network.LiveAmendments()))
				return files
			}
			startRelay(absent, createDirectory(stale))
			for _, id := range []node.ID{node.Ledger(1), node.Matcher(0), node.Matcher(1)} {
				startRelay(id, createDirectory(recovered))
			}
			require.Empty(t, failures, "two matchers replace nothing")
			startRelay(node.Matcher(2), createDirectory(recovered))
			require.Len(t, failures, 1)
			require.ErrorContains(t, failures[absent], "a restart discards them")

			clear(failures)
			startRelay(absent, relays[absent].config.FS)
			require.Empty(t, failures)
			for id, relay := range relays {
				require.True(t, slices.EqualFunc(relay.ListConfirmed(), recovered.LiveAmendments(), func(a, b protocol.LiveAmendment) bool { return a.HasSameContent(&b) }), id)
			}
		})
	}
}
