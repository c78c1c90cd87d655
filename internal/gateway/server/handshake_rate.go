package server

import (
	"crypto/tls"
	"errors"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCoreSecond takes about a third of a core.
	handshakesPerCoreSecond = 600
	// maxHandshakeWait is below the SDKs' handshake timeout, so that no key exchange is for a client that has left.
	maxHandshakeWait = 3 * time.Second
)

var errTooManyHandshakes = errors.New("too many TLS handshakes are waiting")

// LimitHandshakeRate makes config delay key exchanges beyond a share of coreCount cores. Clients that
// reconnect together would otherwise stall the established sessions, whose clients then reconnect too.
func LimitHandshakeRate(config *tls.Config, coreCount int) *tls.Config {
	limiter := rate.NewLimiter(rate.Limit(handshakesPerCoreSecond*coreCount), handshakesPerCoreSecond*coreCount/10)
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		reservation := limiter.Reserve()
		if reservation.Delay() > maxHandshakeWait {
			reservation.Cancel()
			time.Sleep(maxHandshakeWait) // An earlier failure would only cause an earlier retry.
			return nil, errTooManyHandshakes
		}
		time.Sleep(reservation.Delay())
		return config, nil
	}
	return config
}
