package protocol

import (
	"errors"
	"fmt"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// Limits on the number of nodes in a network.
const (
	MaxMatchers = 64
	MaxLedgers  = 4096
	MaxGateways = 256
)

// Member is the public description of one node.
type Member struct {
	Name string    `json:"name"`
	Key  PublicKey `json:"key"`
	// Epoch counts the replacements of a matcher's key.
	Epoch uint32 `json:"epoch,omitempty"`
	// Address is the host:port at which other nodes reach this one.
	Address string `json:"address,omitempty"`
	// ClientAddress is the host:port of a gateway's client API.
	ClientAddress string `json:"client_address,omitempty"`
}

// Topology is a network's parameters and nodes.
type Topology struct {
	Name string `json:"name"`
	// Parameters are those of the genesis. Network.ParametersAt applies the amendments.
	Parameters Parameters `json:"parameters"`
	Matchers   []Member   `json:"matchers"`
	Ledgers    []Member   `json:"ledgers"`
	Gateways   []Member   `json:"gateways"`
	// Sites holds the nodes whose descriptors name a site. Read it through GetSite.
	Sites map[internode.ID]string `json:"sites,omitempty"`
	// ShardHosts, unless it is empty, is Placement.Hosts of the genesis.
	ShardHosts [][]int `json:"shard_hosts,omitempty"`
}

// getMemberList returns the list of role's members, and an empty one for an unknown role.
func (t *Topology) getMemberList(role internode.Role) *[]Member {
	switch role {
	case internode.RoleMatcher:
		return &t.Matchers
	case internode.RoleLedger:
		return &t.Ledgers
	case internode.RoleGateway:
		return &t.Gateways
	}
	return new([]Member)
}

// AddMember appends member to the list of role.
func (t *Topology) AddMember(role internode.Role, member Member) {
	members := t.getMemberList(role)
	*members = append(*members, member)
}

// GetMember returns the member that id names, or the zero Member if there is none.
func (t *Topology) GetMember(id internode.ID) Member {
	if members := *t.getMemberList(id.Role); id.Index >= 0 && id.Index < len(members) {
		return members[id.Index]
	}
	return Member{}
}

// ListNodes returns the ID of every matcher, ledger node and gateway, in that order.
func (t *Topology) ListNodes() []internode.ID {
	var ids []internode.ID
	for role := internode.RoleMatcher; role <= internode.RoleGateway; role++ {
		for index := range *t.getMemberList(role) {
			ids = append(ids, internode.ID{Role: role, Index: index})
		}
	}
	return ids
}

// NetworkFile is the JSON form of a Network: what a client must trust.
type NetworkFile struct {
	Version int `json:"version"`
	// ID is the hash of the genesis.
	ID Hash `json:"id"`
	// Topology lists the members after all of Amendments, which record the earlier ones.
	Topology
	Amendments []Amendment `json:"amendments,omitempty"`
	// Confirmed holds the first live amendments, so that a new client knows the members that they change.
	Confirmed []LiveAmendment `json:"live_amendments,omitempty"`
}

// Network identifies one Kiwara network, and signs and verifies under that identity. Its parts depend only on those
// above them, and are embedded because client.Network exposes their methods. It is safe for concurrent use, and its fields are read-only.
type Network struct {
	NetworkFile
	Hasher
	Schedule
	LedgerLayout
	Membership
	// HistoryConfirmations holds those that this process has received. A Clone starts without any.
	HistoryConfirmations HistoryConfirmationSet `json:"-"`
	// reachedBatch is 0 until SetReachedBatch is called.
	reachedBatch atomic.Uint64
}

// assembleNetwork points the parts of a new Network at its own copy of file.
func assembleNetwork(file NetworkFile, hasher Hasher, snapshot *scheduleSnapshot) *Network {
	n := &Network{NetworkFile: file, Hasher: hasher}
	n.Schedule.file = &n.NetworkFile
	n.snapshot.Store(snapshot)
	n.LedgerLayout = LedgerLayout{file: &n.NetworkFile, schedule: &n.Schedule}
	n.Membership = Membership{file: &n.NetworkFile, schedule: &n.Schedule, layout: &n.LedgerLayout}
	return n
}

// NewNetwork validates file and returns its Network.
func NewNetwork(file NetworkFile) (*Network, error) {
	if err := errors.Join(CheckRange("version", file.Version, 1, GenesisVersion), file.validate()); err != nil {
		return nil, err
	}
	network := assembleNetwork(file, newHasher(file.ID), newSchedule(&file))
	for _, signers := range [][]Member{file.Matchers, file.Gateways} {
		for _, signer := range signers {
			signer.Key.MarkFrequent()
		}
	}
	for i := range file.Confirmed {
		if err := network.Adopt(&file.Confirmed[i]); err != nil {
			return nil, err
		}
	}
	return network, nil
}

func (t *Topology) validate() error {
	keys := map[PublicKey]bool{}
	return errors.Join(
		t.validateParameters(&t.Parameters),
		validateMembers("matchers", t.Matchers, 4, MaxMatchers, keys),
		validateMembers("ledgers", t.Ledgers, t.Parameters.ReplicaCount, MaxLedgers, keys),
		validateMembers("gateways", t.Gateways, 1, MaxGateways, keys),
		t.validateSites(),
	)
}

func validateMembers(field string, members []Member, minCount, maxCount int, usedKeys map[PublicKey]bool) error {
	for i, member := range members {
		if err := member.Key.Validate(); err != nil {
			return fmt.Errorf("%s[%d].key: %w", field, i, err)
		}
		if usedKeys[member.Key] {
			return fmt.Errorf("%s[%d].key: %s belongs to another node", field, i, member.Key)
		}
		usedKeys[member.Key] = true
	}
	return CheckRange("the length of "+field, len(members), minCount, maxCount)
}

// MaxFaulty returns f, the number of matchers that may lie: 2 of 7.
func (t *Topology) MaxFaulty() int { return (len(t.Matchers) - 1) / 3 }

// Quorum returns the number of signatures in a certificate: 5 of 7.
func (t *Topology) Quorum() int { return len(t.Matchers) - t.MaxFaulty() }

// ReplicaQuorum returns the number of durable replicas at which a shard has a batch.
func (t *Topology) ReplicaQuorum() int { return t.Parameters.ReplicaCount/2 + 1 }

// ShardOf returns the shard that stores the records of id.
func ShardOf[ID TraderID | AccountID | AssetID | InstrumentID](id ID, shardCount int) int {
	return int(uint64(id) % uint64(shardCount))
}
