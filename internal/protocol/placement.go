package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// The arguments of a ChangePlacement are named by one of these and an index, as in "shard-7".
const (
	// addArgument has the value "KEY ADDRESS NAME", and the next unused ledger index.
	addArgument = "add"
	// shardArgument lists the hosts of a shard, as in "0,4,2".
	shardArgument = "shard"
	// revokeArgument, with the value "key", makes every node refuse a ledger node that has had no shard since an earlier amendment.
	revokeArgument = "revoke"
	// sitePrefix precedes a node, as in "site-matcher:3". The value is that node's site.
	sitePrefix = "site-"
)

// Placement assigns the replicas of each shard to ledger nodes. It is read-only.
type Placement struct {
	// FirstBatch is the batch from which earlier hosts may hand their replicas over, or 0 for the genesis.
	FirstBatch uint64
	// Hosts holds, for each shard, the indexes of replica_count distinct ledger nodes.
	Hosts [][]int
	// AddedLedgers follows Topology.Ledgers. An index is never reused.
	AddedLedgers   []Member
	RevokedLedgers []int
	// Sites overrides Topology.Sites.
	Sites map[internode.ID]string
}

// ListShards returns the increasing shards of the ledger node at index ledger.
func (p *Placement) ListShards(ledger int) (shards []int) {
	for shard, hosts := range p.Hosts {
		if slices.Contains(hosts, ledger) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// GenesisPlacement follows t.ShardHosts. Without them, replica r of shard s is on the ledger node (s + r) mod len(t.Ledgers).
func (t *Topology) GenesisPlacement() *Placement {
	if len(t.ShardHosts) > 0 {
		return &Placement{Hosts: t.ShardHosts}
	}
	placement := &Placement{Hosts: make([][]int, t.Parameters.ShardCount)}
	for shard := range placement.Hosts {
		for replica := range t.Parameters.ReplicaCount {
			placement.Hosts[shard] = append(placement.Hosts[shard], (shard+replica)%len(t.Ledgers))
		}
	}
	return placement
}

// ListPlacements returns the placement of the genesis, and that of each adopted ChangePlacement.
func (l *LedgerLayout) ListPlacements() []*Placement {
	placements := []*Placement{l.file.GenesisPlacement()}
	for _, period := range l.schedule.snapshot.Load().periods {
		if period.placement != nil {
			placements = append(placements, period.placement)
		}
	}
	return slices.Compact(placements)
}

// PlacementAt returns the placement that is in force in batch.
func (l *LedgerLayout) PlacementAt(batch uint64) *Placement {
	return l.schedule.PeriodAt(batch).getPlacement(&l.file.Topology)
}

// LatestPlacement returns the last of ListPlacements, which may be pending.
func (l *LedgerLayout) LatestPlacement() *Placement {
	return l.schedule.getLatestPeriod().getPlacement(&l.file.Topology)
}

func (p *Period) getPlacement(topology *Topology) *Placement {
	if p.placement == nil {
		return topology.GenesisPlacement()
	}
	return p.placement
}

// IsRevoked reports whether p or an earlier placement revokes the node id.
func (p *Placement) IsRevoked(id internode.ID) bool {
	return id.Role == internode.RoleLedger && slices.Contains(p.RevokedLedgers, id.Index)
}

// ListKnownNodes is Topology.ListNodes followed by the added nodes. It includes pending and revoked ones.
func (m *Membership) ListKnownNodes() []internode.ID {
	ids := m.file.ListNodes()
	for index := len(m.file.Gateways); index < m.CountGateways(); index++ {
		ids = append(ids, internode.Gateway(index))
	}
	for index := range m.layout.LatestPlacement().AddedLedgers {
		ids = append(ids, internode.Ledger(len(m.file.Ledgers)+index))
	}
	return ids
}

// ListNodesAt returns the nodes that have been added by batch, and are not revoked in it.
func (m *Membership) ListNodesAt(batch uint64) []internode.ID {
	placement := m.layout.PlacementAt(batch)
	counts := map[internode.Role]int{
		internode.RoleMatcher: len(m.file.Matchers), internode.RoleLedger: len(m.file.Ledgers) + len(placement.AddedLedgers), internode.RoleGateway: m.GatewayCountAt(batch),
	}
	return slices.DeleteFunc(m.ListKnownNodes(), func(id internode.ID) bool {
		return id.Index >= counts[id.Role] || placement.IsRevoked(id) || id.Role == internode.RoleGateway && m.IsGatewayRevoked(id.Index, batch)
	})
}

// ListNodes is ListNodesAt after every live amendment, pending ones included.
func (m *Membership) ListNodes() []internode.ID { return m.ListNodesAt(math.MaxUint64) }

// NewPlacementChange returns the change from the network's latest placement to one with the given hosts, added nodes and revoked indexes.
func (l *LedgerLayout) NewPlacementChange(hosts [][]int, added []Member, revoked []int) Change {
	change, latest := Change{Kind: ChangePlacement, Arguments: map[string]string{}}, l.LatestPlacement()
	for i, member := range added {
		change.Arguments[formatArgument(addArgument, len(l.file.Ledgers)+len(latest.AddedLedgers)+i)] = fmt.Sprint(member.Key, " ", member.Address, " ", member.Name)
	}
	for shard := range hosts {
		if !slices.Equal(hosts[shard], latest.Hosts[shard]) {
			change.Arguments[formatArgument(shardArgument, shard)] = strings.ReplaceAll(strings.Trim(fmt.Sprint(hosts[shard]), "[]"), " ", ",")
		}
	}
	for _, ledger := range revoked {
		change.Arguments[formatArgument(revokeArgument, ledger)] = "key"
	}
	return change
}

// SetSite makes c, a ChangePlacement, also put the node id at site.
func (c Change) SetSite(id internode.ID, site string) { c.Arguments[sitePrefix+id.String()] = site }

func formatArgument(prefix string, index int) string { return fmt.Sprintf("%s-%d", prefix, index) }

// placementEditor applies the arguments of a ChangePlacement.
type placementEditor struct {
	topology       *Topology
	period         *Period
	previous, next *Placement
	// unused holds the arguments that are not yet applied.
	unused map[string]string
}

func applyPlacement(topology *Topology, next *Period, arguments map[string]string) error {
	if len(arguments) == 0 {
		return errors.New("arguments is empty, so the placement would not change")
	}
	previous := next.getPlacement(topology)
	next.placement = &Placement{next.FirstBatch, slices.Clone(previous.Hosts), slices.Clip(previous.AddedLedgers), slices.Clip(previous.RevokedLedgers), maps.Clone(previous.Sites)}
	e := placementEditor{topology, next, previous, next.placement, maps.Clone(arguments)}
	err := cmp.Or(
		e.applyEach(addArgument, MaxLedgers, e.addLedger),
		e.applyEach(revokeArgument, MaxLedgers, e.revokeLedger),
		e.applyEach(shardArgument, len(previous.Hosts), e.setHosts),
		e.setSites(),
	)
	if err == nil && len(e.unused) > 0 {
		return fmt.Errorf("argument %.80q is %w, expected add-N, revoke-N, site-ROLE:N or shard-N below shard_count", slices.Sorted(maps.Keys(e.unused))[0], ErrUnsupported)
	}
	return err
}

// applyEach applies, in the order of their indexes, the arguments that formatArgument names with prefix and an index below indexCount.
func (e placementEditor) applyEach(prefix string, indexCount int, apply func(index int, value string) error) error {
	var indexes []int
	for name := range e.unused {
		index, err := strconv.Atoi(strings.TrimPrefix(name, prefix+"-"))
		if err == nil && index >= 0 && index < indexCount && name == formatArgument(prefix, index) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	for _, index := range indexes {
		name := formatArgument(prefix, index)
		if err := apply(index, e.unused[name]); err != nil {
			return fmt.Errorf("%s is %.200q: %w", name, e.unused[name], err)
		}
		delete(e.unused, name)
	}
	return nil
}

// setSites accepts any index, because nodes load the amendment that adds a gateway at different times.
func (e placementEditor) setSites() error {
	for _, name := range slices.Sorted(maps.Keys(e.unused)) {
		var id internode.ID
		if text, hasPrefix := strings.CutPrefix(name, sitePrefix); !hasPrefix || id.UnmarshalText([]byte(text)) != nil {
			continue
		}
		if err := ValidateSite(e.unused[name]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if e.next.Sites == nil {
			e.next.Sites = map[internode.ID]string{}
		}
		e.next.Sites[id] = e.unused[name]
		delete(e.unused, name)
	}
	return nil
}

func (e placementEditor) countLedgers() int {
	return len(e.topology.Ledgers) + len(e.next.AddedLedgers)
}

func (e placementEditor) addLedger(index int, value string) error {
	fields := strings.SplitN(value, " ", 3)
	if len(fields) != 3 || index != e.countLedgers() {
		return fmt.Errorf("expected KEY ADDRESS NAME under the index %d", e.countLedgers())
	}
	member := Member{Address: fields[1], Name: fields[2]}
	if err := member.Key.UnmarshalText([]byte(fields[0])); err != nil {
		return err
	}
	if e.period.isKeyUsed(e.topology, member.Key) {
		return errors.New("the key belongs to another node")
	}
	e.next.AddedLedgers = append(e.next.AddedLedgers, member)
	return cmp.Or(member.Key.Validate(), member.ValidateEndpoint(internode.RoleLedger))
}

func (e placementEditor) checkLedger(index int) error {
	if slices.Contains(e.next.RevokedLedgers, index) {
		return fmt.Errorf("ledger:%d is revoked", index)
	}
	return CheckRange("ledger index", index, 0, e.countLedgers()-1)
}

func (e placementEditor) revokeLedger(index int, value string) error {
	if shards := e.previous.ListShards(index); len(shards) > 0 {
		return fmt.Errorf("ledger:%d still hosts the shards %v", index, shards)
	}
	if value != "key" {
		return errors.New(`expected "key"`)
	}
	err := e.checkLedger(index)
	e.next.RevokedLedgers = append(e.next.RevokedLedgers, index)
	return err
}

func (e placementEditor) setHosts(shard int, value string) error {
	var hosts []int
	for text := range strings.SplitSeq(value, ",") {
		host, err := strconv.Atoi(text)
		if err != nil || slices.Contains(hosts, host) {
			return errors.New("expected distinct ledger indexes that commas separate")
		}
		if err := e.checkLedger(host); err != nil {
			return err
		}
		hosts = append(hosts, host)
	}
	e.next.Hosts[shard] = hosts
	return CheckRange("the number of hosts", len(hosts), e.topology.Parameters.ReplicaCount, e.topology.Parameters.ReplicaCount)
}
