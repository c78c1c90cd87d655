package fix

import (
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"

	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// application implements fixsession.Application.
type application struct {
	*bridge
	// stagedBundles are the requests that the next Flush submits.
	stagedBundles []bundle
	hasLogon      bool
	// lookup is that of the next request, and unanswered the oldest that has outlasted its request. Both may be nil.
	lookup, unanswered *lookup
}

// PeekReports returns a builder that needs no lock, because a queued report never changes.
func (a *application) PeekReports(maxCount int) (int, fixsession.ReportBuilder) {
	reports := readState(a.journal, func(s *state) []*report { return slices.Clone(s.Outbox[:min(maxCount, len(s.Outbox))]) })
	catalog := a.catalog.Load()
	return len(reports), func(index int, buffer fixsession.Message) fixsession.Message {
		return reports[index].appendFields(buffer, catalog)
	}
}

func (a *application) HandleRequest(message fixsession.Message, arrivalTime time.Time) (rejection quickfix.MessageRejectError, err error) {
	market := a.finishLookup() // It may have changed the catalog.
	t := translator{catalog: a.catalog.Load(), defaultAccount: a.defaultAccount, message: message, arrivalMS: arrivalTime.UnixMilli(), market: market}
	if message.GetType() == enum.MsgType_MASS_QUOTE {
		_, t.cutTimeMS = a.client.GetCertifiedCut()
	}
	err = a.journal.stageEntry(func(s *state) *entry {
		t.state, t.nextID = s, s.LastID+1
		t.entry = entry{TimeMS: time.Now().UnixMilli()}
		rejection = t.translate()
		if rejection == nil {
			t.entry.NextTargetSequence = s.NextTargetSequence + 1
			a.stagedBundles = append(a.stagedBundles, t.listBundles(arrivalTime)...)
		}
		return &t.entry
	})
	// A failed journal consumes no sequence number, so the initiator resends the message after the restart.
	return rejection, err
}

func (a *application) HandleInvalidMessage(message fixsession.Message) error {
	return a.journal.stageEntry(func(s *state) *entry {
		t := translator{state: s, catalog: a.catalog.Load(), defaultAccount: a.defaultAccount, message: message, entry: entry{TimeMS: time.Now().UnixMilli()}}
		t.recordInvalidMessage()
		if t.entry.Receipts == nil {
			return nil
		}
		return &t.entry
	})
}

func (a *application) PrepareFlush() func() error {
	bundles, flush := a.stagedBundles, a.journal.prepareFlush()
	a.stagedBundles = nil
	return func() error {
		if err := flush(); err != nil {
			return err
		}
		a.submitBundles(bundles)
		return nil
	}
}

func (a *application) GetNextSenderSequence() int {
	return readState(a.journal, func(s *state) int { return s.NextSenderSequence })
}

func (a *application) GetNextTargetSequence() int {
	return readState(a.journal, func(s *state) int { return s.NextTargetSequence })
}

func (a *application) SetNextTargetSequence(sequence int) error {
	return a.journal.stageEntry(func(*state) *entry { return &entry{NextTargetSequence: sequence} })
}

func (a *application) StoreMessage(sequence int, encoded []byte) error {
	return a.journal.stageMessage(sequence, encoded)
}

func (a *application) ReadMessage(sequence int) ([]byte, error) {
	return a.journal.readMessage(sequence)
}

func (a *application) ConfirmMessages(lastSequence int) error {
	return a.journal.stageEntry(func(*state) *entry { return &entry{ConfirmedSequence: lastSequence} })
}

func (a *application) ResetSequences() error { return a.journal.resetSession() }
