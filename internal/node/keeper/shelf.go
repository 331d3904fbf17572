package keeper

import (
	"errors"

	"referendum/federation"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
)

// fetchBytes is the size of a fetched piece, unless one entry is larger.
const fetchBytes = 4 << 20

// A batch is all that has come for one copy during a sync, and shares the next.
type batch struct {
	memories []keeping.Memory // of peers
	refills  []Piece          // from peers
	tells    []PassedOn
	bytes    int // of the pieces among those

	refilledTo chain.Head // the end of the last of the refills that was taken
	askers     []asker
	fetchers   []fetcher
}

type asker struct {
	id federation.ReplicaID
	Ask
	wantsReport bool
	sample      chain.Head // for that report
	outcome                // of its last tell
}

// An outcome is what became of a piece.
type outcome struct {
	missed bool
	end    chain.Head // if it was taken
}

type fetcher struct {
	id        federation.ReplicaID
	landmarks Landmarks
	limit     int   // in bytes
	piece     Piece // the answer
}

func (b *batch) needsDisk() bool {
	return len(b.memories)+len(b.refills)+len(b.tells)+len(b.fetchers) > 0
}

// A state is what a copy has synced.
type state struct {
	memory    keeping.Memory
	kept, has chain.Head
	landmarks Landmarks
	durable   bool  // without this, nobody may be told of the rest
	trouble   error // why it does not take entries
}

// lacksEntries reports whether the copy knows of a note, from a peer or from before some damage, and not of its entries.
func (s state) lacksEntries() bool {
	return s.kept != s.memory.Reached.Head && !s.memory.Reached.IsUnchained()
}

// A shelf decides what goes into one office's copy. It works outside the turns, on one batch at a time.
type shelf struct {
	open    func() (*file, error)
	checker keeping.Checker
	file    *file // nil until it has been loaded
	trouble error
}

func (s *shelf) state() state {
	f := s.file
	if f == nil {
		return state{trouble: s.trouble}
	}
	kept := f.withoutDraft()
	return state{
		memory: f.memory, kept: kept.Head(kept.Len()), has: f.Head(f.Len()), landmarks: landmarksOf(f),
		durable: !f.doubtful, trouble: s.trouble,
	}
}

func (s *shelf) load() {
	if s.file == nil {
		s.file, s.trouble = s.open()
	}
}

// serve carries out a batch, and returns what was wrong with its messages. A failure of the disk
// ends only this batch, so that the copy takes entries again as soon as it can.
func (s *shelf) serve(b *batch) (refused error) {
	if s.load(); s.file == nil {
		return nil
	}
	endBefore := s.file.end
	refused, err := s.take(b)
	if err == nil {
		err = s.file.sync()
	}
	if err == nil {
		s.sample(b)
		err = s.read(b.fetchers)
	}
	switch {
	case errors.Is(err, disklog.ErrDamaged): // loading it anew drops the damaged part, which is then refilled
		s.file, s.trouble = nil, errors.Join(err, s.file.records.Close())
	case err != nil:
		s.file.rollBack()
		s.trouble = errors.Join(err, s.file.sync())
		for i := range b.askers {
			b.askers[i].outcome = outcome{missed: true}
		}
	case s.file.end > endBefore && !isFull(s.trouble):
		s.trouble = nil
	}
	return refused
}

func (s *shelf) take(b *batch) (refused, err error) {
	f := s.file
	for _, theirs := range b.memories {
		merged, forged := f.memory.Merge(s.checker, theirs)
		refused = errors.Join(refused, forged)
		if err := f.remember(merged); err != nil {
			return refused, err
		}
	}
	for _, piece := range b.refills {
		missed, err := s.reach(f.memory, piece)
		if err != nil {
			return refused, err
		}
		if !missed && len(piece.Entries) > 0 {
			b.refilledTo = f.Head(min(piece.endIndex(), f.Len()))
		}
	}
	for _, t := range b.tells {
		result, forged, err := s.takeTell(t.Tell)
		if refused = errors.Join(refused, forged); err != nil {
			return refused, err
		}
		b.asker(t.From).outcome = result
	}
	return refused, nil
}

// takeTell takes a note only together with all entries up to it. So whoever holds a note can give back its log.
func (s *shelf) takeTell(t Tell) (_ outcome, forged, err error) {
	f := s.file
	next, forged := f.memory.Accept(s.checker, t.Note, t.IsFence)
	if forged != nil || t.Note.IsClaim() || next.Reached.Head != t.Note.Head {
		return outcome{}, forged, f.remember(next)
	}
	// After some damage the copy may still end at the leader's latest note, and has then lost nothing.
	next.Known = next.Known || next.Claim.Term == t.Note.Term
	if !Holds(f, t.Piece.After) || t.Piece.endIndex() < t.Note.Index {
		// The entries may take long, and earlier terms end at once.
		claimed, _ := f.memory.AcceptClaim(s.checker, t.Note) // its signatures have just been checked
		if err := f.remember(claimed); err != nil {
			return outcome{}, nil, err
		}
	}
	if missed, err := s.reach(next, t.Piece); missed || err != nil {
		return outcome{missed: true}, nil, err
	}
	return outcome{end: f.Head(min(t.Piece.endIndex(), f.Len()))}, nil, nil
}

// reach adds a piece on the way to a memory's furthest note, and stores that memory once the chain has come so far.
func (s *shelf) reach(m keeping.Memory, piece Piece) (missed bool, err error) {
	f, goal := s.file, m.Reached.Head
	if Holds(f.withoutDraft(), goal) {
		return false, f.remember(m)
	}
	if !Holds(f, piece.After) && Holds(f.withoutDraft(), piece.After) {
		if err := f.cutDraft(0); err != nil {
			return true, err
		}
	}
	if !Holds(f, piece.After) || piece.endIndex() > goal.Index {
		return true, nil
	}
	switch err := f.extend(piece); {
	case isFull(err):
		s.trouble = err
		return true, nil
	case err != nil:
		return true, err
	case !Holds(f, goal):
		return false, nil
	case f.replacesEntriesOf(goal.Term):
		// A majority has signed two chains in one term, so a replica lies. Only one of them may count.
		return true, f.cutDraft(0)
	}
	s.trouble = nil
	return false, f.remember(m)
}

// sample looks up the heads that reports are to give, in the copy as it has been synced.
func (s *shelf) sample(b *batch) {
	kept := s.file.withoutDraft()
	for _, t := range b.tells {
		if t.SampleAt <= kept.Len() {
			b.asker(t.From).sample = kept.Head(t.SampleAt)
		}
	}
}

// read gives out only kept entries, for which a majority has signed.
func (s *shelf) read(fetchers []fetcher) (err error) {
	kept := s.file.withoutDraft()
	for i, asked := range fetchers {
		after, limit := asked.landmarks.lastOn(kept), asked.limit
		if len(asked.landmarks) > 0 && after != asked.landmarks[0] { // a short piece might end before the chains part
			limit = fetchBytes
		}
		if fetchers[i].piece, err = cut(kept, after.Index, kept.Len(), limit); err != nil {
			return err
		}
	}
	return nil
}
