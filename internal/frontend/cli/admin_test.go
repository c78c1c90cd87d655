package cli_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var proposalIDPattern = regexp.MustCompile(`[0-9a-f]{64}`)

// proposeCommand runs line as a proposal that needs another approval, and returns its ID.
func (s *shell) proposeCommand(line string) string {
	s.t.Helper()
	return proposalIDPattern.FindString(s.expectOutput(line+" --propose 1h", `approval_pending \d+$`))
}

func TestRoles(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode = 50, protocol.RevealEscrow
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	root.startCluster(t, genesis)
	administrator, first, second := root.switchTrader(t, 0), root.switchTrader(t, 1), root.switchTrader(t, 2)

	first.expectFailure("admin roles", "holders of a role")
	first.expectFailure("admin log", "holders of a role")
	administrator.expectFailure("admin grant owner 1", `role is "owner"`)
	administrator.expectFailure("admin set-threshold operations 2", "fewer holders")
	administrator.expectOutput("admin grant operations 1", `ok`)
	administrator.expectOutput("admin grant operations 2 --propose 1m", `set_role ok`)
	administrator.expectOutput("admin set-threshold operations 2", `ok`)
	first.expectOutput("admin roles", `operations 2 \[0 1 2\] listing 1 \[0\] `)
	first.expectOutput("trader list", ` 7 14 2 `)

	first.expectOutput("market halt AAA-USD", `ok`)
	first.expectFailure("market resume AAA-USD", "--propose")
	first.expectFailure("market resume AAA-USD --propose 25h", "--propose is 25h")
	id := first.proposeCommand("market resume AAA-USD")
	first.expectOutput("admin approve "+id, `approval_pending`)
	second.expectOutput("admin pending", id+` operations 1 \S+ set_halt instrument=0 halted=false$`)
	second.expectOutput("market show AAA-USD", `halted`)
	batch := regexp.MustCompile(`ok +(\d+)`).FindStringSubmatch(second.expectOutput("admin approve "+id, `halted=false ok \d+ -$`))[1]
	second.expectOutput("market show AAA-USD", `open`)
	administrator.expectOutput("admin approve "+id, `already_applied`)
	second.expectOutput("admin pending --json", `\[\]$`)

	second.expectOutput("admin log", ` 1 operations ok - set_halt instrument=0 halted=true - .* 2 operations ok 2 set_halt instrument=0 halted=false `+id)
	administrator.expectOutput("proof admin "+batch+" --output log.proof", `sender=2 role=operations result=ok operation="set_halt instrument=0 halted=false"`)
	administrator.expectOutput("proof verify log.proof", `admin_action`)

	// Bug 2001: an approval after the first transition would skip its call.
	const timeLayout = "2006-01-02T15:04:05.000Z"
	start := time.Now().Add(10 * time.Minute).UTC().Format(timeLayout)
	id = first.proposeCommand("market schedule 1 +20m=closed " + start + "=call")
	second.expectOutput("admin pending", id+` operations 1 `+start+` schedule_phase`)
	administrator.expectOutput("admin grant listing 1", `ok`)
	administrator.expectOutput("admin set-threshold listing 2", `ok`)
	id = first.proposeCommand("market update AAA-USD --call-for 10m")
	pending := regexp.MustCompile(id + ` +listing +1 +(\S+) .* value=(\d+)`).FindStringSubmatch(second.RequireSuccess("admin pending"))
	deadline, err := time.Parse(timeLayout, pending[1])
	require.NoError(t, err)
	require.Equal(t, pending[2], strconv.FormatInt(deadline.UnixMilli(), 10))

	administrator.expectOutput("admin revoke operations 2", `ok`)
	second.expectFailure("market halt AAA-USD", "not_authorized")
	second.expectFailure("admin log", "holders of a role")
}
