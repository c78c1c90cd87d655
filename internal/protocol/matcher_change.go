package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"kiwara.example/kiwara/internal/node"
)

// ProposeMatcherChange returns the change that makes member the matcher at index. n must have every live amendment.
func (n *Network) ProposeMatcherChange(index int, member Member) Change {
	id := node.Matcher(index)
	member.Epoch = computeEpoch(id, n.GetMember(id), member)
	return formatMatcherChange(index, member)
}

func formatMatcherChange(index int, member Member) Change {
	return Change{Kind: ChangeMatcher, Arguments: map[string]string{
		"index": strconv.Itoa(index), "name": member.Name, "key": member.Key.String(),
		"epoch": strconv.FormatUint(uint64(member.Epoch), 10), "address": member.Address,
	}}
}

// parseMatcherChange accepts only the text that formatMatcherChange returns, which every SDK reads alike.
func parseMatcherChange(arguments map[string]string) (index int, member Member, err error) {
	index, indexErr := strconv.Atoi(arguments["index"])
	epoch, epochErr := strconv.ParseUint(arguments["epoch"], 10, 32)
	member = Member{Name: arguments["name"], Epoch: uint32(epoch), Address: arguments["address"]}
	err = errors.Join(indexErr, epochErr, member.Key.UnmarshalText([]byte(arguments["key"])))
	if err != nil || !maps.Equal(arguments, formatMatcherChange(index, member).Arguments) {
		return 0, member, fmt.Errorf("arguments are %.300q, expected index, name, key, epoch and address, with decimal numbers and a lowercase key", arguments)
	}
	return index, member, errors.Join(member.Key.Validate(), member.ValidateEndpoint(node.RoleMatcher))
}

func applyMatcher(topology *Topology, next *Period, arguments map[string]string) error {
	index, member, err := parseMatcherChange(arguments)
	err = cmp.Or(next.Parameters.requireRules3("kind "+string(ChangeMatcher)), err, CheckRange("index", index, 0, len(topology.Matchers)-1))
	if err != nil {
		return err
	}
	previous := cmp.Or(next.matchers[index], topology.Matchers[index])
	if expected := computeEpoch(node.Matcher(index), previous, member); member.Epoch != expected {
		return fmt.Errorf("epoch is %d, expected %d", member.Epoch, expected)
	}
	members := slices.Concat(topology.Matchers, topology.Ledgers, topology.Gateways, next.getPlacement(topology).AddedLedgers, slices.Collect(maps.Values(next.matchers)))
	isReplacement := member.Key != previous.Key
	if isReplacement && slices.ContainsFunc(members, func(other Member) bool { return other.Key == member.Key }) {
		return fmt.Errorf("key %s belongs or belonged to another node", member.Key)
	}
	matchers := map[int]Member{}
	maps.Copy(matchers, next.matchers)
	matchers[index] = member
	next.matchers, next.startsEpochSetup = matchers, isReplacement && next.Parameters.RevealMode == RevealEscrow
	member.Key.MarkFrequent()
	return nil
}

// findChangedMatcher returns the member that the last live amendment up to batch has made the node id, if any.
func (n *Network) findChangedMatcher(id node.ID, batch uint64) (Member, bool) {
	member, isChanged := n.PeriodAt(batch).matchers[id.Index]
	return member, isChanged && id.Role == node.RoleMatcher
}

// appendMatcherChanges continues members, the history of id since batch before any live amendment.
func (n *Network) appendMatcherChanges(members []Member, id node.ID, batch uint64) []Member {
	if _, isChanged := n.findChangedMatcher(id, math.MaxUint64); !isChanged {
		return members
	}
	for _, period := range n.schedule.Load().periods {
		switch member, isChanged := period.matchers[id.Index]; {
		case !isChanged:
		case period.FirstBatch <= batch:
			members = []Member{member}
		case member != members[len(members)-1]:
			members = append(members, member)
		}
	}
	return members
}
