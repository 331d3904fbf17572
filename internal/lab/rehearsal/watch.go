package rehearsal

import (
	"bytes"
	"context"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/history"
)

// Times, in seconds.
const (
	// watchEvery is the pause between two rounds of questions to one replica.
	watchEvery = 0.25
	// watchRestart is how long the replicas are watched once all have been started again.
	watchRestart = 8
)

// probes are the parts of a sealed log that are asked for, in turn. None may be shown before the close.
var probes = []string{api.CheckpointName, "tile/entries/000", "tile/entries/000.p/2", "tile/0/000.p/2"}

// watch asks each replica of the offices that this machine audits again and
// again, until ctx ends, and keeps every answer that differs from the one before.
func (r *run) watch(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for office := range r.Manifest.Offices {
		for replica := range r.Manifest.Offices[office].Replicas {
			if r.Plan.Auditor(office) == r.Machine {
				watchers.Go(func() { r.poll(ctx, federation.ReplicaID{Office: office, Replica: replica}) })
			}
		}
	}
}

func (r *run) poll(ctx context.Context, id federation.ReplicaID) {
	o := observer{replica: r.Manifest.Replica(id)}
	defer o.hangUp()
	last := map[string][]byte{}
	keep := func(a history.Answer) {
		if bytes.Equal(a.Body, last[a.Name]) {
			return
		}
		a.At, a.Server, last[a.Name] = r.Clock.Now(), history.Server{id.Office, id.Replica}, a.Body
		r.history.Write(history.Record{Answer: &a})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.answers = append(r.answers, a)
	}
	for round := 0; r.Clock.Await(ctx.Done(), r.Clock.Now()+watchEvery); round++ {
		_ = o.ask(ctx, r.questions(id.Office, round), keep) // the replica may well be down
	}
}

func (r *run) questions(office, round int) []history.Answer {
	questions := []history.Answer{{Referendum: -1, Name: api.Prefix + api.StatusName}}
	if round%10 == 0 {
		questions = append(questions, history.Answer{Referendum: -1, Name: "/metrics"})
	}
	other := api.SlotsName
	if r.Manifest.Offices[office].Municipal() {
		other = probes[round%len(probes)]
	}
	for _, referendum := range r.Manifest.Offices[office].Referenda {
		for _, name := range []string{api.SealName, other} {
			questions = append(questions, history.Answer{Referendum: referendum, Name: api.Prefix + api.ReferendumName(r.Manifest, referendum, name)})
		}
	}
	return questions
}

// restart starts every replica again from its disk, the dead ones too, and audits
// once more. It is left out on several machines, where others may still be auditing.
func (r *run) restart(ctx context.Context, logs *check.Logs) {
	if r.Cluster != nil {
		return
	}
	r.say("Starting every replica again.")
	r.Fleet.Restart()
	r.Clock.Await(ctx.Done(), r.Clock.Now()+watchRestart)
	ctx, cancel := context.WithTimeout(ctx, lastLook)
	defer cancel()
	r.audit(ctx, ctx, logs)
}
