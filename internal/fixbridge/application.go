package fixbridge

import (
	"context"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/quickfix/config"
	"github.com/quickfixgo/tag"
)

func (o *Options) buildSettings() (*quickfix.Settings, error) {
	host, port, err := net.SplitHostPort(o.ListenAddress)
	if err != nil || port == "0" {
		return nil, fmt.Errorf("the listen address is %q, expected host:port with a fixed port", o.ListenAddress)
	}
	if isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback(); !isLoopback && (o.Password == "" || o.TLSKeyPath == "") {
		return nil, fmt.Errorf("the listen address %s is not on loopback, which requires a password and TLS", o.ListenAddress)
	}
	settings := quickfix.NewSettings()
	for name, value := range map[string]string{
		config.BeginString: quickfix.BeginStringFIX44, config.SenderCompID: o.SenderCompID, config.TargetCompID: o.TargetCompID,
		config.SocketAcceptHost: host, config.SocketAcceptPort: port,
	} {
		settings.GlobalSettings().Set(name, value)
	}
	if o.TLSKeyPath != "" {
		// With SocketUseSSL, quickfix does not ask the initiator for a certificate.
		settings.GlobalSettings().Set(config.SocketUseSSL, "Y")
		settings.GlobalSettings().Set(config.SocketCertificateFile, o.TLSCertificatePath)
		settings.GlobalSettings().Set(config.SocketPrivateKeyFile, o.TLSKeyPath)
	}
	_, err = settings.AddSession(quickfix.NewSessionSettings())
	return settings, err
}

// application implements quickfix.Application.
type application struct{ *bridge }

func (application) OnCreate(quickfix.SessionID)                       {}
func (application) ToAdmin(*quickfix.Message, quickfix.SessionID)     {}
func (application) ToApp(*quickfix.Message, quickfix.SessionID) error { return nil }

func (a application) OnLogon(quickfix.SessionID) {
	a.isLoggedOn.Store(true)
	a.signalOutbox()
}

func (a application) OnLogout(quickfix.SessionID) { a.isLoggedOn.Store(false) }

func (a application) FromAdmin(message *quickfix.Message, _ quickfix.SessionID) quickfix.MessageRejectError {
	password, _ := message.Body.GetBytes(tag.Password)
	if a.Password != "" && message.IsMsgTypeOf(string(enum.MsgType_LOGON)) && subtle.ConstantTimeCompare(password, []byte(a.Password)) != 1 {
		return quickfix.RejectLogon{Text: "Password (554) is missing or wrong"}
	}
	return nil
}

func (a application) FromApp(message *quickfix.Message, _ quickfix.SessionID) (rejection quickfix.MessageRejectError) {
	a.refreshCatalogIfUnknown(message)
	t := translator{catalog: a.catalog.Load(), defaultAccount: a.defaultAccount, message: message, nextID: a.client.NewOrderID()}
	err := a.journal.update(func(s *state) *entry {
		t.state, t.nextID = s, max(t.nextID, s.LastID+1)
		t.entry = entry{TimeMS: time.Now().UnixMilli(), NextTargetSequence: s.NextTargetSequence + 1}
		if rejection = t.translate(); rejection != nil {
			return nil
		}
		return &t.entry
	})
	if err != nil || rejection != nil {
		// A failed journal consumes no sequence number, so the initiator resends the message after the restart.
		return rejection
	}
	a.store.isTargetAdvanced = true
	for i, r := range t.entry.Requests {
		if err := a.client.Enqueue(a.Trader.ID, int64(r.ID), t.operations[i]); err != nil {
			a.failRequests(err, r.ID)
		}
	}
	a.signalOutbox()
	return nil
}

// refreshCatalogIfUnknown finds instruments that were listed since the bridge started.
func (a application) refreshCatalogIfUnknown(message *quickfix.Message) {
	symbol, _ := message.Body.GetString(tag.Symbol)
	if _, err := a.catalog.Load().FindInstrument(symbol); err == nil || symbol == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	if err := a.refreshCatalog(ctx); err != nil {
		a.Logger.Warn("cannot refresh the catalog", "error", err)
	}
}

// eventLog implements quickfix.Log and its factory. It omits the messages, which hold orders that are not yet sealed.
type eventLog struct{ logger *slog.Logger }

func (l eventLog) Create() (quickfix.Log, error)                             { return l, nil }
func (l eventLog) CreateSessionLog(quickfix.SessionID) (quickfix.Log, error) { return l, nil }
func (eventLog) OnIncoming([]byte)                                           {}
func (eventLog) OnOutgoing([]byte)                                           {}
func (l eventLog) OnEvent(text string)                                       { l.logger.Info(text) }
func (l eventLog) OnEventf(format string, arguments ...any) {
	l.OnEvent(fmt.Sprintf(format, arguments...))
}
