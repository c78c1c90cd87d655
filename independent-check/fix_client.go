package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
)

// FIX 4.4 tags.
const (
	tagAccount, tagBeginSeqNo, tagClOrdID, tagCumQty, tagExecID, tagLastPx, tagLastQty  = 1, 7, 11, 14, 17, 31, 32
	tagMsgSeqNum, tagMsgType, tagNewSeqNo, tagOrderID, tagOrderQty, tagOrdStatus        = 34, 35, 36, 37, 38, 39
	tagOrigClOrdID, tagPossDupFlag, tagPrice, tagRefSeqNum, tagSide, tagSymbol, tagText = 41, 43, 44, 45, 54, 55, 58
	tagPossResend, tagCxlRejReason, tagOrdRejReason, tagTestReqID, tagQuoteID           = 97, 102, 103, 112, 117
	tagGapFillFlag, tagMiscFeeAmt, tagExecType, tagSecondaryOrderID                     = 123, 137, 150, 198
	tagLeavesQty, tagMassCancelResponse                                                 = 151, 531
	tagQuoteStatus, tagBusinessRejectRefID, tagSecondaryExecID                          = 297, 379, 527
)

const (
	fixTimeLayout = "20060102-15:04:05.000"
	// quoteAccount has only quotes, of the first quotedInstrumentCount instruments.
	quoteAccount          = fixTrader*accountsPerTrader + 2
	quotedInstrumentCount = 3
)

// FIXMessage is one message, with | as its delimiter.
type FIXMessage struct {
	IsSent bool
	At     time.Duration
	Text   string
}

// getField returns the first value of tag, or "".
func (m FIXMessage) getField(tag int) string {
	_, rest, _ := strings.Cut("|"+m.Text, "|"+strconv.Itoa(tag)+"=")
	value, _, _ := strings.Cut(rest, "|")
	return value
}

func (m FIXMessage) isRepeated() bool {
	return m.getField(tagPossDupFlag) == "Y" || m.getField(tagPossResend) == "Y"
}

// getRequestID returns the ClOrdID or QuoteID of the request that m is or answers.
func (m FIXMessage) getRequestID() string {
	for _, tag := range []int{tagClOrdID, tagQuoteID, tagBusinessRejectRefID} {
		if id, _, _ := strings.Cut(m.getField(tag), ":"); id != "" {
			return id
		}
	}
	return ""
}

// isAnswer reports whether m is a final answer. An accepting MassQuoteAcknowledgement and a pending state are not.
func (m FIXMessage) isAnswer() bool {
	switch m.getField(tagMsgType) {
	case "8":
		return !slices.Contains([]string{"A", "6", "E"}, m.getField(tagExecType))
	case "b":
		return m.getField(tagQuoteStatus) != "0"
	}
	return slices.Contains([]string{"9", "j", "r"}, m.getField(tagMsgType))
}

type fixRequest struct{ id, messageType, fields, sendingTime string }

// Initiator is a FIX 4.4 initiator with a message store, written from docs/fix.md.
type Initiator struct {
	*Bridges
	logonCount atomic.Int64

	mutex                      sync.Mutex
	connection                 net.Conn
	isLoggedOn, needsReset     bool
	nextOutgoing, nextIncoming int
	// store holds the requests since the last reset, by MsgSeqNum.
	store      map[int]*fixRequest
	unanswered []*fixRequest
}

func newInitiator(bridges *Bridges) *Initiator { return &Initiator{Bridges: bridges, needsReset: true} }

func formatFIXTime() string { return time.Now().UTC().Format(fixTimeLayout) }

// writeMessage requires f.mutex. fields starts with any optional header fields.
func (f *Initiator) writeMessage(messageType string, sequence int, fields string) {
	body := fmt.Sprintf("35=%s|49=BROKER|56=KIWARA|34=%d|52=%s|%s", messageType, sequence, formatFIXTime(), fields)
	encoded, checksum := []byte(strings.ReplaceAll(fmt.Sprintf("8=FIX.4.4|9=%d|%s", len(body), body), "|", "\x01")), byte(0)
	for _, value := range encoded {
		checksum += value
	}
	f.updateHistory(func(h *History) { h.FIXMessages = append(h.FIXMessages, FIXMessage{true, f.getElapsed(), body}) })
	_, _ = f.connection.Write(fmt.Appendf(encoded, "10=%03d\x01", checksum)) // The reader sees a closed connection.
}

// sendMessage requires f.mutex.
func (f *Initiator) sendMessage(messageType, fields string) {
	f.writeMessage(messageType, f.nextOutgoing, fields)
	f.nextOutgoing++
}

// sendRequest requires f.mutex.
func (f *Initiator) sendRequest(request *fixRequest, isResent bool) {
	stored := *request
	if stored.sendingTime = formatFIXTime(); isResent {
		stored.fields = "97=Y|" + stored.fields
	}
	f.store[f.nextOutgoing] = &stored
	f.sendMessage(stored.messageType, stored.fields)
}

func (f *Initiator) closeConnection() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoggedOn = false; f.connection != nil {
		f.connection.Close()
		f.connection = nil
	}
}

// requireReset makes the next logon set ResetSeqNumFlag, as docs/fix.md advises after a restore.
func (f *Initiator) requireReset() {
	f.closeConnection()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.needsReset = true
}

func (f *Initiator) isIdle() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isLoggedOn && len(f.unanswered) == 0
}

func (f *Initiator) maintainSession() {
	go func() {
		<-f.readerContext.Done()
		f.closeConnection()
	}()
	repeatUntilDone(f.readerContext, 100*time.Millisecond, func() {
		f.mutex.Lock()
		connection, err := net.DialTimeout("tcp", f.activeFIX.Load().address, time.Second)
		if err != nil || f.readerContext.Err() != nil {
			f.mutex.Unlock()
			return
		}
		f.connection, f.needsReset = connection, f.needsReset || rand.IntN(4) == 0
		logon := "98=0|108=0|554=" + bridgeSecret + "|"
		if f.needsReset {
			f.nextOutgoing, f.nextIncoming, f.store, logon = 1, 1, map[int]*fixRequest{}, logon+"141=Y|"
		}
		f.sendMessage("A", logon)
		f.mutex.Unlock()
		f.readMessages(connection)
		f.closeConnection()
	})
}

func (f *Initiator) readMessages(connection net.Conn) {
	reader, text, requestedThrough := bufio.NewReader(connection), "", 0
	for {
		field, err := reader.ReadString(1)
		if err != nil {
			return
		}
		if text += strings.TrimSuffix(field, "\x01") + "|"; !strings.HasPrefix(field, "10=") {
			continue
		}
		f.mutex.Lock()
		if f.connection == connection {
			f.handleMessage(FIXMessage{false, f.getElapsed(), text}, &requestedThrough)
		}
		f.mutex.Unlock()
		text = ""
	}
}

// handleMessage requires f.mutex. It records a message only in sequence, as an engine would deliver it.
func (f *Initiator) handleMessage(message FIXMessage, requestedThrough *int) {
	sequence, _ := strconv.Atoi(message.getField(tagMsgSeqNum))
	messageType := message.getField(tagMsgType)
	switch messageType {
	case "A":
		f.isLoggedOn = true
		f.logonCount.Add(1)
		if f.needsReset {
			for _, request := range f.unanswered {
				f.sendRequest(request, true)
			}
		}
		f.needsReset = false
	case "2":
		first, _ := strconv.Atoi(message.getField(tagBeginSeqNo))
		for resent := first; resent < f.nextOutgoing; resent++ {
			if request := f.store[resent]; request != nil {
				f.writeMessage(request.messageType, resent, "43=Y|122="+request.sendingTime+"|"+request.fields)
			} else {
				f.writeMessage("4", resent, fmt.Sprintf("43=Y|122=%s|123=Y|36=%d|", formatFIXTime(), resent+1))
			}
		}
	}
	if sequence > f.nextIncoming && messageType != "5" {
		if f.nextIncoming > *requestedThrough {
			*requestedThrough = sequence - 1
			f.sendMessage("2", fmt.Sprintf("7=%d|16=0|", f.nextIncoming))
		}
		return
	}
	if sequence < f.nextIncoming {
		if message.getField(tagPossDupFlag) != "Y" {
			f.recordViolation("fix_session", "%s has too low a MsgSeqNum, expected %d", message.Text, f.nextIncoming)
			f.needsReset = true
			f.connection.Close()
		}
		return
	}
	f.updateHistory(func(h *History) { h.FIXMessages = append(h.FIXMessages, message) })
	if sequence == f.nextIncoming {
		f.nextIncoming++
	}
	switch messageType {
	case "1":
		f.sendMessage("0", "112="+message.getField(tagTestReqID)+"|")
	case "3":
		f.recordViolation("fix_session", "a valid message got %s", message.Text)
	case "4":
		f.nextIncoming, _ = strconv.Atoi(message.getField(tagNewSeqNo))
	case "5":
		f.isLoggedOn = false
		f.sendMessage("5", "")
	}
	if id := message.getRequestID(); message.isAnswer() {
		f.unanswered = slices.DeleteFunc(f.unanswered, func(request *fixRequest) bool { return request.id == id })
	}
}

// sendRequests sends orders, replaces, cancels, mass cancels and quotes without waiting for answers, and sometimes a request again with PossResend.
func (f *Initiator) sendRequests() {
	type openOrder struct {
		client.Order
		clOrdID string
	}
	random := rand.New(rand.NewPCG(f.seed+7, 0))
	generator := &Generator{trader: fixTrader, random: random}
	var orders []openOrder
	var requests []*fixRequest
	formatOrder := func(order *openOrder, timeInForce int) string {
		price, quantity := generator.drawTerms(&order.Order, time.Now())
		if random.IntN(3) == 0 {
			price += 8 - 16*int64(order.Side)
		}
		instrument := uint32(order.Instrument)
		return fmt.Sprintf("1=%d|55=A%d-USD|54=%d|40=2|38=%s|44=%s|59=%d|60=%s|", order.Account, instrument, 1+order.Side,
			formatQuantity(instrument, quantity), formatPrice(instrument, price), timeInForce, formatFIXTime())
	}
	repeatUntilDone(f.writerContext, 25*time.Millisecond, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if !f.isLoggedOn {
			return
		}
		request := &fixRequest{id: fmt.Sprintf("req%06d", len(requests))}
		switch draw := random.IntN(100); {
		case draw < 4 && len(requests) > 0:
			f.sendRequest(requests[len(requests)-1-random.IntN(1+random.IntN(len(requests)))], true)
			return
		case draw < 14:
			instrument := random.Uint32N(quotedInstrumentCount)
			bid, bidSize := generator.drawTerms(&client.Order{Instrument: client.InstrumentID(instrument)}, time.Now())
			request.messageType, request.fields = "i", fmt.Sprintf("117=%s|301=2|1=%d|296=1|302=1|304=1|295=1|299=1|55=A%d-USD|132=%s|133=%s|134=%s|135=%[6]s|",
				request.id, quoteAccount, instrument, formatPrice(instrument, bid), formatPrice(instrument, bid+12), formatQuantity(instrument, bidSize))
		case draw < 16:
			request.messageType, request.fields = "q", fmt.Sprintf("11=%s|530=7|54=%d|60=%s|", request.id, 1+random.IntN(2), formatFIXTime())
		case len(orders) > 20, draw < 35 && len(orders) > 0:
			index := len(orders) - 1 - random.IntN(1+random.IntN(len(orders)))
			request.messageType, request.fields = "F", fmt.Sprintf("11=%s|41=%s|60=%s|", request.id, orders[index].clOrdID, formatFIXTime())
			orders = slices.Delete(orders, index, index+1)
		case draw < 55 && len(orders) > 0:
			order := &orders[random.IntN(len(orders))]
			request.messageType, request.fields = "G", fmt.Sprintf("11=%s|41=%s|%s", request.id, order.clOrdID, formatOrder(order, 1))
			order.clOrdID = request.id
		default:
			side, timeInForce := random.IntN(2), []int{1, 1, 3}[random.IntN(3)]
			order := openOrder{client.Order{
				Account: client.AccountID(fixTrader*accountsPerTrader + side), Instrument: client.InstrumentID(random.IntN(instrumentCount)), Side: client.Side(side),
			}, request.id}
			request.messageType, request.fields = "D", fmt.Sprintf("11=%s|%s", request.id, formatOrder(&order, timeInForce))
			if timeInForce == 1 {
				orders = append(orders, order)
			}
		}
		requests, f.unanswered = append(requests, request), append(f.unanswered, request)
		f.sendRequest(request, false)
	})
}
