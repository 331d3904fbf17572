package unlinkability

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// A prober is an office that answers one check as it likes, and notes all that the device does.
type prober struct {
	briefing []byte
	answer   [][]byte
	began    time.Time

	mu   sync.Mutex
	seen []string // it leaves out the replica, which is drawn at random
}

type probed struct {
	*prober
	frames chan []byte
}

func (p *prober) note(what string, frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seen = append(p.seen, fmt.Sprintf("%v %s %x", time.Since(p.began), what, frame))
}

func (p *prober) Dial(_ context.Context, _ federation.ReplicaID, first []byte) (voter.Conn, error) {
	p.note("dial", first)
	c := probed{p, make(chan []byte, 1+len(p.answer))}
	for _, frame := range append([][]byte{p.briefing}, p.answer...) {
		c.frames <- frame
	}
	close(c.frames)
	return c, nil
}

func (c probed) Send(frame []byte) error { c.note("send", frame); return nil }
func (c probed) Close() error            { c.note("close", nil); return nil }

func (c probed) Receive() ([]byte, error) {
	if frame, open := <-c.frames; open {
		return frame, nil
	}
	return nil, errors.New("closed")
}

// The office signs for half of a voter's run, and then for the other half. If her second device
// did anything else when it missed her ballot, a few such answers would tell the office which is hers.
func TestACheckDoesTheSameWhicheverBallotIsItsVoters(t *testing.T) {
	v := hold(setting{voters: 100, calm: true, steady: true})
	who := v.Voters[slices.IndexFunc(v.Voters, func(who *simulation.Voter) bool { return who.Results[rail].Receipt.Lodged == nil })]
	var honest [][]byte
	m := v.Offices[office][0]
	m.Turn(func() { simulation.NodeOn(m).Check(who.Credential.Public(), func(frames [][]byte) { honest = frames }) })
	must.Do(v.Await("the answer", time.Minute, func() bool { return honest != nil }))
	run := must.Get(protocol.ParseReceipts(honest[0][1:]))

	config := voter.Config{Manifest: v.Manifest, Office: office, Key: who.Credential}
	briefing := protocol.Briefing{Manifest: v.Manifest.Hash, OnRoll: true, Keys: v.Keys(office).Encode()}
	codes, half := voter.CheckCodes(v.Manifest, who.Results), len(run.Leaves)/2
	views, verdicts := map[string]bool{}, map[voter.Verdict]bool{}
	for _, bounds := range [][2]int{{0, len(run.Leaves)}, {0, half}, {half, len(run.Leaves)}} {
		forged := &record.Receipts{Bundle: run.Bundle}
		forged.Leaves = run.Leaves[bounds[0]:bounds[1]]
		forged.Signatures = v.Federation.Majority(office, record.PurposeReceipt, forged.Body()).Signatures
		synctest.Test(t, func(t *testing.T) {
			p := &prober{briefing: briefing.Frame(), answer: [][]byte{protocol.ReceiptsFrame(forged), honest[len(honest)-1]}, began: time.Now()}
			verdicts[must.Get(voter.Check(t.Context(), config, p, codes...))[rail].Verdict] = true
			synctest.Wait()
			view := fmt.Sprint(slices.Sorted(slices.Values(p.seen)))
			views[view] = true
			for _, secret := range [][]byte{codes[0][:], who.Results[rail].Receipt.Cast.Token[:], who.Results[name].Receipt.Cast.Token[:]} {
				if bytes.Contains([]byte(view), fmt.Appendf(nil, "%x", secret)) {
					t.Errorf("the check has sent %x", secret)
				}
			}
		})
	}
	if !verdicts[voter.Shown] || !verdicts[voter.Unmatched] {
		t.Errorf("one half should have her ballot, and the other should not: %v", verdicts)
	}
	if len(views) != 1 {
		t.Errorf("the office can tell the halves apart: %q", slices.Collect(maps.Keys(views)))
	}
}
