package cli

import (
	"bytes"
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

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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

// readMarketFile accepts what spreadsheets write: a byte order mark, semicolons or tabs, padded cells, and empty rows and columns.
func readMarketFile(path string) (lines []marketLine, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = -1
	// No column's name has one of these, so the first is the header's separator.
	if index := bytes.IndexAny(text, ",;\t"); index >= 0 {
		reader.Comma = rune(text[index])
	}
	var header []string
	lineNumbers := map[string]int{}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) && len(lines) == 0 {
			return nil, errors.New("the file has no market, expected a header and at least one line")
		} else if errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return nil, err
		}
		var line marketLine
		line.number, _ = reader.FieldPos(0)
		switch {
		case strings.TrimSpace(strings.Join(record, "")) == "":
			continue
		case header == nil:
			header, err = parseMarketHeader(record)
		default:
			err = line.setColumns(header, record)
			if earlier := lineNumbers[line.Symbol]; err == nil && earlier != 0 {
				err = fmt.Errorf("symbol %.64q is also in line %d", line.Symbol, earlier)
			}
			lines, lineNumbers[line.Symbol] = append(lines, line), line.number
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line.number, err)
		}
	}
}

// parseMarketHeader refuses an unknown column, which may be a misspelled setting. A column without a name stays "".
func parseMarketHeader(record []string) (header []string, err error) {
	targets := new(marketLine).mapColumns(new(string))
	for _, cell := range record {
		column := strings.ToLower(strings.TrimSpace(cell))
		if column != "" && (targets[column] == nil || slices.Contains(header, column)) {
			return nil, fmt.Errorf("the column %.64q is unknown or repeated, expected one each of %s", cell, strings.Join(slices.Sorted(maps.Keys(targets)), ", "))
		}
		header = append(header, column)
	}
	return header, nil
}

func (l *marketLine) mapColumns(fee *string) map[string]*string {
	return map[string]*string{
		"symbol": &l.Symbol, "base": &l.Base, "quote": &l.Quote, "lot_size": &l.LotSize, "tick_value": &l.TickValue,
		"fee_ppm": fee, "band_reference": &l.BandReference, "calendar": &l.Calendar, "call_for": &l.CallFor,
	}
}

func (l *marketLine) setColumns(header, record []string) error {
	if len(record) != len(header) {
		return fmt.Errorf("it has %d cells, expected %d as in the header", len(record), len(header))
	}
	var fee string
	targets := l.mapColumns(&fee)
	for i, column := range header {
		if cell := strings.TrimSpace(record[i]); column != "" {
			*targets[column] = cell
		} else if cell != "" {
			return fmt.Errorf("cell %d is %.64q, but its column has no name", i+1, cell)
		}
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
