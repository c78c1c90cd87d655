package escrow

import (
	"fmt"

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

	recipient Recipient
	// hasResponded is indexed by matcher, and the other lists by set.
	hasResponded  []bool
	candidates    [][]Key
	subkeys       Subkeys
	acceptedCount int
}

// NewCollector signs a request for the subkeys of key in epoch. secret must be random.
func NewCollector(network *protocol.Network, epoch uint32, trader protocol.TraderID, key *signature.PrivateKey, secret [32]byte) *Collector {
	setCount := len(ListSets(network))
	c := &Collector{
		recipient: NewRecipient(secret), hasResponded: make([]bool, len(network.Matchers)),
		candidates: make([][]Key, setCount), subkeys: Subkeys{epoch, make([]Key, setCount)},
	}
	c.Request = SubkeyRequest{Epoch: epoch, Trader: trader, Key: key.PublicKey(), Recipient: c.recipient.PublicKey()}
	c.RequestDigest = c.Request.Digest(network)
	c.Request.Signature = key.Sign(c.RequestDigest)
	return c
}

// GetSubkeys returns the subkeys once all are accepted, and nil before.
func (c *Collector) GetSubkeys() *Subkeys {
	if c.acceptedCount == 0 || c.acceptedCount < len(c.subkeys.Keys) {
		return nil
	}
	return &c.subkeys
}

// Add counts response if its matcher's key as of batch signed it. batch is that of the latest
// certified cut header, so that a replaced key has no vote. An error, which is a *RefusalError for
// a refusal, leaves c unchanged. A repeated or surplus response is ignored at no cost.
func (c *Collector) Add(network *protocol.Network, batch uint64, response *SubkeyResponse) error {
	matcher := int(response.Matcher)
	if err := protocol.CheckRange("matcher", matcher, 0, len(c.hasResponded)-1); err != nil {
		return err
	}
	switch {
	case response.RequestDigest != c.RequestDigest:
		return fmt.Errorf("the response is for request %s, expected %s", response.RequestDigest, c.RequestDigest)
	case c.hasResponded[matcher] || c.GetSubkeys() != nil:
		return nil
	case response.Status != SubkeysGranted:
		return &RefusalError{matcher, response.Status}
	}
	signed := protocol.MatcherSignature{Signer: response.Matcher, Signature: response.Signature}
	if err := network.VerifySignatures(batch, response.computeDigest(network), signed); err != nil {
		return err
	}
	setIndexes := ListHeldSetIndexes(network, matcher)
	subkeys, err := c.recipient.DecryptKeys(c.RequestDigest, response.EncryptedKeys, len(setIndexes))
	if err != nil {
		return fmt.Errorf("response of matcher %d: %w", matcher, err)
	}
	c.hasResponded[matcher] = true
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
