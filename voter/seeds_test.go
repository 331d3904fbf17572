package voter_test

import (
	"bytes"
	"io"
	"testing"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/voter"
)

// stuck is a source of randomness that always gives the same bytes.
type stuck struct{}

func (stuck) Read(b []byte) (int, error) { return copy(b, bytes.Repeat([]byte{7}, len(b))), nil }

// A seedBook has every ballot that has left a voter's devices, by its seed.
type seedBook struct {
	t       *testing.T
	ballots map[elgamal.Secret]string
	codes   map[record.CheckCode]bool
}

func newSeedBook(t *testing.T) seedBook {
	return seedBook{t, map[elgamal.Secret]string{}, map[record.CheckCode]bool{}}
}

// note reads the wallet, which has each ballot before that leaves.
func (b seedBook) note(d *desk) {
	b.t.Helper()
	add := func(secret *record.Secret, referendum int, lodged bool, ballot string) {
		if earlier, used := b.ballots[secret.Seed]; used && earlier != ballot {
			b.t.Error("two ballots have one seed")
		}
		if secret.Origin.Seed(d.vote.Manifest, &d.config.Key, referendum, lodged) != secret.Seed {
			b.t.Error("a seed is not tied to its voter")
		}
		b.ballots[secret.Seed], b.codes[secret.Origin.Code] = ballot, true
	}
	w := must.Get(voter.ParseWallet(d.wallet))
	for _, t := range append(w.Tokens, w.Others...) {
		add(t.Secret, t.Referendum, false, string(t.Append(nil))) // with its run, so that a rerun is another ballot
	}
	for _, g := range w.Lodgements {
		add(&g.Secret.Secret, g.Referendum, true, string(g.Stub[:]))
	}
}

func (b seedBook) want(ballots int) {
	b.t.Helper()
	if len(b.ballots) != ballots {
		b.t.Errorf("there are %d seeds, want %d", len(b.ballots), ballots)
	}
}

func TestNoSeedServesTwoBallots(t *testing.T) {
	for name, c := range map[string]struct {
		rand        io.Reader
		losesWallet bool
	}{
		"later visits": {},
		"a second tab, a crash before the save, or a restored wallet": {losesWallet: true},
		"later visits of a device whose randomness is stuck":          {rand: stuck{}},
	} {
		t.Run(name, func(t *testing.T) {
			d, book := newDesk(), newSeedBook(t)
			visit := func(choice int) {
				if c.losesWallet {
					d.wallet = nil
				}
				d.config.Choices, d.config.Rand = voter.Choices{rail: choice, park: choice}, c.rand
				d.visit()
			}
			for _, choice := range []int{yes, no} {
				visit(choice)
				if d.offerRun() != bothLanes {
					t.Fatal("the voter has not answered")
				}
				book.note(d)
				d.say(d.void())
			}
			for _, choice := range []int{yes, no} {
				visit(choice)
				d.askToLodge(bothLanes)
				book.note(d)
			}
			book.want(8)
		})
	}
}

func TestAVisitThatHasSpentItsTriesDrawsANewCode(t *testing.T) {
	d, book := newDesk(), newSeedBook(t)
	d.config.Rand = stuck{}
	d.config.Preparation = voter.NewPreparation(d.config, rail, park)
	const runs = 2*record.Tries + 1
	for range runs {
		d.wallet = nil // or she would lodge after two runs
		d.visit()
		d.offerRun()
		book.note(d)
	}
	if book.want(2 * runs); len(book.codes) < 3 {
		t.Errorf("%d codes have served for %d runs", len(book.codes), runs)
	}
}
