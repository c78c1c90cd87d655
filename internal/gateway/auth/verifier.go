package auth

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/fairqueue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// verifierQueueCount bounds the threads that verify credentials. All traders of a
	// failed gateway authenticate at once.
	verifierQueueCount = 3
	// verificationSize is the number of credentials at which no further session joins a verification.
	verificationSize = 128
)

// verifier checks the signatures of many sessions' credentials together.
type verifier struct {
	network    *protocol.Network
	gatewayKey protocol.PublicKey
	idleQueues []node.Queue
	// waiting has at most one entry per session.
	waiting fairqueue.Queue[session.Source, *verification]
}

type verification struct {
	session      *session.Session
	credentials  []*kiwarav1.Credential
	invalidIndex int
	done         func(invalidIndex int)
}

func newVerifier(environment node.Environment, network *protocol.Network, gatewayKey protocol.PublicKey) *verifier {
	v := &verifier{network: network, gatewayKey: gatewayKey}
	for range verifierQueueCount {
		v.idleQueues = append(v.idleQueues, environment.NewQueue())
	}
	return v
}

// verifyCredentials passes done the index of an invalid credential, or -1. Those of a session that has
// closed meanwhile count as invalid, so that clients that time out and reconnect do not multiply the work.
func (v *verifier) verifyCredentials(client *session.Session, credentials []*kiwarav1.Credential, done func(invalidIndex int)) {
	v.waiting.Push(client.Source, &verification{session: client, credentials: credentials, done: done})
	v.startVerifications()
}

func (v *verifier) startVerifications() {
	for len(v.idleQueues) > 0 && v.waiting.Len() > 0 {
		queue, group := v.idleQueues[0], v.takeGroup()
		v.idleQueues = v.idleQueues[1:]
		queue.Run(func() { v.verifyGroup(group) }, func() {
			v.idleQueues = append(v.idleQueues, queue)
			for _, finished := range group {
				finished.done(finished.invalidIndex)
			}
			v.startVerifications()
		})
	}
}

func (v *verifier) takeGroup() (group []*verification) {
	for credentialCount := 0; credentialCount < verificationSize && v.waiting.Len() > 0; {
		next := v.waiting.Pop()
		group = append(group, next)
		credentialCount += len(next.credentials)
	}
	return group
}

// verifyGroup sets each invalidIndex in group. It runs off the event loop.
func (v *verifier) verifyGroup(group []*verification) {
	var items []signature.Item
	for _, current := range group {
		if !current.session.IsClosed() {
			current.invalidIndex = slices.IndexFunc(current.credentials, isMalformedCredential)
		}
		if current.invalidIndex >= 0 {
			continue
		}
		for _, credential := range current.credentials {
			key := protocol.PublicKey(credential.Key)
			digest := protocol.AuthenticationDigest(v.network, v.gatewayKey, current.session.Challenge, protocol.TraderID(credential.Trader), key)
			items = append(items, signature.Item{Key: key, Digest: digest, Signature: signature.Signature(credential.Signature), IsKeyRare: true})
		}
	}
	verdicts := signature.VerifyBatch(items)
	for _, current := range group {
		if count := len(current.credentials); current.invalidIndex < 0 {
			current.invalidIndex, verdicts = slices.Index(verdicts[:count], false), verdicts[count:]
		}
	}
}

func isMalformedCredential(credential *kiwarav1.Credential) bool {
	return len(credential.Key) != len(protocol.PublicKey{}) || len(credential.Signature) != len(signature.Signature{})
}
