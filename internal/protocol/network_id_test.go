package protocol

import (
	"bufio"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.2.0 wrote both files.
func TestGenesisOfAnEarlierReleaseKeepsItsNetworkFile(t *testing.T) {
	text, err := os.ReadFile("testdata/genesis-0.2.0.json")
	require.NoError(t, err)
	var genesis Genesis
	require.NoError(t, json.Unmarshal(text, &genesis))
	network, err := genesis.NewNetwork()
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/network-0.2.0.json")
	require.NoError(t, err)
	actual, err := json.Marshal(network.NetworkFile)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
	require.Equal(t, Rules1, network.RulesAt(1))
	require.Equal(t, RevealTrader, network.RevealModeAt(1))

	genesis.Parameters.RulesVersion = Rules2
	changed, err := genesis.NewNetwork()
	require.NoError(t, err)
	require.NotEqual(t, network.ID, changed.ID)
}

func TestCanonicalJSONSortsNewFieldsAndOmitsZeroValues(t *testing.T) {
	var output strings.Builder
	encoder := canonicalEncoder{output: bufio.NewWriter(&output), fields: map[reflect.Type][]canonicalField{}}
	encoder.writeValue(reflect.ValueOf(struct {
		Second int   `json:"second"`
		Zero   int   `json:"zero"`
		Empty  []int `json:"empty"`
		First  []int `json:"first"`
	}{Second: 2, Empty: []int{}, First: []int{0, 1}}))
	require.NoError(t, encoder.output.Flush())
	require.Equal(t, `{"first":[0,1],"second":2}`, output.String())
}
