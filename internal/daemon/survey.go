package daemon

import (
	"context"
	"encoding/json"
	"fmt"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/survey"
)

func (d *daemon) createSurvey() error {
	d.survey = survey.New(d.environment, survey.Config{
		ID: d.network.IdentifyKey(d.id, d.member.Key), GetStatus: d.encodeStatus,
		ListExpectedPeers: func() []node.ID { return *d.expectedPeers.Load() },
	}, d.core)
	d.core = d.survey
	return nil
}

func (d *daemon) encodeStatus() (json.RawMessage, error) {
	status, err := d.buildStatus()
	if err != nil {
		return nil, err
	}
	return json.Marshal(status)
}

func (d *daemon) getNetworkStatus(ctx context.Context) ([]survey.Answer, error) {
	results := make(chan []survey.Answer, 1)
	d.loop.Post(func() { d.survey.Collect(func(answers []survey.Answer) { results <- answers }) })
	select {
	case answers := <-results:
		return answers, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("the event loop did not respond: %w", ctx.Err())
	}
}
