package replica

import (
	"fmt"
	"time"

	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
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

// A savedEffect is the payload of one record.
type savedEffect struct {
	disklog.Position
	effect []byte
}

// readEffects reads about limit bytes of effects, and reports whether more may
// follow.
func (f *effectFile) readEffects(s *disklog.Scanner, limit int64) (effects []savedEffect, more bool, err error) {
	for end := s.Offset() + limit; s.Offset() < end; {
		payload, err := s.Next(nil)
		if payload == nil {
			return effects, false, f.file.Wrap(err)
		}
		r := wire.NewReader(payload)
		effects = append(effects, savedEffect{Position: disklog.ReadPosition(r), effect: r.Rest()})
		if r.Err() != nil {
			return nil, false, f.file.Wrap(r.Err())
		}
	}
	return effects, true, nil
}

// last returns the last entry that has a saved effect.
func (f *effectFile) last() (last disklog.Position, err error) {
	for s, more := f.file.Scan(), true; more; {
		var effects []savedEffect
		if effects, more, err = f.readEffects(s, replayBytes); len(effects) > 0 {
			last = effects[len(effects)-1].Position
		}
	}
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
		r.effects.replay = replaying
		r.replay(r.effects.file.Scan())
	case replaying:
	case replayed:
		if r.recovery == nil {
			r.joinRaft()
		}
	}
}

// replay applies the saved effects, some in each turn.
func (r *Replica) replay(s *disklog.Scanner) {
	var effects []savedEffect
	var more bool
	r.work(func() (err error) {
		effects, more, err = r.effects.readEffects(s, replayBytes)
		return err
	}, func() {
		for _, saved := range effects {
			if saved.Index != r.applied+1 || !r.log.History().Holds(saved.Position) {
				r.fail(fmt.Errorf("entry %d was applied here and no replica has it now: "+
					"a majority of the office's disks has lost data", saved.Index))
				return
			}
			r.applied, r.appliedTerm = saved.Index, saved.Term
			r.machine.Apply(Entry{Index: saved.Index, Term: saved.Term}, saved.effect)
		}
		if more {
			r.replay(s)
			return
		}
		r.effects.end, r.effects.replay = s.Offset(), replayed
		r.replayOnce()
	})
}

func (r *Replica) saveEffect(p disklog.Position, effect []byte) {
	r.effects.queued = append(r.effects.queued, disklog.Record{Head: disklog.AppendPosition(nil, p), Body: effect})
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
