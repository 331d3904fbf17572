package shuffle_test

import (
	"crypto/rand"
	"sync"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// city has the roll of an average office, and one referendum.
var city = sync.OnceValue(func() *federationtest.Federation { return federationtest.New(federationtest.Flat(12_200)) })

// cityBatch returns a batch of 100 voters, spread over the roll as real ones are.
func cityBatch() *shuffletest.Batch {
	var voters []int
	for i := range 100 {
		voters = append(voters, i*i*7919%12_197)
	}
	return shuffletest.NewBatch(shuffletest.Config{Federation: city(), Voters: voters})
}

// BenchmarkMember times each step of one voter, who shares no work with another.
func BenchmarkMember(b *testing.B) {
	batch := cityBatch()
	s, invitation := batch.Seats[0], batch.Roster.Encode()
	joined := *s.Member
	check(b, batch.Commit(10, 20))
	b.Run("join", func(b *testing.B) {
		for b.Loop() {
			shuffle.NewMember(shuffle.MemberConfig{Manifest: city().Manifest, Credential: s.Credential, Rand: rand.Reader})
		}
	})
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			member := joined
			s.Secrets, s.Ballots = nil, nil
			b.ReportMetric(float64(len(must.Get(member.Commit(invitation, s.Wants, s.Cast)))), "sent-B")
		}
		b.ReportMetric(float64(len(invitation)), "received-B")
	})
	b.Run("vector", func(b *testing.B) {
		for b.Loop() {
			member := *s.Member
			b.ReportMetric(float64(len(must.Get(member.Vector(batch.List)))), "sent-B")
		}
		b.ReportMetric(float64(len(batch.List)), "received-B")
	})
}

// BenchmarkServers times the costly steps of a whole batch that loses two voters at each step.
func BenchmarkServers(b *testing.B) {
	batch, jammed, m := cityBatch(), cityBatch(), city().Manifest
	end, err := batch.Play([]int{10, 20}, []int{30, 40})
	check(b, err)
	jammed.Seats[0].Cheat(shuffle.WrongVector)
	evidence := jam(b, jammed, []int{10, 20}, []int{30, 40})
	for _, step := range []struct {
		name  string
		input []byte
		do    func()
	}{
		{"mix", batch.Request, func() { must.Get(batch.Mix()) }},
		{"transcript", end.Transcript, func() { must.Get(shuffle.CheckTranscript(m, 0, city().Rolls[0], end.Transcript)) }},
		{"blame", evidence, func() { must.Get(shuffle.Blame(m, evidence)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.do()
			}
			b.ReportMetric(float64(len(step.input)), "input-B")
		})
	}
}
