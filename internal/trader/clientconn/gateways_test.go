package clientconn

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/wspool"
)

func TestNextAddressIsDialedOnlyAfterAFailureOrADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, dialed := &wspool.Connection{}, make(chan string, 8)
		dial := func(ctx context.Context, address string) (*wspool.Connection, error) {
			dialed <- address
			switch address {
			case "open":
				return opened, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, errors.New("connection refused")
		}
		socket, err := dialFirst(t.Context(), []string{"refusing", "silent", "open", "unused"}, dial)
		require.NoError(t, err)
		require.Same(t, opened, socket)
		synctest.Wait()
		require.Len(t, dialed, 3)

		_, err = dialFirst(t.Context(), []string{"refusing", "refusing"}, dial)
		require.ErrorContains(t, err, "connection refused")
	})
}
