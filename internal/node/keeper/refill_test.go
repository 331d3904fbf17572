package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/timing"
)

// A listener is a keeper that hears its peers.
type listener struct{ program }

func (l listener) Peer(from federation.ReplicaID, _ host.Kind, body []byte) {
	_ = l.Receive(from, must.Get(keeper.Decode(body))) // peers send nothing that is refused
}

// newRefill has an office's first replica learn of a log that only its peers have, and whose leader is away.
// It has been told other entries before, if any are given.
func newRefill(l log, own ...keeper.Tell) (w *world.World, machines []*world.Machine, isRefilled func() bool) {
	w, top := world.New(1, federationtest.Opens), town.Manifest.Top
	w.Add(leader, nil)
	for i := range 3 {
		machines = append(machines, w.Add(federation.ReplicaID{Office: top, Replica: i}, func(h host.Host, disk disklog.Disk) (world.Program, error) {
			k, err := keeper.Open(keeper.Config{
				Host: h, Signer: town.Signer(top, i), Disk: disk, Memo: memo, Unused: true, Whole: true,
				Quota: func(int) int64 { return roomy }, OwnLog: func() int64 { return 0 },
			})
			return listener{program{k}}, err
		}))
		machines[i].Start()
	}
	keeperOn := func(i int) *keeper.Keeper { return machines[i].Program().(listener).Keeper }
	for _, i := range []int{1, 2} {
		machines[i].Turn(func() { _ = keeperOn(i).Receive(leader, l.tell(0, len(l))) })
	}
	for _, tell := range own {
		machines[0].Turn(func() { _ = keeperOn(0).Receive(leader, tell) })
	}
	w.Run(time.Second)
	machines[0].Turn(func() { keeperOn(0).Merge(keeperOn(1).Memories()) })
	whole := len(machines[1].Disk.Bytes(keeper.FileName(0)))
	return w, machines, func() bool { return len(machines[0].Disk.Bytes(keeper.FileName(0))) >= whole }
}

const longLogBytes = 6 << 20

var longLog = log{}.with(1, slices.Repeat([]string{strings.Repeat("x", longLogBytes/128)}, 128)...)

func TestOnTheSlowestLineEachPieceOfARefillIsSentOnce(t *testing.T) {
	w, machines, isRefilled := newRefill(longLog)
	line := w.Limit(timing.SlowestLine, func(_, to federation.ReplicaID) bool { return to == machines[0].ID })
	const allowed = longLogBytes * 11 / 10
	for second := range allowed / timing.SlowestLine {
		if w.Run(time.Second); line.Sent > min((second+10)*timing.SlowestLine, allowed) {
			t.Fatalf("after %d s it has been sent %d bytes, behind which its office's entries wait", second+1, line.Sent)
		}
	}
	if !isRefilled() {
		t.Error("it still lacks entries")
	}
}

func TestRefillGoesOnPastLostMessagesAndADarkPeer(t *testing.T) {
	for _, dark := range []int{1, 2} {
		w, machines, isRefilled := newRefill(longLog)
		w.Weather.Loss = .1
		w.After(260*time.Millisecond, machines[dark].CutPower)
		if w.Run(time.Minute); !isRefilled() {
			t.Errorf("without replica %d it still lacks entries", dark)
		}
	}
}

// The landmarks of its own copy lie so far apart that a peer's first piece ends before the two chains part.
func TestRefillGetsPastAPieceWithNothingNew(t *testing.T) {
	abandoned := longLog.with(1, slices.Repeat([]string{"never counts"}, 130)...)
	w, _, isRefilled := newRefill(longLog.with(2, strings.Repeat("y", 1<<20)), abandoned.tell(0, len(abandoned)))
	if w.Run(time.Minute); !isRefilled() {
		t.Error("it still lacks entries")
	}
}
