package fixfeed

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const modelTrader, modelCounterparty = 1, 2

// unmodelledQueries panics in each method that the model lacks.
type unmodelledQueries struct{ trading.Exchange }

// modelClient adds the feed's queries to a client of a model exchange.
type modelClient struct {
	*modelexchange.Client
	unmodelledQueries
	exchange *modelexchange.Exchange
}

// FindBatch is that of the SDK, except that it skips the batches without a record of modelTrader.
func (c *modelClient) FindBatch(ctx context.Context, instant time.Time) (uint64, error) {
	for _, settlement := range c.exchange.ListSettlements(modelTrader) {
		if settlement.TimeMS >= instant.UnixMilli() {
			return settlement.Batch, nil
		}
	}
	progress, err := c.GetProgress(ctx)
	return progress.GetSettledBatch() + 1, err
}

// WatchBooks yields one snapshot of an empty book. As in the SDK, it has the last price and no volume.
func (c *modelClient) WatchBooks(ctx context.Context, instruments ...client.InstrumentID) iter.Seq2[*client.BookEvent, error] {
	return func(yield func(*client.BookEvent, error) bool) {
		market, err := c.GetMarket(ctx, instruments[0])
		book := &client.Book{Instrument: instruments[0], Batch: market.GetBatch(), LastPrice: market.GetData().GetPrice(), Update: &kiwarav1.MarketUpdate{}}
		yield(&client.BookEvent{Batch: book.Batch, IsSnapshot: true, Books: []*client.Book{book}}, err)
	}
}

// modelFeed is the feed's application on a model exchange, in a synctest bubble.
type modelFeed struct {
	t           *testing.T
	sdk         *modelClient
	application *application
}

func runModelFeed(t *testing.T, test func(*testing.T, *modelFeed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		exchange := modelexchange.Start(t, protocoltest.NewGenesis(), 1)
		sdk := &modelClient{Client: exchange.Dial(client.Config{}), exchange: exchange}
		t.Cleanup(sdk.Close)
		f := &modelFeed{t, sdk, newApplication(trading.NewService(sdk, modelTrader), true)}
		t.Cleanup(f.application.HandleDisconnect)
		test(t, f)
	})
}

func (f *modelFeed) tradeOneLot() {
	require.NoError(f.t, f.sdk.Enqueue(modelCounterparty, 0, newOrder(modelCounterparty, 0, f.sdk.NewOrderID(), client.Sell, 1, 100)))
	result, err := f.sdk.Execute(f.t.Context(), modelTrader, newOrder(modelTrader, 0, f.sdk.NewOrderID(), client.Buy, 1, 100))
	require.NoError(f.t, err)
	require.Len(f.t, result.Fills, 1)
}

func (f *modelFeed) sendRequest(messageType enum.MsgType, fields ...field) {
	rejection, err := f.application.HandleRequest(fixsession.NewMessage(messageType, fields...), time.Now())
	require.NoError(f.t, err)
	require.Nil(f.t, rejection)
	synctest.Wait()
}

// subscribeToFills takes the members of the one instance of NoDates (580).
func (f *modelFeed) subscribeToFills(start ...field) {
	fields := []field{newField(tag.TradeRequestID, "copy"), newField(tag.TradeRequestType, "0"), newField(tag.SubscriptionRequestType, "1"), newField(tag.NoDates, "1")}
	f.sendRequest(enum.MsgType_TRADE_CAPTURE_REPORT_REQUEST, append(fields, start...)...)
}

// takeReports returns the reports up to a second from now, by type.
func (f *modelFeed) takeReports() map[enum.MsgType][]message {
	time.Sleep(time.Second)
	synctest.Wait()
	reports := map[enum.MsgType][]message{}
	for len(f.application.reports) > 0 {
		report := <-f.application.reports
		reports[report.GetType()] = append(reports[report.GetType()], report)
	}
	return reports
}

// In FIX 4.4, TradeDate (75) starts each instance of NoDates (580), so the feed is expected to accept it.
func TestDropCopyAcceptsAStartWithATradeDate(t *testing.T) {
	runModelFeed(t, func(t *testing.T, f *modelFeed) {
		start := time.Now().UTC()
		f.tradeOneLot()
		startTime := newField(tag.TransactTime, fixsession.FormatTime(start))
		f.subscribeToFills(newField(tag.TradeDate, start.Format("20060102")), startTime)
		reports := f.takeReports()
		knownissue.ExpectFailure(t, 3407, func(t testing.TB) {
			require.Len(t, reports[enum.MsgType_TRADE_CAPTURE_REPORT], 1, "the reports are %v", reports)
		})
	})
}

// No fill from before the start is expected. The feed may also reject the request.
func TestDropCopySendsNoFillFromBeforeAFutureStart(t *testing.T) {
	runModelFeed(t, func(t *testing.T, f *modelFeed) {
		f.subscribeToFills(newField(tag.TransactTime, fixsession.FormatTime(time.Now().Add(10*time.Minute))))
		f.tradeOneLot()
		reports := f.takeReports()
		require.NotEmpty(t, reports[enum.MsgType_TRADE_CAPTURE_REPORT_REQUEST_ACK])
		knownissue.ExpectFailure(t, 3407, func(t testing.TB) { require.Empty(t, reports[enum.MsgType_TRADE_CAPTURE_REPORT]) })
	})
}

// FIX 4.4 requires MDEntrySize (271) in a trade entry, so a snapshot is expected to have the size or to omit the entry.
func TestTradeEntryOfASnapshotHasASize(t *testing.T) {
	runModelFeed(t, func(t *testing.T, f *modelFeed) {
		f.tradeOneLot()
		time.Sleep(time.Second)
		f.sendRequest(enum.MsgType_MARKET_DATA_REQUEST, newField(tag.MDReqID, "book"), newField(tag.SubscriptionRequestType, "0"), newField(tag.MarketDepth, "0"),
			newField(tag.NoMDEntryTypes, "1"), newField(tag.MDEntryType, string(enum.MDEntryType_TRADE)), newField(tag.NoRelatedSym, "1"), newField(tag.Symbol, "AAA-USD"))
		snapshots := f.takeReports()[enum.MsgType_MARKET_DATA_SNAPSHOT_FULL_REFRESH]
		require.Len(t, snapshots, 1)
		knownissue.ExpectFailure(t, 3407, func(t testing.TB) {
			if snapshots[0].GetValue(tag.MDEntryType) != "" {
				require.Equal(t, "1", snapshots[0].GetValue(tag.MDEntrySize), "the snapshot is %v", snapshots[0])
			}
		})
	})
}
