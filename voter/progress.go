package voter

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
)

// A Stage is a point that a voter has reached.
type Stage uint8

// The stages, with the fields of Progress that each one sets. Run is set from Invited
// to Voided, and Lodging, Pooled and Lodged have one of Referenda. The stages may start again at Joined, as after LeftOut or Voided.
const (
	Joined    Stage = iota + 1 // asked Replica for a place in a batch; BelowFloor
	Queued                     // Count voters are waiting, and a batch needs Needed
	Invited                    // is on the roster of Run, in the lanes of Referenda
	Deposited                  // sends Ballot, of Choice, with its answer; it counts if Run is issued with this voter in it
	Mixing                     // the answer is sent
	Resumed                    // found Run in the wallet, and asks how it ended
	Issued                     // holds tokens for Referenda, hidden among Count members
	Receipted                  // Ballot is saved, and Receipt proves it
	LeftOut                    // the leader says that Run goes on or ends without this voter, who joins again
	Voided                     // the leader says that Run is void, and the voter waits for another; Blame if it was jammed. Neither is proof
	Refused                    // Err is the office's protocol.Refusal, of Referenda if it names any
	Retrying                   // gave up on Replica because of Err, and tries another after Wait

	Lodging // sends Ballot, of Choice, in a lodgement, for the first time or again; it counts if the office logs it first
	Pooled  // Ballot is [Held], and Receipt proves it
	Lodged  // Ballot is saved in the pool, and Receipt proves it

	KeptOut // began in time in Referenda and got through too late, so it leaves a notice
	Noticed // a majority has recorded that notice in Referenda

	AwaitingTurn // the office is full, and is calling those who began about Wait before this voter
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
	Ballot    *record.Ballot // of a lodged one, only the referendum and the token
	Choice    int            // an option's position, or record.NoAnswer
	Receipt   *record.Receipt
	Blame     bool
	OfPool    bool // Count and Needed are the lodgements in a pool, and its floor
	Wait      time.Duration
	Err       error
	// BelowFloor has those of the visit's referenda in which too few have voted for a ballot to be saved.
	// The office says so along with its keys, so it is empty if the Config had them already.
	BelowFloor []int
}
