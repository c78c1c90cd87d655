package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// runWithApproval has s propose line and approver approve it, and returns the batch in which it ran.
func (s *shell) runWithApproval(approver *shell, line string) (batch uint64) {
	s.t.Helper()
	var results []struct {
		Result string
		Batch  uint64
	}
	require.NoError(s.t, json.Unmarshal([]byte(approver.expectOutput("admin approve --json "+s.proposeCommand(line), "")), &results))
	require.Equal(s.t, "ok", results[0].Result)
	return results[0].Batch
}

// exportArchive repeats an audit until the archive has the batch of its --to.
func (s *shell) exportArchive(started *cluster.Cluster, flags string) (stdout string) {
	s.t.Helper()
	line := fmt.Sprintf("audit --genesis %s --archive %s %s", started.GenesisPath(), started.ListArchiveDirectories()[0], flags)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		stdout, stderr, err := s.RunCommand("%s", line)
		if err == nil {
			return stdout
		}
		require.True(s.t, time.Now().Before(deadline) && regexp.MustCompile("exceeds the archive|has no batch yet").MatchString(stderr), "%s: %s", line, stderr)
	}
}

// The traders 1 to 3 hold the roles, 4 is the issuer, and 5 to 7 are investors. Trader t owns the accounts 2t and 2t + 1.
func TestRestrictedAssetFromListingToRegister(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode, genesis.Parameters.SnapshotIntervalBatches = 50, protocol.RevealEscrow, 20
	executable := clustertest.BuildExecutable(t)
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: executable, LedgerCount: 3, GatewayCount: 2, Archive: &config.Archive{}})
	root := shell{clustertest.NewShell(t, executable), t, started.NetworkPath(), t.TempDir()}
	var traders []*shell
	for id := range protocoltest.TraderCount {
		traders = append(traders, root.switchTrader(t, id))
	}
	administrator, first, second, issuer, holder, otherHolder, outsider := traders[0], traders[1], traders[3], traders[4], traders[5], traders[6], traders[7]
	for _, role := range []string{"listing", "compliance"} {
		for _, line := range []string{"grant %s 1", "grant %s 2", "grant %s 3", "revoke %s 0", "set-threshold %s 2"} {
			administrator.expectOutput("admin "+fmt.Sprintf(line, role), `ok`)
		}
	}

	const register = "asset register SHARE --decimals 0 --issuer-account 8 --restricted"
	administrator.expectFailure(register, "not_authorized")
	first.expectFailure(register, "not_authorized")
	first.runWithApproval(second, register)
	first.runWithApproval(second, "market create SHARE-USD --base SHARE --quote USD --lot-size 1 --tick-value 0.01 --call-for 1h")
	outsider.expectOutput("asset list", `SHARE 3 0 8 true$`)
	outsider.expectFailure("asset allow SHARE 14", "issuer's full key")
	issuer.expectOutput("asset allow SHARE 9 10 12 13", `9 ok \d+ 10 ok \d+ 12 ok \d+ 13 ok \d+$`)
	issuer.expectFailure("asset issue SHARE 1 --to 14", "allowlist")
	issuer.expectOutput("asset issue SHARE 1200 --to 9", `ok`)

	// The offering sells 1,000 shares at 11.
	issuer.expectOutput("order sell SHARE-USD 1000 10 --account 9", ` open `)
	holder.expectOutput("order buy SHARE-USD 600 12 --id 1", ` open `)
	otherHolder.expectOutput("order buy SHARE-USD 600 11 --id 1", ` open `)
	outsider.expectFailure("order buy SHARE-USD 600 13", "allowlist")
	first.runWithApproval(second, "market update SHARE-USD --call-for 0")
	holder.waitForOutput("order status 1", "filled")
	otherHolder.expectOutput("fills", ` 400 11.00 `)

	holder.expectOutput("order sell SHARE-USD 600 12 --id 2", ` open `)
	const force = "asset force-transfer SHARE 250 --from 10 --to 13 --reason =court"
	freezeBatch := regexp.MustCompile(`\d+`).FindString(first.expectOutput("account freeze 10", `ok`))
	holder.expectFailure("asset transfer SHARE 1 --to 12", "frozen")
	holder.expectOutput("order status 2", `suspended`)
	holder.expectOutput("account status", `10 false true SHARE$`)
	scopedKey := strings.TrimSpace(holder.expectOutput("key generate scoped.key", ""))
	holder.expectOutput("trader add-key --read-only --accounts 11 "+scopedKey, `ok`)
	holder.expectOutput("account status --json --key scoped.key", `\[\]$`)
	first.expectFailure(force, "approvals")
	first.expectFailure("account unfreeze 10", "not_authorized")
	forceBatch := first.runWithApproval(second, force)
	holder.expectOutput("statement", `transfer,.*-250,.*'=court`)
	second.expectOutput("admin log", `3 compliance ok 2 force_transfer from_account=10 to_account=13 asset=3 units=250 reference="=court"`)

	otherHolder.expectOutput("account block 12", `ok`)
	otherHolder.expectOutput("order list --json", `\[\]$`)
	otherHolder.expectFailure("order buy SHARE-USD 1 11", "blocked")
	otherHolder.expectOutput("account unblock 12", `ok`)
	issuer.expectOutput("asset disallow SHARE 13", `ok`)

	readRegister := func(batch any) []string {
		rows := root.exportArchive(started, fmt.Sprint("--export holders --asset SHARE --to ", batch))
		return strings.Fields(regexp.MustCompile(fmt.Sprint(`(?m)^\S+Z,`, batch, `,SHARE,`)).ReplaceAllString(rows, ""))[1:]
	}
	require.Equal(t, []string{"9,4,200,true,false", "10,5,600,true,true", "12,6,400,true,false", "13,6,0,true,false"}, readRegister(freezeBatch))
	require.Equal(t, []string{"9,4,200,true,false", "10,5,350,true,true", "12,6,400,true,false", "13,6,250,true,false"}, readRegister(forceBatch))
	otherHolder.expectOutput("balances", `12 SHARE 400 .* 13 SHARE 250 `)
	require.Contains(t, root.exportArchive(started, fmt.Sprint("--export holders --asset USD --to ", forceBatch)), ",USD,2,1,10000000.00,true,false\n")
	require.Contains(t, root.exportArchive(started, fmt.Sprint("--export admin --to ", forceBatch)), ",1,compliance,ok,set_account_status account=10 frozen=true,,\n")
	require.Contains(t, root.exportArchive(started, fmt.Sprint("--export orders --to ", forceBatch)), ",5,closure,2,10,SHARE-USD,sell,12.00,600,0,,,,,suspended")
	follower, paths := root.StartCommand("audit --genesis %s --archive %s --export orders --follow export", started.GenesisPath(), started.ListArchiveDirectories()[0])
	require.True(t, paths.Scan())
	require.Equal(t, "export/orders-000000000001-000000000040.csv", paths.Text())
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.NoError(t, follower.Wait())
	require.NotContains(t, root.exportArchive(started, fmt.Sprint("--to ", forceBatch)), "FINDING")
	root.expectFailure(fmt.Sprintf("audit --genesis %s --archive %s --export holders --asset SHARE --to 1", started.GenesisPath(), started.ListArchiveDirectories()[0]), `error: asset "SHARE" is not registered as of batch 1`)
}
