package setup

import (
	"reflect"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
)

func TestATestWithADeadlineKeepsItsUsualForm(t *testing.T) {
	p := must.Get(parsePlan([]byte("version = 4\n[test]\nopens = 2031-03-01T08:00:00Z\ndeadline = 2031-03-01T09:00:00Z")))
	draft := &federation.Draft{Offices: []federation.DraftOffice{{ID: "TOP"}}, Mixing: federation.Mixing{LastCall: time.Minute}}
	must.Do(p.Test.addTo(draft, handedRolls{}))
	if test := draft.Referenda[0]; !reflect.DeepEqual(test, federation.DraftTest("TOP", test.Opens, test.Closes)) {
		t.Errorf("freeze would refuse the test %+v", test)
	}
}
