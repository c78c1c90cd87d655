package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/ledger/query"
	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// HandleMessage implements node.Core.
func (n *Node) HandleMessage(from node.ID, message node.Message) {
	if !n.isOpen || n.stopIfVoid() {
		return
	}
	switch err := n.dispatchMessage(from, message); {
	case err == nil:
	case from.Role == node.RoleLedger: // A sibling passes on what its disk holds.
		node.DropMessage(n.environment, from, err)
	default:
		node.RejectMessage(n.environment, from, err)
	}
}

type route struct {
	role node.Role
	kind node.Kind
}

func (n *Node) dispatchMessage(from node.ID, message node.Message) error {
	message, isComplete := n.environment.Reassemble(from, message)
	if !isComplete {
		return nil
	}
	// A retired key may be stolen. Its process may still have the last copy of a batch, and needs the inventories to exit.
	if message.Kind != ledgerrpc.KindEntry && message.Kind != ledgerrpc.KindInventory && from.Role == node.RoleLedger && n.peers.IsRetired(from) {
		return nil
	}
	switch (route{from.Role, message.Kind}) {
	case route{node.RoleMatcher, ledgerrpc.KindEntry}, route{node.RoleLedger, ledgerrpc.KindEntry}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeEntry, n.handleEntry)
	case route{node.RoleMatcher, ledgerrpc.KindFetch}, route{node.RoleLedger, ledgerrpc.KindFetch}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeFetch, n.handleFetch)
	case route{node.RoleMatcher, ledgerrpc.KindStateCertificate}:
		return decodeAndHandle(from, message, shardstate.DecodeCertificate, n.handleStateCertificate)
	case route{node.RoleGateway, ledgerrpc.KindSubscription}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeSubscription, n.handleSubscription)
	case route{node.RoleGateway, ledgerrpc.KindQuery}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeQuery, n.handleQuery)
	case route{node.RoleLedger, ledgerrpc.KindSnapshotRequest}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeSnapshotRequest, n.handleSnapshotRequest)
	case route{node.RoleLedger, ledgerrpc.KindSnapshotOffer}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeSnapshotOffer, n.handleSnapshotOffer)
	case route{node.RoleLedger, ledgerrpc.KindSnapshot}:
		return decodeAndHandle(from, message, snapshot.DecodeCertified, n.handleSnapshot)
	case route{node.RoleLedger, ledgerrpc.KindInventory}:
		return decodeAndHandle(from, message, ledgerrpc.DecodeInventory, n.handleInventory)
	}
	return fmt.Errorf("message kind %d is not expected from a %s", message.Kind, from.Role)
}

func decodeAndHandle[T any](from node.ID, message node.Message, decode func([]byte) (T, error), handle func(node.ID, T) error) error {
	decoded, err := decode(message.Payload)
	if err != nil {
		return err
	}
	return handle(from, decoded)
}

func (n *Node) handleEntry(from node.ID, entry *ledgerrpc.Entry) (err error) {
	if entry.HasSignatures() {
		err = n.peers.AddCertificate(from, &entry.Certificate, false)
		if err == nil && len(entry.Slices) == 0 {
			n.peers.RecordPollAnswer(from)
		}
	}
	for i := 0; i < len(n.replicas.groups) && err == nil; i++ {
		err = n.replicas.groups[i].handleEntry(from, entry)
	}
	return err
}

func (n *Node) handleFetch(from node.ID, fetch ledgerrpc.Fetch) error {
	if from.Role == node.RoleMatcher && !n.witness.isWitness {
		return nil // The matcher repeats its request at each announcement.
	}
	groups := n.replicas.listStoringGroups(fetch.Shards)
	if len(fetch.Shards) == 0 && len(n.replicas.groups) > 0 {
		groups = append(groups, slices.MaxFunc(n.replicas.groups, func(a, b *group) int { return cmp.Compare(a.history.LastBatch(), b.history.LastBatch()) }))
	}
	for _, g := range groups {
		g.queries.HandleFetch(from, fetch)
	}
	return nil
}

func (n *Node) handleQuery(from node.ID, request *ledgerrpc.Query) error {
	for _, g := range n.replicas.listGroups(request.Shard) {
		isElsewhere := func(shard int) bool { return !g.hostsShard(shard) }
		if request.Batch <= g.pipeline.DurableBatch() && !slices.ContainsFunc(request.ExtraShards, isElsewhere) {
			g.queries.HandleQuery(from, request)
			return nil
		}
	}
	query.Refuse(n.environment, from, request)
	return nil
}

func (n *Node) handleSubscription(gateway node.ID, subscription *ledgerrpc.Subscription) error {
	if subscription.Batch != 0 {
		for _, g := range n.replicas.listGroups(subscription.Shards...) {
			g.queries.HandleExcerptRequest(gateway, subscription)
		}
		return nil
	}
	subscriptions := map[int]*ledgerrpc.Subscription{}
	maps.Copy(subscriptions, n.subscriptions)
	subscriptions[gateway.Index], n.subscriptions = subscription, subscriptions
	return nil
}

func (n *Node) handleStateCertificate(_ node.ID, certificate *shardstate.Certificate) (err error) {
	for i := 0; i < len(n.replicas.groups) && err == nil; i++ {
		err = n.replicas.groups[i].snapshots.HandleCertificate(certificate)
	}
	return err
}

func (n *Node) handleSnapshotRequest(from node.ID, request ledgerrpc.SnapshotRequest) error {
	if groups := n.replicas.listGroups(request.Shard); len(groups) > 0 {
		groups[0].snapshots.HandleRequest(from, request)
	}
	return nil
}

func (n *Node) handleSnapshotOffer(from node.ID, offer ledgerrpc.SnapshotOffer) error {
	for _, g := range n.replicas.listGroups(offer.Shard) {
		g.downloader.HandleOffer(from, offer)
	}
	return nil
}

func (n *Node) handleSnapshot(from node.ID, certified snapshot.Certified) error {
	for _, g := range n.replicas.groups {
		g.downloader.HandleSnapshot(from, certified)
	}
	return nil
}
