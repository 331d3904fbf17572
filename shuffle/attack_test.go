package shuffle_test

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// Each test here plays an attack on the escrows, the deposits or the spare. Its
// control takes away the one thing that stops the attack, and shows it succeed.

const victim, colluder = 10, 11

func TestCuriousRelayGetsNoMembersEscrow(t *testing.T) {
	b := newBatch(30)
	member, missing := overhear(b.Seats[victim]), overhear(b.Seats[2])
	end := play(t, b, []int{1}, []int{2})
	seen := slices.Concat(b.Request, end.Transcript, end.Spare.Append(nil))
	if bytes.Contains(seen, member.commit.Escrow[:32]) || bytes.Contains(seen, member.commit.Escrow[32:]) {
		t.Fatal("the relay sees a member's escrow")
	}
	if !bytes.Contains(seen, missing.commit.Escrow[:]) {
		t.Fatal("the search misses the escrow that the relay does get")
	}

	pad, ok := b.Secrets.OpenEscrow(b.Roster, member.commit.Escrow, victim, b.Seats[victim].Credential.Public())
	if !ok || !bytes.Contains(end.Transcript, member.vector.Data) || b.Roster.Unmask(victim, pad, member.vector.Data) != tagOf(b, victim) {
		t.Fatal("control: with the escrow and the transcript, the relay should have the tag")
	}
}

func TestJunkDepositWithTheVictimsKeyOpensNothing(t *testing.T) {
	for name, jammed := range map[string]bool{"in a run that is mixed": false, "in one that is jammed": true} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(30)
			heard := overhear(b.Seats[victim])
			var junk []byte
			rewrite(b.Seats[colluder], nil, func(v *shuffle.Vector) {
				junk, v.Contents, v.Deposit = heard.vector.Deposit, heard.vector.Contents, heard.vector.Deposit
			})
			if jammed {
				b.Seats[0].Cheat(shuffle.WrongVector)
			}
			check(t, b.Commit())
			check(t, b.Vector())
			answer := must.Get(b.Mix())
			if b.Run.Members() != shuffle.Without(shuffle.AllPlaces(30), colluder) || jammed != (answer.Jammed != nil) {
				t.Fatal("the copy should cost the colluder its place, and change nothing else")
			}
			opens := func(said []byte) bool {
				for at := 0; at+32 <= len(said); at++ {
					if word := [32]byte(said[at:]); heard.vector.OpensDeposit(word) || sig.Clamp(word) == sig.Clamp(b.Secrets.MixPair().Secret) {
						return true
					}
				}
				return false
			}
			said := slices.Concat(answer.Mixed, answer.Jammed)
			if opens(said) {
				t.Fatal("the relay's answer opens the victim's deposit")
			}
			if proof := b.Secrets.MixPair().CipherOf(junk); !opens(append(said, proof[:]...)) {
				t.Fatal("control: a proof that the copy is junk should open the victim's deposit")
			}
		})
	}
}

// The leader seats the victim's pad key at the colluder's place too, so that the
// escrow would give the right key.
func TestVictimsEscrowDoesNotOpenAtAnotherPlace(t *testing.T) {
	b := newBatch(30)
	pad := b.Roster.Pads[victim]
	reseat(b, map[int]sig.ExchangeKey{colluder: pad})
	s := b.Seats[victim]
	body := must.Get(s.Commit(b.Roster.Encode(), s.Wants, s.Cast))
	check(t, b.Run.AddCommit(victim, body))
	copied := must.Get(shuffle.ParseCommit(body))
	copied.Place = colluder
	check(t, b.Run.AddCommit(colluder, copied.Sign(&b.Seats[colluder].Credential)))
	checkVerdict(t, b, jam(t, b, []int{victim, colluder}, []int{colluder}), map[int]shuffle.Offence{colluder: shuffle.WrongEscrow})

	if _, ok := b.Secrets.OpenEscrow(b.Roster, copied.Escrow, colluder, s.Credential.Public()); ok {
		t.Fatal("the escrow opens if the leader gives the victim's credential for that place")
	}
	if opened, ok := b.Secrets.OpenEscrow(b.Roster, copied.Escrow, victim, s.Credential.Public()); !ok || opened.Public != b.Roster.Pads[colluder] {
		t.Fatal("control: but for its place, the escrow should pass as the colluder's")
	}
}

func TestLeaderCannotFrameAVoterWithAnotherEscrow(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit())
	b.Run.SwapEscrow(victim, shuffle.Escrow{9})
	check(t, b.Vector(victim))
	_, evidence, err := b.Run.Jammed(must.Get(b.Mix()).Jammed)
	check(t, err)
	_, err = shuffle.Blame(town().Manifest, evidence)
	want(t, err, shuffle.ErrInvalid)

	// Control: the same escrow names the voter once it has the voter's signature.
	b = newBatch(30)
	rewrite(b.Seats[victim], func(c *shuffle.Commit) { c.Escrow = shuffle.Escrow{9} }, nil)
	checkVerdict(t, b, jam(t, b, nil, []int{victim}), map[int]shuffle.Offence{victim: shuffle.WrongEscrow})
}

// resigned returns a run's spare as its relay could sign it, with any envelopes and checksums.
func resigned(b *shuffletest.Batch, end shuffletest.End, checksums sig.Digest, lanes [][]shuffle.Envelope) *shuffle.Spare {
	return shuffle.NewSpare(b.Relay, 0, end.Spare.Mixed, checksums, lanes, random())
}

// A run that the office has read must not be void, or its rerun could be subtracted from it.
func TestNoVoterCanSpoilASpare(t *testing.T) {
	b := newBatch(30, 0)
	rewrite(b.Seats[colluder], nil, func(v *shuffle.Vector) { v.Deposit = append(v.Deposit, junk(1)[0]...) })
	if _, err := b.Play(nil, nil); err == nil || b.Run.Members().Has(colluder) {
		t.Fatal("a deposit with a second envelope was taken")
	}

	b = newBatch(30, 0)
	rewrite(b.Seats[colluder], nil, func(v *shuffle.Vector) {
		b.Roster.Redeposit(v, sig.NewSealer(random(), b.Roster.Keys.Mix), junk(1))
	})
	checkVerdict(t, b, jam(t, b, nil, nil), map[int]shuffle.Offence{colluder: shuffle.WrongVector})

	// Control: had the relay mixed that deposit unchecked, the office would find out only with the key.
	b = newBatch(30, 0)
	end := play(t, b, nil, nil)
	lanes := must.Get(end.Spare.Open(town().Manifest, 0, b.Key(end.Spare)))
	lanes[0][0] = junk(1)[0]
	unchecked := resigned(b, end, end.Checksums(), lanes)
	check(t, unchecked.Check(town().Manifest, 0, &end.Result))
	_, err := unchecked.Open(town().Manifest, 0, b.Key(unchecked))
	want(t, err, shuffle.ErrFalseSpare)
}

func TestFalseKeyIsNotTakenForAFalseSpare(t *testing.T) {
	b := newBatch(20)
	spare := play(t, b, nil, nil).Spare
	key := b.Key(spare)
	if key[0] ^= 1; spare.Fits(key) {
		t.Fatal("a false key fits")
	}
	// Control: used unchecked, that key would convict an honest relay.
	_, err := spare.Open(town().Manifest, 0, key)
	want(t, err, shuffle.ErrFalseSpare)
}

func TestEachRelayUnwrapsTheKeyForThatOfficeOnly(t *testing.T) {
	b := newBatch(20)
	spare := play(t, b, nil, nil).Spare
	relays := town().Manifest.Offices[0].Relays
	for position, id := range relays {
		own := town().Secrets[id.Office][id.Replica].Key.Exchange()
		if key, ok := spare.Unwrap(0, position, &own); !ok || key != b.Key(spare) {
			t.Errorf("relay %d has no key", position)
		}
		for _, other := range [][2]int{{1, position}, {0, (position + 1) % len(relays)}, {0, len(relays)}} {
			if _, ok := spare.Unwrap(other[0], other[1], &own); ok {
				t.Errorf("relay %d has a key as relay %d of office %d", position, other[1], other[0])
			}
		}
	}
}

// The second lane has the floor, until the victim drops out. Its voters will run again with the victim.
func TestLaneBelowTheFloorCannotBeSubtractedFromItsRerun(t *testing.T) {
	noes := func(size int, noVector ...int) (count, ballotsRead int) {
		b := newBatch(30)
		b.Seats[victim].Choice = 1
		for _, s := range b.Seats[size:] {
			s.Wants = federation.Lane(0)
		}
		for _, lane := range ballots(t, b, play(t, b, nil, noVector))[1:] {
			for _, cast := range lane {
				count, ballotsRead = count+recordtest.Decrypt(town(), recordtest.KeySet(town(), 0), cast), ballotsRead+1
			}
		}
		return count, ballotsRead
	}
	if _, read := noes(20, victim); read != 0 {
		t.Fatalf("the office read %d ballots that will be cast again", read)
	}
	without, read := noes(21, victim)
	if with, _ := noes(21); read != 20 || with-without != 1 {
		t.Fatal("control: two readable runs that differ by the victim should give its choice")
	}
}

// A leader that crashes before the hold has read nothing, so the rerun may differ.
func TestOfficeSeesNoEnvelopeBeforeItHasTheKey(t *testing.T) {
	b := newBatch(20)
	heard := overhear(b.Seats[victim])
	end := play(t, b, nil, nil)
	if bytes.Contains(slices.Concat(heard.vector.Deposit, b.Request, end.Transcript, end.Spare.Append(nil)), heard.envelopes[0][:32]) {
		t.Fatal("an envelope travels in the clear")
	}
	if key := b.Key(end.Spare); bytes.Contains(end.Spare.Append(nil), key[:]) || !bytes.Contains(slices.Concat(must.Get(end.Spare.Open(town().Manifest, 0, key))[0]...), heard.envelopes[0]) {
		t.Fatal("control: the key, which the spare does not show, should give the envelope")
	}
}

func TestRelayCannotSwapEnvelopes(t *testing.T) {
	b := newBatch(30)
	end := play(t, b, nil, nil)
	for name, swap := range map[string]func(lanes [][]shuffle.Envelope){
		"one for junk":         func(lanes [][]shuffle.Envelope) { lanes[1][29][100] ^= 1 },
		"one for a copy":       func(lanes [][]shuffle.Envelope) { lanes[0][0] = lanes[0][1] },
		"two across the lanes": func(lanes [][]shuffle.Envelope) { lanes[0][0], lanes[1][0] = lanes[1][0], lanes[0][0] },
	} {
		t.Run(name, func(t *testing.T) {
			lanes := must.Get(end.Spare.Open(town().Manifest, 0, b.Key(end.Spare)))
			swap(lanes)
			spare := resigned(b, end, end.Checksums(), lanes)
			_, err := spare.Open(town().Manifest, 0, b.Key(spare))
			want(t, err, shuffle.ErrFalseSpare)

			spare = resigned(b, end, shuffle.ChecksumsOf(end.Run, spare.Lanes, lanes), lanes)
			want(t, spare.Check(town().Manifest, 0, &end.Result), shuffle.ErrInvalid)
			if _, err := spare.Open(town().Manifest, 0, b.Key(spare)); err != nil {
				t.Fatal("control: but for the voters' checksums, the swap should pass")
			}
		})
	}

	lanes := must.Get(end.Spare.Open(town().Manifest, 0, b.Key(end.Spare)))
	short := resigned(b, end, end.Checksums(), [][]shuffle.Envelope{lanes[0][1:], lanes[1]})
	want(t, short.Check(town().Manifest, 0, &end.Result), shuffle.ErrInvalid)
	other := town().Manifest.Offices[0].Relays[1]
	b.Relay = town().Signer(other.Office, other.Replica)
	want(t, resigned(b, end, end.Checksums(), lanes).Check(town().Manifest, 0, &end.Result), shuffle.ErrInvalid)
}

// A search for other envelopes with the same sum is hard only because all 24 elements must agree.
func TestEveryElementOfAChecksumCounts(t *testing.T) {
	if shuffle.ChecksumSize != 24*16 {
		t.Fatalf("a checksum has %d bytes", shuffle.ChecksumSize)
	}
	for at := 0; at < shuffle.ChecksumSize; at += 16 {
		b := newBatch(20, 0)
		alterVector(b.Seats[0], func(data []byte) []byte { data[len(data)-1-at] ^= 1; return data })
		jam(t, b, nil, nil)
	}
}
