//go:build !unix

package cluster

// probePort returns an error unless a listener could use the loopback port. No child process inherits the probe.
func probePort(port int) error {
	probe, err := listenOnLoopback(port)
	if err != nil {
		return err
	}
	return probe.Close()
}
