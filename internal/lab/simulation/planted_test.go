package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"referendum/internal/lab/planted"
	"referendum/internal/lab/simulation"
)

type patch = planted.Patch

const (
	ballotboxDir = "internal/node/municipal/ballotbox/"
	lineDir      = "internal/node/municipal/line/"
	runDir       = "internal/node/municipal/run/"
	shuttingRule = "internal/shutting/shutting.go"
)

// plantedBugs each take out one defence, and name the test that must notice and what it
// must say. Those of the lies are their controls: they show that the lie is a real one.
//
// All are compiled into one copy of this test, in which BUG says whether the bug is the one
// named on the command line. In a patch's new text, @ stands for its old text. When the
// code under a patch changes, the patch must follow.
var plantedBugs = []struct {
	name, test, says string
	patches          []patch
}{
	{"a receipt before majority sync", "TestNoReceiptOvertakes", simulation.ErrEarlyReceipt.Error(), []patch{{
		"internal/node/replica/raft.go", "r.log.WhenDurable(func() { r.responses = append(r.responses, m.GetResponses()...) })",
		"if BUG { r.deliver(m.GetResponses()...); return }; @",
	}}},
	{"a vote before catching up", "TestAWipedReplica", simulation.ErrForked.Error(), []patch{{
		"internal/node/replica/raft.go", "	if r.node == nil {\n		return nil\n",
		`if m := new(pb.Message); BUG && r.node == nil && proto.Unmarshal(body[1:], m) == nil &&
			(m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote) &&
			r.log.History().Last().Compare(disklog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) <= 0 {
			r.deliver(&pb.Message{Type: (m.GetType() + 1).Enum(), From: m.To, To: m.From, Term: m.Term})
		}
		@`,
	}, {
		"internal/node/keeping/election.go", "unanimous := e.isUnanimous()", "if BUG { return true }; @", // or the keepers would stop it
	}, {
		"internal/node/keeping/election.go", "e.Sure.Len() >= majorityOf(e.Replicas)", "@ || BUG",
	}, {
		"internal/node/replica/consent.go", "r.panel.horizon.IsBeyond(r.log.History().Last())", "@ && !BUG",
	}, {
		"internal/node/keeping/mandate.go", "voters.covered.Len() == j.replicas()", "@ || BUG",
	}, {
		"internal/node/keeping/mandate.go", "leavesQuorum(m.Reports, log, term, isMissed)", "@ && !BUG",
	}, {
		"internal/node/keeping/certificate.go", "	if log.Leaders.IsEarly(c.Head.Term)", "if BUG { return nil }; @",
	}, {
		"internal/node/keeping/quorum.go", "listed.Len() < int(d)", "@ && !BUG",
	}}},
	// The term is not checked, and a deposed leader passes its proposals on.
	{"a run issued in a later term", "TestADeposedLeader", "issued in a later term", []patch{
		{ballotboxDir + "issue.go", "run.Term() != term", "@ && !BUG"},
		{"internal/node/replica/raft.go", "DisableProposalForwarding: true", "@ && !BUG"},
		{"internal/node/replica/raft.go", "!wellFormed(m)", "@ && !BUG"},
		{
			"internal/node/replica/replica.go", "if r.node.Propose(data) != nil {",
			`for n, term := time.Duration(0), r.status.Term; BUG && n < 20; n++ {
				r.host.After(n*500*time.Millisecond, func() {
					if r.status.Term != term {
						r.guard(func() { _ = r.node.Propose(data) })
					}
				})
			}
			@`,
		},
	}},
	{"a slot overwritten", "TestStorm$", simulation.ErrSlotChanged.Error(), []patch{{
		"internal/node/rollup/slots.go", "s.conflicts = append(s.conflicts, f.Seal)", "@; if BUG { s.filling = f }",
	}}},
	{"an entitlement spent twice", "TestStorm$", simulation.ErrTwoTokens.Error(), []patch{{
		ballotboxDir + "issue.go", "b.spent[voter] |= federation.Lane(lane)", "if BUG { return }; @",
	}}},
	{"a token counted twice", "TestAColludersSecondEnvelope", simulation.ErrCountedTwice.Error(), unaudited(
		patch{"record/intake.go", "return isRepeat", "@ && !BUG"},
	)},
	{"a token counted in two batches", "TestATokenInTwoBatches", simulation.ErrCountedTwice.Error(), unaudited(
		patch{"record/intake.go", "b.tokens.Has(identity(x))", "@ && !BUG"},
	)},

	{"a leader that owes no lost time", "TestVotersWhoBeganInAnOutage", "have no receipt", []patch{{
		shuttingRule, "for at, i := range list {", "if BUG { list = nil }; @",
	}}},
	{"a way back that does not grow with the outage", "TestVotersWhoBeganInAnOutage", "have no receipt", []patch{{
		shuttingRule, "over := i.To + ", "if BUG { search = i.To }; @",
	}, {
		lineDir + "stragglers.go", "s.count >= tooManyToFeign", "@ && !BUG",
	}}},
	{"a new leader that misses nobody", "TestVotersOnAnotherNetworkEndNoBlackout", "have no receipt", []patch{{
		lineDir + "pulses.go", "for _, name := range h.expected[known:] {", "if BUG { return }; @",
	}}},
	{"a silence of the other offices that costs no time", "TestALineInTheTownHall", "have no receipt", []patch{{
		lineDir + "trouble.go", "if cut != t.cut", "@ && !BUG",
	}}},
	{"a close that waits for nobody who is lodging", "TestALaneDoesNotCloseOnAPunctualVoter", "have no receipt", []patch{{
		lineDir + "absences.go", "func (l *Line) hasPunctual(lane int) bool {", "@ if BUG { return false }",
	}}},
	{"a voter's word that is taken after everyone has been heard", "TestTheNextLeaderServesAVoterWhomTheLastHadMet", "a latecomer has voted", []patch{{
		lineDir + "callers.go", "c.met |= l.office.Lanes()&^l.barred()", "if BUG { c.met = l.office.Lanes() }; @",
	}}},
	{"lost time that is made up for everybody", "TestLostTimeIsMadeUpForNoLatecomer", "a latecomer has voted", []patch{{
		lineDir + "refusals.go", "refuse(late, protocol.Refusal{Code: protocol.Closed})", "if !BUG { @ }",
	}}},
	{"a seal that never says that it could not count", "TestNothingIsLodgedAfterTheHardStop", "the seal does not say", []patch{{
		lineDir + "closing.go", "!l.ownUp(&c)", "!BUG && @",
	}}},
	{"a roll that is uncounted after any blackout", "TestVotersCannotHaveARollCalled", "are uncounted", []patch{{
		lineDir + "blackout.go", "case m.cutOff >= tooManyToFeign", "@ || BUG",
	}}},
	{"a blackout that never shows in the seal", "TestAnOfficeWhoseVotersNetworkStaysDown", "its seal does not say so", []patch{{
		lineDir + "shutting.go", "c.CutShort = true", "c.CutShort = !BUG",
	}}},
	{"a full door that costs no time", "TestAnOfficeWaitsForThoseWhomOneFullDoor", "have no receipt", []patch{{
		lineDir + "voters.go", "l.takeOverload(from, note.Body)", "if !BUG { @ }",
	}}},
	{"a stall that passes for a slow line", "TestAShortStallGives", "a latecomer has voted", []patch{{
		"internal/node/municipal/door/date.go", "return !isSlowLine", "@ && !BUG",
	}}},
	{"a close that waits for nobody who is being dated", "TestBeingDatedAgain", "have no receipt", []patch{{
		lineDir + "voters.go", "l.takeDating(from, note.Body)", "if !BUG { @ }",
	}}},
	{"beats for a voter whose frames are stuck", "TestAVoterWhoseLodgementsAreStuck", "have no receipt", []patch{{
		"internal/node/municipal/door/door.go", "case g.isOverdue(now) && overdueAreStuck", "@ && !BUG",
	}}},
	{"a crowd of one", "TestOneVoterCannotPassForACrowd", "want within", []patch{{
		lineDir + "admission.go", "if l.seen.Bit(v.index) == 0", "@ || BUG",
	}}},
	{"a rerun for whoever names an earlier term", "TestVoterCannotStartShortBatchesByNaming", "where there are usually", []patch{{
		lineDir + "admission.go", "lostRun && l.seen.Bit(v.index) == 0", "@ || lostRun && BUG",
	}}},
	{"one door's word is certain", "TestOneDoorCannotHaveARoll", lieWorks, []patch{{
		lineDir + "missing.go", "m.certain = m.certain ||", "@ BUG ||",
	}}},
	{"a leader that logs no waiters", "TestAFailoverForgetsNobodyWhoHadJustJoined", "voters not served", []patch{{
		lineDir + "line.go", "l.keepWaiters()", "if !BUG { @ }",
	}, {
		"internal/node/municipal/guestbook/guestbook.go", "b.Box.Unlogged(voter, r.Waiter); r.Lanes == 0", "@ || BUG", // or the doors would hand them in
	}}},
	{"a waiter whose word was not taken", "TestTheNextLeaderServesAVoter", "a latecomer has voted", []patch{{
		lineDir + "waiters.go", "for _, v := range c.joins {", "if BUG { c = &caller{joins: c.joins, met: l.office.Lanes()} }; @",
	}}},
	{"a join in one book", "TestAPowerCutThatEndsOneDiskForgetsNobody", "voters not served", []patch{{
		"internal/node/municipal/guestbook/courier.go", "(e.keptBy|c.own)&(1<<to) == 0", "@ && !BUG",
	}, {
		"internal/node/municipal/guestbook/guestbook.go", "b.handIn(news, b.others())", "if !BUG { @ }",
	}}},
	{"a join for a follower that is away", "TestTheLeaderSendsItsOwnDoorsJoins", "voters not served", []patch{{
		"internal/node/municipal/guestbook/courier.go", "(e.keptBy|c.own)&(1<<to) == 0", "@ && !(BUG && to == 2)",
	}}},
	{"a door that keeps its joins from the other follower", "TestALeaderCannotHideAVoterBehind", lieWorks, []patch{{
		"internal/node/municipal/guestbook/courier.go", "(e.keptBy|c.own)&(1<<to) == 0", "@ && !(BUG && to == 1)",
	}}},
	{"a ticket for a join in one book", "TestATicketOutlasts", "tickets, and the seal lists", []patch{{
		"internal/node/municipal/guestbook/courier.go", "bits.OnesCount(uint(e.keptBy)) > c.Replicas/2", "@ || BUG",
	}}},
	{"a close that needs no seconds", "TestACloseCountsOnlyWith", "voters not served", []patch{{
		ballotboxDir + "second.go", "return kind == kindClose", "@ && !BUG",
	}}},
	{"a close that lists only whom its leader names", "TestALeaderCannotHideAVoter", lieWorks, []patch{{
		ballotboxDir + "pool.go", "range p.held() {", "@ if BUG { break }",
	}}},

	{"a device that takes any deal", "TestADeviceTakesNoFalseKeys/dealt", lieWorks, []patch{{
		"record/deal.go", "m.CheckMajority(PurposeDeal, s, memo); err != nil", "@ && !BUG",
	}}},
	{"a device that takes one replica's keys", "TestADeviceTakesNoFalseKeys/a_second", lieWorks, []patch{{
		"record/keyset.go", "m.CheckMajority(PurposeKeySet, s, memo); err != nil", "@ && !BUG",
	}}},
	{"a part needs no proof", "TestADeviceTakesNoFalseKeys/a_part", lieWorks, []patch{{
		"elgamal/key.go", "proofHolds(part[choices*size:], possession(p.context, p.encoded), p.points, nil, nil)", "(@ || BUG)",
	}}},
	{"one key for every question", "TestNoKeyServesTwice", lieWorks, []patch{{
		"elgamal/key.go", `return sig.Hash(manifest, "key scope"`, "if BUG { referendum = 0 }; @",
	}}},
	{"one key for every vote", "TestNoKeyServesTwice", lieWorks, []patch{
		{"elgamal/key.go", "office, referendum int) sig.Digest {", "@ if BUG { manifest = [32]byte{} }"},
		{"record/deal.go", `return sig.Hash(m.Hash, "holders' seed"`, "if BUG { return dealer.Shared }; @"},
	}},
	{"a log that takes a second key set", "TestASecondKeySet", lieWorks, []patch{{
		"internal/node/municipal/keyring/keyring.go", "KeysMark && k.keys == nil", "KeysMark && (k.keys == nil || BUG)",
	}}},
	{"a log that takes anyone's part", "TestOneReplicaCannotKeep", lieWorks, []patch{{
		"internal/node/municipal/keyring/keyring.go", "keys.IsOwn(k.Secrets)", "(@ || BUG)",
	}}},
	{"one holder's record is enough", "TestHoldersGivenDifferentClosings", lieWorks, []patch{{
		"federation/holders.go", "return 2*len(some) > all", "@ || BUG && len(some) > 0",
	}}},
	{"a holder that records a second closing", "TestHoldersOpenNoSecondClosing", lieWorks, []patch{{
		"internal/node/holder/holder.go", "|| h.records[s] != nil", "@ && !(BUG && h.records[s].Saved > closing.Saved)",
	}}},
	{"a holder that records at any time", "TestAllOfAnOfficesSecrets", lieWorks, []patch{{
		"internal/node/holder/holder.go", "&& h.due(closing)", "&& (h.due(closing) || BUG)",
	}}},
	{"a holder that heeds no audit", "TestHoldersOpenNoSumOfALog", lieWorks, []patch{{
		"internal/node/holder/inspection.go", "if fault != nil", "@ && !BUG",
	}}},
	{"a deal that needs no confirmation", "TestBallotsAreCountedThoughTheDealerLies", lieWorks, []patch{{
		"record/confirmation.go", "2*len(knowing) <= len(m.Holders(k.Office()))", "@ && !BUG",
	}}},
	{"a holder that records overlapping batches", "TestHoldersMixNoTwoBatches", lieWorks, []patch{{
		"internal/node/holder/batches.go", "y.placeOf(credential); spent", "@ && (!BUG || y.has(b.id))",
	}}},
	{"a holder that mixes without records", "TestHoldersMixNoBatchThatIsSmall", lieWorks, []patch{{
		"internal/node/holder/mix.go", "record.CheckCutRecords(lane, b, records, h.Memo); err != nil", "@ && !BUG",
	}}},
	{"an envelope that is opened in every batch", "TestACopiedEnvelopeIsOpenedOnce", lieWorks, unaudited(
		patch{"record/inventory.go", "b.opened.add(b.Mixed(), v.envelopes)", "if !BUG { @ }"},
	)},

	{"a key without the holders' part", "TestALeaderThatRunsABatchAgain/the_relay_cut_off", lieWorks, []patch{{
		"elgamal/key.go", "k.shared = sync.OnceValue(", "for j := range choices { if BUG { k.points[j] = bulk.NewFixed(k.parts[Office].points[j]) } }; @",
	}}},
	{"any heartbeat is believed", "TestLeaderCannotStopAFollower.*/a_heartbeat", lieWorks, []patch{{
		"internal/node/replica/follow.go", "m.Commit = new(min(m.GetCommit(), r.countedIndex()))", "if !BUG { @ }",
	}}},
	{"commitments need keep no promise", "TestTheLastVoterCannotReplace", lieWorks, []patch{{
		"shuffle/table.go", "hashPromises(t.manifest, promises) != t.promises", "@ && !BUG",
	}}},
	{"a member needs no word of the relay, and no envelope", "TestLeaderCannotIssueTheToken", lieWorks, []patch{
		{"shuffle/transcript.go", "t.checkSigned(opened); err != nil", "@ && !BUG"},
		{"shuffle/transcript.go", "slices.Equal(checksum, sumChecksums(m, lane))", "@ || BUG"},
	}},
	{"followers check no checksum", "TestLeaderAndRelayCannotSwap", lieWorks, []patch{{
		ballotboxDir + "issue.go", "result.Holds(b.manifest, x.envelopes)", "(@ || BUG)",
	}}},
	{"a roster of any size", "TestNoVoterAnswersARosterOver", lieWorks, []patch{{
		"shuffle/roster.go", "s.Size > m.Mixing.Largest", "@ && !BUG",
	}}},
	{"blame looks only at joined lanes", "TestNoVoterJamsUnnamed/a_power_in", "want: this credential was proven", []patch{{
		"shuffle/blame.go", "return a != whole{}", "@ && !BUG",
	}}},
	{"blame opens no commitment", "TestNoVoterJamsUnnamed/another", "want: this credential was proven", []patch{{
		"shuffle/blame.go", "verdict.Cheats == nil", "@ && !BUG",
	}}},
	{"blame works modulo p", "TestNoVoterJamsUnnamed/a_checksum_plus", "want: this credential was proven", []patch{{
		"shuffle/blame.go", "return vectors\n", "for _, v := range vectors { for i := 0; BUG && v != nil && i < len(v.wholes); i++ { v.wholes[i] = v.wholes[i].element().whole() } }; @",
	}}},
	{"a wallet that forgets a void run", "TestAFalseWordOfAVoid/void$", lieWorks, []patch{{
		"voter/tokens.go", "		w.Others = append(w.Others, t)\n", "if !BUG { @ }\n",
	}}},
	{"a client that answers one door for ever, and drops old tokens", "TestADoorCannotMakeAVoterForget", lieWorks, []patch{{
		"voter/lodge.go", "s.wallet.mostAnswers() >= runsBeforeLodging", "@ && !BUG",
	}, {
		"voter/tokens.go", "func (w *Wallet) settle(t Token) {", "@ if BUG && len(w.Others) > 8 { w.Others = w.Others[1:] }",
	}}},
	{"a bundle lacks what an earlier run saved", "TestABallotMovedToAnEarlierRun", lieWorks, []patch{{
		"record/repeat.go", "in.Len() == batch.Degree()", "@ || BUG",
	}}},
	{"a door that seconds any refusal", "TestALeaderCannotCallABallotThatCounts", lieWorks, []patch{{
		"internal/node/municipal/door/second.go", "return d.bearsOut(g, r)", "@ || BUG",
	}}},
	{"a repeated tag voids its run", "TestAColludersSecondEnvelope", lieWorks, []patch{{
		ballotboxDir + "issue.go", "	bundle := record.BundleOf(", "if BUG && intakes[0].Len() < x.result.Members.Len() { return head(kindVoid, run, 0) }; @",
	}}},
	{"a lane below the floor is mixed", "TestALaneBelowTheFloor", lieWorks, []patch{{
		"shuffle/table.go", "voters[lane] == t.manifest.Mixing.Floor", "@ || BUG",
	}}},
	{"followers take the leader's ciphers", "TestLeaderCannotLeaveOutABallot$", lieWorks, []patch{{
		ballotboxDir + "issue.go", "		if !ok {", "if !ok && !BUG {",
	}}},
	{"evidence keeps ballots out", "TestLeaderCannotLeaveOutBallotsByFalse", lieWorks, []patch{{
		"shuffle/blame.go", "// An Offence is", "var Shown = map[Tag]bool{}\n@",
	}, {
		"shuffle/blame.go", "vectors := e.strip()", "@; for _, v := range vectors { if BUG { Shown[Tag(v.slip(0).powers()[0].element().append(nil))] = true } }",
	}, {
		ballotboxDir + "issue.go", "return b.issuedIn(x, i, token)", "@ && !shuffle.Shown[shuffle.TagIn(b.manifest, b.office, referendum, token)]",
	}}},
	{"a client that looks for its own leaf first", "TestADoorCannotSeeWhoMissesALeaf", lieWorks, []patch{{
		"voter/outcome.go", "receipts.Check(c.Manifest.InForce(), c.Office, c.Memo); err != nil",
		`@ && (!BUG || slices.ContainsFunc(s.wallet.Tokens, func(t Token) bool {
			_, found := receipts.Of(t.Ballot)
			return !found
		}))`,
	}}},
	{"one relay for every run", "TestALyingRelay/it_(cries_jam|bars_one)", lieWorks, []patch{{
		runDir + "relays.go", "n.nextRelay = nil, i+1", "@; if BUG { n.nextRelay = 0 }",
	}, {
		runDir + "relays.go", "n.relays[i].roundTrip <= slow {", "n.relays[i].roundTrip <= slow && (i == 0 || !BUG) {",
	}, {
		runDir + "mix.go", "r.n.relays[r.relay].lied = true", "@ && !BUG",
	}}},
	{"a line that waits for relays until the hard stop", "TestWithAllRelaysDeadEveryVoter", simulation.ErrStuck.Error(), []patch{{
		lineDir + "company.go", "if !l.relayAnswers()", "@ && !BUG",
	}}},
	{"a leader that checks no checksum", "TestALyingRelay/it_swaps", lieWorks, []patch{{
		"shuffle/transcript.go", "slices.Equal(checksum, sumChecksums(m, lane))", "@ || BUG",
	}}},
	{"a client that takes one replica's word on a lodgement", "TestADoorCannotSayThatALodgement", lieWorks, []patch{{
		"voter/lodge.go", "receipt.Check(c.Manifest.InForce(), c.Memo); err != nil", "@ && !BUG",
	}}},
	{"a client that takes a leader's refusal of a lodgement", "TestALeaderCannotCallALodgementThatCounts", lieWorks, []patch{{
		"voter/denial.go", "s.wallet.lodgement(referendum) != nil", "@ && !BUG",
	}}},
	{"a wallet that lacks a lodgement which has left", "TestStorm$", simulation.ErrFalseAnswer.Error(), []patch{{
		"voter/lodge.go", "if s.wallet.noteSent(g)", "@ && !BUG",
	}}},
	{"a receipt below the floor", "TestStorm$", simulation.ErrBallotLost.Error(), []patch{{
		ballotboxDir + "lodge.go", "len(p.uncut)+len(added) < b.manifest.Mixing.Floor", "@ && !BUG",
	}}},
	{"a pool that keeps no floor back", "TestAPoolIsMixedDuring", "are mixed during the vote", []patch{{
		ballotboxDir + "pool.go", "len(p.uncut), b.closed.Has(lane)", "@ || BUG",
	}}},
	{"paper that withdraws no held ballot", "TestOfAFloorAndAPaperBallot", "--- FAIL", []patch{{
		ballotboxDir + "order.go", "b.withdraw(voter, lane)", "if !BUG { @ }",
	}}},
	{"a card of one who has voted", "TestStormAtTheDesk", simulation.ErrTwoVotes.Error(), unaudited(
		patch{"record/entitlements.go", "!a.voted(place)", "(@ || BUG)"},
	)},
	{"a card that is taken again", "TestStormAtTheDesk", simulation.ErrTwoVotes.Error(), unaudited(
		patch{"record/entitlements.go", "found && a.Entitled(place)", "(@ || BUG && a.Cause(place) == Paper && a.closed)"},
	)},
	{"a lodgement behind a card", "TestStormAtTheDesk", simulation.ErrTwoVotes.Error(), unaudited(
		patch{ballotboxDir + "lodge.go", "b.EntitledIn(voter).Has(g.Lane)", "(@ || BUG && b.PaperIn(voter) != 0)"},
	)},
	{"a new letter for one who voted before the close", "TestStormAtTheDesk", simulation.ErrTwoVotes.Error(), unaudited(
		patch{ballotboxDir + "order.go", "lanes &^= b.hasVoted(voter)", "if !BUG { @ }"},
	)},
	{"a departure that serves twice", "TestStormAtTheDesk", simulation.ErrTwoVotes.Error(), []patch{
		{ballotboxDir + "order.go", "b.orders.arrived[order.Admit.Formerly()]", "@ && !BUG"},
		{"record/entitlements.go", "case a.arrived[admission.Formerly()]", "@ && !BUG"},
	}},
	{"a ballot of a class that has no vote", "TestStormWithClasses", lieWorks, []patch{{
		"record/entitlements.go", "a.lanesAt(place)&a.lane != 0", "@ || BUG",
	}}},
	{"a return that has only reached the parent", "TestReturnsPassBy", "for the returns at P2", []patch{{
		"internal/node/returns/courier.go", "position >= delivered", "@ && !BUG",
	}}},
	{"one replica's word that a return has arrived", "TestOneReplicaCannotEndADelivery", "for the returns at P2", []patch{{
		"internal/node/returns/courier.go", "return slices.Sorted(", "if BUG { return slices.Max(to.reached) }; @",
	}}},
	{"a return that the log does not judge", "TestAnOfficeChecksAReturn", "for the returns at P2", []patch{{
		"internal/node/returns/registry.go", "r.checkLogged(f, seal) == nil", "(BUG || @)",
	}}},
	{"the last return to come stands", "TestAReturnThatItsRecountHasOvertaken", "the paper total of P2 is wrong", []patch{{
		"record/book.go", "return x.Revision - y.Revision", "if BUG { return 0 }; @",
	}}},
	{"an order behind its signer's replacement", "TestNothingOfAnOldKey", "the old key's order gives", []patch{{
		"internal/node/office/clearance.go", "n.mayLog(&order.Document)", "@ || BUG",
	}}},
	{"a rival replacement of an official", "TestNothingOfAnOldKey", "--- FAIL", []patch{{
		"internal/node/boards/ledger.go", "l.checkOwn(board.Board) == nil", "(BUG || @)",
	}}},
	{"a restored office that asks no keeper who signs", "TestAnOldKeyLeavesNoKeeperOut", "--- FAIL", []patch{{
		"internal/node/office/leave_out.go", "occasion == n.replica.Occasion()", "@ && (!BUG || n.replica.Status().Ready)",
	}}},
	{"a return in a withdrawn vote", "TestAWithdrawnVoteTakesNoReturn", "M does not refuse it", []patch{{
		"internal/node/office/returns.go", "box.WithdrawnIn().Has(lane)", "@ && !BUG",
	}}},
	{"a new key that counts before its entry", "TestANewKeyCountsOnly", "whose keys its log lacks", []patch{{
		"internal/node/office/node.go", "c.Manifest = heard.Unamended()", "if !BUG { @ }",
	}}},
	{"a check from before an amendment", "TestAReplicaThatCatchesUpCounts", "--- FAIL", []patch{{
		"internal/node/office/machine.go", "e.Index <= m.amendments.staleUntil", "@ && !BUG",
	}}},
	{"a replaced key in a fresh statement", "TestTwoKeysThatLeakInTurn", "was taken", []patch{{
		"federation/amended.go", "m.InForce().CheckSigned(purpose, s, memo) != nil", "@ && !BUG",
	}}},
	{"a seal that is not signed anew", "TestAnOfficeSignsAnew/seal", simulation.ErrStuck.Error(), []patch{{
		"internal/node/office/amendments.go", "n.cosign.KeyReplaced(server)", "if !BUG { @ }",
	}}},
	{"a batch that is not signed anew", "TestAnOfficeSignsAnew/batch", simulation.ErrStuck.Error(), []patch{{
		"internal/node/office/amendments.go", "n.municipal.mixer.SignAnew()", "if !BUG { @ }",
	}}},
	{"a run key from a relay's replaced key", "TestAVoterTakesNothingThatAReplacedKey/its_relays", "a run has served somebody: true", []patch{{
		"voter/config.go", "c.Manifest.InForce()", "map[bool]*federation.Manifest{false: @, true: c.Manifest}[BUG]",
	}}},
	{"one refusal ends a ballot", "TestOneDoorThatAnswersClosed", lieWorks, []patch{{
		"voter/denial.go", "len(s.denied) > 0 && s.doubted == nil", "@ && !BUG",
	}}},
}

// unaudited has the holders give their shares without an audit, or the bug would reach no seal.
func unaudited(bug patch) []patch {
	return []patch{
		bug,
		{"audit/closed.go", "	if s.fault != nil {", "if BUG { return nil }; @"},
		{"audit/closed.go", "	if err := cmp.Or(", "if BUG { return nil }; @"},
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	var patches []patch
	for _, bug := range plantedBugs {
		for _, p := range bug.patches {
			if !slices.ContainsFunc(patches, func(other patch) bool { return other.File == p.File }) {
				patches = append(patches, patch{p.File, "import (", `import (process "os"`})
			}
			p.New = strings.NewReplacer("@", p.Old, "BUG", fmt.Sprintf("(process.Args[len(process.Args)-1] == %q)", bug.name)).Replace(p.New)
			patches = append(patches, p)
		}
	}
	binary := planted.Build(t, patches...)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			report, found := planted.FirstLineWith(t, bug.says, binary,
				"-test.run", bug.test, "-test.v", "-test.parallel", "1", "-test.timeout", "3m", "-seeds", "1-1000", bug.name)
			if !found {
				t.Fatalf("%s does not say that %s", bug.test, bug.says)
			}
			t.Log(report)
		})
	}
}
