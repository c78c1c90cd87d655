package commit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxInlineValidationBytes is the size up to which validating a batch costs less than waking a thread.
const maxInlineValidationBytes = 32 << 10

// push is an encoded excerpt and its destination.
type push struct {
	gateway node.ID
	message node.Message
}

// validateAndPush validates entries, sends their excerpts to the subscribed gateways, and calls done.
// It also sets the indexInputs of entries.
func (p *Pipeline) validateAndPush(entries []*ledgerrpc.Entry, indexInputs []*history.IndexInput, done func()) {
	var subscriptions []map[int]*ledgerrpc.Subscription
	for _, entry := range entries {
		subscriptions = append(subscriptions, p.config.ListSubscriptions(entry.Batch()))
	}
	var pushes []push
	var err error
	work := func() {
		for i := 0; i < len(entries) && err == nil; i++ {
			validated := validateInParts(p.validator, entries[i], subscriptions[i])
			p.validator, indexInputs[i], pushes, err = validated.validator, validated.indexInput, append(pushes, validated.pushes...), validated.err
		}
	}
	finish := func() {
		if err != nil {
			p.environment.Fail(fmt.Errorf("certified result is invalid: %w", err))
			return
		}
		for _, push := range pushes {
			p.environment.Send(push.gateway, push.message)
		}
		done()
	}
	if len(entries) > 1 || entries[0].DataBytes() > maxInlineValidationBytes {
		p.environment.Run(work, finish)
		return
	}
	work()
	finish()
}

// validation is the result for some slices of one batch.
type validation struct {
	// validator is that of the next batch. Every slice has the records that change it.
	validator  *state.Validator
	indexInput *history.IndexInput
	pushes     []push
	err        error
}

// validateInParts divides a large entry among threads, each of which encodes its own excerpts.
func validateInParts(validator *state.Validator, entry *ledgerrpc.Entry, subscriptions map[int]*ledgerrpc.Subscription) validation {
	parts := make([]validation, min(entry.CountUsefulThreads(), parallel.CountWorkers()))
	parallel.Run(len(parts), len(parts), func(index int) {
		part, partSlices := &parts[index], entry.Slices[index*len(entry.Slices)/len(parts):(index+1)*len(entry.Slices)/len(parts)]
		var excerpt *ledgerrpc.Excerpt
		part.validator = validator.Clone()
		excerpt, part.indexInput, part.err = ValidateEntry(part.validator, &ledgerrpc.Entry{Certificate: entry.Certificate, Slices: partSlices})
		if part.err == nil {
			part.pushes = appendPushes(nil, excerpt, subscriptions)
		}
	})
	whole := parts[0]
	for _, part := range parts[1:] {
		whole.indexInput.AddInput(part.indexInput)
		whole.pushes, whole.err = append(whole.pushes, part.pushes...), cmp.Or(whole.err, part.err)
	}
	return whole
}

// ValidateEntry decodes entry once, for its validation, its excerpts and the index.
func ValidateEntry(validator *state.Validator, entry *ledgerrpc.Entry) (*ledgerrpc.Excerpt, *history.IndexInput, error) {
	input := history.NewIndexInput(entry.Batch())
	excerpt, err := ledgerrpc.NewExcerpt(entry, func(section *protocol.Section, record *protocol.Record) error {
		input.AddRecord(section, record)
		return validator.ValidateRecord(section, record)
	})
	return excerpt, input, err
}

func appendPushes(pushes []push, excerpt *ledgerrpc.Excerpt, subscriptions map[int]*ledgerrpc.Subscription) []push {
	selector := ledgerrpc.NewSelector(excerpt)
	for _, gateway := range slices.Sorted(maps.Keys(subscriptions)) {
		if selected := selector.Select(subscriptions[gateway]); len(selected.Slices) > 0 {
			pushes = append(pushes, push{node.Gateway(gateway), selected.Message()})
		}
	}
	return pushes
}
