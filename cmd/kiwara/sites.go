package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// describeSiteLosses returns one line for each site whose loss stops the network, and one for all others.
func describeSiteLosses(losses []protocol.SiteLoss) string {
	text, toleratedCount := describeStoppingSites(losses)
	if toleratedCount == len(losses) {
		return fmt.Sprintf("The network continues after the loss of any one of its %d sites.\n", len(losses))
	} else if toleratedCount > 0 {
		text += fmt.Sprintf("It continues after the loss of any other one of its %d sites.\n", len(losses))
	}
	return text
}

func describeStoppingSites(losses []protocol.SiteLoss) (lines string, toleratedCount int) {
	var text strings.Builder
	for _, loss := range losses {
		if len(loss.StopReasons) == 0 {
			toleratedCount++
			continue
		}
		fmt.Fprintf(&text, "Losing site %s stops the network: %s.\n", escapeText(loss.Site), escapeText(strings.Join(loss.StopReasons, "; ")))
	}
	return text.String(), toleratedCount
}

// describeCurrentSiteLosses returns a paragraph, or "" if no report has site losses. It says that the network survives a
// site's loss only on a matcher's word, because only a matcher has a link to every node, and only if every report is ready.
func describeCurrentSiteLosses(reports []*statusReport) string {
	sources := slices.DeleteFunc(slices.Clone(reports), func(report *statusReport) bool { return report.Status == nil || report.SiteLosses == nil })
	if len(sources) == 0 {
		return ""
	}
	isMatcher := func(report *statusReport) bool { return report.Node.Role == node.RoleMatcher }
	hasMatcher := slices.ContainsFunc(sources, isMatcher)
	if hasMatcher {
		sources = slices.DeleteFunc(sources, func(report *statusReport) bool { return !isMatcher(report) })
	}
	// Of the ready nodes that miss the most peers, the one with the highest batch knows the placement in force.
	source := slices.MaxFunc(sources, func(left, right *statusReport) int {
		return cmp.Or(compareReadiness(left, right), cmp.Compare(len(left.DisconnectedPeers), len(right.DisconnectedPeers)), cmp.Compare(left.Batch, right.Batch))
	})
	isUnready := func(report *statusReport) bool { return !report.isReady() }
	text, toleratedCount := describeStoppingSites(source.SiteLosses)
	if toleratedCount == 0 || hasMatcher && !slices.ContainsFunc(reports, isUnready) {
		return "\n" + describeSiteLosses(source.SiteLosses)
	}
	return "\n" + text + "Whether the network survives the loss of the sites not named is known only from a matcher, while every listed node is ready.\n"
}

func compareReadiness(left, right *statusReport) int {
	switch {
	case left.Ready == right.Ready:
		return 0
	case left.Ready:
		return 1
	default:
		return -1
	}
}
