package rest

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadThatAShutdownCancelsIsUnavailable(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, describeError(fmt.Errorf("gateway 1: %w", context.Canceled)).status)
}
