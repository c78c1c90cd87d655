package cli

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
)

// maxCatalogAge bounds the age of the catalog with which a Connection converts an operation's decimals.
const maxCatalogAge = time.Second

// Connection runs commands in a process that keeps one client. It is safe for concurrent use.
type Connection struct {
	Client *client.Client
	Trader client.TraderID

	cached atomic.Pointer[cachedCatalog]
	// firstAccount is nil until a command has needed it. It never changes.
	firstAccount atomic.Pointer[client.AccountID]
}

type cachedCatalog struct {
	catalog *client.Catalog
	readAt  time.Time
}

// Output receives what a command would print.
type Output interface {
	io.Writer
	// ReportBatch names the batch of a read, before its first row.
	ReportBatch(batch uint64)
}

// RunCommand runs the command of grammar, one of this package's types, that arguments select. It prints JSON.
func (c *Connection) RunCommand(ctx context.Context, output Output, grammar any, arguments []string) error {
	parser, err := kong.New(grammar, append(NewDecimalOptions(), kong.NoDefaultHelp(), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.PostBuild(func(parser *kong.Kong) error { return kong.Visit(parser.Model, makeCredentialsOptional) }))...)
	if err != nil {
		return err
	}
	parsed, err := parser.Parse(arguments)
	if err != nil {
		return err
	}
	if selected := parsed.Selected(); selected != nil {
		grammar = selected.Target.Addr().Interface()
	}
	grammar.(interface{ attachConnection(*Connection, Output) }).attachConnection(c, output)
	return parsed.Run()
}

func makeCredentialsOptional(node kong.Visitable, next kong.Next) error {
	if flag, isFlag := node.(*kong.Flag); isFlag && slices.Contains([]string{"network", "trader", "key"}, flag.Name) {
		flag.Required = false
	}
	return next(nil)
}

func (f *publicFlags) attachConnection(connection *Connection, output Output) {
	f.connection, f.output, f.JSON = connection, output, true
}

func (f *submitFlags) attachConnection(connection *Connection, output Output) {
	f.publicFlags.attachConnection(connection, output)
	f.catalogAge = maxCatalogAge
}

// getCatalog returns a catalog that was requested less than maxAge ago, or a new one.
func (c *Connection) getCatalog(ctx context.Context, maxAge time.Duration) (*client.Catalog, error) {
	now := time.Now()
	if cached := c.cached.Load(); cached != nil && time.Since(cached.readAt) < maxAge {
		return cached.catalog, nil
	}
	catalog, err := c.Client.GetCatalog(ctx)
	if err == nil {
		c.cached.Store(&cachedCatalog{catalog, now})
	}
	return catalog, err
}
