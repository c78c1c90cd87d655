package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/survey"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// A successor has neither a batch nor its own amendment until its peers accept its key.
func TestAmendmentStatusDoesNotRelyOnANodeThatHasNotCaughtUp(t *testing.T) {
	t.Parallel()
	s, network := clustertest.NewShell(t, clustertest.BuildExecutable(t)), protocoltest.NewNetwork(protocoltest.NewGenesis())
	amendment := protocoltest.SignLiveAmendment(network, 500, protocol.SetParameters("reveal_window_ms", "180"))
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "1.json"), amendment))
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "network.json"), network.BuildFile()))
	successor := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(admin.Governance{Node: node.Matcher(3), Network: network.ID, Parameters: network.Parameters}))
	}))
	defer successor.Close()
	output := s.RequireFailure("not complete", "amendment status 1.json %s --network network.json", successor.Listener.Addr())
	require.Contains(t, output, "matcher:3 is at batch 0")
	require.NotContains(t, output, "its submission")
}

// startMatcherAdmin serves a ready matcher at batch 1000 that has the amendments of network, and sees no other node.
func startMatcherAdmin(t *testing.T, network *protocol.Network, details matcher.Details) string {
	encode := func(value any) []byte {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return encoded
	}
	status := admin.Status{Node: node.Matcher(0), Network: network.ID, Ready: true, Batch: 1000, Details: encode(details)}
	responses := map[string][]byte{
		"/network":    encode([]survey.Answer{{Node: status.Node, Status: encode(status)}}),
		"/amendments": encode(admin.Governance{Node: status.Node, Network: network.ID, Batch: status.Batch, Parameters: network.Parameters, Amendments: network.LiveAmendments()}),
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := writer.Write(responses[request.URL.Path])
		assert.NoError(t, err)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestAmendmentStatusWaitsUntilTheSuccessorVotes(t *testing.T) {
	t.Parallel()
	s, network := clustertest.NewShell(t, clustertest.BuildExecutable(t)), protocoltest.NewNetwork(protocoltest.NewGenesis())
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "network.json"), network.BuildFile()))
	protocoltest.Amend(network, 500, network.ProposeMemberChange(node.Ledger(0), protocoltest.NewLedgerMember(len(network.Ledgers))))
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "1.json"), network.LiveAmendments()[0]))
	const command, successor = "amendment status 1.json %s --network network.json", "ledger:0 (key generation 1)"
	require.Contains(t, s.RequireFailure("not complete", command, startMatcherAdmin(t, network, matcher.Details{UnreadyReplicas: []string{successor}})), successor)
	s.RequireSuccess(command, startMatcherAdmin(t, network, matcher.Details{Voters: protocol.Voters{Current: 1, Next: 1}}))
}

func TestRecoverStatusRequiresThePlansRecovery(t *testing.T) {
	t.Parallel()
	s, network := clustertest.NewShell(t, clustertest.BuildExecutable(t)), protocoltest.NewNetwork(protocoltest.NewGenesis())
	recovered, replanned := network.Clone(), network.Clone()
	protocoltest.Amend(recovered, 451, protocol.Recovery{LastBatch: 20}.Change())
	protocoltest.Amend(replanned, 461, protocol.Recovery{LastBatch: 20}.Change())
	plan := &disaster.Plan{Version: 1, NetworkID: network.ID, LastBatch: 20, Amendments: recovered.LiveAmendments(), Snapshot: &disaster.SignedManifest{}}
	for signer := range network.Quorum() {
		require.NoError(t, plan.Sign(network, protocoltest.DeriveKey("matcher", signer)))
	}
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, planFileName), plan))
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "network.json"), network.BuildFile()))
	const command = "recover status . %s --network network.json"
	for _, running := range []*protocol.Network{network, replanned} {
		require.Contains(t, s.RequireFailure("not complete", command, startMatcherAdmin(t, running, matcher.Details{})), "runs without its live amendment 1")
	}
	s.RequireSuccess(command, startMatcherAdmin(t, recovered, matcher.Details{}))
}
