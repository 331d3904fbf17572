package holder

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/internal/node/host"
)

// A village may be a holder of a city, or of a liar. These limits hold for each replica that asks
// and each topic, so that none can crowd out another, or the holder's own voters.
const (
	maxRunning   = 2
	maxTasks     = Window * federation.MaxLanes
	maxTaskBytes = 16 << 20 // several times the largest true question
)

type source struct {
	replica federation.ReplicaID
	topic   Topic
}

// A task is the background work that one question needs.
type task struct {
	question   []byte
	work, done func()
}

// tasks has a queue for each source. The first maxRunning of each queue have been started.
type tasks struct {
	host   host.Host
	queues map[source][]*task
}

// add drops a task whose question is queued already, or for which there is no room. The office asks again.
func (ts *tasks) add(from source, t task) {
	queue, size := ts.queues[from], len(t.question)
	for _, earlier := range queue {
		if bytes.Equal(earlier.question, t.question) {
			return
		}
		size += len(earlier.question)
	}
	if len(queue) == maxTasks || size > maxTaskBytes {
		return
	}
	ts.queues[from] = append(queue, &t)
	if len(queue) < maxRunning {
		ts.start(from, &t)
	}
}

func (ts *tasks) start(from source, t *task) {
	ts.host.Compute(t.work, func() {
		queue := slices.DeleteFunc(ts.queues[from], func(other *task) bool { return other == t })
		ts.queues[from] = queue
		if len(queue) >= maxRunning {
			ts.start(from, queue[maxRunning-1])
		}
		t.done()
	})
}
