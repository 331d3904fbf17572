package api

import (
	"context"
	"maps"
	"slices"
	"time"

	"referendum/federation"
)

// StatusVersion is the version of the JSON form of [Status].
const StatusVersion = 1

// MaxStatusSize bounds the JSON of an office's status, in which each referendum may list every child twice, and every town.
func MaxStatusSize(o *federation.Office) int {
	return 1<<20 + min(len(o.Children), 1)*len(o.Referenda)*federation.MaxOffices*(federation.MaxIDBytes+len(`"",`)) +
		len(o.Referenda)*len(o.Children)*(2*federation.MaxIDBytes+len(`"","":"2006-01-02T15:04:05+07:00",`))
}

// Status is one replica's own account of its health. It is unsigned and only
// for monitoring. It never holds a choice or a count of choices.
type Status struct {
	// These four say who answers.
	Version  int    `json:"version"`
	Manifest string `json:"manifest"` // the manifest's hash, in hex
	Office   string `json:"office"`
	Replica  int    `json:"replica"`

	Release string `json:"release,omitempty"` // of its program, from 0.9.0 on
	// OfficialsReplaced counts the replacements that its log has, by the id of the officials' office.
	OfficialsReplaced map[string]int `json:"officials_replaced,omitempty"`
	UptimeS           int64          `json:"uptime_s,omitempty"` // how long it has run

	Ready   bool      `json:"ready"`
	Waiting string    `json:"waiting,omitempty"` // what a replica that is not ready waits for
	Alarm   string    `json:"alarm,omitempty"`   // a danger and what to do about it, even if it is ready
	Leader  int       `json:"leader"`            // -1 if there is none
	Term    uint64    `json:"term"`
	Applied uint64    `json:"applied"` // index of the last log entry applied
	Clock   time.Time `json:"clock"`   // this replica's own wall clock
	// Time is the office's, by which its polls close. It is the replica's own until that has been agreed.
	Time time.Time `json:"time,omitzero"`

	Occasion uint64 `json:"occasion,omitempty,string"` // what an order to leave out a keeper must name

	Peers   Reach `json:"peers"`            // the office's other replicas
	Relays  Reach `json:"relays"`           // the office's relays
	Holders Reach `json:"holders,omitzero"` // the replicas of a municipal office's holders
	Parent  Reach `json:"parent,omitzero"`  // those of the office above
	Keepers Reach `json:"keepers,omitzero"` // those of its keepers that are neither

	// LeftOut names the keepers that the office does without for now: offices by their ids, and replicas as in "NORTH/0".
	LeftOut []string `json:"left_out,omitempty"`
	// Unstarted has the ids of the offices that this replica is a keeper of, and that it knows to have told it of no entry.
	Unstarted []string `json:"unstarted,omitempty"`

	FreeBytes *int64 `json:"free_bytes,omitempty"` // the room left on its disk; a door has none

	Keys *KeyStatus `json:"keys,omitempty"` // at an office that needs keys

	Queue     QueueStatus        `json:"queue"`
	Runs      RunStatus          `json:"runs"`
	Referenda []ReferendumStatus `json:"referenda"`
}

// Reach says how many of a set of servers a replica has a working link to.
type Reach struct {
	Reachable int `json:"reachable"`
	Total     int `json:"total"`
}

// Short reports whether some of them are not reached.
func (r Reach) Short() bool { return r.Reachable < r.Total }

// KeyStatus says how far an office's keys have come. It names holders by their ids.
type KeyStatus struct {
	Dealer      string   `json:"dealer,omitempty"`      // empty until the keys are in the log
	Unconfirmed []string `json:"unconfirmed,omitempty"` // have yet to say that they could decrypt too
	Refused     []string `json:"refused,omitempty"`     // say that they could not
}

// QueueStatus describes the voters who wait for a batch. Only a leader has any.
type QueueStatus struct {
	Length       int   `json:"length"`
	OldestWaitMS int64 `json:"oldest_wait_ms"`
}

// RunStatus counts runs of the shuffle.
type RunStatus struct {
	InFlight int    `json:"in_flight"`
	Issued   uint64 `json:"issued"`
	Void     uint64 `json:"void"`
}

// Phase is how far a referendum has come at one office.
type Phase string

// The phases, in the order in which they come.
const (
	Pending Phase = "pending" // not open yet
	Open    Phase = "open"
	Closed  Phase = "closed" // takes no more ballots, and has no signed seal yet
	Sealed  Phase = "sealed"
)

// ReferendumStatus describes one referendum at one office.
type ReferendumStatus struct {
	ID           string   `json:"id"`
	Phase        Phase    `json:"phase"`
	TokensIssued uint64   `json:"tokens_issued"`       // at a municipal office
	WaitsFor     []string `json:"waits_for,omitempty"` // ids of the children whose slots are empty
	// MayBeOpen are those of them that have not said that all their polls have closed, once it is time. The others wait for these.
	MayBeOpen []string `json:"may_be_open,omitempty"`
	// Holders are the ids of those that a closed municipal office waits for, so as to
	// decrypt its sum. OtherClosing are those of them that have recorded another closing.
	Holders      []string `json:"waits_for_holders,omitempty"`
	OtherClosing []string `json:"other_closing,omitempty"`
	// Embargoed says that an office which has closed online keeps its count back, since a poll of the district may still be open.
	// An office with children does not say so while it waits for a child whose hours are over.
	Embargoed bool `json:"embargoed,omitempty"`
	// AllClear is the district's signed statement that all its polls have closed. A municipal office shows it until it has sealed.
	AllClear []byte `json:"all_clear,omitempty"`
	// PaperCloses is when the last paper poll at or beneath the office closes, with any extension, if that is after the online close.
	PaperCloses time.Time `json:"paper_closes,omitzero"`
	// Closes is the closing time in force at a municipal office. It is later than
	// the manifest's if voting was extended there. An office above has one only if it was extended as a whole.
	Closes time.Time `json:"closes,omitzero"`
	// Extended has, by the id of a child, the latest closing time at or beneath it, if that is an extension.
	Extended map[string]time.Time `json:"extended,omitempty"`
	// Test says that this is the test before the vote, and none of its questions.
	Test bool `json:"test,omitempty"`
	// Withdrawn says that a municipal office takes no more ballots, since officials have withdrawn the vote.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// WithdrawnAt has the ids of the towns beneath an office that have told it of their withdrawal.
	WithdrawnAt []string `json:"withdrawn_at,omitempty"`
	// Pool is set at a municipal office of a vote with lodging.
	Pool *PoolStatus `json:"pool,omitempty"`
	// Shutting is set by the leader of a municipal office, from a minute before last call until the close.
	Shutting *ShuttingStatus `json:"shutting,omitempty"`
	// KeptOut is set once a municipal office has closed, if its vote takes notices.
	KeptOut *KeptOutStatus `json:"kept_out,omitempty"`
	// OnPaper counts the residents who are registered for paper, once a municipal office has closed.
	OnPaper *uint64 `json:"on_paper,omitempty"`
	// OnPaperByTown divides OnPaper among the towns of a shared box, once the paper polls have closed too.
	OnPaperByTown []uint64 `json:"on_paper_by_town,omitempty"`
	// PaperWithdrawn says that a municipal office which has closed takes no count, since the vote was withdrawn there.
	PaperWithdrawn bool `json:"paper_withdrawn,omitempty"`
	// Returns is set once the office's book has a filing.
	Returns *ReturnsStatus `json:"returns,omitempty"`
	// Desk is set at a municipal office once it has registered a resident for paper, or changed its roll.
	Desk *DeskStatus `json:"desk,omitempty"`
}

// LastPoll returns when the last poll at or beneath the office closes, online or on paper, as far as the status names a time.
func (r *ReferendumStatus) LastPoll() time.Time {
	if r == nil {
		return time.Time{}
	}
	return slices.MaxFunc(slices.AppendSeq([]time.Time{r.Closes, r.PaperCloses}, maps.Values(r.Extended)), time.Time.Compare)
}

// KeptOutStatus counts the voters who say that they were kept out of one referendum at one office.
type KeptOutStatus struct {
	Notices int       `json:"notices"`
	Until   time.Time `json:"until"` // when the office takes the last
	// Ended says that this time has passed, by the office's time, and that no notice is on its way from this replica into the log.
	Ended bool `json:"ended,omitempty"`
	// Marked says that the seal covers all who can leave one, as uncounted or by a wait that was cut short.
	Marked bool `json:"marked,omitempty"`
}

// PoolStatus counts the lodgements of one referendum at one office.
type PoolStatus struct {
	Held    int `json:"held"`    // wait for the pool to reach the floor, and count only if it does
	Unmixed int `json:"unmixed"` // are saved, and wait for their batch
	Mixed   int `json:"mixed"`
	// WaitsFor are the ids of the holders that a batch which is due still waits for.
	WaitsFor []string `json:"waits_for_holders,omitempty"`
}

// Referendum returns what a status, which may be nil, says of a referendum, or else nil.
func (s *Status) Referendum(id string) *ReferendumStatus {
	if s != nil {
		for i := range s.Referenda {
			if r := &s.Referenda[i]; r.ID == id {
				return r
			}
		}
	}
	return nil
}

// MaxSkew is how far a replica's clock may be from that of whoever checks on it.
const MaxSkew = 2 * time.Second

// Ask fetches one replica's status, from the holder of its key in the manifest
// and nobody else, as the Status method of a remote.Client does.
type Ask func(context.Context, federation.ReplicaID) (Status, error)

// A Reading is a replica's status or the reason for none, and when it was taken.
type Reading struct {
	Status
	Err         error
	asked, came time.Time
}

// Read asks one replica, and gives it so long to answer.
func (ask Ask) Read(ctx context.Context, id federation.ReplicaID, timeout time.Duration) Reading {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := Reading{asked: time.Now()}
	r.Status, r.Err = ask(ctx, id)
	r.came = time.Now()
	return r
}

// Skew returns how far the replica's clock is at least ahead of this machine's,
// and at least behind it. It was read between the question and the answer.
func (r *Reading) Skew() (ahead, behind time.Duration) {
	return r.Clock.Sub(r.came), r.asked.Sub(r.Clock)
}
