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
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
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
