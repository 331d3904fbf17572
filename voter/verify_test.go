package voter_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/voter/native"
)

const checkers = 4

// A count is a vote whose town has two batches of a few voters.
type count struct {
	*federationtest.Federation
	town, province, top int
	receipts            [2][checkers]*record.Receipt // by batch and member
}

func newCount() *count {
	f := federationtest.New(federationtest.Tree(2*checkers, 1, 1))
	c := &count{Federation: f, town: f.Office("O-0-0"), province: f.Office("O-0"), top: f.Manifest.Top}
	for batch := range c.receipts {
		for member := range checkers {
			c.receipts[batch][member] = c.receipt(batch, member, 0)
		}
	}
	return c
}

func (c *count) receipt(batch, member, choice int) *record.Receipt {
	return memberReceipt(c.Federation, c.town, batch, member, choice)
}

func receiptOf(f *federationtest.Federation, office, choice int) *record.Receipt {
	return memberReceipt(f, office, 1, 7, choice)
}

func receiptsOf(f *federationtest.Federation, office int, run shuffle.RunID, lanes federation.Lanes, casts ...record.Ballot) *record.Receipts {
	bundle := record.NewBundle(run, lanes, shuffle.AllPositions(batch), casts...)
	return &record.Receipts{Bundle: bundle, Signatures: f.Majority(office, record.PurposeReceipt, bundle.Body()).Signatures}
}

func memberReceipt(f *federationtest.Federation, office, batch, member, choice int) *record.Receipt {
	run := shuffle.RunID{byte(batch)}
	cast := recordtest.Ballot(f, office, run, 0, member, choice)
	receipts := receiptsOf(f, office, run, federation.Lane(0), cast)
	receipt, _ := must.Get(receipts, receipts.Check(f.Manifest, office, nil)).Of(cast)
	receipt.Secret = record.NewSecret(recordtest.Key(f, office, 0), recordtest.Secret(run, 0, member))
	return receipt
}

// log seals the town's log with the given ballots in place of the first voter's.
func (c *count) log(first ...*record.Receipt) *record.SealedLog {
	box := record.NewBox(c.Manifest, c.town, 0)
	for _, batch := range [][]*record.Receipt{slices.Concat(first, c.receipts[0][1:]), c.receipts[1][:]} {
		var ballots []record.Ballot
		for _, receipt := range batch {
			ballots = append(ballots, receipt.Cast.Ballot)
		}
		recordtest.Save(c.Federation, c.town, box, ballots...)
	}
	return box.Seal()
}

// A liveCount is a count on real handlers.
type liveCount struct {
	*count
	*publictest.Network
}

func (c liveCount) sealTown() { c.SealLog(c.log(c.receipts[0][0])) }

// sealAbove records as failed whatever has not sealed.
func (c liveCount) sealAbove() {
	c.SealParent(c.province, 0)
	c.SealParent(c.top, 0)
}

func (c liveCount) sealAll() {
	c.sealTown()
	c.sealAbove()
}

// A tap notes each request of one voter, and when it came.
type tap struct {
	voter.Web
	began    time.Time
	requests []string
	offices  map[int]bool
}

func newTap(web voter.Web) *tap { return &tap{Web: web, began: time.Now(), offices: map[int]bool{}} }

func (w *tap) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	w.requests = append(w.requests, fmt.Sprint(time.Since(w.began), " ", from.Office, " ", path))
	w.offices[from.Office] = true
	return w.Web.Fetch(ctx, from, path)
}

// A movedTown cannot be reached by whoever lacks its amendments, which the offices above have.
type movedTown struct {
	voter.Web
	known      *federation.Manifest
	town       int
	amendments []byte
}

func (w movedTown) Fetch(ctx context.Context, from federation.ReplicaID, path string) (int, []byte, error) {
	switch {
	case from.Office == w.town && len(w.known.Amendments()) == 0:
		return 0, nil, errors.New("connection refused")
	case strings.Contains(path, "amendments"):
		return http.StatusOK, w.amendments, nil
	}
	return w.Web.Fetch(ctx, from, path)
}

func TestVerifyFindsAnOfficeThatHasMoved(t *testing.T) {
	c := newPooledCount(t)
	c.mix(0)
	c.seal()
	bare := must.Get(federation.ParseManifest(c.count.Frozen))
	moved, _ := c.count.Amendment(federation.ReplicaID{Office: c.town}, "moved.example:7100")
	web := movedTown{c.web(), bare, c.town, bare.EncodeAmendments(moved)}
	if found := voter.VerifyAll(t.Context(), bare, []*record.Receipt{c.pool.Receipt(0, 0).Receipt()}, web, nil, 0)[0]; found.Standing != voter.Counted {
		t.Errorf("got %+v", found)
	}
}

func TestVerify(t *testing.T) {
	for _, test := range []struct {
		name     string
		change   func(liveCount)
		standing voter.Standing
		office   string
		seals    int
		asked    int // offices
		err      error
	}{
		{"counted", liveCount.sealAll, voter.Counted, "TOP", 3, 1, nil},
		{"two replicas down", func(c liveCount) {
			c.sealAll()
			c.Stop(federation.ReplicaID{Office: c.town, Replica: 0})
			c.Stop(federation.ReplicaID{Office: c.town, Replica: 2})
		}, voter.Counted, "TOP", 3, 1, nil},
		{"still open", func(liveCount) {}, voter.Pending, "O-0-0", 0, 2, nil},
		{"top not sealed", func(c liveCount) { c.sealTown(); c.SealParent(c.province, 0) }, voter.Pending, "TOP", 2, 1, nil},
		{"office down", func(c liveCount) { c.sealAll(); c.StopOffice(c.town) }, voter.Pending, "O-0-0", 0, 2, voter.ErrUnreachable},
		{"province down", func(c liveCount) { c.sealAll(); c.StopOffice(c.province) }, voter.Pending, "O-0", 1, 3, voter.ErrUnreachable},
		{"office cut off from those above", func(c liveCount) { c.sealAll(); c.CutOff(c.town) }, voter.Counted, "TOP", 3, 2, nil},
		{"office failed", func(c liveCount) { c.sealAbove(); c.sealTown() }, voter.Uncounted, "O-0-0", 1, 1, nil},
		{"office failed and gone", func(c liveCount) { c.sealAbove(); c.StopOffice(c.town) }, voter.Uncounted, "O-0-0", 0, 2, nil},
		{"province failed and gone", func(c liveCount) {
			c.sealTown()
			c.SealParent(c.top, 0)
			c.StopOffice(c.province)
		}, voter.Uncounted, "O-0", 1, 1, nil},
		{"ballot dropped", func(c liveCount) { c.SealLog(c.log()); c.sealAbove() }, 0, "", 0, 1, voter.ErrBroken},
		{"ballot swapped", func(c liveCount) { c.SealLog(c.log(c.receipt(0, 0, 1))); c.sealAbove() }, 0, "", 0, 1, voter.ErrBroken},
		{"batch dropped", func(c liveCount) {
			c.SealLog(record.NewBox(c.count.Manifest, c.town, 0).Seal())
			c.sealAbove()
		}, 0, "", 0, 1, voter.ErrBroken},
		{"another seal in the slot", func(c liveCount) { c.SealLog(c.log()); c.sealAbove(); c.sealTown() }, 0, "", 0, 1, voter.ErrBroken},
		{"altered receipt", func(c liveCount) { c.receipts[0][0].Cast.Encrypted = c.receipt(0, 0, 1).Cast.Encrypted }, 0, "", 0, 0, voter.ErrReceipt},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCount()
			n := publictest.Start(t, c.Federation)
			test.change(liveCount{c, n})
			web := newTap(native.Transport{Manifest: c.Manifest, DialTCP: n.Dial})
			got, err := voter.Verify(t.Context(), c.Manifest, c.receipts[0][0], web, nil)
			if !errors.Is(err, test.err) || got.Standing != test.standing || len(got.Seals) != test.seals ||
				test.office != "" && got.Office != c.Office(test.office) || len(web.offices) != test.asked {
				t.Fatalf("got %+v, %v after %q", got, err, web.requests)
			}
			if got.Proof == nil {
				return
			}
			offline, err := voter.CheckProof(c.Manifest, must.Get(record.ParseProof(got.Proof.Encode())), nil)
			if err != nil || offline.Standing != got.Standing || offline.Office != got.Office {
				t.Errorf("offline, the proof says %+v, %v", offline, err)
			}
		})
	}
}

// The office has signed its log, and waits for its holders to count it.
func TestVerifyAgainstAClosing(t *testing.T) {
	c := newCount()
	receipt := c.receipts[0][0]
	for name, test := range map[string]struct {
		log *record.SealedLog
		err error
	}{
		"ballot kept":    {c.log(receipt), nil},
		"ballot dropped": {c.log(), voter.ErrBroken},
		"ballot swapped": {c.log(c.receipt(0, 0, 1)), voter.ErrBroken},
	} {
		t.Run(name, func(t *testing.T) {
			n := publictest.Start(t, c.Federation)
			n.SealLog(test.log)
			town := n.Offices[c.town]
			town.Change(func() { town.Referenda[0].Seal = nil })
			got, err := voter.Verify(t.Context(), c.Manifest, receipt, native.Transport{Manifest: c.Manifest, DialTCP: n.Dial}, nil)
			isInClosing := got.Standing == voter.Pending && got.Closing != nil && got.Closing.Saved == 2*checkers
			if !errors.Is(err, test.err) || isInClosing != (test.err == nil) {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}

func TestAnOfficeCannotHideTheTotalFromAVoterWhoWaits(t *testing.T) {
	c := newCount()
	n := publictest.Start(t, c.Federation)
	n.SealLog(c.log()) // the parent gets a seal without the ballot
	liveCount{c, n}.sealAbove()
	receipt := c.receipts[0][0]
	log := c.log(receipt) // and the voter gets one with it
	chain := api.NewChain(c.Manifest, c.town, 0)
	chain.Current, chain.Seals[0] = true, recordtest.Sign(c.Federation, log.Seal())
	for i := range 3 {
		n.Wrap(federation.ReplicaID{Office: c.town, Replica: i}, func(http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write(must.Get(log.AppendRange(chain.Append(nil), receipt.Cast.Run)))
			})
		})
	}
	web := native.Transport{Manifest: c.Manifest, DialTCP: n.Dial}
	if found, err := voter.Verify(t.Context(), c.Manifest, receipt, web, nil); err != nil || found.Standing != voter.Pending {
		t.Errorf("at a glance: %+v, %v", found, err)
	}
	if found := voter.VerifyAll(t.Context(), c.Manifest, []*record.Receipt{receipt}, web, nil, time.Nanosecond); !errors.Is(found[0].Err, voter.ErrBroken) {
		t.Errorf("after waiting: %+v, want ErrBroken", found[0])
	}
}

func TestVerifyAfterTheServersHaveGoneOnToAnotherVote(t *testing.T) {
	c := newCount()
	n := publictest.Start(t, c.Federation)
	liveCount{c, n}.sealAll()
	dir := t.TempDir()
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))

	next, manifest := *c.Federation, *c.Manifest // the same servers and keys
	manifest.Hash[0]++
	next.Manifest = &manifest
	web := native.Transport{Manifest: c.Manifest, DialTCP: publictest.Start(t, &next).Dial}
	receipts := []*record.Receipt{c.receipts[0][0], c.receipts[1][2]}
	for _, found := range voter.VerifyAll(t.Context(), c.Manifest, receipts, web, nil, time.Hour) {
		if !errors.Is(found.Err, api.ErrOtherVote) {
			t.Errorf("from the servers: %v, want ErrOtherVote", found.Err)
		}
	}
	for _, found := range voter.VerifyArchived(t.Context(), must.Get(audit.OpenArchive(dir)), receipts) {
		if found.Err != nil || found.Standing != voter.Counted {
			t.Fatalf("from the archive: %+v", found)
		}
		if _, err := voter.CheckProof(&manifest, found.Proof, nil); err == nil || !strings.Contains(err.Error(), "another vote") {
			t.Errorf("the proof under the next vote's manifest: %v", err)
		}
	}
}

// A spy is a town that wants to learn who cast the first ballot. The offices
// above it seal a few seconds after a voter first asks.
type spy struct {
	*count
	log   *record.SealedLog
	alter func(answer []byte) []byte // applied to a voter's first answer
	began time.Time
}

func (s *spy) Fetch(_ context.Context, _ federation.ReplicaID, path string) (int, []byte, error) {
	chain := api.NewChain(s.Manifest, s.town, 0)
	chain.Current, chain.Seals[0] = true, recordtest.Sign(s.Federation, s.log.Seal())
	for i := 1; i < len(chain.Seals) && time.Since(s.began) > 3*time.Second; i++ {
		total := must.Get(record.Combine(s.Manifest, 0, chain.Offices[i], []record.Filling{{Seal: chain.Seals[i-1]}}))
		chain.Seals[i] = recordtest.Sign(s.Federation, total)
	}
	for _, batch := range s.receipts {
		if run := batch[1].Cast.Run; strings.Contains(path, run.String()) {
			answer := must.Get(s.log.AppendRange(chain.Append(nil), run))
			if s.alter != nil {
				answer, s.alter = s.alter(answer), nil
			}
			return http.StatusOK, answer, nil
		}
	}
	return http.StatusNotFound, nil, nil
}

// A checker is a program that checks one member's receipts.
type checker func(receipts []*record.Receipt, web voter.Web)

// behaviours counts the different ways in which the members ask a spy. Each has a
// receipt from both batches. The clock is the test's own, so the times of their
// requests compare exactly.
func (c *count) behaviours(t *testing.T, office spy, check checker) int {
	seen := map[string]bool{}
	synctest.Test(t, func(*testing.T) {
		for member := range checkers {
			office := office
			office.count, office.began = c, time.Now()
			web := newTap(&office)
			check([]*record.Receipt{c.receipts[0][member], c.receipts[1][member]}, web)
			seen[strings.Join(web.requests, "\n")] = true
		}
	})
	return len(seen)
}

func TestMembersOfABatchAreAlikeOnTheWire(t *testing.T) {
	c, ctx := newCount(), context.WithoutCancel(t.Context())
	victim := c.receipts[0][0]
	entry := victim.Cast.Ballot.Append(nil)
	blank := func(answer []byte) []byte { return bytes.Replace(answer, entry, make([]byte, len(entry)), 1) }
	// The control stops waiting for the total once it finds its ballot missing.
	control := func(receipts []*record.Receipt, web voter.Web) {
		for {
			if found, err := voter.Verify(ctx, c.Manifest, receipts[0], web, nil); err != nil || found.Standing != voter.Pending {
				return
			}
			time.Sleep(time.Second)
		}
	}
	for name, test := range map[string]struct {
		office spy
		broken int // receipts, of all members
	}{
		"an honest office":                {spy{log: c.log(victim)}, 0},
		"a majority drops the ballot":     {spy{log: c.log()}, 1},
		"a majority changes the ballot":   {spy{log: c.log(c.receipt(0, 0, 1))}, 1},
		"a replica blanks out the ballot": {spy{log: c.log(victim), alter: blank}, 0},
	} {
		var counted, broken int
		ways := c.behaviours(t, test.office, func(receipts []*record.Receipt, web voter.Web) {
			for _, found := range voter.VerifyAll(ctx, c.Manifest, receipts, web, nil, time.Minute) {
				if found.Standing == voter.Counted {
					counted++
				} else if errors.Is(found.Err, voter.ErrBroken) {
					broken++
				}
			}
		})
		if ways != 1 || broken != test.broken || counted != 2*checkers-broken {
			t.Errorf("%s: the members ask in %d different ways, and find %d ballots counted and %d not", name, ways, counted, broken)
		}
		if ways := c.behaviours(t, test.office, control); ways != 1+test.broken {
			t.Errorf("%s: the control's members ask in %d different ways, want %d", name, ways, 1+test.broken)
		}
	}
}

// A cheat has cast the first member's ballot in the other run first.
func TestAMemberWhoseBallotWasMovedAsksLikeTheRest(t *testing.T) {
	c, ctx := newCount(), context.WithoutCancel(t.Context())
	log, casts := c.log(c.receipts[0][0]), []record.Ballot{c.receipts[0][0].Cast.Ballot}
	for _, receipt := range c.receipts[1][1:] {
		casts = append(casts, receipt.Cast.Ballot)
	}
	receipts := must.Get(protocol.ParseReceipts(protocol.ReceiptsFrame(receiptsOf(c.Federation, c.town, casts[1].Run, federation.Lane(0), casts...))[1:]))
	must.Get(receipts, receipts.Check(c.Manifest, c.town, nil))
	for member, cast := range casts {
		cast.Run = receipts.Run
		if c.receipts[1][member], _ = receipts.Of(cast); c.receipts[1][member] == nil {
			t.Fatalf("member %d has no receipt", member)
		}
	}
	ways := c.behaviours(t, spy{log: log}, func(receipts []*record.Receipt, web voter.Web) {
		if found := voter.VerifyAll(ctx, c.Manifest, receipts[1:], web, nil, time.Minute)[0]; found.Standing != voter.Counted {
			t.Errorf("a member finds %+v", found)
		}
	})
	if ways != 1 {
		t.Errorf("the members ask in %d different ways", ways)
	}
}
