package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/protocol/internode"
)

// Membership gives the nodes of each batch, with their keys, addresses and sites. It follows its Schedule without caching.
type Membership struct {
	file     *NetworkFile
	schedule *Schedule
	layout   *LedgerLayout
}

// ProposeMemberChange returns the change that makes member the node id. The network must have every live amendment.
// To add a gateway, id.Index is CountGateways.
func (m *Membership) ProposeMemberChange(id internode.ID, member Member) Change {
	member.Epoch = computeEpoch(id, m.GetMember(id), member)
	return formatMemberChange(id, member)
}

func formatMemberChange(id internode.ID, member Member) Change {
	return Change{Kind: ChangeMember, Arguments: map[string]string{
		"node": id.String(), "name": member.Name, "key": member.Key.String(),
		"epoch": strconv.FormatUint(uint64(member.Epoch), 10), "address": cmp.Or(member.Address, member.ClientAddress),
	}}
}

// parseMemberChange accepts only the text that formatMemberChange returns, which every SDK reads alike.
func parseMemberChange(arguments map[string]string) (id internode.ID, member Member, err error) {
	epoch, epochErr := strconv.ParseUint(arguments["epoch"], 10, 32)
	member = Member{Name: arguments["name"], Epoch: uint32(epoch)}
	err = errors.Join(epochErr, id.UnmarshalText([]byte(arguments["node"])), member.Key.UnmarshalText([]byte(arguments["key"])))
	member.SetEndpoint(id.Role, arguments["address"])
	if err != nil || !maps.Equal(arguments, formatMemberChange(id, member).Arguments) {
		return id, member, fmt.Errorf("arguments are %.300q, expected node, name, key, epoch and address, with decimal numbers and a lowercase key", arguments)
	}
	return id, member, errors.Join(member.Key.Validate(), member.ValidateEndpoint(id.Role))
}

func applyMember(topology *Topology, next *Period, arguments map[string]string) error {
	id, member, err := parseMemberChange(arguments)
	if err = cmp.Or(next.Parameters.requireRules3("kind "+string(ChangeMember)), err); err != nil {
		return err
	}
	previous := next.getMember(topology, id)
	gatewayCount := len(topology.Gateways) + next.addedGatewayCount
	if err := cmp.Or(checkSuccessor(id, previous, member, gatewayCount), next.checkRevocation(id, member, gatewayCount)); err != nil {
		return err
	}
	hasNewKey := member.Key != previous.Key
	switch {
	case id.Role == internode.RoleLedger && slices.Contains(next.getPlacement(topology).RevokedLedgers, id.Index):
		return fmt.Errorf("%s is revoked", id)
	case hasNewKey && next.isKeyUsed(topology, member.Key):
		return fmt.Errorf("key %s belongs or belonged to another node", member.Key)
	case previous == Member{}:
		next.addedGatewayCount++
	case hasNewKey:
		next.formerMembers = append(slices.Clip(next.formerMembers), previous)
	}
	members := map[internode.ID]Member{}
	maps.Copy(members, next.members)
	members[id] = member
	next.members = members
	next.startsEpochSetup = member.Epoch != previous.Epoch && next.Parameters.RevealMode == RevealEscrow
	if id.Role != internode.RoleLedger {
		member.Key.MarkFrequent()
	}
	return nil
}

// checkSuccessor returns an error unless next can follow previous, which is zero for a new node, as the node id.
func checkSuccessor(id internode.ID, previous, next Member, gatewayCount int) error {
	switch exists, expectedEpoch := previous != (Member{}), computeEpoch(id, previous, next); {
	case !exists && id != internode.Gateway(gatewayCount):
		return fmt.Errorf("node is %s, expected an existing node or gateway:%d", id, gatewayCount)
	case !exists && gatewayCount == MaxGateways:
		return fmt.Errorf("node is %s, expected at most %d gateways", id, MaxGateways)
	case exists && id.Role == internode.RoleGateway && next.Key != previous.Key:
		return errors.New("a gateway's key verifies its past chunks and cannot change; add a gateway, and revoke this one")
	case next.Epoch != expectedEpoch:
		return fmt.Errorf("epoch is %d, expected %d", next.Epoch, expectedEpoch)
	}
	return nil
}

func computeEpoch(id internode.ID, previous, next Member) uint32 {
	if id.Role == internode.RoleMatcher && previous.Key != next.Key {
		return previous.Epoch + 1
	}
	return previous.Epoch
}

// isKeyUsed includes replaced keys only from rules 3, so that the amendments of earlier rules stay valid.
func (p *Period) isKeyUsed(topology *Topology, key PublicKey) bool {
	members := slices.Concat(topology.Matchers, topology.Ledgers, topology.Gateways, p.getPlacement(topology).AddedLedgers, slices.Collect(maps.Values(p.members)))
	if p.Parameters.RulesVersion >= Rules3 {
		members = append(members, p.formerMembers...)
	}
	return slices.ContainsFunc(members, func(other Member) bool { return other.Key == key })
}

// getMember ignores id.Generation.
func (p *Period) getMember(topology *Topology, id internode.ID) Member {
	if member, isChanged := p.members[id.WithGeneration(0)]; isChanged {
		return member
	}
	return p.getFirstMember(topology, id)
}

// getFirstMember is getMember without the changes of kind ChangeMember.
func (p *Period) getFirstMember(topology *Topology, id internode.ID) Member {
	if index := id.Index - len(topology.Ledgers); id.Role == internode.RoleLedger && p.placement != nil && index >= 0 && index < len(p.placement.AddedLedgers) {
		return p.placement.AddedLedgers[index]
	}
	return topology.GetMember(id)
}

func (s *Schedule) getLatestPeriod() *Period { return s.PeriodAt(math.MaxUint64) }

// GetMember is Topology.GetMember after the live amendments, pending ones included.
func (m *Membership) GetMember(id internode.ID) Member {
	return m.schedule.getLatestPeriod().getMember(&m.file.Topology, id)
}

// GetGateway is GetMember for the gateway at index.
func (m *Membership) GetGateway(index int) Member { return m.GetMember(internode.Gateway(index)) }

// CountGateways includes the gateways that live amendments add, pending ones included.
func (m *Membership) CountGateways() int { return m.GatewayCountAt(math.MaxUint64) }

// GatewayCountAt returns the number of gateways whose chunks batch may include.
func (m *Membership) GatewayCountAt(batch uint64) int {
	for i := range m.file.Amendments {
		if amendment := &m.file.Amendments[i]; batch < amendment.EffectiveBatch && amendment.Previous == (Member{}) {
			return amendment.Node.Index
		}
	}
	return len(m.file.Gateways) + m.schedule.PeriodAt(batch).addedGatewayCount
}

// MatcherAt returns the matcher at index as of batch.
func (m *Membership) MatcherAt(index int, batch uint64) Member {
	if member, isChanged := m.schedule.PeriodAt(batch).members[internode.Matcher(index)]; isChanged {
		return member
	}
	for i := range m.file.Amendments {
		if amendment := &m.file.Amendments[i]; amendment.Node == internode.Matcher(index) && batch < amendment.EffectiveBatch {
			return amendment.Previous
		}
	}
	return m.file.Matchers[index]
}

// ListMembersSince returns, oldest first, each member that id is in batch or in a later one. It ignores id.Generation.
func (m *Membership) ListMembersSince(id internode.ID, batch uint64) []Member {
	id = id.WithGeneration(0)
	var members []Member
	for _, amendment := range m.file.Amendments {
		if amendment.Node == id && batch < amendment.EffectiveBatch {
			members = append(members, amendment.Previous)
		}
	}
	members = append(members, m.schedule.getLatestPeriod().getFirstMember(&m.file.Topology, id))
	for _, period := range m.schedule.snapshot.Load().periods {
		switch member, isChanged := period.members[id]; {
		case !isChanged:
		case period.FirstBatch <= batch:
			members = []Member{member}
		case member != members[len(members)-1]:
			members = append(members, member)
		}
	}
	return slices.DeleteFunc(members, func(member Member) bool { return member == Member{} })
}

// MemberAt returns the member that id is in batch or, for a node that is added later, its first one.
func (m *Membership) MemberAt(id internode.ID, batch uint64) Member {
	if members := m.ListMembersSince(id, batch); len(members) > 0 {
		return members[0]
	}
	return Member{}
}

// IsKeyPending reports whether key becomes that of the node id after batch.
func (m *Membership) IsKeyPending(id internode.ID, key PublicKey, batch uint64) bool {
	return slices.IndexFunc(m.ListMembersSince(id, batch), func(member Member) bool { return member.Key == key }) > 0
}

// BuildFile returns n's file with the live amendments up to the last that changes which certificates are valid: a change
// of a member, or a recovery. It also has those that a client would refuse from a gateway for their signers' replaced keys.
// Release 0.3.0 can read the result if there is none.
func (n *Network) BuildFile() NetworkFile {
	file, amendments := n.NetworkFile, n.LiveAmendments()
	for i := range amendments {
		kind := amendments[i].Change.Kind
		if kind == ChangeMember || kind == ChangeRecovery || amendments[i].CheckRemainingSigners(n, n, math.MaxUint64) != nil {
			file.Confirmed = amendments[:i+1]
		}
	}
	return file
}
