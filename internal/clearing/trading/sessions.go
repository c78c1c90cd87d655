package trading

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// guardedRange locates a recorded session request in workerScratch.results. Its operations follow it.
type guardedRange struct{ requestIndex, operationCount int }

func (t *traderRun) openSession(id, generation uint64) protocol.ResultCode {
	sessions := t.trader.Sessions
	if generation <= sessions.GetLastGeneration() || generation > t.step.Header.Batch {
		return protocol.ResultInvalidTime
	}
	session := protocol.Session{ID: id, Generation: generation}
	index := sessions.FindID(id)
	if index >= 0 {
		session.RequestCount = sessions[index].RequestCount
	}
	t.storeSession(session)
	t.Records.Data = session.Append(t.Records.StartRecord(protocol.RecordSessionOpened))
	return protocol.ResultOK
}

// startRequest appends the result of request, which finishRequests may overwrite. If no session has its generation, it also
// appends the results of the guarded operations, and returns their number.
func (t *traderRun) startRequest(request *protocol.Operation) (skippedCount int) {
	index := t.trader.Sessions.FindGeneration(request.Generation)
	if index < 0 {
		for range 1 + request.GuardedCount {
			t.results = append(t.results, protocol.ResultNotAuthorized)
		}
		return request.GuardedCount
	}
	session := t.trader.Sessions[index]
	session.RequestCount++
	t.storeSession(session)
	record := protocol.SessionRequest{SessionID: session.ID, RequestCount: session.RequestCount, OperationCount: request.GuardedCount, Reference: request.Reference}
	t.Records.Data = record.Append(t.Records.StartRecord(protocol.RecordSessionRequest))
	t.requests = append(t.requests, guardedRange{len(t.results), request.GuardedCount})
	t.results = append(t.results, protocol.ResultOK)
	return 0
}

// finishRequests follows a body. A request succeeds only with one of its operations, because a client takes any success
// in a submission to mean that it had an effect.
func (t *traderRun) finishRequests() {
	for _, request := range t.requests {
		guarded := t.results[request.requestIndex+1:][:request.operationCount]
		if !slices.Contains(guarded, protocol.ResultOK) {
			t.results[request.requestIndex] = guarded[0]
		}
		t.countOrderResult(t.results[request.requestIndex])
	}
	t.requests = t.requests[:0]
}

func (t *traderRun) storeSession(session protocol.Session) {
	if !t.usage.ownsSessions {
		t.useEffects()
		t.trader.Sessions, t.usage.ownsSessions = slices.Clone(t.trader.Sessions), true
	}
	t.trader.Sessions.StoreSession(session)
}
