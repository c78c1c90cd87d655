package rest

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// bridge is a process of `kiwara rest` for trader 1. It checks every reply against docs/openapi.json.
type bridge struct {
	t       *testing.T
	url     string
	cluster *cluster.Cluster
	shell   *clustertest.Shell
	process *exec.Cmd
	openAPI *openapi3.T
	// idempotencyKey, if set, is sent with each request.
	idempotencyKey string
}

func startBridge(t *testing.T) *bridge { return startBridgeOn(t, protocoltest.NewGenesis()) }

func startBridgeOn(t *testing.T, genesis *protocol.Genesis) *bridge {
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	b := &bridge{t: t, shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	b.cluster = clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: b.shell.Executable, LedgerCount: 3})
	var err error
	b.openAPI, err = openapi3.NewLoader().LoadFromFile(openAPIPath)
	require.NoError(t, err)
	require.NoError(t, b.openAPI.Validate(t.Context()))
	require.NoError(t, client.WriteKey(filepath.Join(b.shell.Directory, "trader.key"), protocoltest.DeriveKey("trader", 1)))
	b.shell.RequireFailure("expected at least 16", "rest --trader 1 --key trader.key --network %s --token short", b.cluster.NetworkPath())
	b.restartProcess("trader.key")
	t.Cleanup(func() { _ = b.process.Wait() }) // The end of the test has killed it.
	return b
}

func (b *bridge) restartProcess(keyPath string) {
	if b.process != nil {
		require.NoError(b.t, b.process.Process.Kill())
		require.Error(b.t, b.process.Wait())
	}
	if b.url == "" {
		b.url = "http://" + clustertest.FindFreeAddress(b.t)
	}
	b.process, _ = b.shell.StartCommand("rest --trader 1 --key %s --network %s --token %s --listen %s", keyPath, b.cluster.NetworkPath(), testToken, strings.TrimPrefix(b.url, "http://"))
	b.waitUntilListening()
}

func (b *bridge) waitUntilListening() {
	require.Eventually(b.t, func() bool {
		response, err := http.Get(b.url + "/v1/orders")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusUnauthorized
	}, time.Minute, 50*time.Millisecond)
}

func (b *bridge) pauseLedger(action func()) {
	b.pauseNodes(b.cluster.NodeIDs(node.RoleLedger)[:2], action)
}

func (b *bridge) pauseMatchers(action func()) {
	b.pauseNodes(b.cluster.NodeIDs(node.RoleMatcher)[:3], action)
}

func (b *bridge) pauseNodes(ids []node.ID, action func()) {
	for _, id := range ids {
		require.NoError(b.t, b.cluster.Pause(id))
	}
	action()
	for _, id := range ids {
		require.NoError(b.t, b.cluster.Resume(id))
	}
}

// newRequest takes the method, the path and any body, separated by spaces. An empty idempotencyKey is not sent.
func newRequest(t *testing.T, url, line, idempotencyKey string) *http.Request {
	parts := append(strings.SplitN(line, " ", 3), "")
	request, err := http.NewRequestWithContext(t.Context(), parts[0], url+parts[1], strings.NewReader(parts[2]))
	require.NoError(t, err)
	request.Header.Set("Authorization", "bearer "+testToken)
	if idempotencyKey != "" {
		request.Header.Set(idempotencyHeader, idempotencyKey)
	}
	return request
}

func (b *bridge) sendRequest(line string) *http.Response {
	response, err := http.DefaultClient.Do(newRequest(b.t, b.url, line, b.idempotencyKey))
	require.NoError(b.t, err)
	return response
}

func (b *bridge) expectReply(line string, status int, pattern string) string {
	b.t.Helper()
	response := b.sendRequest(line)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, status, response.StatusCode, "%s: %s", line, body)
	require.Regexp(b.t, pattern, string(body), line)
	for encoded := range strings.Lines(string(body)) {
		b.checkSchema(response, encoded)
	}
	return string(body)
}

// checkSchema fails unless encoded is valid, and has no field that the schema omits.
func (b *bridge) checkSchema(response *http.Response, encoded string) {
	b.t.Helper()
	documented := b.openAPI.Components.Responses["Error"]
	for template, item := range b.openAPI.Paths.Map() {
		pattern := "^" + regexp.MustCompile(`{\w+}`).ReplaceAllString(template, "[^/]+") + "$"
		if response.StatusCode == http.StatusOK && regexp.MustCompile(pattern).MatchString(response.Request.URL.Path) {
			documented = item.GetOperation(response.Request.Method).Responses.Status(http.StatusOK)
		}
	}
	content := documented.Value.Content[response.Header.Get("Content-Type")]
	require.NotNil(b.t, content, "%s has the undocumented type %s", response.Request.URL, response.Header.Get("Content-Type"))
	forbidAdditionalProperties(content.Schema)
	var decoded any
	require.NoError(b.t, json.Unmarshal([]byte(encoded), &decoded))
	require.NoError(b.t, content.Schema.Value.VisitJSON(decoded), "%s: %s", response.Request.URL, encoded)
}

func forbidAdditionalProperties(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	if len(schema.Value.Properties) > 0 {
		schema.Value.WithoutAdditionalProperties()
	}
	forbidAdditionalProperties(schema.Value.Items)
	for _, variant := range schema.Value.AnyOf {
		forbidAdditionalProperties(variant)
	}
	for _, property := range schema.Value.Properties {
		forbidAdditionalProperties(property)
	}
}

type eventStream struct {
	bridge   *bridge
	response *http.Response
	lines    *bufio.Scanner
	lastID   string
}

func (b *bridge) openStream(path string) *eventStream {
	response := b.sendRequest("GET " + path)
	require.Equal(b.t, http.StatusOK, response.StatusCode)
	return &eventStream{bridge: b, response: response, lines: bufio.NewScanner(response.Body)}
}

func (s *eventStream) readData() string {
	for {
		require.True(s.bridge.t, s.lines.Scan())
		switch name, text, _ := strings.Cut(s.lines.Text(), ": "); name {
		case "id":
			s.lastID = text
		case "data":
			s.bridge.checkSchema(s.response, text)
			return text
		}
	}
}

// expectEvent skips heartbeats, unless pattern matches one.
func (s *eventStream) expectEvent(pattern string) {
	s.bridge.t.Helper()
	data := s.readData()
	for data == "[]" && !regexp.MustCompile(pattern).MatchString(data) {
		data = s.readData()
	}
	require.Regexp(s.bridge.t, pattern, data)
}

func (s *eventStream) waitForEvent(pattern string) {
	for deadline := time.Now().Add(time.Minute); !regexp.MustCompile(pattern).MatchString(s.readData()); {
		require.True(s.bridge.t, time.Now().Before(deadline), "no event matched %s", pattern)
	}
}
