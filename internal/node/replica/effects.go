package replica

import (
	"fmt"
	"time"

	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/sig"
	"referendum/wire"
)

const (
	effectsDelay = time.Second // an effect waits this long for others to share its write
	replayBytes  = 1 << 20     // replayed in one turn
)

// An effectFile saves the effect of each applied entry, in order. It is only a
// cache and is never synced: what a crash takes from it is judged again.
type effectFile struct {
	file    *disklog.RecordFile
	end     int64 // known once the file is replayed
	replay  replayState
	queued  []disklog.Record
	due     bool // a timer will write what is queued
	writing bool
}

type replayState int

const (
	unread  replayState = iota
	unsound             // the log lacks some of their entries, so they wait for its repair
	replaying
	replayed
)

// linkedEffect is the first byte of a record. Up to release 0.8.0 that was the term's, which is zero.
const linkedEffect = 2

// A savedEffect is the payload of one record.
type savedEffect struct {
	chain.Head // of its entry. Releases up to 0.8.0 saved no hash
	effect     []byte
}

func parseEffect(payload []byte) (saved savedEffect, _ error) {
	r := wire.NewReader(payload)
	if payload[0] == 0 {
		saved.Position = disklog.ReadPosition(r)
	} else {
		r.Version(linkedEffect)
		saved.Head = chain.ReadHead(r)
	}
	saved.effect = r.Rest()
	return saved, r.Err()
}

// A helping is the effects that one turn replays.
type helping struct {
	effects []savedEffect
	ends    []int64 // of their records
	more    bool    // may follow
}

func (f *effectFile) readHelping(s *disklog.Scanner) (h helping, _ error) {
	for end := s.Offset() + replayBytes; s.Offset() < end; {
		payload, err := s.Next(nil)
		if payload == nil {
			return h, f.file.Wrap(err)
		}
		saved, err := parseEffect(payload)
		if err != nil {
			return h, f.file.Wrap(err)
		}
		h.effects, h.ends = append(h.effects, saved), append(h.ends, s.Offset())
	}
	h.more = true
	return h, nil
}

// last returns the last entry that has a saved effect.
func (f *effectFile) last() (last disklog.Position, err error) {
	_, err = f.file.Skim(func(payload []byte, _ disklog.Place) error {
		saved, err := parseEffect(payload)
		last = saved.Position
		return err
	})
	return last, err
}

// replayIfSound has a replica that cannot recover apply its saved effects, to see whether its office has finished.
// They are all of entries that have counted.
func (r *Replica) replayIfSound() {
	if r.finished == nil || r.effects.replay != unread || !r.mayHaveSignatures() {
		return
	}
	last, err := r.effects.last()
	must(err)
	if r.effects.replay = unsound; r.log.History().Holds(last) {
		r.replayOnce()
	}
}

// mayHaveSignatures reports whether a majority's signatures of the seals can be had without recovering:
// from the proofs, which a disk of 0.7.0 or earlier lacks, or else from a majority's disks.
func (r *Replica) mayHaveSignatures() bool {
	var whole smallset.Set
	for i, a := range r.recovery.answers {
		whole = whole.With(i, a != nil && a.whole)
	}
	return r.proofs.end > r.proofs.file.Start() || whole.Len() >= r.majority()
}

// replayOnce sees to it that the saved effects are applied, and that a recovered replica then joins Raft.
func (r *Replica) replayOnce() {
	switch r.effects.replay {
	case unread, unsound:
		r.effects.replay, r.effects.end = replaying, r.effects.file.Start()
		r.replay(r.effects.file.Scan())
	case replaying:
	case replayed:
		if r.recovery == nil {
			r.joinRaft()
		}
	}
}

// replay applies the saved effects, some in each turn, while it reads the next.
func (r *Replica) replay(s *disklog.Scanner) {
	var h helping
	r.work(func() (err error) {
		h, err = r.effects.readHelping(s)
		return err
	}, func() {
		if r.effects.replay != replaying {
			return
		}
		if h.more {
			r.replay(s)
		}
		if all := r.applySaved(h); !all || !h.more {
			r.effects.replay = replayed
			r.replayOnce()
		}
	})
}

// applySaved reports false if it has come to an effect of another log. That entry and all later ones are then judged anew.
func (r *Replica) applySaved(h helping) (all bool) {
	for i, saved := range h.effects {
		if saved.Index != r.applied+1 || !r.log.History().Holds(saved.Position) {
			must(fmt.Errorf("entry %d was applied here and no replica has it now: "+
				"a majority of the office's disks has lost data", saved.Index))
		}
		if saved.Hash != (sig.Digest{}) && !r.log.has(saved.Head) {
			r.host.Log().Warn("the saved effects are those of another log, so the entries are checked again", "from_entry", saved.Index)
			return false
		}
		r.applied, r.appliedTerm, r.effects.end = saved.Index, saved.Term, h.ends[i]
		r.machine.Apply(Entry{Index: saved.Index, Term: saved.Term, Stored: r.stored(saved.Index)}, saved.effect)
	}
	return true
}

func (r *Replica) saveEffect(of chain.Head, effect []byte) {
	r.effects.queued = append(r.effects.queued, disklog.Record{Head: of.Append([]byte{linkedEffect}), Body: effect})
	r.writeEffectsSoon()
}

func (r *Replica) writeEffectsSoon() {
	f := r.effects
	if f.writing || f.due || len(f.queued) == 0 {
		return
	}
	f.due = true
	r.host.After(effectsDelay, func() {
		f.due = false
		r.guard(r.writeEffects)
	})
}

// writeLastEffects does not wait once the office has finished, since a backup may be made at once.
func (r *Replica) writeLastEffects() {
	if len(r.effects.queued) > 0 && r.isFinished() {
		r.writeEffects()
	}
}

func (r *Replica) writeEffects() {
	f := r.effects
	if f.writing || len(f.queued) == 0 {
		return
	}
	records, start := f.queued, f.end
	for _, rec := range records {
		f.end += rec.Size()
	}
	f.queued, f.writing = nil, true
	r.work(func() error { return f.file.Write(start, records) }, func() {
		f.writing = false
		r.writeEffectsSoon()
	})
}

// finish writes what is queued, unless it would have to wait for another write.
func (f *effectFile) finish() error {
	if f.writing || len(f.queued) == 0 {
		return nil
	}
	return f.file.Write(f.end, f.queued)
}
