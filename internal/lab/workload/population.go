package workload

import (
	"crypto/sha256"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// QuoteAsset is the asset that every instrument is priced in.
	QuoteAsset protocol.AssetID = 0
	// HotTrader owns HotAccount, which takes hot_account_fill_share of the fills.
	HotTrader protocol.TraderID = 0
	// HotAccount holds every asset.
	HotAccount protocol.AccountID = 0

	maxAccountsPerMaker = 4
	// The operator's accounts are the issuer account and the fee account.
	operatorAccountCount = 2
	// holdingPeriod is the distance between broker accounts that hold the same
	// instrument, and so bounds the number of allocations in the genesis. It is
	// prime, so that an instrument's holders are spread over all shards.
	holdingPeriod = 8191

	minReferencePriceTicks = 10_000
	// ticksPerPriceLevel makes the default band, around any price of the workload, cover all of its prices.
	ticksPerPriceLevel = 1 + million/protocol.DefaultBandPPM
	million            = 1_000_000
	maxDriftFactor     = 100
)

// Population assigns a workload's accounts and holdings to its traders. It does
// not depend on the seed. Traders are numbered from 0: market makers, brokers,
// the operator, who issues the assets and receives the fees, and last any disruptors.
//
// A market maker's accounts hold every asset. The other accounts are divided
// evenly among the brokers, and each holds QuoteAsset and one instrument.
type Population struct {
	workload *Workload
	// makerAccountCount is the number of accounts that all market makers own.
	makerAccountCount int
	// holdings[a mod holdingPeriod] is the instrument of the a-th broker account.
	holdings []protocol.InstrumentID
	// Instruments is the popularity of each instrument.
	Instruments *Distribution
}

// NewPopulation returns the population of a valid workload.
func NewPopulation(workload *Workload) *Population {
	p := &Population{
		workload:          workload,
		makerAccountCount: workload.Accounts,
		Instruments:       NewDistribution(ZipfProbabilities(workload.Instruments, workload.InstrumentZipf)),
	}
	if workload.MarketMakers < workload.Traders {
		p.makerAccountCount = min(workload.MarketMakers*maxAccountsPerMaker, workload.Accounts-p.brokerCount())
	}
	// Multiples of the golden ratio cover the quantiles evenly in any run of accounts.
	p.holdings = make([]protocol.InstrumentID, min(holdingPeriod, workload.Accounts-p.makerAccountCount))
	for i := range p.holdings {
		_, fraction := math.Modf(float64(i) * math.Phi)
		p.holdings[i] = protocol.InstrumentID(p.Instruments.Quantile(fraction))
	}
	return p
}

func (p *Population) brokerCount() int { return p.workload.Traders - p.workload.MarketMakers }

// Operator returns the trader who administers the exchange and issues every asset.
func (p *Population) Operator() protocol.TraderID { return protocol.TraderID(p.workload.Traders) }

// IsMarketMaker reports whether trader is a market maker.
func (p *Population) IsMarketMaker(trader protocol.TraderID) bool {
	return int(trader) < p.workload.MarketMakers
}

// AccountRange returns the first of trader's consecutive accounts, and their number.
func (p *Population) AccountRange(trader protocol.TraderID) (first protocol.AccountID, count int) {
	start := p.findFirstAccount(int(trader))
	return protocol.AccountID(start), p.findFirstAccount(int(trader)+1) - start
}

func (p *Population) findFirstAccount(trader int) int {
	switch w := p.workload; {
	case trader < w.MarketMakers:
		return trader * p.makerAccountCount / w.MarketMakers
	case trader < w.Traders:
		return p.makerAccountCount + (trader-w.MarketMakers)*(w.Accounts-p.makerAccountCount)/p.brokerCount()
	case trader == w.Traders:
		return w.Accounts
	default:
		return w.Accounts + operatorAccountCount + (trader-w.Traders-1)*disruptorAccountCount
	}
}

// HeldInstrument returns the instrument that a broker's account holds.
func (p *Population) HeldInstrument(account protocol.AccountID) protocol.InstrumentID {
	return p.holdings[(int(account)-p.makerAccountCount)%holdingPeriod]
}

// ReferencePriceTicks returns every instrument's price at the start of the run.
func (p *Population) ReferencePriceTicks() int64 {
	return max(minReferencePriceTicks, ticksPerPriceLevel*int64(p.workload.PriceLevels))
}

// GetSweepPrices returns the lowest price above the simulated traders' orders, and the number of prices from it
// on that lie in every band that their trades can set. That number is at least 1, and unbounded without a band.
func (p *Population) GetSweepPrices() (lowestTicks, priceCount int64) {
	reference, halfRange := p.ReferencePriceTicks(), int64(p.workload.PriceLevels)/2
	lowestTicks = reference + halfRange + 1
	if p.workload.BandPPM == 0 {
		return lowestTicks, math.MaxInt64
	}
	lowestCenter, settings := reference-halfRange, protocol.MarketSettings{BandPPM: p.workload.BandPPM}
	return lowestTicks, max(lowestCenter+settings.ComputeBandWidth(lowestCenter)-lowestTicks+1, 1)
}

// BaseAsset returns the asset that instrument trades.
func BaseAsset(instrument protocol.InstrumentID) protocol.AssetID {
	return protocol.AssetID(instrument) + 1
}

// DeriveTraderKey returns a simulated trader's key. Anyone can derive it, so it
// is valid only on a test network.
func DeriveTraderKey(trader protocol.TraderID) *signature.PrivateKey {
	return signature.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "kiwara simulated trader %d", trader)))
}
