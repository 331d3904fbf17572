package audit_test

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
)

var keepArchives = flag.String("archives", "", "keep the archives of the votes with lodging in this `directory`, for the second verifier")

// poolFederation is the test federation with lodging, and with a batch and a floor of 20.
var poolFederation = sync.OnceValue(func() *federationtest.Federation {
	mixing := federation.DefaultMixing()
	mixing.Batch = federation.MinFloor
	return federationWith(mixing)
})

// A poolForgery is a forgery in a vote with lodging.
type poolForgery struct {
	forgery
	*recordtest.Pool
	opened lodging.Opened
	mixed  int
}

func newPoolForgery() *poolForgery {
	return &poolForgery{Pool: recordtest.NewPool(poolFederation(), town, local), opened: lodging.Opened{}}
}

// next returns the honest transcript of the pool's next batch.
func (f *poolForgery) next(lodgements ...[]lodging.Lodgement) *lodging.Transcript {
	return f.MixWith(f.mixed, f.opened.Repeats, slices.Concat(lodgements...))
}

// mix logs the pool's next batch.
func (f *poolForgery) mix(lodgements ...[]lodging.Lodgement) { f.log(f.next(lodgements...)) }

// log adds the entry of a transcript, and all its true ballots.
func (f *poolForgery) log(t *lodging.Transcript) {
	batch := &record.Batch{Run: record.PoolRun(local, t.Batch.First), Transcript: record.HashTranscript(t.Encode()), Lodgements: len(t.Batch.Members)}
	f.entries, f.transcripts = append(f.entries, record.Entry{Batch: batch}), append(f.transcripts, t.Encode())
	for _, ballot := range record.CheckBallots(f.BallotKey(), t.Ballots()).Ballots(batch.Run, local) {
		f.entries = append(f.entries, record.Entry{Ballot: ballot})
	}
	f.opened.Add(t)
	f.mixed += batch.Lodgements
}

// envelopeOf returns the envelope in a voter's honest lodgement, as a holder sees it.
func (f *poolForgery) envelopeOf(voter int) lodging.Parcel {
	_, secret := f.Lodgement(voter)
	return f.Envelope(f.BallotKey().Encrypt(secret.Seed, secret.Choice), secret.Seed)
}

// copying returns a cheat's lodgement of another voter's envelope.
func (f *poolForgery) copying(cheat, victim int) []lodging.Lodgement {
	return []lodging.Lodgement{f.Depositing(cheat, f.envelopeOf(victim))}
}

// sharingToken returns a cheat's lodgement of another choice, under the token of a friend.
func (f *poolForgery) sharingToken(cheat, friend int) []lodging.Lodgement {
	_, secret := f.Lodgement(friend)
	g, _ := record.Lodge(f.Lane, f.Credential(cheat), secret.Seed, secret.Choice+1)
	return []lodging.Lodgement{g}
}

// repeating returns a cheat's lodgement of a friend's very ballot, in another envelope.
func (f *poolForgery) repeating(cheat, friend int) []lodging.Lodgement {
	_, secret := f.Lodgement(friend)
	return []lodging.Lodgement{f.Lodge(f.Credential(cheat), f.BallotKey().Encrypt(secret.Seed, secret.Choice), recordtest.Secret("repeating", cheat))}
}

// spoilt returns the lodgements of n cheats, from a place on, who go through all the ways to give no ballot.
func (f *poolForgery) spoilt(from, n int) (lodgements []lodging.Lodgement) {
	for cheat := from; cheat < from+n; cheat++ {
		credential, seed := f.Credential(cheat), recordtest.Secret("spoilt", cheat)
		forged := f.envelopeOf(cheat)
		forged[len(forged)/2] ^= 1
		lodgements = append(lodgements, [...]lodging.Lodgement{
			f.Lodge(credential, f.Keys().Ballots.Encrypt(seed, 0), seed),
			f.Depositing(cheat, forged),
			f.Depositing(cheat, f.SpoiltEnvelope(seed)),
			f.Sign(credential, f.SpoiltDeposit(credential.Public(), seed)),
		}[cheat%4])
	}
	return lodgements
}

// dropLast takes the last ballot of a voter's token out of the log.
func (f *poolForgery) dropLast(voter int) {
	_, secret := f.Lodgement(voter)
	for i, e := range slices.Backward(f.entries) {
		if e.Ballot.Token == secret.Token() {
			f.entries = slices.Delete(f.entries, i, i+1)
			return
		}
	}
	panic("no such token")
}

func (f *poolForgery) cancel(voter int) {
	order := must.Get(record.NewCancellation(f.Manifest(), town, record.Cancellation{Credential: f.Credential(voter).Public(), Cause: record.Died}))
	f.entries = append(f.entries, record.Entry{Order: recordtest.Signed(poolFederation(), order).Encode()})
}

func (f *poolForgery) notServed(lodgements []lodging.Lodgement) {
	for _, g := range lodgements {
		f.entries = append(f.entries, record.Entry{Request: new(f.Request(g.Member()))})
	}
}

func (f *poolForgery) held(lodgements []lodging.Lodgement) {
	for _, g := range lodgements {
		f.entries = append(f.entries, record.Entry{Request: new(f.Request(g.Member())), Held: true})
	}
}

func archiveDir(t *testing.T, name string) string {
	if *keepArchives != "" {
		return filepath.Join(*keepArchives, name)
	}
	return t.TempDir()
}

// archive writes an honest archive to the disk, with the forgery over it.
func (f *poolForgery) archive(t *testing.T, name string, n *publictest.Network, honest files) *audit.Archive {
	return f.archiveIn(archiveDir(t, name), n, honest)
}

func (f *poolForgery) archiveIn(dir string, n *publictest.Network, honest files) *audit.Archive {
	forged := maps.Clone(honest)
	f.publish(n, forged)
	forged["offices/TOWN/keys"] = recordtest.KeySet(n.Federation, town).Encode()
	for name, body := range forged {
		path := filepath.Join(dir, name)
		must.Do(os.MkdirAll(filepath.Dir(path), 0o755))
		must.Do(os.WriteFile(path, body, 0o644))
	}
	return must.Get(audit.OpenArchive(dir))
}
