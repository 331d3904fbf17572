package extension

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAnOrderThatAHolderLoggedUnderAnEarlierReleaseIsAnIntent(t *testing.T) {
	f := federationtest.New(federationtest.Flat(40, 40, 40))
	m, later := f.Manifest, federationtest.Closes.Add(time.Hour)
	n := record.Announcement{Order: recordtest.Signed(f, must.Get(record.NewExtension(m, 0, record.Extension{Closes: later, Reason: "A flood"})))}
	for _, holder := range m.Holders(0) {
		l := New(Config{
			Manifest: m, Self: federation.ReplicaID{Office: holder},
			Ended: func(int, int) string { return "" }, Moved: func(int, int) {}, Clock: func() time.Time { return federationtest.Closes },
		})
		for _, c := range []struct {
			mark   byte
			closes time.Time
		}{{0x83, federationtest.Closes}, {EntryMark, later}} {
			entry := replica.Entry{Data: n.Append([]byte{c.mark})}
			if l.Apply(entry, l.Judge(entry)); !l.Closes(0, 0).Equal(c.closes) || l.mayEnd(subject{}) {
				t.Errorf("after the entry %#x the count waits until %v, and the town may be declared as failed: %v", c.mark, l.Closes(0, 0), l.mayEnd(subject{}))
			}
		}
	}
}
