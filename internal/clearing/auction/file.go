package auction

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// File is the JSON input of `kiwara clear`.
type File struct {
	ReferencePrice *int64                `json:"reference_price"`
	Instrument     protocol.InstrumentID `json:"instrument"`
	InputDigest    protocol.Hash         `json:"input_digest"`
	Orders         []FileOrder           `json:"orders"`
}

// FileOrder is the JSON form of an Order.
type FileOrder struct {
	Account  *uint64 `json:"account"`
	Side     string  `json:"side"`
	Price    int64   `json:"price"`
	Quantity int64   `json:"quantity"`
	Batch    uint64  `json:"batch"`
}

// Report is the JSON output of `kiwara clear`.
type Report struct {
	// Price is nil if nothing trades.
	Price  *int64       `json:"price"`
	Volume int64        `json:"volume"`
	Fills  []ReportFill `json:"fills"`
}

// ReportFill is the positive filled quantity of the order at index Order.
type ReportFill struct {
	Order    int   `json:"order"`
	Quantity int64 `json:"quantity"`
}

// ClearFile validates file and runs its auction.
func ClearFile(file *File) (*Report, error) {
	input, err := file.convert()
	if err != nil {
		return nil, err
	}
	clearing, filled := Clear(input)
	report := &Report{Volume: clearing.Volume, Fills: []ReportFill{}}
	if clearing.Volume > 0 {
		report.Price = &clearing.Price
	}
	for index, quantity := range filled {
		if quantity > 0 {
			report.Fills = append(report.Fills, ReportFill{index, quantity})
		}
	}
	return report, nil
}

func (f *File) convert() (*Input, error) {
	if f.Orders == nil {
		return nil, errors.New("orders is missing, expected a list")
	}
	input := &Input{Instrument: f.Instrument, InputDigest: f.InputDigest, Orders: make([]Order, len(f.Orders))}
	if f.ReferencePrice != nil {
		input.ReferencePrice = *f.ReferencePrice
		if err := protocol.CheckRange("reference_price", input.ReferencePrice, 1, protocol.MaxOrderUnits); err != nil {
			return nil, err
		}
	}
	for index := range f.Orders {
		var err error
		if input.Orders[index], err = f.Orders[index].convert(); err != nil {
			return nil, fmt.Errorf("orders[%d]: %w", index, err)
		}
	}
	return input, nil
}

func (f *FileOrder) convert() (Order, error) {
	if f.Account == nil {
		return Order{}, errors.New("account is missing")
	}
	order := Order{Account: *f.Account, Price: f.Price, Quantity: f.Quantity, Batch: f.Batch}
	if err := errors.Join(
		order.Side.UnmarshalText([]byte(f.Side)),
		protocol.CheckRange("price", f.Price, 1, protocol.MaxOrderUnits),
		protocol.CheckRange("quantity", f.Quantity, 1, protocol.MaxOrderLots),
	); err != nil {
		return Order{}, err
	}
	if f.Price > protocol.MaxOrderUnits/f.Quantity {
		return Order{}, fmt.Errorf("the notional of quantity %d at price %d exceeds 2^62", f.Quantity, f.Price)
	}
	return order, nil
}
