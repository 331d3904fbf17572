package shuffle_test

import (
	"crypto/rand"
	"sync"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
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
	invitation := batch.Invite().Encode()
	s, stake := batch.Seats[0], stakeOf(batch, 0)
	for name, memo := range map[string]*sig.Memo{"stake": nil, "simulated stake": memo} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				shuffle.NewStake(city().Manifest, shuffle.Tag{1: 1}, rand.Reader, memo).Enclose(stake.Envelope())
			}
		})
	}
	b.Run("answer", func(b *testing.B) {
		for b.Loop() {
			member := *s.Member
			stake.Forget()
			answer, _, err := member.Answer(invitation, s.Wants)
			check(b, err)
			b.ReportMetric(float64(len(answer)), "sent-B")
		}
		b.ReportMetric(float64(len(invitation)), "received-B")
	})
}

// BenchmarkServers times the costly steps of a whole batch that loses four voters.
func BenchmarkServers(b *testing.B) {
	batch, jammed, m, absent := cityBatch(), cityBatch(), city().Manifest, []int{10, 20, 30, 40}
	check(b, batch.Answer(absent...))
	secret, asking := batch.Secret.Clone(), batch.Run.Clone()
	pads := must.Get(batch.Unpad())
	reply := must.Get(batch.Secret.Envelopes(batch.Relay, must.Get(batch.Run.Unpad(pads))))
	transcript := must.Get(batch.Run.Clone().Mixed(reply)).Transcript
	jammed.Seats[0].Cheat(shuffle.WrongVector)
	jam(b, jammed, absent...)
	evidence := jammed.Run.Evidence() // which only the leader judges
	for _, step := range []struct {
		name  string
		input []byte
		do    func()
	}{
		{"mix", batch.Request, func() { must.Get(must.Get(shuffle.NewMix(m, 0, batch.Request)).Reply(secret.Clone())) }},
		{"unpad", pads, func() { must.Get(asking.Clone().Unpad(pads)) }},
		{"mixed", reply, func() { must.Get(batch.Run.Clone().Mixed(reply)) }},
		{"transcript", transcript, func() { must.Get(shuffle.CheckTranscript(m, 0, city().Rolls[0], transcript)) }},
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
