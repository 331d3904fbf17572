package clerk

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/record"
)

// SentSuffix follows a poll book's name in the usual one of its desk's record.
const SentSuffix = ".sent"

// A desk's record of what it sent has a line for each step of an order.
const (
	sentHeader = "referendum sent orders v1\n"
	sentLine   = "%s %s %d %s\n" // the step, the order's hash, and the lanes and the secret of its copy

	maxSentBytes = 1 << 30
	lockRetry    = 20 * time.Millisecond
)

// A Step is how far a desk has come with an order.
type Step string

// The steps, in their order. Each is on disk before what it names begins, but for the last.
const (
	Unsent  Step = ""
	Sending Step = "sending" // it may have taken effect, and the clerk has not been told
	Telling Step = "telling" // it has taken effect, and the clerk may have been told
	Told    Step = "told"
)

// Sent is one desk's record of its cancellations. An office confirms an order only to the sender whose copy took
// effect, so without this a run that is cut off would leave a resident with neither a code nor a paper ballot.
// Commands that share the record take turns.
type Sent struct {
	file   *os.File
	lock   *flock.Flock
	desk   string // a copy of the file, elsewhere, is another desk
	run    string // a secret that each run draws, so that a machine's clone is another desk too
	steps  map[string]Step
	copies map[string][]sentCopy // of earlier runs, by the order's hash
}

// A sentCopy is one run's copy of an order.
type sentCopy struct {
	lanes federation.Lanes
	run   string
}

// OpenSent opens or makes a desk's record, once no other command has it. If one has, it calls waiting.
func OpenSent(ctx context.Context, path string, waiting func()) (*Sent, error) {
	s := &Sent{lock: flock.New(path), run: rand.Text(), steps: map[string]Step{}, copies: map[string][]sentCopy{}}
	if free, err := s.lock.TryLock(); err == nil && !free {
		waiting()
	}
	if _, err := s.lock.TryLockContext(ctx, lockRetry); err != nil {
		return nil, err
	}
	if err := s.open(path); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), s.Close())
	}
	return s, nil
}

func (s *Sent) open(path string) (err error) {
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return err
	}
	if s.file, err = os.OpenFile(path, os.O_RDWR|os.O_APPEND, durable.Secret); err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(s.file, maxSentBytes+1))
	if err != nil {
		return err
	}
	whole := text[:bytes.LastIndexByte(text, '\n')+1] // nothing has relied on a line that was cut off
	if start := []byte(sentHeader); len(text) > maxSentBytes || !bytes.HasPrefix(text, start) && !bytes.HasPrefix(start, text) {
		return errors.New("this is not a record of sent orders")
	}
	if err := s.file.Truncate(int64(len(whole))); err != nil {
		return err
	}
	if len(whole) == 0 {
		whole = []byte(sentHeader)
		if err := errors.Join(s.write(whole), durable.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	machine, _ := os.Hostname() // without one, the path must do
	s.desk = machine + "\n" + path
	return s.parse(string(whole[len(sentHeader):]))
}

func (s *Sent) parse(lines string) error {
	number := 1
	for line := range strings.Lines(lines) {
		var (
			step  Step
			order string
			sent  sentCopy
		)
		number++
		if _, err := fmt.Sscanf(line, sentLine, &step, &order, &sent.lanes, &sent.run); err != nil || step != Sending && step != Telling && step != Told {
			return fmt.Errorf("line %d is damaged", number)
		}
		if s.steps[order] = step; step == Sending && !slices.Contains(s.copies[order], sent) {
			s.copies[order] = append(s.copies[order], sent)
		}
	}
	return nil
}

func (s *Sent) write(text []byte) error {
	if _, err := s.file.Write(text); err != nil {
		return err
	}
	return s.file.Sync()
}

func nameOf(order *record.Order) string { return fmt.Sprintf("%x", [32]byte(order.Hash())) }

// Step returns how far the desk has come with an order.
func (s *Sent) Step(order *record.Order) Step { return s.steps[nameOf(order)] }

// Note makes a step of some orders durable.
func (s *Sent) Note(step Step, orders ...*record.Order) error {
	var text []byte
	for _, order := range orders {
		text = fmt.Appendf(text, sentLine, step, nameOf(order), order.Dispatch.Open, s.run)
		s.steps[nameOf(order)] = step
	}
	return s.write(text)
}

// Tell writes what a clerk is told of an order that took effect. It does so in one run only, unless nothing came out.
func (s *Sent) Tell(order *record.Order, to io.Writer, text []byte) error {
	if err := s.Note(Telling, order); err != nil {
		return err
	}
	switch n, err := to.Write(text); {
	case err != nil && n == 0:
		return errors.Join(err, s.Note(Sending, order))
	case err != nil:
		return err
	}
	return s.Note(Told, order)
}

func (s *Sent) dispatch(c sentCopy) record.Dispatch {
	return record.Dispatch{Sender: sha256.Sum256([]byte(s.desk + "\n" + c.run)), Open: c.lanes}
}

// Close lets the next command have the record.
func (s *Sent) Close() error {
	if s.file == nil {
		return s.lock.Close()
	}
	return errors.Join(s.file.Close(), s.lock.Close())
}
