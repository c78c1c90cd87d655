package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../../../.."

func TestPatchesMatchTheProductionCode(t *testing.T) {
	for _, b := range slices.Concat(bugs, syncOrderBugs, voterBugs) {
		_, err := applyPatches(repositoryRoot, slices.Concat(b.patches, hashSignaturePatches, smallLimitPatches))
		require.NoError(t, err, "update the patch for %q", b.name)
	}
}

func TestAmbiguousOrMissingTextIsAnError(t *testing.T) {
	for _, original := range []string{"package consensus", "no such text"} {
		_, err := applyPatches(repositoryRoot, []patch{{"internal/consensus", original, ""}})
		require.ErrorContains(t, err, "expected once")
	}
}
