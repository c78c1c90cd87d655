// Package web embeds the console: a single-page application that uses a gateway's public API through
// the TypeScript SDK. static/generated is built from src by `npm run build` and is committed, so
// that building the binary needs Go alone.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

// contentSecurityPolicy confines the page, which may hold a trader's key, to its own origin.
const contentSecurityPolicy = "default-src 'self'; frame-ancestors 'none'"

//go:embed static
var files embed.FS

// NewHandler serves the console. It expects /network.json and the client API on the same origin.
func NewHandler() http.Handler {
	static, err := fs.Sub(files, "static")
	if err != nil {
		panic(err) // The name is a valid path.
	}
	fileServer := http.FileServerFS(static)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		fileServer.ServeHTTP(writer, request)
	})
}
