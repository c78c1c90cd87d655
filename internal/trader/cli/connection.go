package cli

import (
	"context"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
)

// Connection runs commands in a process that keeps one client. It is safe for concurrent use.
type Connection struct {
	Client *client.Client
	Trader client.TraderID

	catalog atomic.Pointer[client.Catalog]
	// firstAccount is nil until a command has needed it. It never changes.
	firstAccount atomic.Pointer[client.AccountID]
}

// Output receives what a command would print.
type Output interface {
	io.Writer
	// ReportBatch names the batch of a read, before its first row.
	ReportBatch(batch uint64)
	// ReportNextBatch names the batch at which a list that ended early continues, before its first row.
	ReportNextBatch(batch uint64)
}

// RunCommand runs the command of grammar, one of this package's types, that arguments select. It prints JSON.
func (c *Connection) RunCommand(ctx context.Context, output Output, grammar any, arguments []string) error {
	parser, err := kong.New(selectSubcommand(grammar, arguments[0]), append(NewDecimalOptions(), kong.NoDefaultHelp(), kong.BindTo(ctx, (*context.Context)(nil)),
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

// selectSubcommand returns a grammar with only the subcommand name, if it has one. Building the parser is most of a
// request's cost.
func selectSubcommand(grammar any, name string) any {
	isSelected := func(fieldName string) bool { return strings.EqualFold(fieldName, strings.ReplaceAll(name, "-", "")) }
	if field, exists := reflect.TypeOf(grammar).Elem().FieldByNameFunc(isSelected); exists && !strings.HasPrefix(name, "-") {
		return reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
	}
	return grammar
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
