package main

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/archiving"
)

func TestStateOfAReadyNodeNamesItsFailingStore(t *testing.T) {
	failing := archiving.NewStatus(0, errors.New("connection refused"))
	for _, details := range []any{ledger.Details{Archive: failing}, matcher.Details{Archive: failing}} {
		encoded, err := json.Marshal(details)
		require.NoError(t, err)
		require.Equal(t, "ready; archiving fails: connection refused", describeState(&admin.Status{Ready: true, Details: encoded}))
	}
}

func TestStateOfAMatcherNamesTheNodesThatItsEvidenceAccuses(t *testing.T) {
	details := `{"evidence": [{"node": "gateway:1"}, {"node": "matcher:3", "matcher": 3}, {"matcher": 3}, {"matcher": 0}]}`
	require.Equal(t, "ready; holds evidence against gateway:1, matcher:0, matcher:3", describeState(&admin.Status{Ready: true, Details: []byte(details)}))
}
