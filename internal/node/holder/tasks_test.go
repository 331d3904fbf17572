package holder

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/wire"
)

// A slowHost does background work only when it is told to.
type slowHost struct {
	host.Host
	started []func()
}

func (h *slowHost) Compute(work, done func()) {
	h.started = append(h.started, func() { work(); done() })
}

func TestOneAskerGetsBoundedWorkAndHoldsUpNoOther(t *testing.T) {
	h := new(slowHost)
	ts := tasks{h, map[source][]*task{}}
	var done []int
	add := func(office, number, size int) {
		question := wire.AppendU32(make([]byte, size), number)
		ts.add(source{federation.ReplicaID{Office: office}, Mix}, task{question, func() {}, func() { done = append(done, number) }})
	}
	for number := range 2 * maxTasks {
		add(1, number, 0)
		add(1, number, 0)
	}
	add(2, maxTasks, maxTaskBytes/2)
	add(2, maxTasks+1, maxTaskBytes/2)
	if len(h.started) != maxRunning+1 {
		t.Fatalf("%d tasks run at once", len(h.started))
	}
	for len(h.started) > 0 { // the newest ends first
		last := len(h.started) - 1
		end := h.started[last]
		h.started = h.started[:last]
		if end(); len(h.started) > maxRunning {
			t.Fatalf("%d tasks of one asker run at once", len(h.started))
		}
	}
	slices.Sort(done)
	if len(done) != maxTasks+1 || len(slices.Compact(done)) != maxTasks+1 {
		t.Errorf("these were done: %v", done)
	}
}
