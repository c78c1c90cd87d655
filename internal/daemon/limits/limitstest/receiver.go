// Package limitstest applies the real limits per sender to a node that runs in virtual time.
package limitstest

import (
	"context"
	"log/slog"
	"time"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Receiver is a Limiter without an event loop. It needs the node's calls of ExpectMessages and RecordSent.
type Receiver struct{ *limits.Limiter }

// NewReceiver returns the Receiver of a node of role, which reads its time from environment.
func NewReceiver(environment node.Environment, role node.Role, network *protocol.Network) Receiver {
	return Receiver{limits.New(limits.Config{
		Role: role, Parameters: &network.Parameters, MatcherCount: len(network.Matchers), MaxFaulty: network.MaxFaulty(),
		Logger: slog.New(slog.DiscardHandler), Metrics: discardedMetrics{}, Now: environment.Now,
	})}
}

// IsReadAtOnce charges message, and reports whether it is neither delayed nor discarded.
func (r Receiver) IsReadAtOnce(from node.ID, message node.Message) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	shouldRead, err := r.AdmitFrame(ctx, from, message.Kind, len(message.Payload))
	return shouldRead && err == nil
}

type discardedMetrics struct{}

func (discardedMetrics) AddCounter(string, uint64)          {}
func (discardedMetrics) ObserveStage(string, time.Duration) {}
func (discardedMetrics) SetGauge(string, float64)           {}
