package cosign

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
)

func TestAnAlarmTakesTwoBodiesForOneReferendum(t *testing.T) {
	spec := federationtest.Flat(40)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "rail2"}}
	m := federationtest.New(spec).Manifest
	for purpose, body := range map[sig.Purpose]func(*record.Seal) []byte{
		record.PurposeSeal:       func(s *record.Seal) []byte { return s.Text(m) },
		record.PurposeCheckpoint: func(s *record.Seal) []byte { return s.CheckpointText(m) },
		record.PurposeClosing:    func(s *record.Seal) []byte { return (&record.Closing{Referendum: s.Referendum, Root: s.Root}).Body() },
	} {
		o := newOffice(t, 3)
		insist := func(seal record.Seal, replicas ...int) {
			for _, i := range replicas {
				o.at(i).Insist(purpose, body(&seal), func(federation.Statement) {})
			}
			o.Run(2 * dissentAfter)
		}
		// Replica 2 never gets the first signature of replica 1, and is behind at the second close.
		mend, mendBack := o.Cut(o.machines[1], o.machines[2]), o.Cut(o.machines[2], o.machines[1])
		insist(record.Seal{}, 0, 1, 2)
		mend()
		mendBack()
		if insist(record.Seal{Referendum: 1}, 0, 1); o.at(2).Alarm() != "" {
			t.Errorf("a replica that is behind says %q", o.at(2).Alarm())
		}
		if insist(record.Seal{Referendum: 1, Root: merkle.Hash{1}}, 2); o.at(2).Alarm() == "" {
			t.Errorf("a different %s raises no alarm", purpose)
		}
	}
}
