package workload

import (
	"bytes"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// The genesis of a larger population raises the state limit in proportion.
const accountsPerDefaultStateLimit = 4_000_000

// BuildParameters returns the genesis parameters: those of the preset, overridden by w.Parameters.
// Their reveal mode is w.RevealMode unless w.Parameters sets one.
func (w *Workload) BuildParameters() (protocol.Parameters, error) {
	preset := w.Preset
	if preset == "" && len(w.SiteRoundTripsMS) > 0 {
		preset = protocol.PresetMultiSite
	}
	parameters, err := preset.BuildParameters()
	if err != nil {
		return parameters, err
	}
	parameters.TestNetwork, parameters.RevealMode = true, w.RevealMode
	if w.Accounts > accountsPerDefaultStateLimit {
		parameters.StateLimitMiB = protocol.DefaultStateLimitMiB * int64(w.Accounts) / accountsPerDefaultStateLimit
	}
	if len(w.Parameters) > 0 {
		err = jsonfile.Decode(bytes.NewReader(w.Parameters), maxFileBytes, &parameters)
	}
	if err == nil && !parameters.TestNetwork {
		err = errors.New("test_network is false, expected true: the keys of simulated traders are public")
	}
	if err == nil {
		err = parameters.Validate()
	}
	if err != nil {
		return parameters, fmt.Errorf("parameters: %w", err)
	}
	return parameters, nil
}

// getParameters returns the genesis parameters of a valid workload, with w.RevealMode.
func (w *Workload) getParameters() protocol.Parameters {
	parameters, err := w.BuildParameters()
	if err != nil {
		panic(fmt.Sprintf("workload %q was not validated: %v", w.Name, err))
	}
	parameters.RevealMode = w.RevealMode
	return parameters
}
