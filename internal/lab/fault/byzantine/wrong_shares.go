package byzantine

import (
	"slices"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
)

// futureVectorCount exceeds the default number of batches for which a peer buffers vectors.
const futureVectorCount = 24

// wrongDigestPeriod is coprime to the number of shareLies, so each of them occurs with a right digest and with a wrong one.
const wrongDigestPeriod = 5

// shareLie returns the replacements of a part of the core's shares, whose Data it may modify.
// previous is a part of an earlier batch.
type shareLie struct {
	name  string
	forge func(part, previous escrow.VectorPart) []escrow.VectorPart
}

var shareLies = []shareLie{
	// A trial finds a wrong last share only after it has combined all others.
	{"corrupt_last", func(part, _ escrow.VectorPart) []escrow.VectorPart {
		part.Data[len(part.Data)-1] ^= 1
		return []escrow.VectorPart{part}
	}},
	{"corrupt_all", func(part, _ escrow.VectorPart) []escrow.VectorPart {
		for share := range slices.Chunk(part.Data, crypto.KeyBytes) {
			share[0] ^= 1
		}
		return []escrow.VectorPart{part}
	}},
	{"truncated", func(part, _ escrow.VectorPart) []escrow.VectorPart {
		part.Data = part.Data[:len(part.Data)-crypto.KeyBytes]
		return []escrow.VectorPart{part}
	}},
	{"conflicting", func(part, _ escrow.VectorPart) []escrow.VectorPart {
		forged := part
		forged.Data = flipLastBit(part.Data)
		return []escrow.VectorPart{part, forged}
	}},
	{"replayed", func(part, previous escrow.VectorPart) []escrow.VectorPart {
		copy(part.Data, previous.Data)
		previous.Batch = part.Batch
		return []escrow.VectorPart{previous, part}
	}},
	{"future", func(part, _ escrow.VectorPart) (parts []escrow.VectorPart) {
		for part.Data = part.Data[:crypto.KeyBytes]; len(parts) < futureVectorCount; parts = append(parts, part) {
			part.Batch++
		}
		return parts
	}},
}

// sendWrongShares rotates the lies over the peers and the batches.
func (m *Matcher) sendWrongShares(to node.ID, message node.Message) {
	switch message.Kind {
	case peers.KindShares:
		part := mustDecode(escrow.DecodeVectorPart(message.Payload))
		if part.Batch > m.latestShares.Batch {
			m.previousShares, m.latestShares = m.latestShares, part
		}
		lie := shareLies[(part.Batch+uint64(to.Index))%uint64(len(shareLies))]
		m.countLie("shares_" + lie.name)
		part.Data = slices.Clone(part.Data)
		for _, forged := range lie.forge(part, m.previousShares) {
			m.environment.Send(to, node.Message{Kind: message.Kind, Payload: forged.Encode()})
		}
	case peers.KindShareDigest:
		if part := mustDecode(escrow.DecodeVectorPart(message.Payload)); (part.Batch+uint64(to.Index))%wrongDigestPeriod == 0 {
			m.countLie("shares_wrong_digest")
			message.Payload = flipLastBit(message.Payload)
		}
		m.environment.Send(to, message)
	case peers.KindMasks:
		m.environment.Send(to, node.Message{Kind: message.Kind, Payload: m.forgeMasks(to, mustDecode(escrow.DecodeMasks(message.Payload))).Encode()})
	case peers.KindEnvelopeKeys:
		m.countLie("shares_wrong_keys")
		m.environment.Send(to, node.Message{Kind: message.Kind, Payload: flipLastBit(message.Payload)})
	default:
		m.environment.Send(to, message)
	}
}

// forgeMasks corrupts every mask for some receivers, and the seed for others.
func (m *Matcher) forgeMasks(to node.ID, masks escrow.Masks) escrow.Masks {
	switch (masks.Batch + uint64(to.Index)) % wrongDigestPeriod {
	case 1:
		m.countLie("shares_wrong_masks")
		for index := range masks.ByMatcher {
			masks.ByMatcher[index][0] ^= 1
		}
	case 2:
		m.countLie("shares_wrong_seed")
		masks.Seed[0] ^= 1
	}
	return masks
}
