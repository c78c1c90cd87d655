package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/survey"
)

// fetchNetworkReports has the node of source ask every other node. If source fails, its own report says why.
func fetchNetworkReports(ctx context.Context, source *statusReport, timeout time.Duration) (reports []*statusReport) {
	ctx, cancel := context.WithTimeout(ctx, timeout+survey.MaxDuration)
	defer cancel()
	answers, err := admin.NewClient(source.Address).GetNetworkStatus(ctx)
	if err != nil {
		return []*statusReport{{Target: source.Target, Address: source.Address, Error: err.Error()}}
	}
	for _, answer := range answers {
		reports = append(reports, decodeAnswer(answer))
	}
	return sortStatusReports(reports)
}

// decodeAnswer refuses a status that names another process than the one whose key authenticated it.
func decodeAnswer(answer survey.Answer) *statusReport {
	report := &statusReport{Target: answer.GetProcess().Describe(), Relay: answer.Relay, Error: escapeText(answer.Error)}
	if answer.Error != "" {
		return report
	}
	report.Status = &admin.Status{}
	err := json.Unmarshal(answer.Status, report.Status)
	if report.getProcessID() != answer.GetProcess() {
		err = cmp.Or(err, fmt.Errorf("it names %s", report.getProcessID().Describe()))
	}
	if err != nil {
		report.Status, report.Error = nil, "sent an invalid status: "+escapeText(err.Error())
	}
	return report
}
