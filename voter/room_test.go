package voter

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/protocol"
)

func TestNoBillboardHoldsAVoterLongerThanHerOfficeSays(t *testing.T) {
	f, began := federationtest.New(federationtest.Flat(40)), federationtest.Opens
	const life = 30 * time.Second
	sheetOf := func(after time.Duration, signers ...int) []byte {
		sheet := protocol.Sheet{At: began.Add(after), Lag: time.Hour, Life: life}
		signed := f.Signer(0, 0).Statement(protocol.PurposeSheet, sheet.Body())
		for _, replica := range signers {
			signed.Signatures = append(signed.Signatures, f.Signer(0, replica).Statement(protocol.PurposeSheet, sheet.Body()).Signatures...)
		}
		return signed.Append(nil)
	}
	patience := max(f.Manifest.Mixing.LastCall-lastRounds, lastRounds)
	for name, c := range map[string]struct {
		file  func(after time.Duration) []byte
		ahead time.Duration // of her clock
		want  time.Duration
	}{
		"a true one":                  {func(after time.Duration) []byte { return sheetOf(after, 1) }, 0, patience},
		"an empty one":                {func(time.Duration) []byte { return nil }, 0, 0},
		"one that stalls":             {func(time.Duration) []byte { return sheetOf(0, 1) }, 0, life},
		"one with a replica's own":    {func(after time.Duration) []byte { return sheetOf(after) }, 0, 0},
		"one that replays":            {func(after time.Duration) []byte { return sheetOf(after-life, 1) }, 0, 0},
		"one that is slow, as she is": {func(after time.Duration) []byte { return sheetOf(after/2, 1) }, -time.Hour, 2 * life},
	} {
		config := Config{Manifest: f.Manifest, Key: f.Credentials[0][0].Key(), Choices: Choices{0: 0}, Began: began.Add(c.ahead)}
		s, waited := must.Get(NewSession(config, nil)), time.Duration(0)
		s.Look(0, 0, c.file(0))
		for effects := s.Start(0); !slices.ContainsFunc(effects, func(e Effect) bool { return e.Action == Dial }) && waited < time.Hour; {
			waited += time.Second
			effects = s.Look(waited, 0, c.file(waited))
		}
		if waited != c.want {
			t.Errorf("%s held her for %v, want %v", name, waited, c.want)
		}
	}
}

func TestVotersWhoLoseTheBillboardKeepTheirOrderAndComeApart(t *testing.T) {
	sheet := protocol.Sheet{Lag: time.Minute, Pace: time.Second / 2, Usual: time.Second / 4, Life: 30 * time.Second}
	for age, last := time.Second, sheet.Lag; age <= sheet.Life; age += time.Second {
		called := last + time.Second - sheet.LagAt(age)
		if last = sheet.LagAt(age); called <= 0 || called > sheet.Lag/8 || age <= sheet.Life/2 && called > sheet.Pace {
			t.Errorf("%v of turns were called in the second before %v", called, age)
		}
	}
	if sheet.LagAt(sheet.Life) != 0 {
		t.Error("somebody is left")
	}
}

// roomFileOf returns a billboard's file with a sheet of the first office.
func roomFileOf(f *federationtest.Federation, sheet protocol.Sheet) []byte {
	signed := f.Signer(0, 0).Statement(protocol.PurposeSheet, sheet.Body())
	signed.Signatures = append(signed.Signatures, f.Signer(0, 1).Statement(protocol.PurposeSheet, sheet.Body()).Signatures...)
	return signed.Append(nil)
}

// silentOffice is a Transport whose dials are never answered. It notes when each began.
type silentOffice struct {
	mu    sync.Mutex
	dials []time.Time
}

func (o *silentOffice) Dial(ctx context.Context, _ federation.ReplicaID, _ []byte) (Conn, error) {
	o.mu.Lock()
	o.dials = append(o.dials, time.Now())
	o.mu.Unlock()
	<-ctx.Done()
	return nil, ctx.Err()
}

// dialsWithin has a voter cast in the present, on a billboard that takes some time to answer. It returns when she dialled.
func dialsWithin(t *testing.T, span, answerTakes time.Duration, sheet protocol.Sheet) (after []time.Duration) {
	t.Helper()
	f := federationtest.New(federationtest.Flat(40))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(federationtest.Opens))
		sheet.At = time.Now()
		room := &Room{Fetch: func(ctx context.Context) ([]byte, error) { return roomFileOf(f, sheet), pause.For(ctx, answerTakes) }}
		ctx, stop := context.WithTimeout(t.Context(), span)
		defer stop()
		office := new(silentOffice)
		_, _ = Vote(ctx, Config{Manifest: f.Manifest, Key: f.Credentials[0][0].Key(), Choices: Choices{0: 0}, Room: room}, office, new(Memory), nil)
		synctest.Wait()
		for _, at := range office.dials {
			after = append(after, at.Sub(sheet.At))
		}
	})
	return after
}

func TestAVoteWaitsBrieflyForItsFirstLook(t *testing.T) {
	holding := protocol.Sheet{Lag: time.Hour, Life: protocol.LongestLife}
	if dials := dialsWithin(t, 10*time.Second, 300*time.Millisecond, holding); len(dials) > 0 {
		t.Errorf("she dialled out of turn, after %v", dials)
	}
	if dials := dialsWithin(t, 10*time.Second, time.Hour, holding); len(dials) == 0 || dials[0] > firstLook {
		t.Errorf("with a billboard that never answers, she dialled after %v", dials)
	}
}

func TestNoVoterOfAFullCityBeginsAtItsLeaderWhileTwoFollowersAreUp(t *testing.T) {
	for down, want := range map[int][3]bool{0: {true, false, true}, 1: {false, true, true}} {
		d := dialer{replicas: []federation.ReplicaID{{Replica: 0}, {Replica: 1}, {Replica: 2}}, random: rand.New(rand.NewPCG(1, 2)).Uint64}
		d.office.Large = true
		var dialled [3]bool
		for range 100 {
			d.steer(&protocol.Sheet{Leader: 1, Down: down})
			dialled[d.next] = true
		}
		if dialled != want {
			t.Errorf("if the replicas %03b are down, voters begin at %v", down, dialled)
		}
	}
}
