package record_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/shutting"
	"referendum/protocol"
	"referendum/record"
	"referendum/wire"
)

var (
	quietTown = federationtest.New(federationtest.Flat(50)).Manifest
	lastCall  = quietTown.Mixing.LastCallBefore(federationtest.Closes).UTC()
	// The way back from this outage ends 30 s after last call.
	shortOutage = record.Evening{LastVoter: lastCall, Interruptions: []record.Interruption{
		{Cause: shutting.Down, From: lastCall.Add(-4001 * time.Millisecond), To: lastCall.Add(6 * time.Second)},
	}}
)

func sealAfter(m *federation.Manifest, e record.Evening, closed time.Duration, marked bool) *record.Seal {
	box := record.NewBox(m, 0, 0)
	box.Recall(e)
	box.Close(lastCall.Add(closed), !marked)
	return box.Seal().Seal()
}

func TestOnlyANewSealTellsOfItsEvening(t *testing.T) {
	text := sealAfter(quietTown, shortOutage, time.Minute, false).Text(quietTown)
	if seal, err := record.ParseSeal(quietTown, text); err != nil || !reflect.DeepEqual(seal.Evening, shortOutage) {
		t.Fatalf("%s gives %+v, %v", text, seal, err)
	}
	spec := federationtest.Flat(50)
	spec.Version = federation.LineageVersion - 1
	old := federationtest.New(spec).Manifest
	oldText := sealAfter(old, shortOutage, time.Minute, false).Text(old)
	if !bytes.Equal(oldText, sealAfter(old, record.Evening{}, time.Minute, false).Text(old)) {
		t.Errorf("a seal of version 4 is now\n%s", oldText)
	}
	if _, err := record.ParseSeal(old, append(oldText, "last-voter 2030-01-01T00:00:00Z\n"...)); err == nil {
		t.Error("a seal of version 4 may tell of its evening")
	}
}

func TestACloseIsHeldAgainstItsInterruptions(t *testing.T) {
	hardStop := quietTown.Mixing.LastCall + quietTown.Mixing.Overtime
	endless := record.Evening{Interruptions: []record.Interruption{{Cause: shutting.CutOff, From: lastCall, To: lastCall.Add(hardStop)}}}
	for name, c := range map[string]struct {
		seal *record.Seal
		want string
	}{
		"on time":                         {sealAfter(quietTown, record.Evening{}, quietTown.Mixing.LastCall, false), ""},
		"before the closing time":         {sealAfter(quietTown, record.Evening{}, quietTown.Mixing.LastCall-time.Millisecond, true), "had to stay open"},
		"after the way back":              {sealAfter(quietTown, shortOutage, 30*time.Second, false), ""},
		"before its end":                  {sealAfter(quietTown, shortOutage, 29*time.Second, true), "had to stay open"},
		"at the hard stop, with a mark":   {sealAfter(quietTown, endless, hardStop, true), ""},
		"at the hard stop, without":       {sealAfter(quietTown, endless, hardStop, false), "does not say so"},
		"before the end of what it lists": {sealAfter(quietTown, endless, hardStop-time.Second, true), "after its close"},
	} {
		err := c.seal.CheckShutting(quietTown, protocol.Breadth(&quietTown.Offices[0]), federationtest.Closes, 50)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzSealWithAnEvening(f *testing.F) {
	canonical(f, func(b []byte) (*record.Seal, error) {
		seal, err := record.ParseSeal(quietTown, b)
		if err == nil {
			_ = seal.CheckShutting(quietTown, protocol.Breadth(&quietTown.Offices[0]), federationtest.Closes, 50) // it must only not panic
		}
		return seal, err
	}, func(s *record.Seal) []byte { return s.Text(quietTown) }, sealAfter(quietTown, shortOutage, time.Minute, false))
}

func FuzzEvening(f *testing.F) {
	canonical(f, func(b []byte) (record.Evening, error) {
		r := wire.NewReader(b)
		e := record.ReadEvening(r)
		if !e.IsValid() {
			return e, errors.New("no seal can say it")
		}
		return e, r.Done()
	}, func(e record.Evening) []byte { return e.Append(nil) }, shortOutage)
}
