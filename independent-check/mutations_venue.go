package main

import (
	"slices"

	"kiwara.example/kiwara/client"
)

// mutateAnyRecord changes a selected record of any trader.
func mutateAnyRecord(isSelected func(Record) bool, mutate func(section *DecodedSection, index int)) func(*History) {
	hasRecord := func(section Section) bool { return slices.ContainsFunc(section.decodeRecords().Records, isSelected) }
	return func(history *History) {
		mutateElement(&history.Streams, func(event StreamEvent) bool { return slices.ContainsFunc(event.Sections, hasRecord) }, func(event *StreamEvent) {
			mutateElement(&event.Sections, hasRecord, func(section *Section) {
				section.mutate = func(decoded *DecodedSection) { mutate(decoded, slices.IndexFunc(decoded.Records, isSelected)) }
			})
		})
	}
}

func selectKind(kind client.RecordKind) func(Record) bool {
	return func(record Record) bool { return record.Kind == kind }
}

func removeRecord(section *DecodedSection, index int) {
	section.Records = slices.Delete(section.Records, index, index+1)
}

// replaceResult changes one result of the kind code to ok.
func replaceResult(code client.ResultCode, traders []uint32) func(*History) {
	hasCode := func(outcome Outcome) bool { return slices.Contains(outcome.Results, code) }
	hasResult := func(section Section) bool {
		return (traders == nil || slices.Contains(traders, section.Trader)) && slices.ContainsFunc(section.decodeRecords().Outcomes, hasCode)
	}
	return func(history *History) {
		mutateElement(&history.Streams, func(event StreamEvent) bool { return slices.ContainsFunc(event.Sections, hasResult) }, func(event *StreamEvent) {
			mutateElement(&event.Sections, hasResult, func(section *Section) {
				section.mutate = func(decoded *DecodedSection) {
					results := decoded.Outcomes[slices.IndexFunc(decoded.Outcomes, hasCode)].Results
					results[slices.Index(results, code)] = client.ResultOK
				}
			})
		})
	}
}

func mutateBook(isSelected func(BookState) bool, mutate func(*BookState)) func(*History) {
	return func(history *History) {
		mutateElement(&history.Books, func(event BookEvent) bool { return slices.ContainsFunc(event.Books, isSelected) }, func(event *BookEvent) {
			mutateElement(&event.Books, isSelected, mutate)
		})
	}
}

var venueMutations = []mutation{
	{"a crossing post-only order is accepted", "model_results", replaceResult(client.ResultWouldCross, nil)},
	{"a scoped key acts outside its scope", "model_results", replaceResult(client.ResultNotAuthorized, scopedTraders)},
	{"a blocked or frozen account trades", "model_results", replaceResult(client.ResultTraderSuspended, investors)},
	{"a trader crosses itself", "model_results", replaceResult(client.ResultSelfTrade, investors)},
	{"a proposal runs twice", "model_results", replaceResult(client.ResultAlreadyApplied, officers)},
	{"a trader without the role or the approvals acts", "model_results", replaceResult(client.ResultNotAuthorized, officers)},
	{"an envelope of an unregistered key is applied", "true_reason", mutateEnvelope(func(e *FinalEnvelope) { e.ScopedKey = client.PublicKey{1} })},
	{"a refund is one unit higher", "model_records", mutateAnyRecord(selectKind(client.RecordFeeRefund), func(s *DecodedSection, index int) { s.Records[index].Delta++ })},
	{"a refund exceeds the auction's fees", "fee_refund", mutateAnyRecord(selectKind(client.RecordFeeRefund), func(s *DecodedSection, index int) { s.Records[index].Delta += 1e9 })},
	{"a refund names another order", "fee_refund", mutateAnyRecord(selectKind(client.RecordFeeRefund), func(s *DecodedSection, index int) { s.Records[index].OrderID++ })},
	{"the log lacks an action", "model_records", mutateAnyRecord(selectKind(client.RecordAdminAction), removeRecord)},
	{"a flag changes without a record", "model_records", mutateAnyRecord(selectKind(client.RecordAccountStatusChanged), removeRecord)},
	{"an allowlist changes without a record", "model_records", mutateAnyRecord(selectKind(client.RecordHolderChanged), removeRecord)},
	{"a key outlives its expiry or revocation", "model_records", mutateAnyRecord(selectKind(client.RecordKeyRevoked), removeRecord)},
	{"an order outlives a control of its account", "model_records", mutateAnyRecord(func(r Record) bool {
		return r.Kind == client.RecordOrderClosed && r.Code == closeSuspended && r.OrderID > firstVenueOrderID
	}, removeRecord)},
	{"a movement of the restricted asset has another amount", "model_records", mutateAnyRecord(func(r Record) bool {
		return r.Kind == client.RecordMovement && r.Asset == restrictedAsset
	}, func(s *DecodedSection, index int) { s.Records[index].Delta++ })},
	{"a streamed book has another level", "book_stream", mutateBook(func(b BookState) bool { return b.LevelCount > 0 }, func(b *BookState) { b.LevelHash++ })},
	{"a streamed book misses a call", "book_stream", mutateBook(func(b BookState) bool { return b.Phase == client.PhaseCall }, func(b *BookState) { b.Phase = client.PhaseContinuous })},
	{"the book stream skips a batch", "book_stream", func(h *History) { h.Books = slices.Delete(slices.Clone(h.Books), len(h.Books)/2, len(h.Books)/2+1) }},
	{"a market order exceeds its collar", "market_order", mutateRead(func(r Read) bool { return r.Kind == readMarketOrder }, func(r *Read) { r.PricedOrder.Price++ })},
	{"a notional buy exceeds its amount", "market_order", mutateRead(func(r Read) bool { return r.Request.Notional > 0 }, func(r *Read) { r.PricedOrder.Quantity++ })},
	{"a read of a trader or the roles lacks an entry", "registry_read", mutateRead(func(r Read) bool { return r.Kind == readRegistry }, func(r *Read) { r.Facts = r.Facts[1:] })},
	{"a scoped key reads another account", "scoped_read", func(h *History) {
		mutateElement(&h.ScopedAccesses, func(ScopedAccess) bool { return true }, func(a *ScopedAccess) { a.Account = a.LastAccount + 1 })
	}},
}

func mutateTypeScriptEvent(isSelected func(TypeScriptEvent) bool, mutate func(*TypeScriptEvent)) func(*History) {
	return func(history *History) { mutateElement(&history.TypeScriptEvents, isSelected, mutate) }
}

var typeScriptMutations = []mutation{
	{"TypeScript reports an opened order as expired", "typescript_result", mutateTypeScriptEvent(
		func(e TypeScriptEvent) bool { return e.IsOpened }, func(e *TypeScriptEvent) { e.Status = "expired" })},
	{"TypeScript omits a fill", "typescript_result", mutateTypeScriptEvent(
		func(e TypeScriptEvent) bool { return e.FilledQuantity > 0 }, func(e *TypeScriptEvent) { e.FilledQuantity = 0 })},
	{"TypeScript's stream skips a batch", "typescript_stream", mutateTypeScriptEvent(
		func(e TypeScriptEvent) bool { return len(e.Balances) > 0 }, func(e *TypeScriptEvent) { e.Kind = "" })},
	{"a TypeScript order opens twice", "typescript_once", mutateAnyRecord(func(r Record) bool {
		return r.Kind == client.RecordOrderOpened && getOwner(r.Account) == typeScriptTrader
	}, func(s *DecodedSection, index int) { s.Records = append(s.Records, s.Records[index]) })},
}
