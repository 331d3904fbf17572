package run

import (
	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
)

// An Effect is something that a Runner needs done, or has to report: one of the
// types in this file. Voters are named by their positions in the batch.
type Effect interface{ effect() }

// Stocked says that a relay's keys have come, so a run may be able to start.
type Stocked struct{}

// Send asks for a frame to be sent to some voters.
type Send struct {
	Run   shuffle.RunID
	To    []int
	Frame []byte
}

// Dropped says that a run goes on without some voters, who will get nothing from it.
type Dropped struct {
	Run  shuffle.RunID
	Cut  []int // were still awaited when their time ran out
	Lost []int // left, or sent something that was of no use
}

// Collected says that a run needs nothing more from its voters, and how many are still in it.
type Collected struct {
	Run     shuffle.RunID
	Members int
}

// Ended gives the entry that ends a run. Each voter who was not dropped is in one of its lists.
type Ended struct {
	Run   shuffle.RunID
	Entry []byte
	Void  bool // the entry saves no ballot

	Following []int // must hear what the log made of the run before they go again
	Cleared   []int // may go again at once, with their next pad keys
	Restarted []int // must join again
	Blamed    []int // jammed it

	Next []sig.ExchangeKey // by position, the pad key for another run
	// Doubted is the relay that the next run of these voters should avoid, or nil.
	Doubted *federation.ReplicaID
}

func (Stocked) effect()   {}
func (Send) effect()      {}
func (Dropped) effect()   {}
func (Collected) effect() {}
func (Ended) effect()     {}
