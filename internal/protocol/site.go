package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// ValidateSite checks the name of a site, which is a set of nodes that can fail together.
func ValidateSite(site string) error {
	if len(site) > maxMemberNameBytes || !symbolPattern.MatchString(site) {
		return fmt.Errorf("site is %.100q, expected at most %d bytes that match %s", site, maxMemberNameBytes, symbolPattern)
	}
	return nil
}

// GetHost returns the host of the address that m publishes.
func (m *Member) GetHost() string {
	host, _, _ := net.SplitHostPort(cmp.Or(m.Address, m.ClientAddress)) // An invalid address has no host.
	return host
}

// GetSite returns the site that the genesis gives the node id, or else its host.
func (t *Topology) GetSite(id internode.ID) string {
	member := t.GetMember(id)
	return cmp.Or(t.Sites[id], member.GetHost())
}

// GetSite is GetSiteAt after every live amendment, pending ones included.
func (m *Membership) GetSite(id internode.ID) string { return m.GetSiteAt(id, math.MaxUint64) }

// GetSiteAt is Topology.GetSite as of batch. A node that is added later has its first site.
func (m *Membership) GetSiteAt(id internode.ID, batch uint64) string {
	id = id.WithGeneration(0)
	for _, period := range m.schedule.snapshot.Load().periods {
		if period.getMember(&m.file.Topology, id) != (Member{}) {
			batch = max(batch, period.FirstBatch)
			break
		}
	}
	if placement := m.schedule.PeriodAt(batch).placement; placement != nil && placement.Sites[id] != "" {
		return placement.Sites[id]
	}
	member := m.MemberAt(id, batch)
	return cmp.Or(m.file.Sites[id], member.GetHost())
}

// SetMultiSiteTiming suits p to round trips of up to 80 ms with some packet loss. The view timeout
// exceeds the default batch interval, so gateways announce no deadline, which 4% of the operations would miss.
func (p *Parameters) SetMultiSiteTiming() {
	p.RevealWindowMS, p.ViewTimeoutMS, p.MaxUnsettledBatches = 350, 210, 20
}

func (t *Topology) validateSites() error {
	for _, id := range slices.SortedFunc(maps.Keys(t.Sites), internode.ID.Compare) {
		if t.GetMember(id) == (Member{}) {
			return fmt.Errorf("sites names %s, expected a node of the network", id)
		}
		if err := ValidateSite(t.Sites[id]); err != nil {
			return fmt.Errorf("sites[%s]: %w", id, err)
		}
	}
	if len(t.ShardHosts) == 0 {
		return nil
	}
	return errors.Join(
		CheckRange("the length of shard_hosts", len(t.ShardHosts), t.Parameters.ShardCount, t.Parameters.ShardCount),
		validateEach("shard_hosts", t.ShardHosts, func(hosts *[]int) error {
			distinct, replicaCount := slices.Compact(slices.Sorted(slices.Values(*hosts))), t.Parameters.ReplicaCount
			if len(*hosts) != replicaCount || len(distinct) != replicaCount || slices.ContainsFunc(distinct, func(host int) bool { return host < 0 || host >= len(t.Ledgers) }) {
				return fmt.Errorf("hosts are %.100s, expected %d distinct ledger indexes below %d", fmt.Sprint(*hosts), replicaCount, len(t.Ledgers))
			}
			return nil
		}),
	)
}

// SiteLoss is the effect of losing every node of one site.
type SiteLoss struct {
	Site string `json:"site"`
	// StopReasons is empty if the network continues.
	StopReasons []string `json:"stop_reasons,omitempty"`
}

// ListSiteLosses is ListSiteLossesAt after every live amendment, pending ones included.
func (m *Membership) ListSiteLosses() []SiteLoss {
	return m.ListSiteLossesAt(math.MaxUint64, m.layout.LatestPlacement().Hosts, nil)
}

// ListSiteLossesAt returns the effect of each site's loss in batch, in the order of the site names. hosts holds the ledger nodes that serve each shard.
// downNodes are lost in addition to each site.
func (m *Membership) ListSiteLossesAt(batch uint64, hosts [][]int, downNodes []internode.ID) (losses []SiteLoss) {
	ids := m.ListNodesAt(batch)
	for _, ledger := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts...)))) {
		if !slices.Contains(ids, internode.Ledger(ledger)) {
			ids = append(ids, internode.Ledger(ledger))
		}
	}
	nodesBySite := map[string][]internode.ID{}
	for _, id := range ids {
		site := m.GetSiteAt(id, batch)
		nodesBySite[site] = append(nodesBySite[site], id)
	}
	for _, site := range slices.Sorted(maps.Keys(nodesBySite)) {
		lostNodes := slices.DeleteFunc(slices.Clone(ids), func(id internode.ID) bool {
			return !slices.Contains(nodesBySite[site], id) && !slices.Contains(downNodes, id)
		})
		losses = append(losses, SiteLoss{site, m.listStopReasons(batch, hosts, lostNodes)})
	}
	return losses
}

func (m *Membership) listStopReasons(batch uint64, hosts [][]int, lostNodes []internode.ID) (reasons []string) {
	lostCounts, lostShardCount := map[internode.Role]int{}, 0
	for _, id := range lostNodes {
		lostCounts[id.Role]++
	}
	for _, shardHosts := range hosts {
		remaining := slices.DeleteFunc(slices.Clone(shardHosts), func(host int) bool { return slices.Contains(lostNodes, internode.Ledger(host)) })
		if len(remaining) < m.file.ReplicaQuorum() {
			lostShardCount++
		}
	}
	if remainingCount := len(m.file.Matchers) - lostCounts[internode.RoleMatcher]; remainingCount < m.file.Quorum() {
		reasons = append(reasons, fmt.Sprintf("%d of %d matchers remain and %d are needed", remainingCount, len(m.file.Matchers), m.file.Quorum()))
	}
	if lostShardCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of %d shards lose their majority of replicas", lostShardCount, len(hosts)))
	}
	if lostCounts[internode.RoleGateway] == len(m.schedule.PeriodAt(batch).listUnrevokedGateways(m.GatewayCountAt(batch))) {
		reasons = append(reasons, "no gateway remains")
	}
	return reasons
}
