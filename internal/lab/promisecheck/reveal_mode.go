package promisecheck

// This file holds everything that depends on who opens a commitment.

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
)

// Withholding traders send only withheldMarker, and honest ones sometimes send revealedMarker.
var (
	withheldMarker = deriveKey("withheld marker", 0).PublicKey()
	revealedMarker = deriveKey("revealed marker", 0).PublicKey()
)

func isHonest(trader client.TraderID) bool { return trader%32 != 31 }

// chooseRevealFault keeps withheldMarker sealed. With escrow, only an envelope that is never admitted stays so.
func (s *session) chooseRevealFault(key traderfault.EnvelopeKey) (fault traderfault.Fault) {
	switch {
	case isHonest(key.Trader):
	case s.usesEscrow:
		fault.Behavior = history.BehaviorBadSignature
	default:
		fault.Behavior = history.BehaviorWithheld
	}
	return fault
}

// findLeaks returns the files below directory that contain withheldMarker. No node may be running.
func findLeaks(directory string) (leakPaths []string, err error) {
	hasRevealedMarker := false
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, withheldMarker[:]) {
			leakPaths = append(leakPaths, path)
		}
		hasRevealedMarker = hasRevealedMarker || bytes.Contains(content, revealedMarker[:])
		return err
	})
	if err == nil && !hasRevealedMarker {
		err = errors.New("no file contains the revealed marker, so the search cannot detect a leak")
	}
	return leakPaths, err
}

// MissCounts divides unrevealed envelopes by whom they count against.
type MissCounts struct {
	Unrevealed int `json:"unrevealed"`
	Excused    int `json:"excused"`
}

// checkTraderReveals checks the promises of a network whose traders reveal their own bodies.
func checkTraderReveals(record *Record, report *Report) {
	for _, path := range record.leakPaths {
		report.addViolation("P6 leak", "%s contains a withheld body", path)
	}
	cuts := findCutBounds(record)
	for envelope := range record.iterateEnvelopes() {
		isRevealed := !envelope.RevealedAt.IsZero() && isHonest(envelope.Trader)
		if isRevealed && (!isAcknowledged(envelope) || envelope.RevealedAt.Before(envelope.AcknowledgedAt)) {
			report.addViolation("P6 early reveal", "%s was revealed before its acknowledgment", describeEnvelope(envelope))
		}
		if !isRevealed && envelope.Epoch == 0 && envelope.Status == client.StatusApplied {
			report.addViolation("P6 applied without reveal", "%s was never revealed", describeEnvelope(envelope))
		}
		if envelope.Status != client.StatusUnrevealed {
			continue
		}
		if elapsed := envelope.DoneAt.Sub(cuts[envelope.Batch].lastSealedAt); elapsed < record.parameters.RevealWindow() {
			report.addViolation("P7 early close", "%s settled at most %s after its cut", describeEnvelope(envelope), elapsed)
		}
	}
	for batch, sections := range groupByBatch(record) {
		for _, section := range sections {
			checkCharges(batch, section, report)
		}
	}
}

// checkEscrow checks that the matchers open every admitted envelope of an escrow batch, and its trader none.
func checkEscrow(record *Record, report *Report) {
	isEscrowBatch := map[uint64]bool{}
	for envelope := range record.iterateEnvelopes() {
		isEscrowed := envelope.Epoch != 0
		if isAdmitted(envelope) {
			if expected, exists := isEscrowBatch[envelope.Batch]; exists && isEscrowed != expected {
				report.addViolation("P6 mixed batch", "%s has epoch %d, unlike another envelope of its batch", describeEnvelope(envelope), envelope.Epoch)
			}
			isEscrowBatch[envelope.Batch] = isEscrowed
		}
		if !isEscrowed {
			continue
		}
		if report.EscrowedEnvelopeCount++; isAdmitted(envelope) && envelope.Status != client.StatusApplied {
			report.addViolation("P1 escrowed envelope lost", "%s did not reach clearing", describeEnvelope(envelope))
		}
		if !envelope.RevealedAt.IsZero() {
			report.addViolation("P6 escrowed envelope revealed", "%s was also revealed by its trader", describeEnvelope(envelope))
		}
	}
	if record.usesEscrow != (report.EscrowedEnvelopeCount > 0) {
		report.addViolation("P6 reveal mode", "%d envelopes were escrowed, which contradicts --reveal-mode and --amend", report.EscrowedEnvelopeCount)
	}
}

// checkCompactEnvelopes checks that an escrow network admits compact envelopes from rules 3 on, and none before.
func checkCompactEnvelopes(record *Record, report *Report) {
	for _, session := range record.sessions {
		for batch, count := range session.compactCounts {
			report.CompactEnvelopeCount += count
			if batch < record.firstRules3Batch {
				report.addViolation("P1 early compact envelope", "batch %d has a compact envelope, but rules 3 start in batch %d", batch, record.firstRules3Batch)
			}
		}
	}
	if record.usesEscrow && report.CompactEnvelopeCount == 0 {
		report.addViolation("coverage", "no compact envelope was admitted, expected at least 1 with escrow under rules 3")
	}
}

func checkCharges(batch int, section client.TraderRecords, report *Report) {
	counts, total := map[client.RecordKind]int{}, &report.WithheldMisses
	for entry := range section.All() {
		if entry.Kind != client.RecordOutcome || entry.Outcome.Status == client.StatusUnrevealed {
			counts[entry.Kind]++
		}
	}
	if isHonest(section.Trader) {
		total = &report.HonestMisses
	}
	total.Unrevealed += counts[client.RecordOutcome]
	total.Excused += counts[client.RecordExcusedMiss]
	switch isCharged := counts[client.RecordWithholdingCharge] > 0; {
	case isCharged && counts[client.RecordOutcome] <= counts[client.RecordExcusedMiss]:
		report.addViolation("P9 charge without cause", "trader %d was charged in batch %d with no unexcused miss", section.Trader, batch)
	case isCharged && isHonest(section.Trader):
		report.addViolation("P9 honest trader charged", "trader %d withheld nothing and was charged in batch %d", section.Trader, batch)
	}
}

func checkExcusedShare(report *Report) {
	if withheld := report.WithheldMisses; 2*withheld.Excused > withheld.Unrevealed {
		report.addViolation("P9 withholding excused", "%d of %d withheld envelopes were excused, expected at most half", withheld.Excused, withheld.Unrevealed)
	}
}
