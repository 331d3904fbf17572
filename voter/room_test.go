package voter

import (
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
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
