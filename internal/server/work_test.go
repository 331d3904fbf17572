package server

import (
	"runtime"
	"testing"
)

func TestJobsWaitForAProcessorAndHoldNewcomersBack(t *testing.T) {
	r := newCluster(t).start(0, 0)
	r.get("/healthz")
	processors := runtime.GOMAXPROCS(0)
	jobs := 3 * processors
	started, finish, done := make(chan int, jobs), make(chan bool), make(chan bool, jobs)
	r.turn(func() {
		for i := range jobs {
			r.host.Compute(func() { started <- i; <-finish }, func() { done <- true })
		}
	})
	for range processors {
		if i := await(t, started); i >= processors {
			t.Errorf("job %d was among the first %d", i, processors)
		}
	}
	if !r.host.(*turns).behind() {
		t.Error("the replica is not behind with two jobs waiting for each processor")
	}
	synced := make(chan bool, 1)
	r.turn(func() { r.host.Work(func() {}, func() { synced <- true }) })
	await(t, synced) // a write to the disk waits for none of them

	for next := processors; next < jobs; next++ {
		finish <- true
		if i := await(t, started); i != next {
			t.Errorf("job %d started in the place of job %d", i, next)
		}
	}
	close(finish)
	for range jobs {
		await(t, done)
	}
}

func TestARunsStepDoesNotWaitForAllChecks(t *testing.T) {
	var got string
	turns := new(turns)
	for _, name := range "abcd" {
		turns.Check(func() { got += string(name) }, nil)
	}
	for _, name := range "12" {
		turns.Compute(func() { got += string(name) }, nil)
	}
	for turns.jobs.len() > 0 {
		turns.jobs.take().work()
	}
	if want := "a1b2cd"; got != want {
		t.Errorf("the jobs ran in the order %s, want %s", got, want)
	}
}
