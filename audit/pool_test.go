package audit_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

// The voter at this place on the roll checks each forgery, with a receipt for the same position.
const member = 25

// A poolCase is a log with lodgements, what the audit finds in it, and what the member does.
// The second verifier knows each case by its name.
type poolCase struct {
	name, finding string
	fate          api.Fate
	forge         func(*poolForgery)
}

// afterFirst forges what follows an honest first batch, which takes up the entries 0 to 20.
func afterFirst(forge func(*poolForgery)) func(*poolForgery) {
	return func(f *poolForgery) {
		f.mix(f.Lodgements(0, 20))
		forge(f)
	}
}

// afterBoth changes an honest log whose second batch takes up the entries 21 to 44.
func afterBoth(forge func(*poolForgery)) func(*poolForgery) {
	return afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 23))
		forge(f)
	})
}

// inTranscript changes that of the second batch.
func inTranscript(forge func(*poolForgery, *lodging.Transcript)) func(*poolForgery) {
	return afterFirst(func(f *poolForgery) {
		t := f.next(f.Lodgements(20, 20), f.spoilt(40, 4))
		forge(f, t)
		f.log(t)
	})
}

var soundPools = []poolCase{
	{"honest", "", api.Mixed, func(f *poolForgery) {
		f.add(play(poolFederation(), town, 100, 22, 1))
		afterBoth(func(*poolForgery) {})(f)
	}},
	{"spoilt lodgements", "", api.Mixed, inTranscript(func(*poolForgery, *lodging.Transcript) {})},
	{"only spoilt lodgements", "", api.Broken, func(f *poolForgery) { f.mix(f.spoilt(0, 20)) }},
	{"copied envelopes", "", api.Mixed, func(f *poolForgery) {
		f.mix(f.Lodgements(0, 19), f.copying(19, member))
		f.mix(f.Lodgements(20, 20), f.copying(40, 3), f.copying(41, 3), f.copying(42, 30))
	}},
	{"repeated ballots", "", api.Mixed, afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 20), f.repeating(40, 3), f.repeating(41, 30))
		f.dropLast(3)
		f.dropLast(30)
		f.entries[21].Batch.Earlier = []shuffle.RunID{f.entries[0].Batch.Run}
	})},
	{"shared tokens", "", api.Mixed, afterFirst(func(f *poolForgery) { f.mix(f.Lodgements(20, 20), f.sharingToken(40, 3), f.sharingToken(41, 30)) })},
	{"a token on both paths", "", api.Mixed, func(f *poolForgery) {
		r := play(poolFederation(), town, 100, 22, 1)
		again, _ := record.Lodge(f.Lane, f.Credential(40), r.Seats[1].Secrets[local], 0)
		f.add(r)
		f.mix(f.Lodgements(0, 20))
		f.mix(append(f.Lodgements(20, 20), again))
	}},
	{"a pool below its floor", "", api.Broken, func(f *poolForgery) { f.held(f.Lodgements(10, 19)) }},
	{"a member left out", "", api.Broken, afterFirst(func(f *poolForgery) { f.mix(f.Lodgements(member+1, 20)) })},
}

var forgedPools = []poolCase{
	{"a ballot left out", ", entry 21: the mixed batch leaves out a true ballot", api.Broken, afterBoth(func(f *poolForgery) { f.dropLast(30) })},
	{"a ballot swapped in the log", ", entry 22: the ballot is no true one", api.Broken, afterBoth(func(f *poolForgery) {
		f.entries[22].Ballot = record.Encrypt(f.BallotKey(), f.entries[22].Ballot.Run, local, recordtest.Secret(), 0)
	})},
	{"a choice changed", ", entry 24: the ballot is no true one", api.Broken, afterBoth(func(f *poolForgery) { f.changeChoice(24) })},
	{"ballots out of order", ", entry 23: *out of order", api.Mixed, afterBoth(func(f *poolForgery) { slices.Reverse(f.entries[22:24]) })},
	{"a ballot counted twice", ", entry *: the token is counted twice", api.Mixed, afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 20), f.repeating(40, 3))
	})},
	{"a ballot left out for another of its token", ", entry 21: the mixed batch leaves out a true ballot", api.Broken, func(f *poolForgery) {
		f.mix(f.Lodgements(0, 19), f.sharingToken(19, 30))
		f.mix(f.Lodgements(20, 20))
		f.dropLast(30)
		f.entries[21].Batch.Earlier = []shuffle.RunID{f.entries[0].Batch.Run}
	}},
	{"an earlier batch not named", ", entry 21: the mixed batch leaves out a true ballot", api.Broken, afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 20), f.repeating(40, 3))
		f.dropLast(3)
	})},
	{"a ballot swapped by the office", ", entry 21: *the office's mix is invalid", api.Broken, inTranscript(func(f *poolForgery, t *lodging.Transcript) {
		t.Envelopes.Faces[0] = f.BallotKey().Encrypt(recordtest.Secret(), 0)
		slices.SortFunc(t.Envelopes.Faces, slices.Compare)
	})},
	{"an envelope swapped by the holder", ", entry 21: *the holder's mix is invalid", api.Broken, inTranscript(func(_ *poolForgery, t *lodging.Transcript) {
		t.Deposits.Faces[5][63] ^= 1
	})},
	{"a deposit blamed without proof", ", entry 21: *called spoilt without proof", api.Broken, inTranscript(func(_ *poolForgery, t *lodging.Transcript) {
		t.Deposits.Spoilt[0].Shared = nil
	})},
	{"a deposit blamed with a false proof", ", entry 21: *called spoilt without proof", api.Broken, inTranscript(func(_ *poolForgery, t *lodging.Transcript) {
		t.Deposits.Spoilt[0].Shared[100] ^= 1
	})},
	{"a false signature", ", entry 21: *the signature of member 20 is false", api.Broken, afterFirst(func(f *poolForgery) {
		lodgements := f.Lodgements(20, 21)
		lodgements[20].Signature[0] ^= 1
		f.mix(lodgements)
	})},
	{"a member twice", ", entry 21: *member 1 is repeated", api.Broken, afterFirst(func(f *poolForgery) { f.mix(f.Lodgements(20, 19), f.spoilt(20, 1)) })},
	{"a stranger", ", entry 21: member *not on the roll", api.Mixed, afterFirst(func(f *poolForgery) {
		stranger, _ := record.Lodge(f.Lane, new(poolFederation().Credentials[village][0].Key()), recordtest.Secret(), 0)
		f.mix(append(f.Lodgements(20, 20), stranger))
	})},
	{"a batch below the floor", ", entry 21: *a batch of 19", api.Broken, afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 19))
		f.mix(f.Lodgements(39, 21))
	})},
	{"a pool mixed below its floor", ", entry 0: *a batch of 19", api.Broken, func(f *poolForgery) { f.mix(f.Lodgements(20, 19)) }},
	{"a batch cut too large", ", entry 0: the batch has 21 lodgements", api.Broken, func(f *poolForgery) {
		f.mix(f.Lodgements(0, 21))
		f.mix(f.Lodgements(21, 22))
	}},
	{"a batch left out", ", entry 0: *where 0 is the next", api.Broken, afterBoth(func(f *poolForgery) { f.entries = f.entries[21:] })},
	{"the transcript of another batch", ", entry 21: *of other positions", api.Broken, afterBoth(func(f *poolForgery) {
		f.entries[21].Batch.Transcript = f.entries[0].Batch.Transcript
	})},
	{"a voter in two batches", ", entry 21: voter 3 of the roll gets a second token", api.Mixed, afterFirst(func(f *poolForgery) {
		f.mix(f.Lodgements(20, 20), f.spoilt(3, 1))
	})},
	{"a voter on both paths", ", entry 41: voter 42 of the roll gets a second token", api.Mixed, func(f *poolForgery) {
		f.add(play(poolFederation(), town, 42, 22, 1))
		afterBoth(func(*poolForgery) {})(f)
	}},
	{"a cancelled member", ": credential 7 of the roll has a token, but it was cancelled", api.Mixed, afterBoth(func(f *poolForgery) { f.cancel(7) })},
	{"a member called not served", ", entry 45: the request is of a voter who has a token", api.Mixed, afterBoth(func(f *poolForgery) {
		f.notServed(f.Lodgements(7, 1))
	})},
	{"an envelope dropped as a repeat", ", entry 21: *an envelope is dropped", api.Broken, afterFirst(func(f *poolForgery) {
		f.opened[f.envelopeOf(30).Stub()] = 0
		f.mix(f.Lodgements(20, 23))
	})},
	{"a copied envelope opened", ", entry 21: *or one is opened again", api.Mixed, afterFirst(func(f *poolForgery) {
		clear(f.opened)
		f.mix(f.Lodgements(20, 20), f.copying(40, 3))
		f.dropLast(3)
		f.entries[21].Batch.Earlier = []shuffle.RunID{f.entries[0].Batch.Run}
	})},
	{"a dropped ballot hidden", ": the seal says that 18 ballots were dropped", api.Broken, func(f *poolForgery) {
		f.held(f.Lodgements(10, 19))
		f.seal = func(s *record.Seal) { s.Dropped-- }
	}},
	{"a dropped ballot made up", ": the seal says that 10 ballots were dropped below the floor, but the log marks only 9", api.Broken, func(f *poolForgery) {
		f.held(f.Lodgements(10, 9))
		f.notServed(f.Lodgements(19, 10))
		f.seal = func(s *record.Seal) { s.Dropped++ }
	}},
	{"a lodged ballot called joint", ": the seal says 39 ballots lodged and 5 spoilt", api.Mixed, func(f *poolForgery) {
		f.add(play(poolFederation(), town, 100, 22, 1))
		inTranscript(func(*poolForgery, *lodging.Transcript) {})(f)
		f.seal = func(s *record.Seal) { s.Lodged, s.Spoilt = s.Lodged-1, s.Spoilt+1 }
	}},
}

func TestAuditorsAndMembersJudgeEachPool(t *testing.T) {
	n := voteOf(t, poolFederation())
	honest := load(t, download(t, n.Client()))
	for _, c := range slices.Concat(soundPools, forgedPools) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newPoolForgery()
			c.forge(f)
			archive := f.archive(t, c.name, n, honest)
			if report := recount(t, archive); c.finding == "" {
				wantFindings(t, report)
			} else {
				wantFindings(t, report, "invalid: office TOWN, referendum local"+c.finding)
			}
			wantFate(t, archive, inTiles, f.Receipt(member, member), c.fate)
		})
	}
}

// Before manifest 7 a token alone tells ballots apart, so only the first of two that share one may count.
func TestAnOlderVoteCountsOneBallotOfASharedToken(t *testing.T) {
	t.Parallel()
	older := federationUnder(federation.LineageVersion, poolFederation().Manifest.Mixing)
	n := voteOf(t, older)
	honest := load(t, download(t, n.Client()))
	const twice = "invalid: office TOWN, referendum local, entry *: the token is counted twice"
	for name, c := range map[string]struct {
		forge    func(*poolForgery)
		findings []string
	}{
		"the second left out": {afterFirst(func(f *poolForgery) {
			f.mix(f.Lodgements(20, 20), f.sharingToken(40, 3))
			f.dropLast(3)
			f.entries[21].Batch.Earlier = []shuffle.RunID{f.entries[0].Batch.Run}
		}), nil},
		"both counted": {afterFirst(func(f *poolForgery) { f.mix(f.Lodgements(20, 20), f.sharingToken(40, 3)) }), []string{twice}},
		"one on each path": {func(f *poolForgery) {
			r := play(older, town, 100, 22, 1)
			again, _ := record.Lodge(f.Lane, f.Credential(40), r.Seats[1].Secrets[local], 0)
			f.add(r)
			f.mix(f.Lodgements(0, 20))
			f.mix(append(f.Lodgements(20, 20), again))
		}, []string{twice}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &poolForgery{Pool: recordtest.NewPool(older, town, local), opened: lodging.Opened{}}
			c.forge(f)
			wantFindings(t, recount(t, f.archiveIn(t.TempDir(), n, honest)), c.findings...)
		})
	}
}

func inTiles(r api.Reader, receipt *record.LodgedReceipt) (*api.Lodged, error) {
	return r.LodgedInTiles(must.Get(r.Seal(local)).Seal, receipt)
}

// wantFate follows a receipt, and returns the names that this fetched.
func wantFate(t *testing.T, source api.Source, follow func(api.Reader, *record.LodgedReceipt) (*api.Lodged, error), receipt *record.LodgedReceipt, want api.Fate) (names []string) {
	t.Helper()
	must.Do(source.Read(t.Context(), town, func(r api.Reader) error {
		found := must.Get(follow(r.Watched(func(name string, _ []byte) { names = append(names, name) }), receipt.Evidence()))
		if found.Fate != want || (found.Fault != nil) != (want == api.Broken) {
			t.Fatalf("the fate is %d (%v), want %d", found.Fate, found.Fault, want)
		}
		if want != api.Mixed {
			return nil
		}
		inclusion, _ := found.Prove(receipt.Secret.Token())
		return inclusion.Check(must.Get(r.Seal(local)).Seal)
	}))
	return names
}

func TestAHeldLodgementIsCountedListedOrCancelled(t *testing.T) {
	n := voteOf(t, poolFederation())
	honest := load(t, download(t, n.Client()))
	for _, c := range []poolCase{
		{name: "counted", fate: api.Mixed, forge: afterBoth(func(*poolForgery) {})},
		{name: "listed", fate: api.NotServed, forge: func(f *poolForgery) { f.held(f.Lodgements(0, 19)) }},
		{name: "listed without the mark", fate: api.Broken, forge: func(f *poolForgery) { f.notServed(f.Lodgements(0, 19)) }},
		{name: "cancelled below the floor", fate: api.Cancelled, forge: func(f *poolForgery) {
			f.cancel(7)
			f.notServed(f.Lodgements(8, 3))
		}},
		{name: "cancelled before the floor", fate: api.Cancelled, forge: func(f *poolForgery) {
			f.mix(f.Lodgements(8, 20))
			f.cancel(7)
		}},
		{name: "forgotten by an empty log", fate: api.Broken, forge: func(*poolForgery) {}},
		{name: "forgotten among others", fate: api.Broken, forge: func(f *poolForgery) {
			f.cancel(6)
			f.notServed(f.Lodgements(8, 3))
		}},
		{name: "listed although the floor was reached", fate: api.Broken, forge: func(f *poolForgery) {
			f.mix(f.Lodgements(8, 20))
			f.notServed(f.Lodgements(7, 1))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newPoolForgery()
			c.forge(f)
			wantFate(t, f.archive(t, c.name, n, honest), inTiles, f.Receipt(7, record.Held), c.fate)
		})
	}
}

// publishPool has a pool's office save batches in a real box, and seal it.
func publishPool(n *publictest.Network, pool *recordtest.Pool, batches ...[]lodging.Lodgement) *record.SignedSeal {
	return publishPoolIn(n, record.NewBox(n.Manifest, pool.Office(), pool.Referendum()), pool, batches...)
}

func publishPoolIn(n *publictest.Network, box *record.Box, pool *recordtest.Pool, batches ...[]lodging.Lodgement) *record.SignedSeal {
	office := n.Offices[pool.Office()]
	for _, lodgements := range batches {
		t := pool.Save(box, lodgements)
		office.Change(func() { office.Transcripts[record.PoolRun(pool.Referendum(), t.Batch.First)] = t.Encode() })
	}
	office.Change(func() { office.KeySet = recordtest.KeySet(n.Federation, pool.Office()) })
	return n.SealLog(box.Seal())
}

func auditLiveAndArchived(t *testing.T, n *publictest.Network) {
	t.Helper()
	dir, only := t.TempDir(), audit.Options{Referenda: []int{local}}
	wantFindings(t, must.Get(audit.Run(t.Context(), n.Client(), only)))
	wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, only)))
	wantFindings(t, must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), only)))
}

func TestAllMembersOfABatchAskAlikeWhateverCheatsHaveCopied(t *testing.T) {
	n, f := publictest.Start(t, poolFederation()), newPoolForgery()
	err := n.Client().Read(t.Context(), town, func(r api.Reader) error {
		_, err := r.Lodged(f.Receipt(member, member))
		return err
	})
	if !errors.Is(err, api.ErrNotSealed) {
		t.Fatalf("before the seal: %v", err)
	}

	seal := publishPool(n, f.Pool,
		slices.Concat(f.Lodgements(100, 19), f.copying(119, member)),
		slices.Concat(f.Lodgements(120, 19), f.repeating(139, 60)),
		slices.Concat(f.Lodgements(20, 20), f.Lodgements(60, 1), f.spoilt(40, 4)))
	if seal.Tokens != 65 || seal.Lodged != 59 || seal.Spoilt != 6 || seal.Joint() != 0 {
		t.Fatalf("the seal has %+v", seal.Tally)
	}
	auditLiveAndArchived(t, n)
	client := n.Client()
	victims := wantFate(t, client, api.Reader.Lodged, f.Receipt(member, 20+member), api.Mixed)
	for voter := 20; voter < 40; voter++ {
		if names := wantFate(t, client, api.Reader.Lodged, f.Receipt(voter, 20+voter), api.Mixed); !slices.Equal(names, victims) {
			t.Fatalf("voter %d asks for %q, and the victim for %q", voter, names, victims)
		}
	}
}

func TestAnArchiveHasTheKeysOfALogWithoutAnyBallot(t *testing.T) {
	n, f := publictest.Start(t, poolFederation()), newPoolForgery()
	publishPool(n, f.Pool, f.spoilt(0, 20))
	auditLiveAndArchived(t, n)
}

func TestTheSearchForAReinstatedVotersLodgementReadsEachBatchOnce(t *testing.T) {
	n := voteOf(t, poolFederation())
	honest := load(t, download(t, n.Client()))
	for _, c := range []poolCase{
		{name: "lodged again", fate: api.Mixed, forge: afterBoth(func(*poolForgery) {})},
		{name: "not lodged again", fate: api.Reinstated, forge: afterFirst(func(*poolForgery) {})},
		{name: "reinstated beside a batch below the floor", fate: api.Broken, forge: func(f *poolForgery) { f.mix(f.Lodgements(0, 19)) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newPoolForgery()
			c.forge(f)
			f.cancel(member)
			undo := must.Get(record.NewReinstatement(f.Manifest(), town, record.Reinstatement{Credential: f.Credential(member).Public()}))
			f.entries = append(f.entries, record.Entry{Order: recordtest.Signed(poolFederation(), undo).Encode()})
			fetched := map[string]bool{}
			once := func(name string, _ []byte) {
				if fetched[name] && strings.Contains(name, api.TranscriptDir) {
					t.Fatalf("%s is fetched again", name)
				}
				fetched[name] = true
			}
			follow := func(r api.Reader, receipt *record.LodgedReceipt) (*api.Lodged, error) {
				return inTiles(r.Watched(once), receipt)
			}
			wantFate(t, f.archive(t, c.name, n, honest), follow, f.Receipt(member, record.Held), c.fate)
		})
	}
}
