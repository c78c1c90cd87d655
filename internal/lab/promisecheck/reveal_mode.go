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

func chooseRevealFault(key traderfault.EnvelopeKey) (fault traderfault.Fault) {
	if !isHonest(key.Trader) {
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

// checkTraderReveals checks the promises of a network whose traders reveal their own bodies.
func checkTraderReveals(record *Record, report *Report, withTimeLimits bool) {
	for _, path := range record.leakPaths {
		report.addViolation("P6 leak", "%s contains a withheld body", path)
	}
	cuts := findCutBounds(record)
	for envelope := range record.iterateEnvelopes() {
		isRevealed := !envelope.RevealedAt.IsZero() && isHonest(envelope.Trader)
		if isRevealed && (!isAcknowledged(envelope) || envelope.RevealedAt.Before(envelope.AcknowledgedAt)) {
			report.addViolation("P6 early reveal", "%s was revealed before its acknowledgment", describeEnvelope(envelope))
		}
		if !isRevealed && envelope.Status == client.StatusApplied {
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
			checkCharges(batch, section, report, withTimeLimits)
		}
	}
}

func checkCharges(batch int, section client.TraderRecords, report *Report, withTimeLimits bool) {
	isCharged, hasUnrevealed := false, false
	for entry := range section.All() {
		isCharged = isCharged || entry.Kind == client.RecordWithholdingCharge
		hasUnrevealed = hasUnrevealed || entry.Kind == client.RecordOutcome && client.Status(entry.Outcome.Status) == client.StatusUnrevealed
	}
	switch {
	case isCharged && !hasUnrevealed:
		report.addViolation("P9 charge without cause", "trader %d was charged in batch %d with no unrevealed envelope", section.Trader, batch)
	case isCharged && withTimeLimits && isHonest(section.Trader):
		report.addViolation("P9 honest trader charged", "trader %d withheld nothing and was charged in batch %d", section.Trader, batch)
	}
}
