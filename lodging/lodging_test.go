package lodging

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
)

func TestBothMixesGiveEveryBallotOnce(t *testing.T) {
	for _, n := range []int{0, 1, 2, floor, 129} {
		transcript := mixed(Opened{}, 0, honest(0, n))
		wantBallots(t, transcript, 0, n)
		if _, bad := lane.BallotKey().Verify(transcript.Ballots()); bad != nil {
			t.Fatalf("false ballots: %v", bad)
		}
	}
}

func TestATranscriptShowsNeitherTheOrderOfArrivalNorAnyEphemeralPoint(t *testing.T) {
	lodgements := honest(0, floor)
	published := mixed(Opened{}, 0, lodgements).Encode()
	for voter, g := range lodgements {
		if bytes.Contains(published, g.Deposit.ephemeral()) || bytes.Contains(published, envelopeOf(voter).ephemeral()) {
			t.Fatalf("whoever learns the keys can follow voter %d through the transcript", voter)
		}
	}
	slices.Reverse(lodgements)
	if !bytes.Equal(published, mixed(Opened{}, 0, lodgements).Encode()) {
		t.Fatal("the transcript depends on who came first")
	}
}

func TestABallotIsTrueOnOnePathOnly(t *testing.T) {
	live := lane.Keys().Ballots
	ballots := []elgamal.Ballot{live.Encrypt(seed("live"), 0), ballotOf(0)}
	if _, bad := live.Verify(ballots); !slices.Equal(bad, []int{1}) {
		t.Errorf("false in a run: %v", bad)
	}
	if _, bad := lane.BallotKey().Verify(ballots); !slices.Equal(bad, []int{0}) {
		t.Errorf("false in a pool: %v", bad)
	}
}

func TestOneSeedNeverEncryptsTwoBallotsAlike(t *testing.T) {
	first, second := lane.Envelope(ballotOf(0), seed()), lane.Envelope(ballotOf(1), seed())
	if bytes.Equal(first.ephemeral(), second.ephemeral()) {
		t.Fatal("both have the same stream")
	}
}

func TestALaneNeedsTwoKeys(t *testing.T) {
	for _, key := range []Key{{}, {1}} {
		for _, keys := range []Keys{{Office: key, Holders: lane.keys.Holders}, {Office: lane.keys.Office, Holders: key}} {
			keys.Ballots = lane.keys.Ballots
			_, err := NewLane(fed.Manifest, 0, 0, keys)
			wantInvalid(t, err, "lodging key")
		}
	}
}

func TestCutsDependOnlyOnTheTotalAndLeaveNobodyOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		mixing := federation.Mixing{Floor: federation.MinFloor + random.IntN(30)}
		mixing.Batch = mixing.Floor + random.IntN(50)
		total, next := random.IntN(400), 0
		cut := func(lodged int, closed bool) {
			for size := NextCut(mixing, lodged-next, closed); size > 0; size = NextCut(mixing, lodged-next, closed) {
				if size < mixing.Floor || size >= mixing.Batch+mixing.Floor {
					t.Fatalf("%+v: a batch of %d", mixing, size)
				}
				for position := next; position < next+size; position++ {
					if first, n := CutOf(mixing, total, position); first != next || n != size {
						t.Fatalf("%+v: position %d of %d is in %d+%d, not in %d+%d", mixing, position, total, next, size, first, n)
					}
				}
				next += size
			}
		}
		for lodged := 0; lodged <= total; lodged += 1 + random.IntN(150) {
			cut(lodged, false)
		}
		cut(total, true)
		if total >= mixing.Floor && next != total {
			t.Fatalf("%+v: %d of %d are cut", mixing, next, total)
		}
	}
}

func TestABatchIsACrowd(t *testing.T) {
	largest, _ := NewBatch(0, honest(0, 130))
	members := largest.Members
	for _, n := range []int{floor, 129} {
		if err := lane.CheckBatch(Batch{Members: members[:n]}); err != nil {
			t.Fatal(err)
		}
	}
	forged := slices.Clone(members[:floor])
	forged[7].Stub = forged[8].Stub
	for words, members := range map[string][]Member{
		"a batch of 29":          members[:floor-1],
		"a batch of 130":         members,
		"member 29 is repeated":  slices.Concat(members[:floor-1], members[floor-2:floor-1]),
		"member 30 is repeated":  slices.Concat(members[1:floor+1], members[:1]),
		"signature of member 7 ": forged,
	} {
		wantInvalid(t, lane.CheckBatch(Batch{Members: members}), words)
	}
	wantInvalid(t, laneUnder(seed("other")).CheckBatch(Batch{Members: members[:floor]}), "signature of member 0")
}
