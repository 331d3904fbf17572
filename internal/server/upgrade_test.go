package server

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestNoServerStartsOnAnOpenVoteOfAnOlderRelease(t *testing.T) {
	spec := federationtest.Flat(40, 40)
	spec.Version = federation.LodgingVersion - 1
	c := newClusterOf(t, spec)
	m, closes := c.Manifest, federationtest.Closes
	order := recordtest.Signed(c.Federation, must.Get(record.NewExtension(m, 0, record.Extension{Closes: closes.Add(48 * time.Hour), Reason: "A flood"})))
	for _, each := range []struct {
		office int
		effect []byte
		closes time.Time
	}{
		{0, nil, closes},
		{0, ballotbox.OrderEntry(order), order.Extend.Closes},
		{m.Top, record.Announcement{Order: order}.Append([]byte{0x83}), order.Extend.Closes},
	} {
		id := federation.ReplicaID{Office: each.office}
		dir := &setup.Directory{Path: c.directory(id)}
		if each.effect != nil {
			for name, records := range map[string][]disklog.Record{
				disklog.LogFile:     nil,
				disklog.EffectsFile: {{Head: disklog.AppendPosition(nil, disklog.Position{Term: 1, Index: 1}), Body: each.effect}},
			} {
				file := must.Get(disklog.OpenRecords(disklog.Dir(dir.DataDir()), name, m, id))
				must.Do(errors.Join(file.Write(file.Start(), records), file.Close()))
			}
		}
		startAt := func(now time.Time) error {
			options := Options{Dir: dir.Path, Listen: "127.0.0.1:0", SharedProcess: true, Wall: func() time.Time { return now }}
			return run(t.Context(), options, func(host.Host, *setup.Directory) (node, error) { return nil, errBroken })
		}
		hardStop := each.closes.Add(m.Mixing.Overtime)
		before, _ := os.ReadDir(dir.DataDir())
		err := startAt(hardStop.Add(-time.Second))
		if after, _ := os.ReadDir(dir.DataDir()); !strings.Contains(err.Error(), "Nothing has been changed") || len(after) != len(before) {
			t.Errorf("%s, just before %v: %v, with the files %v", m.ReplicaName(id), hardStop, err, after)
		}
		if err := startAt(hardStop); !errors.Is(err, errBroken) {
			t.Errorf("%s did not open its log at %v: %v", m.ReplicaName(id), hardStop, err)
		}
	}
}
