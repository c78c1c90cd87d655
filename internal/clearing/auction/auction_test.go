package auction_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// The brute-force model enumerates these ranges.
const (
	maxPrice     = 12
	batchCount   = 3
	accountCount = 5
)

func sumQuantities(orders []auction.Order, isMatch func(auction.Order) bool) (total int64) {
	for _, order := range orders {
		if isMatch(order) {
			total += order.Quantity
		}
	}
	return total
}

func findPriceByBruteForce(input *auction.Input) auction.Clearing {
	var ticks []auction.Clearing
	for price := int64(1); price <= maxPrice; price++ {
		demand := sumQuantities(input.Orders, func(o auction.Order) bool { return o.Side == protocol.SideBuy && o.Price >= price })
		supply := sumQuantities(input.Orders, func(o auction.Order) bool { return o.Side == protocol.SideSell && o.Price <= price })
		ticks = append(ticks, auction.Clearing{Price: price, Volume: min(demand, supply), Imbalance: demand - supply})
	}
	kept := slices.DeleteFunc(slices.Clone(ticks), func(tick auction.Clearing) bool {
		return slices.ContainsFunc(ticks, func(other auction.Clearing) bool {
			return other.Volume > tick.Volume ||
				other.Volume == tick.Volume && max(other.Imbalance, -other.Imbalance) < max(tick.Imbalance, -tick.Imbalance)
		})
	})
	low, high := kept[0], kept[len(kept)-1]
	switch {
	case low.Volume == 0:
		return auction.Clearing{}
	case high.Imbalance > 0:
		return high
	case low.Imbalance < 0:
		return low
	case low.Imbalance > 0:
		index := slices.IndexFunc(kept, func(tick auction.Clearing) bool { return tick.Imbalance < 0 })
		low, high = kept[index-1], kept[index]
	}
	if input.ReferencePrice == auction.NoReferencePrice {
		return ticks[(low.Price+high.Price)/2-1]
	}
	return ticks[min(max(input.ReferencePrice, low.Price), high.Price)-1]
}

// allocateByBruteForce applies the pro rata formula to every group, in arbitrary precision.
func allocateByBruteForce(input *auction.Input, volume int64) []int64 {
	filled := make([]int64, len(input.Orders))
	for index, order := range input.Orders {
		isInGroup := func(o auction.Order) bool {
			return o.Side == order.Side && o.Price == order.Price && o.Batch == order.Batch
		}
		priorLots := sumQuantities(input.Orders, func(o auction.Order) bool {
			if o.Price == order.Price {
				return o.Side == order.Side && o.Batch < order.Batch
			}
			return o.Side == order.Side && (o.Price > order.Price) == (order.Side == protocol.SideBuy)
		})
		total := sumQuantities(input.Orders, isInGroup)
		remaining := min(max(volume-priorLots, 0), total)
		digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(input.InputDigest[:], uint32(input.Instrument)), byte(order.Side)))
		offset := int64(binary.BigEndian.Uint64(digest[:]) % uint64(total))
		computeShareBelow := func(account uint64) int64 {
			share := big.NewInt(sumQuantities(input.Orders, func(o auction.Order) bool { return isInGroup(o) && o.Account < account }))
			return share.Mul(share, big.NewInt(remaining)).Add(share, big.NewInt(offset)).Div(share, big.NewInt(total)).Int64()
		}
		earlierLots := sumQuantities(input.Orders[:index], func(o auction.Order) bool { return isInGroup(o) && o.Account == order.Account })
		filled[index] = min(max(computeShareBelow(order.Account+1)-computeShareBelow(order.Account)-earlierLots, 0), order.Quantity)
	}
	return filled
}

func TestClearMatchesBruteForceModel(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		input := &auction.Input{
			Instrument: protocol.InstrumentID(random.Uint32()), InputDigest: [32]byte{byte(seed)}, ReferencePrice: random.Int64N(maxPrice + 3),
		}
		// Small quantities produce ties, and the largest need 128-bit products.
		maxQuantity := []int64{1, 3, 100, protocol.MaxOrderLots}[seed%4]
		priceCount := 1 + random.Int64N(maxPrice)
		for range random.IntN(24) {
			input.Orders = append(input.Orders, auction.Order{
				Account: random.Uint64N(accountCount), Side: protocol.Side(random.IntN(2)), Batch: random.Uint64N(batchCount),
				Price: 1 + random.Int64N(priceCount), Quantity: 1 + random.Int64N(maxQuantity),
			})
		}
		clearing, filled := auction.Clear(input)
		require.Equal(t, findPriceByBruteForce(input), clearing, "seed %d", seed)
		require.Equal(t, allocateByBruteForce(input, clearing.Volume), filled, "seed %d", seed)
	}
}

func TestProRataIsExactOverAllSeeds(t *testing.T) {
	const availableLots, totalLots = 5, 17
	sums := map[uint64]int64{}
	for seed := range uint64(totalLots) {
		claims := []auction.Claim{{Account: 9, Quantity: 7}, {Account: 2, Quantity: 1, Index: 1}, {Account: 4, Quantity: 9, Index: 2}}
		auction.AllocateProRata(claims, availableLots, seed)
		for _, claim := range claims {
			sums[claim.Account] += claim.Quantity
		}
	}
	require.Equal(t, map[uint64]int64{9: 7 * availableLots, 2: availableLots, 4: 9 * availableLots}, sums)
}

func clearJSON(text string) (string, error) {
	var file auction.File
	if err := jsonfile.Decode(strings.NewReader(text), 1<<20, &file); err != nil {
		return "", err
	}
	report, err := auction.ClearFile(&file)
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(report)
	return string(encoded), err
}

const exampleFile = `{"reference_price": 100, "instrument": 7, "orders": [
	{"account": 1, "side": "buy", "price": 101, "quantity": 10, "batch": 3},
	{"account": 2, "side": "sell", "price": 99, "quantity": 4}]}`

func TestClearFile(t *testing.T) {
	const widestSpread = `{"orders": [{"account": 1, "side": "buy", "price": 4611686018427387904, "quantity": 1},
		{"account": 1, "side": "sell", "price": 1, "quantity": 1}]}`
	for input, expected := range map[string]string{
		exampleFile:      `{"price":101,"volume":4,"fills":[{"order":0,"quantity":4},{"order":1,"quantity":4}]}`,
		widestSpread:     `{"price":2305843009213693952,"volume":1,"fills":[{"order":0,"quantity":1},{"order":1,"quantity":1}]}`,
		`{"orders": []}`: `{"price":null,"volume":0,"fills":[]}`,
	} {
		actual, err := clearJSON(input)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestClearFileNamesTheInvalidField(t *testing.T) {
	for input, expected := range map[string]string{
		`{}`:                                    "orders is missing",
		`{"reference_price": -1, "orders": []}`: "reference_price is -1",
		`{"orders": [{"side": "buy", "price": 1, "quantity": 1}]}`:                                 "orders[0]: account is missing",
		`{"orders": [{"account": 1, "side": "bid", "price": 1, "quantity": 1}]}`:                   `side is "bid"`,
		`{"orders": [{"account": 1, "side": "buy", "price": 0, "quantity": 1}]}`:                   "price is 0",
		`{"orders": [{"account": 1, "side": "buy", "price": 1, "quantity": 4294967297}]}`:          "quantity is 4294967297",
		`{"orders": [{"account": 1, "side": "buy", "price": 4294967296, "quantity": 4294967296}]}`: "exceeds 2^62",
	} {
		_, err := clearJSON(input)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzClearFileFillsBothSidesEqually(f *testing.F) {
	f.Add(exampleFile)
	f.Fuzz(func(t *testing.T, text string) {
		if encoded, err := clearJSON(text); err == nil {
			var report auction.Report
			require.NoError(t, json.Unmarshal([]byte(encoded), &report))
			var total int64
			for _, fill := range report.Fills {
				total += fill.Quantity
			}
			require.Equal(t, 2*report.Volume, total)
		}
	})
}
