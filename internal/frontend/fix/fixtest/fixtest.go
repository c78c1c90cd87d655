// Package fixtest runs `kiwara fix` as a process and talks to it with a QuickFIX initiator.
package fixtest

import (
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Password is that of a bridge of StartBridge.
const Password = "test-password"

var headerTags = []quickfix.Tag{tag.MsgType, tag.PossDupFlag, tag.PossResend, tag.OrigSendingTime, tag.DeliverToCompID}

// Bridge is a restartable bridge process for one trader of protocoltest.NewGenesis.
type Bridge struct {
	// Command is the running process.
	Command *exec.Cmd
	// Address is where it listens.
	Address netip.AddrPort

	t         testing.TB
	arguments []string
	compID    string
}

// NewBridge chooses the address and the CompID of a bridge, and starts no process.
func NewBridge(t testing.TB, trader int) *Bridge {
	return &Bridge{t: t, compID: fmt.Sprint("BROKER", trader), Address: netip.MustParseAddrPort(clustertest.FindFreeAddress(t))}
}

// StartBridge starts a bridge with additional flags. It is killed when t ends.
func StartBridge(t testing.TB, executable, networkPath string, trader int, flags ...string) *Bridge {
	keyPath := filepath.Join(t.TempDir(), "trader.key")
	require.NoError(t, client.WriteKey(keyPath, protocoltest.DeriveKey("trader", trader)))
	b := NewBridge(t, trader)
	b.arguments = []string{
		executable, "fix", "--network", networkPath, "--trader", fmt.Sprint(trader), "--key", keyPath, "--directory", t.TempDir(),
		"--listen", b.Address.String(), "--target-comp-id", b.compID, "--password", Password,
	}
	b.arguments = append(b.arguments, flags...)
	b.Start()
	t.Cleanup(b.Kill)
	return b
}

// Start starts the process, on the state of any earlier one.
func (b *Bridge) Start() {
	b.Command = exec.Command(b.arguments[0], b.arguments[1:]...)
	b.Command.Stderr = b.t.Output()
	require.NoError(b.t, b.Command.Start())
}

// FormatCommand returns the process's command line without the executable.
func (b *Bridge) FormatCommand() string { return strings.Join(b.arguments[1:], " ") }

// RunCommand runs another command as the bridge's trader, and returns its output.
func (b *Bridge) RunCommand(format string, arguments ...any) string {
	credentials := b.arguments[2:slices.Index(b.arguments, "--directory")]
	return clustertest.NewShell(b.t, b.arguments[0]).RequireSuccess("%s %s", fmt.Sprintf(format, arguments...), strings.Join(credentials, " "))
}

// Kill ends the process without a chance to clean up. The process may have ended already.
func (b *Bridge) Kill() {
	_ = b.Command.Process.Kill()
	_ = b.Command.Wait()
}

// Initiator is a FIX session that reconnects by itself.
type Initiator struct {
	// Messages receives the application messages and rejects.
	Messages chan *quickfix.Message
	// Stop logs out. It is also called when the test ends.
	Stop func()

	sessionID quickfix.SessionID
}

// Connect calls StartInitiator once the bridge listens, because a new directory refuses the resend of a request from before its start.
// The bridge opens its session at the exchange in between, which takes longer than the resolution of SendingTime.
func (b *Bridge) Connect(settings ...string) *Initiator {
	b.ConnectRaw().Close()
	return b.StartInitiator(settings...)
}

// StartInitiator starts an initiator at sequence number 1. settings are additional NAME=value lines.
func (b *Bridge) StartInitiator(settings ...string) *Initiator {
	// QuickFIX registers sessions globally, so the qualifier separates those of parallel tests.
	parsed, err := quickfix.ParseSettings(strings.NewReader(fmt.Sprintf(
		"[SESSION]\nBeginString=FIX.4.4\nSenderCompID=%s\nTargetCompID=KIWARA\nSocketConnectHost=127.0.0.1\nSocketConnectPort=%d\n"+
			"SessionQualifier=%[2]d\nHeartBtInt=30\nReconnectInterval=1\n%[3]s", b.compID, b.Address.Port(), strings.Join(settings, "\n"))))
	require.NoError(b.t, err)
	i := &Initiator{Messages: make(chan *quickfix.Message, 1<<16)}
	engine, err := quickfix.NewInitiator(callbacks{i}, quickfix.NewMemoryStoreFactory(), parsed, quickfix.NewNullLogFactory())
	require.NoError(b.t, err)
	require.NoError(b.t, engine.Start())
	i.Stop = sync.OnceFunc(engine.Stop)
	b.t.Cleanup(i.Stop)
	return i
}

// Send queues the message that ParseMessage builds from text.
func (i *Initiator) Send(text string) error {
	return quickfix.SendToTarget(ParseMessage(text), i.sessionID)
}

// ParseMessage builds a message from fields such as "35=D 11=order-1". The last value of a tag wins.
func ParseMessage(text string) *quickfix.Message {
	message := quickfix.NewMessage()
	for field := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(field, "=")
		if number, _ := strconv.Atoi(name); slices.Contains(headerTags, quickfix.Tag(number)) {
			message.Header.SetString(quickfix.Tag(number), value)
		} else {
			message.Body.SetString(quickfix.Tag(number), value)
		}
	}
	return message
}

// ListFields returns the fields of message in the form "35=8".
func ListFields(message *quickfix.Message) []string { return strings.Split(message.String(), "\x01") }

// callbacks implements quickfix.Application.
type callbacks struct{ *Initiator }

func (c callbacks) OnCreate(id quickfix.SessionID)                  { c.sessionID = id }
func (callbacks) OnLogon(quickfix.SessionID)                        {}
func (callbacks) OnLogout(quickfix.SessionID)                       {}
func (callbacks) ToApp(*quickfix.Message, quickfix.SessionID) error { return nil }

func (c callbacks) ToAdmin(message *quickfix.Message, _ quickfix.SessionID) {
	if message.IsMsgTypeOf(string(enum.MsgType_LOGON)) {
		message.Body.SetString(tag.Password, Password)
	}
}

func (c callbacks) FromAdmin(message *quickfix.Message, _ quickfix.SessionID) quickfix.MessageRejectError {
	if message.IsMsgTypeOf(string(enum.MsgType_REJECT)) {
		c.Messages <- message
	}
	return nil
}

func (c callbacks) FromApp(message *quickfix.Message, _ quickfix.SessionID) quickfix.MessageRejectError {
	c.Messages <- message
	return nil
}
