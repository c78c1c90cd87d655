package escrow

import (
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
)

// RefusalError is a SubkeyResponse without subkeys. It is not authenticated.
type RefusalError struct {
	Matcher int
	Status  SubkeyStatus
}

func (e *RefusalError) Error() string {
	message := fmt.Sprintf("matcher %d refused the subkey request: %s", e.Matcher, e.Status)
	if e.Status == SubkeysUnknownKey {
		message += " (the key is read-only, revoked or too new)"
	}
	return message
}

// Collector assembles a trader key's subkeys from the responses to one request. It accepts
// a subkey on which f + 1 holders agree. It is not safe for concurrent use.
type Collector struct {
	// Request is signed, and may be sent any number of times.
	Request       SubkeyRequest
	RequestDigest protocol.Hash

	recipient *Recipient
	// hasResponded is indexed by matcher, and the other lists by set.
	hasResponded  []bool
	candidates    [][]Key
	subkeys       *Subkeys
	acceptedCount int
	// responseCount counts hasResponded.
	responseCount int
}

// Requester is a trader with one of its keys.
type Requester struct {
	Trader protocol.TraderID
	Key    *signature.PrivateKey
}

// NewCollectors signs a request for the subkeys of each of requesters in epoch. secret must be random. The
// requests share it, so the caller computes one public key for all of them.
func NewCollectors(network *protocol.Network, epoch uint32, secret [32]byte, requesters ...Requester) []*Collector {
	setCount, recipient := len(ListSets(network)), NewRecipient(secret)
	collectors, signed := make([]*Collector, len(requesters)), make([]signature.Request, len(requesters))
	for i, requester := range requesters {
		c := &Collector{
			recipient: recipient, hasResponded: make([]bool, len(network.Matchers)),
			candidates: make([][]Key, setCount), subkeys: &Subkeys{epoch, make([]Key, setCount)},
		}
		holderCount := len(network.Matchers) - network.MaxFaulty()
		candidates := make([]Key, setCount*holderCount)
		for setIndex := range c.candidates {
			c.candidates[setIndex] = candidates[setIndex*holderCount:][:0:holderCount]
		}
		c.Request = SubkeyRequest{Epoch: epoch, Trader: requester.Trader, Key: requester.Key.PublicKey(), Recipient: recipient.PublicKey()}
		c.RequestDigest = c.Request.Digest(network)
		collectors[i], signed[i] = c, signature.Request{Key: requester.Key, Digest: c.RequestDigest}
	}
	for i, created := range signature.SignBatch(signed) {
		collectors[i].Request.Signature = created
	}
	return collectors
}

// NewCollector is NewCollectors for one key.
func NewCollector(network *protocol.Network, epoch uint32, trader protocol.TraderID, key *signature.PrivateKey, secret [32]byte) *Collector {
	return NewCollectors(network, epoch, secret, Requester{trader, key})[0]
}

// GetSubkeys returns the subkeys once all are accepted, and nil before.
func (c *Collector) GetSubkeys() *Subkeys {
	if c.acceptedCount == 0 || c.acceptedCount < len(c.subkeys.Keys) {
		return nil
	}
	return c.subkeys
}

// Delivery is a response for a Collector.
type Delivery struct {
	Collector *Collector
	Response  *SubkeyResponse
	// Err is set by AddResponses. It is a *RefusalError for a refusal, and Collector is then unchanged.
	Err error
}

// Add is AddResponses for one response.
func (c *Collector) Add(network *protocol.Network, batch uint64, response *SubkeyResponse) error {
	deliveries := []Delivery{{Collector: c, Response: response}}
	AddResponses(network, batch, deliveries)
	return deliveries[0].Err
}

// AddResponses counts each response that its matcher's key as of batch signed. batch is that of the latest
// certified cut header, so that a replaced key has no vote. A repeated or surplus response is ignored at no cost.
func AddResponses(network *protocol.Network, batch uint64, deliveries []Delivery) {
	pending := make([]*Delivery, len(deliveries))
	for i := range deliveries {
		pending[i] = &deliveries[i]
	}
	// A quorum of correct responses suffices, so the first round takes that many, and the second all others.
	for _, maxCount := range []int{network.Quorum(), math.MaxInt} {
		var selected, surplus []*Delivery
		selectedCounts := map[*Collector]int{}
		for _, current := range pending {
			switch c := current.Collector; {
			case !current.isUseful():
			case c.responseCount+selectedCounts[c] < maxCount:
				selected = append(selected, current)
				selectedCounts[c]++
			default:
				surplus = append(surplus, current)
			}
		}
		countResponses(network, selectAuthentic(network, batch, selected))
		pending = surplus
	}
}

// isUseful reports whether the collector needs the response, and sets d.Err if that is a refusal or misdirected.
func (d *Delivery) isUseful() bool {
	c, matcher := d.Collector, int(d.Response.Matcher)
	d.Err = protocol.CheckRange("matcher", matcher, 0, len(c.hasResponded)-1)
	switch {
	case d.Err != nil:
	case d.Response.RequestDigest != c.RequestDigest:
		d.Err = fmt.Errorf("the response is for request %s, expected %s", d.Response.RequestDigest, c.RequestDigest)
	case c.hasResponded[matcher] || c.GetSubkeys() != nil:
	case d.Response.Status != SubkeysGranted:
		d.Err = &RefusalError{matcher, d.Response.Status}
	default:
		return true
	}
	return false
}

// selectAuthentic returns the deliveries with a valid signature, and sets Err of the others.
func selectAuthentic(network *protocol.Network, batch uint64, deliveries []*Delivery) (authentic []*Delivery) {
	items := make([]signature.Item, len(deliveries))
	for i, current := range deliveries {
		items[i] = network.DescribeSignature(batch, current.Response.computeDigest(network), current.Response.getSignature())
	}
	for i, isValid := range signature.VerifyBatch(items) {
		if response := deliveries[i].Response; isValid {
			authentic = append(authentic, deliveries[i])
		} else {
			// The second verification only describes the failure.
			deliveries[i].Err = network.VerifySignatures(batch, response.computeDigest(network), response.getSignature())
		}
	}
	return authentic
}

// countResponses decrypts authentic responses.
func countResponses(network *protocol.Network, deliveries []*Delivery) {
	for _, current := range deliveries {
		if current.isUseful() {
			current.Err = current.Collector.countResponse(network, current.Response)
		}
	}
}

func (c *Collector) countResponse(network *protocol.Network, response *SubkeyResponse) error {
	setIndexes := ListHeldSetIndexes(network, int(response.Matcher))
	subkeys, err := c.recipient.DecryptKeys(c.RequestDigest, response.EncryptedKeys, len(setIndexes))
	if err != nil {
		return fmt.Errorf("response of matcher %d: %w", response.Matcher, err)
	}
	c.hasResponded[response.Matcher] = true
	c.responseCount++
	for i, setIndex := range setIndexes {
		c.countCandidate(setIndex, subkeys[i], network.MaxFaulty())
	}
	return nil
}

// countCandidate accepts subkey when it is the one that follows maxFaulty equal candidates.
func (c *Collector) countCandidate(setIndex int, subkey Key, maxFaulty int) {
	equalCount := 0
	for _, candidate := range c.candidates[setIndex] {
		if candidate == subkey {
			equalCount++
		}
	}
	c.candidates[setIndex] = append(c.candidates[setIndex], subkey)
	if equalCount == maxFaulty {
		c.subkeys.Keys[setIndex] = subkey
		c.acceptedCount++
	}
}
