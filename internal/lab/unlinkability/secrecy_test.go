package unlinkability

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

const yes, no = 0, 1

// A village votes 60 to 40. The 40 who come first all choose alike, and more than fill its first batch.
type village struct {
	*vote
	seen []world.Event // by any machine: the office, its relays and its holders
}

// newVillage has its voters come so fast that they shuffle, or with unfilled pools so slowly that they lodge.
func newVillage(first int, s setting) *village {
	gap := time.Second / 5
	if s.unfilled {
		gap = 2 * time.Second
	}
	s.voters, s.closes, s.calm, s.steady = 100, 6*time.Minute, true, true
	s.plan = func(_ *vote, i int, p *simulation.Plan) {
		p.Arrives, p.Choices = time.Second+time.Duration(i)*gap, voter.Choices{rail: yes}
		if first == yes && i >= 60 || first == no && i < 40 {
			p.Choices[rail] = no
		}
	}
	v := &village{vote: newVote(s)}
	v.Tap(func(e world.Event) { v.seen = append(v.seen, e) })
	return v
}

// saved returns the ballots of runs that have receipts, in the order of their voters.
func (v *village) saved() (ballots []record.Ballot) {
	for _, who := range v.Voters {
		if who.Done && who.Results[0].Receipt.Lodged == nil {
			ballots = append(ballots, who.Results[0].Receipt.Cast.Ballot)
		}
	}
	return ballots
}

// expectHidden tries the secrets of each side on some ballots. Both together are the
// control: they make the choices plain.
func (v *village) expectHidden(t *testing.T, what string, ballots []record.Ballot, want ...int) {
	t.Helper()
	for who, sides := range map[string][]elgamal.Side{"a relay": nil, "the office": {elgamal.Office}, "a holder": {elgamal.Holders}} {
		if got := v.Peel(office, ballots, nil, sides...); shows(got) {
			t.Errorf("%s reads %v in %s", who, got, what)
		}
	}
	if got := v.Peel(office, ballots, nil, elgamal.Office, elgamal.Holders); !slices.Equal(got, want) {
		t.Errorf("control: together they read %v in %s, want %v", got, what, want)
	}
}

// withEnvelopesOpened returns a log, followed by the ballot of each envelope that has its cipher behind it there.
func (v *village) withEnvelopesOpened(log []byte) []byte {
	all, size := slices.Clone(log), shuffle.EnvelopeSize(v.Manifest, 0)
	for rest := log; len(rest) >= size+len(sig.Cipher{}); rest = rest[1:] {
		if ballot, opens := record.OpenEnvelope(v.Manifest, office, 0, rest[:size], sig.Cipher(rest[size:])); opens {
			all = append(all, ballot...)
		}
	}
	return all
}

// The office's disks have every ballot, and so has the public record after the close.
func TestAUnanimousBatchAndTheRunningCountStayHidden(t *testing.T) {
	v := newVillage(yes, setting{})
	v.Run(5 * time.Minute)
	ballots, disk := v.saved(), v.withEnvelopesOpened(v.Offices[office][2].Disk.Bytes(disklog.LogFile))
	if slices.ContainsFunc(ballots, func(b record.Ballot) bool { return !bytes.Contains(disk, []byte(b.Encrypted)) }) {
		t.Fatal("a follower lacks a ballot")
	}
	first := slices.IndexFunc(ballots, func(b record.Ballot) bool { return b.Run != ballots[0].Run })
	v.expectHidden(t, "one ballot", ballots[:1], 1, 0, 0, 0)
	v.expectHidden(t, "the first batch", ballots[:first], first, 0, 0, 0)
	v.expectHidden(t, "the running count", ballots, 60, len(ballots)-60, 0, 0)

	// The total is public, so the other batches would give the first away.
	v.finish()
	v.expectHidden(t, "the other batches", v.saved()[first:], 60-first, len(ballots)-60, 0, 0)
	// The simulator has made sure that holders shared no other sum. What is left is a secret that has strayed.
	secrets := finder[string]{}
	for _, who := range v.Voters {
		if lodged := who.Results[0].Receipt.Lodged; lodged != nil {
			secrets[mark(lodged.Secret.Seed[:])] = "a lodgement's"
		} else {
			secrets[mark(must.Get(voter.ParseWallet(who.Wallet)).Tokens[0].Secret.Seed[:])] = "a ballot's"
		}
	}
	for _, own := range v.Federation.Secrets {
		secrets[mark(own[0].Shared[:])] = "an office's"
	}
	for _, e := range v.seen {
		for _, whose := range secrets.in(e.Body) {
			t.Fatalf("%s has seen %s secret", v.Manifest.ReplicaName(e.Machine), whose)
		}
	}
}

// A shape is all of an event but its bytes.
type shape struct {
	at            time.Duration
	machine, peer federation.ReplicaID
	kind          world.EventKind
	address, size int
}

func shapesOf(events []world.Event) (shapes []shape) {
	for _, e := range events {
		shapes = append(shapes, shape{e.At, e.Machine, e.Peer, e.Kind, e.Address, len(e.Body)})
	}
	return shapes
}

// Two villages differ only in who chose what. Nobody may tell them apart by the time,
// size or kind of any message. In the control each voter also sends its choice in plain.
func TestNoMachineCanTellHowTheFirstBatchVoted(t *testing.T) {
	alike := func(s setting) bool {
		var shapes [2][]shape
		for first := range shapes {
			v := newVillage(first, s)
			if seal := v.finish().Seal(office, rail); !slices.Equal(seal.Counts, []uint64{60, 40, 0}) {
				t.Fatalf("the village voted %v", seal.Counts)
			}
			shapes[first] = shapesOf(v.seen)
		}
		return slices.Equal(shapes[yes], shapes[no])
	}
	if !alike(setting{}) || !alike(setting{unfilled: true}) {
		t.Error("some machine can tell the two apart")
	}
	if alike(setting{wrapVoter: func(v *vote, who *simulation.Voter, s simulation.Session) simulation.Session {
		v.call(who, []byte(v.Manifest.Referenda[rail].Options[who.Choices[rail]]))
		return s
	}}) {
		t.Error("none can, even with plain choices")
	}
}
