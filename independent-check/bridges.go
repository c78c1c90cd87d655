package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kiwara.example/kiwara/client"
)

const (
	// The primary client of these traders verifies settlements, and so receives the result header of each batch with their records.
	firstBridgeTrader     = 457
	restTrader, fixTrader = firstBridgeTrader, firstBridgeTrader + 1
	bridgeSecret          = "promisecheck-secret"
	// firstBridgePortOffset is the start of the bridges' part of portsPerNetwork.
	firstBridgePortOffset = 90
)

// Bridge is one process of `kiwara rest`, `kiwara fix` or `kiwara index`.
type Bridge struct {
	name, address string
	arguments     []string
	options       *Options
	process       *os.Process
	exited        chan struct{}
	// reportedBatch is the highest batch in a reply or an event of this REST bridge.
	reportedBatch atomicMaximum
}

// Bridges runs two REST bridges of restTrader and the FIX bridge of fixTrader, with their clients and faults.
type Bridges struct {
	*Load
	options *Options
	rest    [2]*Bridge
	// fixBridges alternate in the test of fencing. Each has its own directory.
	fixBridges [2]*Bridge
	activeFIX  atomic.Pointer[Bridge]
	initiator  *Initiator
	index      *Bridge
	// fingerprints holds the last quantity of each instrument. No two REST orders have the same instrument and quantity.
	fingerprints [instrumentCount]atomic.Int64
	faults       sync.WaitGroup
}

func (b *Bridge) getDirectory() string { return filepath.Join(b.options.outputDirectory, b.name) }

func (b *Bridge) startProcess() {
	log, err := os.OpenFile(b.getDirectory()+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	abortOnError(err)
	defer log.Close()
	command := exec.Command(b.options.binaryPath, b.arguments...)
	command.Dir, command.Stdout, command.Stderr = b.options.outputDirectory, log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	abortOnError(command.Start())
	exited := make(chan struct{})
	b.process, b.exited = command.Process, exited
	go func() {
		err := command.Wait()
		fmt.Printf("%s %s exited: %v\n", time.Now().UTC().Format("15:04:05.000"), b.name, err)
		close(exited)
	}()
}

func (b *Bridge) hasExited() bool {
	select {
	case <-b.exited:
		return true
	default:
		return false
	}
}

func (b *Bridge) stopProcess(signal syscall.Signal) {
	if b.process != nil {
		_ = b.process.Signal(signal) // It may have exited.
		<-b.exited
	}
}

func (b *Bridge) readLogTail() []byte {
	log, _ := os.ReadFile(b.getDirectory() + ".log")
	return log[max(0, len(log)-400):]
}

func writeTraderKey(options *Options, trader uint32) string {
	seed, name := deriveKeySeed(options.seed, trader), fmt.Sprintf("trader-%d.key", trader)
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	abortOnError(err)
	abortOnError(os.WriteFile(filepath.Join(options.outputDirectory, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600))
	return name
}

func startBridges(load *Load, options *Options) *Bridges {
	b := &Bridges{Load: load, options: options}
	newBridge := func(command string, index, portOffset int, trader uint32) *Bridge {
		address := fmt.Sprintf("127.0.0.1:%d", options.firstPort+firstBridgePortOffset+portOffset)
		return &Bridge{name: fmt.Sprint(command, index), address: address, options: options, arguments: []string{
			command, "--network", "network.json", "--trader", fmt.Sprint(trader), "--key", writeTraderKey(options, trader), "--listen", address,
		}}
	}
	for index := range b.rest {
		b.rest[index], b.fixBridges[index] = newBridge("rest", index, index, restTrader), newBridge("fix", index, len(b.rest)+index, fixTrader)
		b.rest[index].arguments = append(b.rest[index].arguments, "--token", bridgeSecret)
		b.fixBridges[index].arguments = append(b.fixBridges[index].arguments, "--password", bridgeSecret, "--directory", b.fixBridges[index].name)
		b.rest[index].startProcess()
	}
	b.activeFIX.Store(b.fixBridges[0])
	b.fixBridges[0].startProcess()
	b.updateHistory(func(h *History) { h.Bridges = options.bridges })
	b.startRESTClients()
	b.writers.Go(func() { b.runTypeScriptClient(options) })
	b.initiator = newInitiator(b)
	b.readers.Go(b.initiator.maintainSession)
	b.writers.Go(b.initiator.sendRequests)
	b.faults.Go(b.superviseRESTBridges)
	b.faults.Go(b.superviseFIXBridge)
	b.index = newIndex(options)
	b.index.startProcess()
	b.faults.Go(b.superviseIndex)
	return b
}

// restartIfExited restarts a bridge that has exited by itself. Only a start may fail, because no gateway may be available.
func (b *Bridges) restartIfExited(bridge *Bridge, hasListened bool) {
	if !bridge.hasExited() {
		return
	}
	if hasListened {
		b.recordViolation("bridge_exit", "%s exited; its log ends with %s", bridge.name, bridge.readLogTail())
	}
	b.recordStep("restart %s, which has exited", bridge.name)
	bridge.startProcess()
}

func (b *Bridges) superviseRESTBridges() {
	random := rand.New(rand.NewPCG(b.seed+4, 0))
	var hasListened [2]bool
	repeatUntilDone(b.writerContext, 300*time.Millisecond, func() {
		for index, bridge := range b.rest {
			b.restartIfExited(bridge, hasListened[index])
			hasListened[index] = isListening(bridge.address)
		}
		if b.options.bridges != bridgesFaulty || random.IntN(8) != 0 {
			return
		}
		index := random.IntN(len(b.rest))
		switch bridge := b.rest[index]; random.IntN(4) {
		case 0:
			b.recordStep("pause %s", bridge.name)
			_ = bridge.process.Signal(syscall.SIGSTOP)
			sleepSeconds(0.2 + 3*random.Float64())
			_ = bridge.process.Signal(syscall.SIGCONT)
		default:
			signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[random.IntN(3)]
			b.recordStep("restart %s after %q", bridge.name, signal)
			bridge.stopProcess(signal)
			bridge.startProcess()
			hasListened[index] = false
		}
	})
}

// copyDirectory replaces destination by a copy of source.
func copyDirectory(source, destination string) {
	abortOnError(os.RemoveAll(destination))
	runCommand("/", "cp", "-a", source, destination)
}

// superviseFIXBridge follows "Starts and restores" in docs/fix.md.
func (b *Bridges) superviseFIXBridge() {
	random, backupPath := rand.New(rand.NewPCG(b.seed+5, 0)), filepath.Join(b.options.outputDirectory, "fix-backup")
	hasBackup, startLogonCount := false, b.initiator.logonCount.Load()
	repeatUntilDone(b.writerContext, 300*time.Millisecond, func() {
		bridge := b.activeFIX.Load()
		hasListened := b.initiator.logonCount.Load() > startLogonCount
		if bridge.hasExited() {
			startLogonCount = b.initiator.logonCount.Load()
			b.restartIfExited(bridge, hasListened)
			return
		}
		if b.options.bridges != bridgesFaulty || !hasListened || random.IntN(7) != 0 {
			return
		}
		switch draw := random.IntN(10); {
		case draw < 2 || !hasBackup:
			b.recordStep("pause and back up %s", bridge.name)
			_ = bridge.process.Signal(syscall.SIGSTOP)
			sleepSeconds(0.1 + 2*random.Float64())
			copyDirectory(bridge.getDirectory(), backupPath)
			_ = bridge.process.Signal(syscall.SIGCONT)
			hasBackup = true
			return
		case draw < 3:
			b.recordStep("close the FIX connection")
			b.initiator.closeConnection()
			return
		case draw < 6:
			signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[random.IntN(3)]
			b.recordStep("restart %s after %q", bridge.name, signal)
			bridge.stopProcess(signal)
		case draw < 8:
			b.recordStep("kill %s and restore its backup", bridge.name)
			bridge.stopProcess(syscall.SIGKILL)
			copyDirectory(backupPath, bridge.getDirectory())
			b.initiator.requireReset()
		default:
			startLogonCount = b.fenceBridge(bridge, random)
			return
		}
		b.initiator.closeConnection()
		startLogonCount = b.initiator.logonCount.Load()
		bridge.startProcess()
	})
}

// fenceBridge starts a second process on a copy of the directory while previous is paused, and expects previous to exit.
func (b *Bridges) fenceBridge(previous *Bridge, random *rand.Rand) (startLogonCount int64) {
	next := b.fixBridges[0]
	if next == previous {
		next = b.fixBridges[1]
	}
	b.recordStep("pause %s, and start %s on a copy", previous.name, next.name)
	_ = previous.process.Signal(syscall.SIGSTOP)
	sleepSeconds(0.1 + 0.4*random.Float64())
	copyDirectory(previous.getDirectory(), next.getDirectory())
	b.activeFIX.Store(next)
	b.initiator.requireReset()
	startLogonCount = b.initiator.logonCount.Load()
	next.startProcess()
	sleepSeconds(2 * random.Float64())
	_ = previous.process.Signal(syscall.SIGCONT)
	// The timeout counts settled batches, because nothing is fenced while the network has stopped.
	// A recovery's skipped batches do not count.
	const timeoutBatches = 150
	firstBatch := b.settledBatch.Load()
	for !previous.hasExited() && b.readerContext.Err() == nil {
		b.restartIfExited(next, false)
		if batch := b.settledBatch.Load(); batch > max(firstBatch, b.resumeBatch.Load())+timeoutBatches*batchScale {
			b.recordViolation("fix_fencing", "%s still runs at batch %d, after %s has started", previous.name, batch, next.name)
			previous.stopProcess(syscall.SIGKILL)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return startLogonCount
}

// drainBridges waits for the answer to each FIX request, and for the expiry of the envelopes of killed bridges.
func (i *Injector) drainBridges() {
	bridges := i.load.bridges
	bridges.faults.Wait()
	for _, bridge := range []*Bridge{bridges.rest[0], bridges.rest[1], bridges.activeFIX.Load()} {
		bridges.restartIfExited(bridge, false)
	}
	for deadline := time.Now().Add(recoveryTimeout); !bridges.initiator.isIdle() && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	i.waitForBatch(i.load.settledBatch.Load() + maxUnsettledBatches + maxExpiryBatches/2)
}

func (b *Bridges) stopProcesses() {
	b.faults.Wait()
	for _, bridge := range append(b.rest[:], b.fixBridges[0], b.fixBridges[1], b.index) {
		bridge.stopProcess(syscall.SIGKILL)
	}
}

func (c *checker) isBridgeTrader(trader uint32) bool {
	return c.history.Bridges != "" && (trader == restTrader || trader == fixTrader || trader == typeScriptTrader)
}

// replayBridgeSection takes a bridge's operations from its records, because their bodies stay in another process.
// The model checks that each opening, cancel and transfer was valid, and computes every fill, expiry and posting.
func (c *checker) replayBridgeSection(batch uint64, section *DecodedSection) {
	trader, model := section.Trader, c.model
	var replaced *orderModel
	for _, record := range section.Records {
		c.bridgeRecords[trader] = append(c.bridgeRecords[trader], batchRecord{batch, record})
		if record.Kind == client.RecordWithholdingCharge {
			// The fee precedes the trader's operations.
			if model.addRecord(trader, record); record.Paid > 0 {
				model.addMovement(Record{Code: movementPenalty, Asset: quoteAsset}, uint64(trader)*accountsPerTrader, feeAccount, record.Paid)
			}
		}
	}
	for _, record := range section.Records {
		code, order := client.ResultOK, model.traders[trader].orders[record.OrderID]
		switch {
		case record.Kind == client.RecordOrderClosed && record.Code == closeReplaced:
			replaced = order
		case record.Kind == client.RecordOrderClosed && record.Code == closeCancelled && order != nil:
			model.closeOrder(order, closeCancelled)
		case record.Kind == client.RecordOrderOpened:
			code = model.placeOrder(trader, &client.Order{
				ClientOrderID: record.OrderID, Account: client.AccountID(record.Account), Instrument: client.InstrumentID(record.Instrument), Side: record.Side,
				TimeInForce: client.TimeInForce(record.Code), Price: record.Price, Quantity: record.Quantity, ExpiryMS: 1 << 62,
			}, replaced)
			replaced = nil
		case record.Kind == client.RecordMovement && record.Code == movementTransfer && record.Delta < 0:
			transfer := client.NewTransfer(client.AccountID(record.Account), client.AccountID(record.Counterparty), client.AssetID(record.Asset), -record.Delta).WithID(record.OrderID)
			transfer.Reference = record.Reference
			code = model.applyOperation(trader, &transfer)
		case record.Kind == client.RecordOrderRejected && trader == typeScriptTrader:
			// This trader only places orders, each with a new ID.
			model.addRecord(trader, record)
			model.setOrderState(trader, OrderState{OrderID: record.OrderID, State: stateRejected, StateBatch: batch, Code: record.Code})
		case record.Kind == client.RecordOrderRejected, record.Kind == client.RecordExcusedMiss, record.Kind == client.RecordOrderIDUsed,
			record.Kind == client.RecordSessionOpened, record.Kind == client.RecordSessionRequest:
			model.addRecord(trader, record)
		}
		if code != client.ResultOK {
			c.addViolation("model_results", "batch %d has the record %+v of trader %d, expected the result %s", batch, record, trader, code)
		}
	}
}

// printBridgeHistory prints the bridges' messages and their traders' records, one per line.
func printBridgeHistory(options *Options) {
	history, err := readHistoryFile(filepath.Join(options.outputDirectory, historyFileName))
	abortOnError(err)
	for _, message := range history.FIXMessages {
		fmt.Printf("fix %.3f sent=%t %s\n", message.At.Seconds(), message.IsSent, message.Text)
	}
	for _, call := range history.RESTCalls {
		fmt.Printf("rest %+v\n", call)
	}
	for _, event := range history.Streams {
		for _, section := range event.Sections {
			if section.Trader == restTrader || section.Trader == fixTrader {
				for _, record := range appendRecords(nil, event.Batch, &section) {
					fmt.Printf("record %.3f trader=%d %+v\n", event.ReceivedAt.Seconds(), section.Trader, record)
				}
			}
		}
	}
}

// printRecords prints every record and every applied operation, one per line.
func printRecords(options *Options) {
	history, err := readHistoryFile(filepath.Join(options.outputDirectory, historyFileName))
	abortOnError(err)
	for _, envelope := range history.Envelopes {
		for index, code := range envelope.Results {
			fmt.Printf("batch=%d trader=%d operation %s %+v\n", envelope.Batch, envelope.Trader, code, envelope.decodeOperations(nil)[index])
		}
	}
	for _, event := range history.Streams {
		for _, section := range event.Sections {
			for _, record := range section.decodeRecords().Records {
				fmt.Printf("batch=%d trader=%d record at %d %+v\n", event.Batch, section.Trader, event.TimeMS, record)
			}
		}
	}
}
