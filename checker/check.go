package main

import (
	"io/fs"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// checker holds one record against the promises.
type checker struct {
	*findings
	m     *manifest
	h     *history
	data  *public
	slack float64 // seconds by which clocks may differ

	seals   map[slot]*seal // as published; fixed before anything is compared with them
	logKeys map[key]place  // what the replicas' logs hold that could be a token

	firstSeen sync.Map // slot to the first hash seen of its seal
}

// slot names one office in one referendum.
type slot struct{ office, referendum int }

func (c *checker) at(s slot) place {
	return place(c.m.offices[s.office].id + " in " + c.m.referenda[s.referendum].id)
}

func check(m *manifest, dirs []fs.FS, data *public, slack float64) (*findings, error) {
	c := &checker{findings: newFindings(), m: m, data: data, slack: slack}
	var err error
	if c.h, err = readHistories(m, dirs, c.findings); err != nil {
		return nil, err
	}
	if !c.h.whole {
		c.note("histories of only some machines: offices without their voters are not recounted")
	}
	if err := c.readLogs(dirs); err != nil {
		return nil, err
	}
	c.readSeals()
	c.eachOffice(func(o int) {
		c.checkSealsSeen(o)
		if !m.offices[o].municipal() {
			c.checkParent(o)
		} else if c.h.whole || len(c.h.offices[o].voters) > 0 {
			c.checkTown(o)
		}
	})
	return c.findings, c.checkWatched(dirs)
}

func (c *checker) eachOffice(do func(o int)) {
	var workers errgroup.Group
	workers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for o := range c.m.offices {
		workers.Go(func() error { do(o); return nil })
	}
	_ = workers.Wait() // no worker returns an error
}

// owed reports data that could not be had, unless its office is recorded as
// failed and so owes none. It says whether the data is there.
func (c *checker) owed(s slot, err error) bool {
	if err != nil && !c.leftOut(s) {
		c.hold(missing, false, c.at(s), "%v", err)
	}
	return err == nil
}

// leftOut says whether an office above has a gap that covers this one.
func (c *checker) leftOut(s slot) bool {
	for o := s.office; o != noParent; o = c.m.offices[o].parent {
		if above := c.seals[slot{c.m.offices[o].parent, s.referendum}]; above != nil && above.failed(c.m.offices[o].id) {
			return true
		}
	}
	return false
}

// keepsTime says whether an office is bound to the true time: a majority of
// wrong clocks is outside the trust model.
func (c *checker) keepsTime(o int) bool {
	return len(c.h.hit(o, "skew")) < c.m.offices[o].majority()
}

// opens and closes are a referendum's hours on the history's clock.
func (c *checker) opens(q int) float64  { return c.m.referenda[q].opens - c.h.opens }
func (c *checker) closes(q int) float64 { return c.m.referenda[q].closes - c.h.opens }
