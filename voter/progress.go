package voter

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
)

// A Stage is a point that a voter has reached.
type Stage uint8

// The stages, with the fields of Progress that each one sets. Run is set from
// Invited on. After LeftOut, Voided or Refused the stages may start again.
const (
	Joined    Stage = iota + 1 // asked Replica for a place in a batch
	Queued                     // Count voters are waiting, and a batch needs Needed
	Invited                    // is on the roster of Run, whose lanes are Referenda
	Deposited                  // left Ballot with the relay Replica; it counts if Run is issued with this voter in it
	Mixing                     // the wallet is saved and the vector sent
	Resumed                    // found Run in the wallet, and carries on with it
	Watching                   // asked the relay Replica for news of Run
	Issued                     // holds tokens for Referenda, hidden among Count members
	Cast                       // sent Ballot, which it had not deposited, through the relay Replica
	Receipted                  // Ballot is saved, and Receipt proves it
	LeftOut                    // Run goes on without this voter, who joins again
	Voided                     // Run is void, and the voter joins again; Blame if it opened its keys
	Refused                    // Err is the office's protocol.Refusal, of Ballot if that is set
	Retrying                   // gave up on Replica because of Err, and tries another after Wait
	Withheld                   // the ballots were parted from their batch, and the visit is over; Err is ErrWithheld
)

// Progress tells the user what has just happened. It holds choices and tokens,
// so it must not be logged or leave the voter's device.
type Progress struct {
	Stage     Stage
	Replica   federation.ReplicaID
	Run       shuffle.RunID
	Count     int
	Needed    int
	Referenda []int
	Ballot    *record.Ballot
	Receipt   *record.Receipt
	Blame     bool
	Wait      time.Duration
	Err       error
}
