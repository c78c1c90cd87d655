// Package admin is the server and the client of a node's HTTP interface for operators.
//
//	GET /healthz       200 while the event loop responds
//	GET /readyz        200 while the node is in service, otherwise 503 with the reason
//	GET /status        Status as JSON
//	GET /network       a survey.Answer for every node, as JSON
//	GET /metrics       Prometheus text format
//	GET /amendments    Governance as JSON
//	POST /amendments   a protocol.LiveAmendment as JSON, which its signatures authenticate
//	PUT /faults        Faults as JSON; only on a test network
//	GET /debug/pprof/  only if configured
//
// The interface has no authentication and carries no trader's data.
package admin

import (
	"encoding/json"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Status describes a running node.
type Status struct {
	Node           node.ID       `json:"node"`
	Name           string        `json:"name"`
	Site           string        `json:"site"`
	Network        protocol.Hash `json:"network"`
	AmendmentCount int           `json:"amendment_count"`
	Version        string        `json:"version"`
	UptimeSeconds  float64       `json:"uptime_seconds"`
	// ProtocolVersion is the version of the protocol between nodes, which must be the same on all of them.
	ProtocolVersion uint8 `json:"protocol_version"`
	// RulesVersion is the version in force at Batch, and LatestRulesVersion the newest that this release implements.
	RulesVersion       protocol.RulesVersion `json:"rules_version"`
	LatestRulesVersion protocol.RulesVersion `json:"latest_rules_version"`
	// UpgradeRequired, if set, names the batch before which this release will stop, and why.
	UpgradeRequired string `json:"upgrade_required,omitempty"`
	// PreviousFailure is the error with which an earlier run exited, until the next clean shutdown.
	PreviousFailure string `json:"previous_failure,omitempty"`

	// Ready, Reason, Batch and Details are those of node.Status.
	Ready   bool            `json:"ready"`
	Reason  string          `json:"reason,omitempty"`
	Batch   uint64          `json:"batch"`
	Details json.RawMessage `json:"details,omitempty"`

	// SiteLosses says, for each site of the network, whether its loss stops settlement while DisconnectedPeers are down.
	SiteLosses []protocol.SiteLoss `json:"site_losses,omitempty"`

	PeerCount int `json:"peer_count"`
	// DisconnectedPeers maps each peer without a connection to the last error.
	DisconnectedPeers map[node.ID]string `json:"disconnected_peers,omitempty"`
	// SuspendedPeers maps each peer that is read only once a second to the error in its invalid message.
	SuspendedPeers map[node.ID]string `json:"suspended_peers,omitempty"`
	Faults         Faults             `json:"faults,omitzero"`
}

// Faults is the set of faults injected into a node. The zero value removes all of them.
type Faults struct {
	// Partitioned blocks all traffic with nodes and clients. The counter
	// fault_blocked_operations counts the blocked reads and writes.
	Partitioned bool `json:"partitioned,omitempty"`
	// DelayMS delays each message to another node. The counter fault_delayed_messages counts them.
	DelayMS int `json:"delay_ms,omitempty"`
	// Behavior names the way in which a matcher lies.
	Behavior string `json:"behavior,omitempty"`
}
