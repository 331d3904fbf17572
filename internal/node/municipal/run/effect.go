package run

import "referendum/shuffle"

// An Effect is something that a Runner needs done, or has to report: one of the
// types in this file. Voters are named by their positions in the batch.
type Effect interface{ effect() }

// Stocked says that a relay's key has come, so a run may be able to start.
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

	Members   []int // are to have their receipts once the log has the entry
	Cleared   []int // have answered in vain, and may go again at once
	Restarted []int // had yet to answer, and must join again
	Blamed    []int // jammed it

	Next []*shuffle.Offer // by position, what each has offered for another run, if anything
}

func (Stocked) effect()   {}
func (Send) effect()      {}
func (Dropped) effect()   {}
func (Collected) effect() {}
func (Ended) effect()     {}
