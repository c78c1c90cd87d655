package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// maxImportOperations leaves room in an envelope for a proposal's approval.
const maxImportOperations = protocol.MaxBodyOperations - 1

var requiredMarketColumns = []string{"symbol", "base", "quote", "lot_size", "tick_value"}

type importMarketsCommand struct {
	File string `arg:"" help:"A CSV file with the header symbol,base,quote,lot_size,tick_value, and optionally fee_ppm, band_reference, calendar and call_for."`
	adminFlags
}

// marketLine is one record of the file.
type marketLine struct {
	number int
	marketDefinition
}

// Run sends nothing unless every line is valid. It skips the markets that are listed, so it can be repeated.
func (c *importMarketsCommand) Run(ctx context.Context) error {
	lines, err := readMarketFile(c.File)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		envelopes, listingCount, err := buildListings(ctx, s, lines)
		if err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		if len(envelopes) > 1 && c.SaveAcknowledgment != "" {
			return fmt.Errorf("--save-acknowledgment takes one envelope, and the file needs %d", len(envelopes))
		}
		var pendingErr error
		for _, operations := range envelopes {
			_, err := c.executeOperations(ctx, s, operations...)
			if errors.Is(err, errApprovalPending) {
				pendingErr = err
			} else if err != nil {
				return fmt.Errorf("some markets may be listed; repeat the command for the others: %w", err)
			}
		}
		if pendingErr != nil {
			return pendingErr
		}
		return c.printRow([]string{"listed", "skipped"}, listingCount, len(lines)-listingCount)
	})
}

// buildListings keeps each market's operations in one envelope.
func buildListings(ctx context.Context, s *session, lines []marketLine) (envelopes [][]client.Operation, listingCount int, err error) {
	catalog, err := s.LoadCatalog(ctx)
	if err != nil {
		return nil, 0, err
	}
	listed := make(map[string]client.InstrumentDefinition, len(catalog.Instruments))
	for _, instrument := range catalog.Instruments {
		listed[instrument.Symbol] = instrument.InstrumentDefinition
	}
	for _, line := range lines {
		definition, operations, err := line.buildOperations(ctx, s, catalog)
		if err != nil {
			return nil, 0, fmt.Errorf("line %d: %w", line.number, err)
		}
		if existing, isListed := listed[line.Symbol]; isListed {
			existing.FeeRatePPM = definition.FeeRatePPM // It may have been updated since.
			if existing != definition {
				return nil, 0, fmt.Errorf("line %d: %s is listed with other assets, lots or ticks", line.number, line.Symbol)
			}
			continue
		}
		if len(envelopes) == 0 || len(envelopes[len(envelopes)-1])+len(operations) > maxImportOperations {
			envelopes = append(envelopes, nil)
		}
		envelopes[len(envelopes)-1] = append(envelopes[len(envelopes)-1], operations...)
		listingCount++
	}
	return envelopes, listingCount, nil
}

func readMarketFile(path string) (lines []marketLine, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read the header: %w", err)
	}
	header[0] = strings.TrimPrefix(header[0], "\uFEFF") // Spreadsheets write a byte order mark.
	lineNumbers := map[string]int{}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return lines, nil
		}
		if err != nil {
			return nil, err
		}
		var line marketLine
		line.number, _ = reader.FieldPos(0)
		if err := line.setColumns(header, record); err != nil {
			return nil, fmt.Errorf("line %d: %w", line.number, err)
		}
		if earlier := lineNumbers[line.Symbol]; earlier != 0 {
			return nil, fmt.Errorf("line %d: symbol %.64q is also in line %d", line.number, line.Symbol, earlier)
		}
		lines, lineNumbers[line.Symbol] = append(lines, line), line.number
	}
}

func (l *marketLine) setColumns(header, record []string) error {
	var fee string
	targets := map[string]*string{
		"symbol": &l.Symbol, "base": &l.Base, "quote": &l.Quote, "lot_size": &l.LotSize, "tick_value": &l.TickValue,
		"fee_ppm": &fee, "band_reference": &l.BandReference, "calendar": &l.Calendar, "call_for": &l.CallFor,
	}
	for i, column := range header {
		if targets[column] == nil || slices.Index(header, column) != i {
			return fmt.Errorf("the column %.64q is unknown or repeated, expected one each of %s", column, strings.Join(slices.Sorted(maps.Keys(targets)), ", "))
		}
		*targets[column] = record[i]
	}
	for _, column := range requiredMarketColumns {
		if *targets[column] == "" {
			return fmt.Errorf("%s is missing or empty", column)
		}
	}
	ratePPM, err := strconv.ParseUint(fee, 10, 32)
	if err != nil && fee != "" {
		return fmt.Errorf("fee_ppm is %.64q, expected a decimal integer", fee)
	}
	l.FeePPM = uint32(ratePPM)
	return nil
}
