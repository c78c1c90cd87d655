package promisecheck

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/localnet/cluster"
)

const (
	fixAsset        = "FIX"
	fixSymbol       = fixAsset + privateQuoteSuffix
	fixPassword     = "promise-check-password"
	fixSendInterval = 10 * time.Millisecond
	// fixProcessDuration is how long each process of the bridge trades before it is killed.
	fixProcessDuration = 2 * time.Second
	// fixRecentCount is the number of latest messages that a request may target, and that each logon repeats.
	fixRecentCount = 20
	// A choice below fixChoiceCount selects the type of a request, and fixOrderChoice a NewOrderSingle.
	fixChoiceCount, fixOrderChoice = 10, 0
)

// fixClient is an initiator that trades through `kiwara fix`, kills it, and restores old copies of its directory.
type fixClient struct {
	*fixRecord
	executable, networkPath, directory, address string
	trader                                      client.Trader
	random                                      *rand.Rand
	// mutex guards the connection's writes, nextSequence and the record while the connection's reader runs.
	mutex        sync.Mutex
	connection   net.Conn
	nextSequence int
	// barrierIndex is that of the last order that pollStatus sent, or 0.
	barrierIndex int
}

func (r *runner) newFIXClient() (c *fixClient, release func(), err error) {
	r.record.fix = &fixRecord{firstExpiryMS: time.Now().AddDate(1, 0, 0).UnixMilli()}
	c = &fixClient{
		fixRecord: r.record.fix, executable: r.options.Executable, networkPath: r.local.NetworkPath(), directory: filepath.Join(r.local.Directory(), "fix"),
		trader: client.Trader{ID: client.TraderID(r.options.TraderCount), Key: deriveKey("trader", r.options.TraderCount)},
		random: rand.New(rand.NewPCG(r.options.Seed, sessionCount)),
	}
	if err := errors.Join(os.Mkdir(c.directory, 0o700), client.WriteKey(filepath.Join(c.directory, "trader.key"), c.trader.Key)); err != nil {
		return nil, nil, err
	}
	c.address, release, err = cluster.ReserveAddress()
	return c, release, err
}

// tradeThroughKills runs until ctx ends. Every third process starts from the directory as its predecessor found it.
func (c *fixClient) tradeThroughKills(ctx context.Context) (err error) {
	state, copied := filepath.Join(c.directory, "state"), filepath.Join(c.directory, "copy")
	for processCount := 0; err == nil && ctx.Err() == nil; processCount++ {
		switch processCount % 3 {
		case 1:
			err = os.CopyFS(copied, os.DirFS(state))
		case 2:
			err = errors.Join(os.RemoveAll(state), os.Rename(copied, state))
			c.restoreCount++
		}
		err = errors.Join(err, c.runProcess(ctx, func() {
			for start := time.Now(); time.Since(start) < fixProcessDuration && waitForDuration(ctx, fixSendInterval); {
				c.sendRequest()
			}
		}))
	}
	return err
}

// finishSession waits until no order is pending, and then records the bridge's orders and the exchange's history.
func (c *fixClient) finishSession(ctx context.Context) (err error) {
	var statusErr error
	if err := c.runProcess(ctx, func() { statusErr = retryCall(ctx, c.pollStatus) }); err != nil || statusErr != nil || ctx.Err() != nil {
		return errors.Join(err, statusErr, ctx.Err())
	}
	c.history, err = readFinalHistory(ctx, c.networkPath, c.trader)
	return err
}

// pollStatus succeeds once the last mass status request has a complete answer without a pending order, and repeats it otherwise.
// The status must describe the last batch that changes an order, and no report shows that a repeated cancel is in flight.
// Requests take effect in order, so it first waits until a further order has opened.
func (c *fixClient) pollStatus() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	barrier := c.indexAnswers()[c.barrierIndex]
	if c.barrierIndex == 0 || barrier != nil && barrier.isRejected {
		c.barrierIndex, barrier = len(c.requests), nil
		c.writeRequest(fixOrderChoice)
	}
	if barrier == nil || !barrier.isOpened {
		return errors.New("the last order has not opened")
	}
	if c.statusID != "" && !c.hasFinalStatus() {
		return errors.New("the bridge has not answered the mass status request")
	}
	if c.statusID != "" && !c.hasPendingOrder() {
		return nil
	}
	c.statusID = fmt.Sprint("status-", c.nextSequence)
	c.writeMessage("35=AF", "584="+c.statusID+" 585=7")
	return errors.New("the bridge has a pending order")
}

// runProcess starts the bridge, logs on, repeats the unanswered and the latest requests, calls trade, and kills the bridge.
func (c *fixClient) runProcess(ctx context.Context, trade func()) error {
	bridge := exec.Command(c.executable, "fix", "--network", c.networkPath, "--trader", fmt.Sprint(c.trader.ID), "--key", filepath.Join(c.directory, "trader.key"),
		"--directory", filepath.Join(c.directory, "state"), "--listen", c.address, "--password", fixPassword)
	var reader sync.WaitGroup
	var connection net.Conn
	err := runUntilKilled(ctx, bridge, filepath.Join(c.directory, "bridge.log"), func(ctx context.Context) {
		connection = waitForConnection(ctx, c.address)
		if connection != nil {
			c.connection = connection
			c.logOn()
			reader.Go(c.readReports)
			trade()
		}
	})
	reader.Wait()
	if connection != nil {
		_ = connection.Close() // The bridge has ended.
	}
	return err
}

// logOn repeats no request that was rejected, because an old copy may execute one that reached no batch.
func (c *fixClient) logOn() {
	c.nextSequence = 1
	c.writeMessage("35=A", "98=0 108=0 141=Y 554="+fixPassword)
	answers := c.indexAnswers()
	for index, request := range c.requests {
		if answers[index] == nil || index >= len(c.requests)-fixRecentCount && !answers[index].isRejected {
			c.writeMessage("35="+request.messageType+" 43=Y 122="+fixsession.FormatTime(request.sentTime), request.body)
		}
	}
}

// writeMessage ignores a failure, after which the request counts as unanswered.
func (c *fixClient) writeMessage(header, body string) {
	text := fmt.Sprintf("%s 49=BROKER 56=KIWARA 34=%d 52=%s %s", header, c.nextSequence, fixsession.FormatTime(time.Now()), body)
	var message fixsession.Message
	for field := range strings.FieldsSeq(text) {
		message = append(message, parseField(field))
	}
	c.nextSequence++
	_, _ = c.connection.Write(message.Encode())
}

func parseField(text string) fixsession.Field {
	name, value, _ := strings.Cut(text, "=")
	number, _ := strconv.Atoi(name)
	return fixsession.Field{Tag: quickfix.Tag(number), Value: value}
}

func (c *fixClient) readReports() {
	var message fixsession.Message
	for reader := bufio.NewReader(c.connection); ; {
		text, err := reader.ReadString('\x01')
		if err != nil {
			return
		}
		message = append(message, parseField(strings.TrimSuffix(text, "\x01")))
		if message[len(message)-1].Tag != tag.CheckSum {
			continue
		}
		c.mutex.Lock()
		c.reports = append(c.reports, message)
		if id := message.GetValue(tag.TestReqID); id != "" {
			c.writeMessage("35=0", "112="+id)
		}
		c.mutex.Unlock()
		message = nil
	}
}

func (c *fixClient) sendRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeRequest(c.random.IntN(fixChoiceCount))
}

// writeRequest gives each order its own expiry, by which the checks find it in the exchange's records.
func (c *fixClient) writeRequest(choice int) {
	index := len(c.requests)
	request := fixRequest{messageType: "D", side: 1 + c.random.IntN(2), sentTime: time.Now()}
	target := max(0, index-1-c.random.IntN(fixRecentCount))
	expiry := fixsession.FormatTime(time.UnixMilli(c.firstExpiryMS + int64(index)))
	price, lots := minPrice+c.random.IntN(priceCount), 1+c.random.IntN(20)
	formatOrder := func() string {
		return fmt.Sprintf("11=%d 1=%d 55=%s 54=%d 40=2 44=%d 38=%d 59=6 126=%s", index, int(c.trader.ID)+request.side, fixSymbol, request.side, price, lots, expiry)
	}
	switch {
	case choice < 4 || index == 0:
		request.body = formatOrder()
	case choice < 6:
		request.messageType, request.side = "G", c.requests[target].side
		request.body = fmt.Sprintf("41=%d %s", target, formatOrder())
	case choice < 8:
		request.messageType, request.body = "F", fmt.Sprintf("11=%d 41=%d", index, target)
	default:
		request.messageType = "i"
		request.body = fmt.Sprintf("117=%d 1=%d 296=1 302=S 304=1 295=1 299=E 55=%s 132=%d 134=%d 62=%s", index, c.trader.ID+1, fixSymbol, price, lots, expiry)
	}
	c.requests = append(c.requests, request)
	c.writeMessage("35="+request.messageType, request.body)
}
