package lodging

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/sig"
	"referendum/wire"
)

const choices = 3

// The town of all tests is office 0, with the default batch of 100 and floor of 30.
var (
	fed           = federationtest.New(federationtest.Flat(140, 40))
	floor         = federation.DefaultMixing().Floor
	officeSecret  = Derive(seed("office"), fed.Manifest, 0, elgamal.Office)
	holdersSecret = Derive(seed("holders"), fed.Manifest, 0, elgamal.Holders)
	lane          = laneUnder(seed("key set"))
)

func seed(names ...any) [32]byte { return sig.Hash([32]byte{}, "test", fmt.Appendln(nil, names...)) }

func ballotKeyOf(m *federation.Manifest) *elgamal.Key {
	scope := elgamal.Scope(m.Hash, 0, 0)
	part := func(side elgamal.Side) elgamal.Part { return elgamal.Derive(seed(side), scope, side, choices).Public() }
	return must.Get(elgamal.NewKey(scope, choices, part(elgamal.Office), part(elgamal.Holders)))
}

func laneUnder(keySet sig.Digest) *Lane {
	return must.Get(NewLane(fed.Manifest, 0, 0, Keys{keySet, ballotKeyOf(fed.Manifest), officeSecret.Public(), holdersSecret.Public()}))
}

func keyOf(voter int) *sig.PrivateKey { return new(fed.Credentials[0][voter].Key()) }

func ballotOf(voter int) elgamal.Ballot { return lane.BallotKey().Encrypt(seed(voter), voter%choices) }

func envelopeOf(voter int) Parcel { return lane.Envelope(ballotOf(voter), seed(voter)) }

// honest returns the lodgements of n voters, from the given one on.
func honest(from, n int) (lodgements []Lodgement) {
	for voter := from; voter < from+n; voter++ {
		lodgements = append(lodgements, lane.Lodge(keyOf(voter), ballotOf(voter), seed(voter)))
	}
	return lodgements
}

// depositing returns a voter's sound deposit of any envelope.
func depositing(voter int, envelope Parcel) Lodgement {
	return lane.Sign(keyOf(voter), lane.Deposit(keyOf(voter).Public(), envelope, seed(voter)))
}

// firstMix returns a batch and the holder's reply, which has been through its encoding.
func firstMix(first int, lodgements []Lodgement) (Batch, *Reply) {
	batch, deposits := NewBatch(first, lodgements)
	reply := must.Get(lane.MixDeposits(holdersSecret, batch, deposits))
	return batch, ReadReply(wire.NewReader(reply.Append(nil)))
}

// mixed returns the checked transcript of a lane's next batch, which has been through its encoding.
func mixed(opened Opened, first int, lodgements []Lodgement) *Transcript {
	batch, reply := firstMix(first, lodgements)
	t := copyOf(must.Get(lane.MixEnvelopes(officeSecret, batch, reply, opened.Repeats(&reply.Mix))))
	must.Do(lane.CheckMixes(t))
	opened.Add(t)
	return t
}

func copyOf(t *Transcript) *Transcript { return must.Get(ParseTranscript(t.Encode())) }

// wantBallots makes sure that a transcript has just the ballots of n voters, from the given one on.
func wantBallots(t *testing.T, transcript *Transcript, from, n int) {
	t.Helper()
	var want [][]byte
	for voter := from; voter < from+n; voter++ {
		want = append(want, ballotOf(voter))
	}
	slices.SortFunc(want, bytes.Compare)
	if got := transcript.Envelopes.Faces; !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("the %d ballots are not those of the %d honest voters", len(got), n)
	}
}

func wantInvalid(t *testing.T, err error, words string) {
	t.Helper()
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want an error with %q", err, words)
	}
}
