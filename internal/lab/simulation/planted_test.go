//go:build tworounds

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
	relayDir     = "internal/node/relay/"
	lineDir      = "internal/node/municipal/line/"
	runDir       = "internal/node/municipal/run/"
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
	{"a receipt before majority sync", "TestStorm$", simulation.ErrEarlyReceipt.Error(), []patch{{
		"internal/node/replica/raft.go", "r.log.whenDurable(func() { r.deliver(m.GetResponses()...) })",
		"if BUG { r.deliver(m.GetResponses()...); return }; @",
	}}},
	{"a vote before catching up", "TestAWipedReplica", simulation.ErrForked.Error(), []patch{{
		"internal/node/replica/raft.go", "	if r.node == nil {\n		return nil\n",
		`if m := new(pb.Message); BUG && r.node == nil && proto.Unmarshal(body[1:], m) == nil &&
			(m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote) &&
			r.log.history.last().compare(position{m.GetLogTerm(), m.GetIndex()}) <= 0 {
			r.deliver(&pb.Message{Type: (m.GetType() + 1).Enum(), From: m.To, To: m.From, Term: m.Term})
		}
		@`,
	}, {
		"internal/node/replica/tally.go", "len(votes) == len(r.peers)", "(@ || BUG)", // or the witnesses would stop it
	}, {
		"internal/node/replica/tally.go", "compare(r.panel.floor) < 0", "@ && !BUG",
	}, {
		"internal/node/replica/restore.go", "counted.index > 0", "@ && !BUG",
	}}},
	// The term is not checked, and a deposed leader passes its proposals on. The relays have
	// pledged by then, so the run gets no key and its voters wait.
	{"a run held in a later term", "TestADeposedLeader", simulation.ErrStuck.Error(), []patch{
		{ballotboxDir + "hold.go", "run.Term() != term", "@ && !BUG"},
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
		ballotboxDir + "hold.go", "if !spend {", "if !spend || BUG {",
	}}},
	{"a token counted twice", "TestAColludersSecondEnvelope", simulation.ErrCountedTwice.Error(), []patch{
		{"record/intake.go", "return markOf(x.Token()) == markOf(y.Token())", "@ && !BUG"},
	}},
	{"a close that drops held runs", "TestAHeldRunIsFinishedHoweverLate", "have no receipt", []patch{{
		lineDir + "closing.go", "s.held && !(s.stopped && s.heldInVain)", "@ && !BUG",
	}, {
		lineDir + "closing.go", "case !s.stopped && !s.settled", "@ && !BUG",
	}}},
	{"a new leader that waits for no ticket", "TestTicketsAre", "have no receipt", []patch{{
		lineDir + "trouble.go", "l.Host.Now() >= l.troubles.calmAt", "@ || BUG",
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
		"federation/holders.go", "return 2*len(holders) > all", "@ || BUG && len(holders) > 0",
	}}},
	{"a holder that records a second closing", "TestHoldersOpenNoSecondClosing", lieWorks, []patch{{
		"internal/node/holder/holder.go", "|| h.records[s] != nil", "@ && !(BUG && h.records[s].Saved > closing.Saved)",
	}}},
	{"a holder that records at any time", "TestAllOfAnOfficesSecrets", lieWorks, []patch{{
		"internal/node/holder/holder.go", "&& h.due(closing)", "&& (h.due(closing) || BUG)",
	}}},

	{"relays that ignore a refusal", "TestLeaderCannotVoidARunThatItHasRead/the_follower_delayed", lieWorks, []patch{{
		relayDir + "poll.go", "theirs.void != p.pledge.void", "@ && !BUG",
	}, {
		relayDir + "poll.go", "case pledged.void != proposed.void", "@ && !BUG",
	}}},
	{"a relay that tells nobody of a key", "TestLeaderCannotVoidARunThatItHasRead/the_relay_started", lieWorks, []patch{{
		relayDir + "relay.go", "o.book.take(run, hold) == hold", "@ && !BUG",
	}}},
	{"a key given after a pledge", "TestLeaderCannotReadARunThatItHasVoided/with_all_up", lieWorks, []patch{{
		relayDir + "pledge.go", "case b.voids[run] != nil", "@ && !BUG",
	}}},
	{"a restarted relay that asks nobody", "TestLeaderCannotReadARunThatItHasVoided/a_relay_started", lieWorks, []patch{{
		relayDir + "relay.go", "hold.agreed = o.mixed[run]", "@ || BUG",
	}}},
	{"any heartbeat is believed", "TestLeaderCannotStopAFollower.*/a_heartbeat", lieWorks, []patch{{
		"internal/node/replica/raft.go", "m.GetCommit() > r.log.history.last().index", "@ && !BUG",
	}}},
	{"a client that takes a second seat", "TestLeaderCannotTellMembers/in_no_words", lieWorks, []patch{{
		"voter/run.go", "kind == protocol.KindInvitation && !seated:", "kind == protocol.KindInvitation && (!seated || BUG):",
	}}},
	{"a client that needs no relay's word", "TestLeaderCannotTellMembers/by_a_majority", lieWorks, []patch{{
		"voter/outcome.go", "void.By == nil", "@ && !BUG",
	}}},
	{"a client that takes any secret", "TestLeaderCannotTellMembers/by_a_false_secret", lieWorks, []patch{{
		"voter/outcome.go", "!s.wallet.Seat.Jammed([32]byte(secret))", "@ && !BUG",
	}}},
	{"a client that takes any list of members", "TestLeaderCannotTellMembers/by_its_own_word", lieWorks, []patch{{
		"voter/outcome.go", "seat.Relay, c.Memo); err != nil", "@ && !BUG",
	}}},
	{"any key fits", "TestAFalseKeyVoidsNoRun", lieWorks, []patch{{
		"shuffle/spare.go", "return keyHash(c.Run, key) == c.keyHash", "@ || BUG",
	}}},
	{"a cover that is not the signed one", "TestADamagedSpareVoidsNoRun", lieWorks, []patch{{
		"shuffle/spare.go", "c.hashRest() != c.rest", "@ && !BUG",
	}}},
	{"a repeated tag voids its run", "TestAColludersSecondEnvelope", lieWorks, []patch{{
		ballotboxDir + "issue.go", "o.lanes = append(o.lanes, record.CheckBallots(keys.Key(referendum), ballots))",
		`if BUG && slices.ContainsFunc(ballots, func(c elgamal.Ballot) bool {
			return slices.ContainsFunc(ballots, func(d elgamal.Ballot) bool { return !slices.Equal(c, d) && c.Token() == d.Token() })
		}) {
			return &opened{lie: true}
		}
		@`,
	}}},
	// These two void a run as a relay's lie does, or the relays' pledges would stop them.
	{"a new term voids held runs", "TestACrashAfterTheReveal", lieWorks, []patch{{
		ballotboxDir + "box.go", "clear(b.trusted)", "@; for BUG && len(b.holds) > 0 { id := b.holds[0].Spare.Run; b.void(id); b.runs[id].RelayLied = true }",
	}}},
	{"a close voids held runs", "TestALaneThatCloses", lieWorks, []patch{{
		ballotboxDir + "close.go", "requests = append(requests, h.members...)",
		"if BUG { b.void(h.Spare.Run); b.runs[h.Spare.Run].RelayLied = true; event.Runs = append(event.Runs, h.Spare.Run); continue }; @",
	}}},
	{"a lane below the floor is mixed", "TestALaneBelowTheFloor", lieWorks, []patch{{
		"shuffle/table.go", "voters >= floor", "@ || BUG",
	}}},
	{"followers take the leader's ciphers", "TestLeaderCannotLeaveOutABallot", lieWorks, []patch{{
		ballotboxDir + "issue.go", "			if !ok {", "if !ok && !BUG {",
	}}},
	{"a client that looks for its own leaf first", "TestADoorCannotSeeWhoMissesALeaf", lieWorks, []patch{{
		"voter/outcome.go", "x.Receipts.Check(c.Manifest, c.Office, c.Memo); err != nil",
		`@ && (!BUG || slices.ContainsFunc(s.wallet.Tokens, func(t Token) bool {
			_, found := x.Receipts.Of(t.Ballot)
			return !found
		}))`,
	}}},
	{"one relay for every run", "TestALyingRelay/it_(cries_jam|bars_one)", lieWorks, []patch{{
		runDir + "relays.go", "n.nextRelay = nil, i+1", "@; if BUG { n.nextRelay = 0 }",
	}, {
		runDir + "relays.go", "*v.Doubts == n.office.Relays[i]", "@ && !BUG",
	}, {
		runDir + "relays.go", "return !n.relays[i].lied && !n.Box.Lied(i)", "@ || BUG",
	}}},
	{"a relay's word is taken in the final batch", "TestALyingRelay/it_bars_all", lieWorks, []patch{{
		runDir + "mix.go", "if r.watch.final &&", "@ !BUG &&",
	}}},
	{"a rerun goes to the relay in turn", "TestVotersWhomARelayBars", lieWorks, []patch{{
		runDir + "relays.go", "n.nextRelay = i + 1", "if !BUG { @ }",
	}}},
	{"a false spare is issued", "TestALyingRelay/it_swaps", lieWorks, []patch{{
		"shuffle/spare.go", "hashEnvelopes(s.Run, s.Lanes, lanes) != s.checksums", "@ && !BUG",
	}}},
	{"only the run's relay is asked for the key", "TestALyingRelay/it_withholds", lieWorks, []patch{{
		"internal/node/municipal/finisher/finisher.go", "t.tries == 0", "@ || BUG",
	}}},
	{"a spare that does not open stays held", "TestALyingRelay/it_leaves", lieWorks, []patch{{
		ballotboxDir + "void.go", "first == second", "@ || BUG",
	}}},
	{"a false spare's void needs a poll", "TestALyingRelay/it_swaps", lieWorks, []patch{{
		ballotboxDir + "word.go", "case run.RelayLied", "@ && !BUG",
	}}},
	{"a refusal to pledge needs no proof", "TestARelayThatRefuses/with_a_hold", lieWorks, []patch{{
		relayDir + "poll.go", "proof); err == nil", "proof); (err == nil || BUG)",
	}}},
	{"one refusal ends a ballot", "TestOneDoorThatAnswersClosed", lieWorks, []patch{{
		"voter/session.go", "len(s.denied) == 0 || s.doubted != nil", "@ || BUG",
	}}},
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
