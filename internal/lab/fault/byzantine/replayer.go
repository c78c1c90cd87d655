package byzantine

import (
	"encoding/binary"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/survey"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Replayer is the node.Environment of a gateway or a ledger node that can flood. For each kind, it
// repeats the core's last message to the same node, or else a message from inventedMessages.
type Replayer struct {
	node.Environment
	network *protocol.Network
	id      node.ID
	latest  map[addressedKind][]byte
	// getBatch returns the core's batch.
	getBatch func() uint64
	// flooder is nil while the node is honest.
	flooder *flooder
	// chunkFlooder is nil unless the behavior is ChunkFlood.
	chunkFlooder *ChunkFlooder
	key          *signature.PrivateKey
}

// replayerTurn is a floodTurn of a Replayer.
type replayerTurn struct {
	*Replayer
	floodTurn
}

// inventedMessages has a builder for each kind that a gateway or a ledger node may never have sent,
// or whose last message may be cheap. Each request asks for the last batch of every shard.
var inventedMessages = map[node.Kind]func(replayerTurn) []byte{
	node.KindStatusRequest:       func(replayerTurn) []byte { return survey.Request{IsRelayed: true}.Encode() },
	node.KindStatusReply:         func(replayerTurn) []byte { return survey.Reply{}.Encode() },
	node.KindAmendments:          func(replayerTurn) []byte { return emptyAmendments },
	node.KindAmendmentProposal:   func(replayerTurn) []byte { return buildAmendmentProposal() },
	node.KindScheduledAmendments: func(replayerTurn) []byte { return buildScheduledAmendment() },
	node.KindCutNoticeRequest:    func(replayerTurn) []byte { return binary.BigEndian.AppendUint64(nil, 0) },
	node.KindAdmissionsRequest:   func(t replayerTurn) []byte { return binary.BigEndian.AppendUint64(nil, t.getBatch()) },
	node.KindCutLeavesRequest: func(t replayerTurn) []byte {
		return protocol.CutLeavesKey{Batch: t.getBatch(), Gateway: uint16(t.round % len(t.network.Gateways))}.Append(nil)
	},
	node.KindLoad: func(t replayerTurn) []byte {
		return flow.Work{Batch: t.getBatch(), BusyTime: time.Hour, Elapsed: time.Hour, Delay: time.Hour}.Encode()
	},
	ledgerrpc.KindFetch: func(t replayerTurn) []byte {
		return ledgerrpc.Fetch{Batch: t.getBatch(), Shards: t.listShards()}.Message().Payload
	},
	ledgerrpc.KindSnapshotRequest: func(t replayerTurn) []byte {
		interval := t.network.Parameters.SnapshotIntervalBatches
		return ledgerrpc.SnapshotRequest{Batch: t.getBatch() / interval * interval, Shard: t.round % t.network.Parameters.ShardCount}.Message().Payload
	},
	ledgerrpc.KindSnapshotOffer: func(replayerTurn) []byte { return ledgerrpc.SnapshotOffer{}.Message().Payload },
	ledgerrpc.KindInventory:     func(replayerTurn) []byte { return ledgerrpc.Inventory{IsRequest: true}.Message().Payload },
	ledgerrpc.KindTransferOffer: func(t replayerTurn) []byte { return buildTransferOffer(t.floodTurn) },
	ledgerrpc.KindFragment:      func(replayerTurn) []byte { return bulk.Part{}.Encode() },
}

// NewReplayer returns the environment of the node id, which is honest until SetBehavior is called.
func NewReplayer(environment node.Environment, network *protocol.Network, id node.ID, key *signature.PrivateKey, getBatch func() uint64) *Replayer {
	return &Replayer{Environment: environment, network: network, id: id, key: key, getBatch: getBatch, latest: map[addressedKind][]byte{}}
}

// Send implements node.Environment.
func (r *Replayer) Send(to node.ID, message node.Message) {
	r.latest[addressedKind{to, message.Kind}] = message.Payload
	if r.chunkFlooder == nil || message.Kind != node.KindChunk {
		r.Environment.Send(to, message)
	}
}

// SetBehavior switches to Honest or a flood. Call it on the event loop.
func (r *Replayer) SetBehavior(name string) error {
	isChunkFlood := name == ChunkFlood && r.id.Role == node.RoleGateway
	if name != Honest && !IsFlood(name) && !isChunkFlood {
		return fmt.Errorf("behavior %q requires a matcher, or a gateway if it is %q, and this is %s", name, ChunkFlood, r.id)
	}
	if r.flooder != nil {
		r.flooder.cancelTimer()
	}
	if r.chunkFlooder != nil {
		r.chunkFlooder.Stop()
	}
	r.flooder, r.chunkFlooder = nil, nil
	switch {
	case isChunkFlood:
		r.startChunkFlood()
	case name != Honest:
		r.flooder = startFlooder(floodSource{r.Environment, r.network, r.id, r.buildFloodPayload}, name == Flood)
	}
	return nil
}

// startChunkFlood sends full batches. The signature is well formed, so a matcher must evaluate each envelope's.
func (r *Replayer) startChunkFlood() {
	r.chunkFlooder = &ChunkFlooder{
		Environment: r.Environment, Network: r.network, Gateway: r.id.Index, Key: r.key, Signature: r.key.Sign(protocol.Hash{}),
		ChunkCount: r.network.Parameters.GatewayBatchEnvelopes / protocol.MaxChunkEnvelopes, ChunkEnvelopes: protocol.MaxChunkEnvelopes,
	}
	r.chunkFlooder.Start(r.getBatch())
}

func (r *Replayer) buildFloodPayload(turn floodTurn) []byte {
	if build := inventedMessages[turn.row.Kind]; build != nil {
		return build(replayerTurn{r, turn})
	}
	return r.latest[addressedKind{turn.to, turn.row.Kind}]
}

func (r *Replayer) listShards() []int {
	shards := make([]int, r.network.Parameters.ShardCount)
	for shard := range shards {
		shards[shard] = shard
	}
	return shards
}
