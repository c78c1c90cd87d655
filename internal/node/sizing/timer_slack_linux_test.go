package sizing

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaiseTimerSlackCoversOtherThreads(t *testing.T) {
	const childVariable = "KIWARA_TIMER_SLACK_CHILD"
	if os.Getenv(childVariable) == "" {
		if slack := getTimerSlack(); slack != defaultTimerSlackNanoseconds {
			t.Skipf("the timer slack is already %d ns", slack)
		}
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	RaiseTimerSlack()
	runtime.LockOSThread()
	slacks := make(chan int)
	go func() { slacks <- getTimerSlack() }()
	require.Equal(t, []int{timerSlackNanoseconds, timerSlackNanoseconds}, []int{getTimerSlack(), <-slacks})
}
