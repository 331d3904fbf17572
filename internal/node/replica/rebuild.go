package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
)

// A rebuild fetches from the keepers what no replica of the office has, as after a restore or a fire.
//
// It runs beside the rounds of recovery, and needs no reading. It takes only entries that this office has sealed, and only
// such as make its log more advanced. A follower does the same on any leader's word, so that is safe at any time.
// It must not wait for a reading either: an old log cannot know which dead keepers a later list has left out.
type rebuild struct {
	active  bool
	source  int           // the keeper that was asked last, by its place in the panel
	askedAt time.Duration // and when
	movedAt time.Duration // when it began, or last got entries
	tries   int           // requests since then
	givenUp int           // notes so far, whose entries nobody gave
	syncing bool
	shared  chain.Head // the end of the last piece that had nothing new. Landmarks alone would bring that piece again

	// pending are opened entries that do not yet reach a later term than the tail of the log that they would replace.
	pending []*pb.Entry
	end     chain.Head // of those
}

const (
	// fetchPatience is how long a keeper has for a piece before the next is asked, at first.
	fetchPatience = 400 * time.Millisecond
	// giveUpAfter is how long a replica tries in vain to get the entries of a note, at first.
	giveUpAfter = 5 * time.Second
	// manyTerms without an entry show that something ends each election.
	manyTerms = 8
)

// ErrBehind ends a process that cannot lead its office without entries that only the keepers have.
// It should be opened anew, and then fetches them. So nothing changes the log beneath a running Raft.
var ErrBehind = errors.New("the office's keepers have entries that a majority of its replicas lacks")

// reopenIfBehind ends a candidate that a majority has voted for, although the keepers know of entries that its log lacks.
//
// If those voters are sure, they have lost nothing. Other machines have then replaced them, and gone on.
// So these must not fetch those entries and take the office back. They are never elected, and so sign nothing more.
func (r *Replica) reopenIfBehind() {
	t, now := &r.consent, r.election.role
	r.replaced = r.replaced && now.leader == NoLeader && r.lacksKept()
	if now.state != raft.StateCandidate || t.term != now.term || t.voters().Len() < r.majority() || !r.lacksKept() {
		return
	}
	// One that started by a reading, and has seen nothing count since, may be the replacement, and have lost the race for a term to the old machines.
	if t.sureVoters.Len() < r.majority() || r.startedByReading && r.applied <= r.readyGoal.Index {
		if r.overlookLoneKeepers() {
			r.goOnLater()
		} else {
			r.fail(ErrBehind)
		}
		return
	}
	if !r.replaced { // its peers then ask the keepers too, before their claims can depose anybody
		r.replaced, r.handover.lacks = true, smallset.Set(0).With(needKeepers, true)
		r.sendAll(kindTicket)
		r.handover.lacks = 0
	}
}

// overlookLoneKeepers ends a long row of fruitless starts, and reports whether it has. A lying keeper could otherwise name a
// note to every candidate, and to no starting replica. Only a minority of an office is overlooked, and only beside a reading.
func (r *Replica) overlookLoneKeepers() bool {
	last := r.log.History().Last()
	ahead := r.panel.those(func(s *panelist) bool { return s.named.IsBeyond(last) })
	for office := range r.panel.members {
		if r.panel.hasMajorityIn(office, ahead) {
			return false
		}
	}
	others := r.panel.those(r.hasAnsweredLately) &^ ahead
	if r.electionsSince(last) <= manyTerms || !r.rule().IsRead(others, r.depthNow()) {
		return false
	}
	for _, s := range r.panel.panelists {
		if ahead.Has(s.place) { // as if its answers had been lost
			s.holds, s.report, s.ignoredUntil = disklog.Position{}, heardReport{}, r.host.Now()+giveUpAfter
		}
	}
	r.panel.horizon.Floor = chain.Head{Position: last}
	return true
}

// isLeftBehind reports whether a sure replica without a leader knows that its office has gone on. It cannot be elected, and
// so has nothing to ask its keepers. If other machines have replaced it, it would only take their links from those.
func (r *Replica) isLeftBehind() bool {
	return r.node != nil && r.election.role.leader == NoLeader && r.lacksKept() && r.isSure(r.id.Replica)
}

// rebuildIfBehind is called whenever recovery weighs its answers, with the best log among them.
func (r *Replica) rebuildIfBehind(best disklog.Position) {
	b, now := &r.rebuild, r.host.Now()
	switch {
	case b.syncing:
	case !r.panel.horizon.IsBeyond(best) || r.isLedElsewhere() || r.hasSurePeersBehind():
		b.active, b.pending = false, nil
	case !b.active:
		b.active, b.movedAt, b.tries = true, now, 0
		r.fetchFromKeeper(b.source + 1 + r.id.Replica) // so that the replicas ask different keepers
	case now < r.handover.busyUntil: // a piece is slowly getting through
	case now-b.movedAt >= backOff(giveUpAfter, b.givenUp, 3):
		r.giveUpNotesBeyond(best)
	case now-b.askedAt >= backOff(fetchPatience, max(b.tries-1, 0), 2): // nothing was asked after a piece that seemed the last
		r.fetchFromKeeper(b.source + 1)
	}
}

// isLedElsewhere reports whether a missing peer seems to lead the office, with a twin of one that has answered.
// Taking the office from those two would be safe, but would only stop a majority that is at work.
func (r *Replica) isLedElsewhere() bool {
	hearing := r.panel.those(func(s *panelist) bool { return s.hearsLeader && r.hasAnsweredLately(s) })
	for office := range r.panel.members {
		if r.panel.hasMajorityIn(office, hearing) {
			return len(r.unanswered()) > 0
		}
	}
	return false
}

// hasSurePeersBehind reports whether a starting replica, whose office lacks entries, has peers that have lost none.
// It is then one of some machines that have been replaced; see [Replica.reopenIfBehind].
func (r *Replica) hasSurePeersBehind() bool { return !r.needsKeepers() }

// fetchFromKeeper asks the first keeper, from a place in the panel on, whose copy goes further than this log.
func (r *Replica) fetchFromKeeper(from int) {
	b, keepers := &r.rebuild, r.panel.panelists
	b.askedAt = r.host.Now()
	b.tries++
	for i := range keepers {
		s := keepers[(from+i)%len(keepers)]
		if s.broken || s.kept.Compare(r.log.History().Last()) <= 0 {
			continue
		}
		fetch := keeper.FetchFor(r.id.Office, sealedLog{r.log})
		if r.log.has(b.shared) {
			fetch.Landmarks = fetch.Landmarks.With(b.shared)
		}
		if len(b.pending) > 0 {
			fetch.Landmarks = slices.Insert(fetch.Landmarks, 0, b.end)
		}
		b.source = s.place
		r.host.Send(s.id, host.KindKeeper, fetch.Encode())
		return
	}
}

// receiveFetched takes a piece from any keeper, however late it comes.
func (r *Replica) receiveFetched(from federation.ReplicaID, piece keeper.Piece) error {
	b, s := &r.rebuild, r.panel.panelist(from)
	if s == nil || !b.active || b.syncing {
		return nil
	}
	entries, end, err := r.openPiece(piece)
	if len(entries) == 0 {
		if err == nil && len(piece.Entries) > 0 && end.Index > b.shared.Index {
			b.shared, b.movedAt, b.tries = end, r.host.Now(), 0
			r.fetchFromKeeper(s.place)
		}
		return err
	}
	first, last := entries[0].GetIndex(), r.log.History().Last()
	replacesTail := first <= last.Index
	if replacesTail && first <= r.lastAppliedOnDisk().Index {
		return fmt.Errorf("its copy lacks entry %d, which was applied here", first)
	}
	if r.log.keys.Public && !r.isSignedByMajority(s, end) {
		r.fetchUpToNote(s, entries, end)
		return nil
	}
	if replacesTail && end.Term <= last.Term {
		// These may be of a branch that was given up, and the tail that they would replace may have counted.
		if len(entries) > len(b.pending) {
			b.pending, b.end = entries, end
			r.fetchFromKeeper(s.place)
		}
		return nil
	}
	// No entry is ahead of its log's term. And the disk is now known to have lost data, also to a later process.
	r.log.SetState(disklog.State{Term: max(r.log.State().Term, end.Term), Vote: raftID(r.id.Replica), Whole: false})
	r.log.Put(entries...)
	b.pending, b.syncing = nil, true
	r.log.WhenDurable(func() {
		if !b.active { // recovery has gone on meanwhile
			return
		}
		b.syncing, b.movedAt, b.tries = false, r.host.Now(), 0
		if r.panel.horizon.IsBeyond(end.Position) {
			r.fetchFromKeeper(s.place)
		}
		r.weighAnswers()
	})
	return nil
}

// isSignedByMajority reports whether a keeper's note vouches for a head, and so by its hash for all entries before it.
func (r *Replica) isSignedByMajority(s *panelist, end chain.Head) bool {
	return end == s.reached.Head && r.checker().CheckNote(s.reached) == nil
}

// fetchUpToNote lets entries that anybody could have sealed wait in memory, until they reach their keeper's note.
// They may be forged, so they give way to those of the next keeper that is asked.
func (r *Replica) fetchUpToNote(s *panelist, entries []*pb.Entry, end chain.Head) {
	b, bytes := &r.rebuild, 0
	if s.place != b.source || end == b.end && len(b.pending) > 0 {
		return
	}
	for _, e := range entries {
		bytes += len(e.GetData()) + entryOverhead
	}
	if end.Index >= s.reached.Index || bytes > maxBranch {
		b.pending = nil
		return
	}
	b.pending, b.end = entries, end
	r.fetchFromKeeper(s.place)
}

// openPiece returns the entries that the log lacks of a piece, behind those that are pending, and their end.
func (r *Replica) openPiece(piece keeper.Piece) (entries []*pb.Entry, end chain.Head, _ error) {
	switch b := &r.rebuild; {
	case len(b.pending) > 0 && piece.After == b.end:
		entries = slices.Clip(b.pending)
	case !r.log.has(piece.After):
		return nil, end, nil
	}
	end = piece.After
	for _, e := range piece.Entries {
		data, err := r.log.keys.Open(end, e.Term, e.Bytes)
		if err != nil {
			return nil, end, err
		}
		if end = chain.Next(end, e.Term, e.Bytes); !r.log.has(end) {
			entries = append(entries, disklog.NewEntry(end.Position, data))
		}
	}
	return entries, end, nil
}

// giveUpNotesBeyond forgets the answers of the keepers that know of more than a log has, and have not given it.
// That is as if their answers had been lost. So the replica goes on only if the others make a reading
// by themselves, which shows that those entries never counted. Otherwise it hears of them again, and goes on trying.
func (r *Replica) giveUpNotesBeyond(best disklog.Position) {
	b, p := &r.rebuild, &r.panel
	for i := range p.panelists {
		if s := p.panelists[i]; s.reached.Compare(best) > 0 {
			s.answered, s.known, s.reached = false, false, keeping.Note{}
			s.ignoredUntil = r.host.Now() + backOff(giveUpAfter, b.givenUp, 3)
		}
	}
	if !r.hasReadKeepers() {
		for i := range p.panelists {
			p.panelists[i].ignoredUntil = 0
		}
		b.movedAt = r.host.Now()
		r.askKeepers()
		return
	}
	p.horizon.Floor = chain.Head{Position: best}
	b.active, b.pending, b.givenUp = false, nil, b.givenUp+1
}

// lastAppliedOnDisk returns the last entry of this log that has a saved effect, or the zero position if the log lacks it.
func (r *Replica) lastAppliedOnDisk() disklog.Position {
	applied, err := r.effects.last()
	must(err)
	if !r.log.History().Holds(applied) {
		return disklog.Position{}
	}
	return applied
}

// sealedLog shows the log as its keepers have it.
type sealedLog struct{ *diskLog }

func (l sealedLog) Len() uint64                  { return l.History().Last().Index }
func (l sealedLog) Head(index uint64) chain.Head { return l.head(index) }

func (l sealedLog) Sealed(index uint64) (keeper.Sealed, error) {
	e, err := l.Entry(index)
	if err != nil {
		return keeper.Sealed{}, err
	}
	return keeper.Sealed{Term: e.GetTerm(), Bytes: l.keys.Seal(l.head(index-1), e.GetTerm(), e.GetData())}, nil
}
