package federation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/sig"
)

// A manifest may end with a test: a referendum of a fixed form, which every office holds before the vote opens.
// Only test codes have a right to its lane, and they have a right to no other. Their keys stand at the end of a roll,
// outside its electorate and its reserve. Otherwise a test keeps every rule of a question, the floor included, so that
// it tries the real thing. See journal/test-vote.md.

const (
	// TestID is the id of the test, and also the level that marks it as one.
	TestID = "test"
	// MaxTestCodes bounds the test codes of one place.
	MaxTestCodes = 1000

	testQuestion = "This is a test. Its ballots count in no vote."
	// testCohort is the place and the class under which a manifest's file lists an office's test codes.
	testCohort = 0xff
)

// DraftTest returns the test of a federation with some top office. It must be a draft's last referendum.
func DraftTest(top string, opens, closes time.Time) DraftReferendum {
	return DraftReferendum{
		ID: TestID, Level: TestID, Question: testQuestion, Options: []string{"A", "B"}, Rule: Rule{Majority: MoreThanHalf},
		District: top, Opens: opens, Closes: closes,
	}
}

// TestAnswer returns the option that the test code with some key is to choose. The record shows which keys
// have voted, so anybody can tell what the count must be. Two in three choose the first, so that a swap shows.
func TestAnswer(key sig.PublicKey) int { return int(key[0]) % 3 / 2 }

// IsTest reports whether the referendum is the manifest's test, and no question of the vote.
func (ref *Referendum) IsTest() bool { return ref.Level == TestID }

// Test returns the index of the manifest's test, if it has one.
func (m *Manifest) Test() (referendum int, found bool) {
	last := len(m.Referenda) - 1
	return last, last >= 0 && m.Referenda[last].IsTest()
}

// IsTest reports whether an index, which may be from outside, is that of the manifest's test.
func (m *Manifest) IsTest(referendum int) bool {
	test, found := m.Test()
	return found && referendum == test
}

// Questions returns the referenda without any test. They keep their indexes.
func (m *Manifest) Questions() []Referendum {
	if test, found := m.Test(); found {
		return m.Referenda[:test]
	}
	return m.Referenda
}

// Questions returns the office's referenda without any test. They keep their lanes.
func (o *Office) Questions() []int { return slices.Clip(o.Referenda[:o.QuestionLanes().Len()]) }

// QuestionLanes returns the lanes of [Office.Questions].
func (o *Office) QuestionLanes() Lanes { return o.Lanes() &^ o.testLane }

// IsSpare reports whether an index of the office's roll is of the reserve, so that it votes only by an order.
func (o *Office) IsSpare(index int) bool {
	return uint64(index) >= o.Electorate && !o.IsTestCode(index)
}

// IsTestCode reports whether an index of the office's roll is that of a test code.
func (o *Office) IsTestCode(index int) bool {
	return o.Electorate+o.Reserve <= uint64(index) && uint64(index) < o.RollSize()
}

// checkTest allows the test one form, so that no question of the vote can pass for it, nor it for a question.
func (m *Manifest) checkTest() error {
	index, found := m.Test()
	switch hasCodes := m.Offices[m.Top].TestCodes > 0; {
	case !found && hasCodes:
		return errors.New("a roll has test codes, but the vote has no test")
	case !found:
		return nil
	case index == 0:
		return errors.New("the vote has a test, but no question")
	case !hasCodes:
		return errors.New("the vote has a test, but no roll has test codes")
	}
	test := m.Referenda[index]
	usual := DraftTest("", test.Opens, test.Closes).in(m.Top)
	if !bytes.Equal(m.appendReferendum(nil, test), m.appendReferendum(nil, usual)) || len(m.Groups) > 0 && m.Groups[len(m.Groups)-1].First+Roles > index {
		return errors.New("the test must have the usual form, in which only the times can differ")
	}
	if err := test.checkTimes(); err != nil {
		return fmt.Errorf("the test: %w", err)
	}
	// After its hard stop the test has no voter in any line, so it cannot be in a real voter's way.
	for _, question := range m.Questions() {
		if test.Closes.Add(m.Mixing.Overtime).After(question.Opens) {
			return fmt.Errorf("the test must close at least the overtime (%v) before %s opens", m.Mixing.Overtime, question.ID)
		}
	}
	return nil
}

// listedCohorts returns the office's cohorts as its record has them: any test codes stand last, like one more.
func (o *Office) listedCohorts() []Cohort {
	if o.TestCodes == 0 {
		return o.Cohorts
	}
	return append(slices.Clip(o.Cohorts), cohortOfTest(int(o.TestCodes)))
}

// takeCohorts undoes [Office.listedCohorts].
func (o *Office) takeCohorts(listed []Cohort) {
	o.Cohorts = listed
	if last := len(listed) - 1; last >= 0 && listed[last].Voters > 0 && listed[last] == cohortOfTest(listed[last].Voters) {
		o.Cohorts, o.TestCodes = listed[:last], uint64(listed[last].Voters)
	}
}

func cohortOfTest(codes int) Cohort {
	return Cohort{Place: testCohort, Class: testCohort, Headcount: Headcount{Voters: codes}}
}
