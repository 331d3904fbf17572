package line_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"referendum/internal/base/must"
	"referendum/internal/node/municipal/line"
)

func TestALeaderThatVotersTakeForAFollowerPassesSomeOn(t *testing.T) {
	o := newOffice(200, []time.Duration{time.Minute})
	o.fillPools()
	expect := func(command string, want line.Share) {
		t.Helper()
		name, args, err := datadriven.ParseLine(command)
		must.Do(err)
		o.obey(name, args)
		if o.Run(0); o.line.Share() != want {
			t.Errorf("after %q its share is %+v, want %+v", command, o.line.Share(), want)
		}
	}
	expect("join 1-9", line.Share{})
	config := o.line.Config
	config.Signer = o.Signer(0, 1)
	o.line = line.New(config)
	expect("join 10-17 door=1", line.Share{PassOn: 0.5})
	expect("join 18-20 door=2", line.Share{PassOn: 0.5, Others: 3})
	expect("door 2 dies", line.Share{PassOn: 1.0 / 3})
	expect("join 21 door=2", line.Share{PassOn: 0.5, Others: 1})
	expect("leave 21", line.Share{PassOn: 0.5})
	expect("until 44s", line.Share{PassOn: 0.5})
	expect("until 46s", line.Share{})
}
