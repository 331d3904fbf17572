package vault

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/boards"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
	"referendum/internal/node/municipal/notices"
	"referendum/internal/node/returns"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
	"referendum/sig"
	"referendum/wire"
)

// stoppedWith returns a replica whose log, or file of effects, has just one record.
func stoppedWith(t *testing.T, m *federation.Manifest, office int, name string, saved []byte) Copy {
	c := Copy{server: federation.ReplicaID{Office: office}, data: t.TempDir()}
	head := disklog.AppendPosition(map[string][]byte{disklog.LogFile: {2}}[name], disklog.Position{Term: 1, Index: 1})
	file := must.Get(disklog.OpenRecords(disklog.Dir(c.data), name, m, c.server))
	defer file.Close()
	must.Do(file.Write(file.Start(), []disklog.Record{{Head: head, Body: saved}}))
	return c
}

func TestSecretsStayWhileTheArchiveLacksWhatTheOfficesHave(t *testing.T) {
	t.Parallel()
	const town, neighbour, top = 0, 1, 2
	spec := federationtest.Flat(40, 40)
	spec.Offices[town].Paper = 35
	f := federationtest.New(spec)
	m, n := f.Manifest, publictest.Start(t, f)
	for _, office := range []int{town, neighbour} {
		box := record.NewBox(m, office, 0)
		box.Close(federationtest.Closes, true)
		n.SealLog(box.Seal())
	}
	seal := n.SealParent(top, 0)
	count := func(revision int, yes uint64) (returned, certificate record.Filing) {
		returned = rt.Returned(f, rt.Revised(rt.PaperCount(f, "M0", yes, 35-yes, 0), revision))
		n.File(returned)
		certificate = rt.Certified(f, must.Get(n.Offices[top].Referenda[0].Book.Certify(seal, "")))
		n.File(certificate)
		return returned, certificate
	}
	download := func() *audit.Archive {
		dir := t.TempDir()
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		return must.Get(audit.OpenArchive(dir))
	}
	count(1, 20)
	old := download()
	recount, certificate := count(2, 15)
	notice := []record.KeptOut{record.SignKeptOut(m, town, new(f.Credentials[town][0].Key()), federation.Lane(0))}
	n.Offices[town].Change(func() { n.Offices[town].Referenda[0].KeptOut = notice })
	fresh := download()
	expect := func(want string, c Copy) {
		t.Helper()
		if err := CheckCurrent(t.Context(), old, n.Client(), []Copy{c}, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the old archive: %v, want %q", err, want)
		}
		if err := CheckCurrent(t.Context(), fresh, n.Client(), []Copy{c}, nil); err != nil {
			t.Errorf("with an archive that has %s: %v", want, err)
		}
	}
	expect("returns or a certificate", Copy{})
	late := rt.Returned(f, rt.Revised(rt.PaperCount(f, "M0", 20, 15, 0), 3))
	district := n.Offices[top].Referenda[0]
	book, total := district.Book, district.PaperTotal
	n.Offices[top].Change(func() { district.Book = nil })
	n.File(late)
	n.Offices[top].Change(func() { district.Book, district.PaperTotal = book, total })
	for office := range m.Offices {
		c := Copy{server: federation.ReplicaID{Office: office}}
		if err := CheckCurrent(t.Context(), download(), n.Client(), []Copy{c}, nil); err == nil || !strings.Contains(err.Error(), "has not reached") {
			t.Errorf("office %d, with a recount that is on its way: %v", office, err)
		}
	}
	n.File(rt.Returned(f, rt.Via(rt.Revised(rt.PaperCount(f, "M0", 20, 15, 0), 3), top)))
	if err := CheckCurrent(t.Context(), download(), n.Client(), []Copy{{}}, nil); err == nil || !strings.Contains(err.Error(), "since the archive's last certificate") {
		t.Errorf("with a recount that awaits its certificate: %v", err)
	}
	n.StopOffice(top)
	expect("a certificate", stoppedWith(t, m, top, disklog.EffectsFile, wire.AppendList([]byte{returns.EntryMark, 4}, []record.Filing{certificate}, record.AppendFiling)))
	expect("return number 2", stoppedWith(t, m, town, disklog.LogFile, slices.Concat([]byte{returns.EntryMark, 5}, recount.Text)))
	expect("a certificate", stoppedWith(t, m, top, disklog.LogFile, record.AppendFiling(seal.Statement.Append([]byte{returns.EntryMark, 6}), certificate)))
	expect("the notice", stoppedWith(t, m, town, disklog.EffectsFile, wire.AppendList(wire.AppendU32([]byte{notices.EntryMark}, 1), notice, record.AppendKeptOut)))
}

// The archive has no seal of the town. In the last case the voter had voted in the first question.
func TestEachNoticeInAReplicaMustBeInTheArchive(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(40)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}}
	f := federationtest.New(spec)
	dir, key := t.TempDir(), f.Credentials[0][0].Key()
	must.Get(audit.Download(t.Context(), publictest.Start(t, f).Client(), dir, audit.Options{}))
	books := map[int]*record.Book{0: {}, 1: {}}
	for _, c := range []struct {
		logged   []federation.Lanes
		archived federation.Lanes
		lacks    bool
	}{{[]federation.Lanes{3}, 0, true}, {[]federation.Lanes{1, 2}, 1, true}, {[]federation.Lanes{1, 3}, 1, true}, {[]federation.Lanes{3}, 2, false}} {
		h := holdings{Archive: must.Get(audit.OpenArchive(dir)), districts: books, notices: map[sig.PublicKey]federation.Lanes{key.Public(): c.archived}}
		lacking, seen := "", map[sig.PublicKey]federation.Lanes{}
		for _, lanes := range c.logged {
			notice := []record.KeptOut{record.SignKeptOut(f.Manifest, 0, &key, lanes)}
			lacking += h.lacks(wire.AppendList(wire.AppendU32([]byte{notices.EntryMark}, 3), notice, record.AppendKeptOut), seen)
		}
		if (lacking != "") != c.lacks {
			t.Errorf("%+v: the archive lacks %q", c, lacking)
		}
	}
}

func TestSecretsStayWhileTheArchiveLacksAReplacedOfficial(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(federationtest.Flat(40)), t.TempDir()
	m, n := f.Manifest, publictest.Start(t, f)
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	board := federationtest.Succeed(m.FirstBoard(m.Top), 0, federationtest.Successor(0), f.Officials[m.Top][1:]...)
	c := stoppedWith(t, m, m.Top, disklog.EffectsFile, append([]byte{boards.EntryMark, 1}, board.Encode()...))
	if err := CheckCurrent(t.Context(), must.Get(audit.OpenArchive(dir)), n.Client(), []Copy{c}, []int{0}); !strings.Contains(fmt.Sprint(err), "replacement of an official") {
		t.Errorf("got %v", err)
	}
}

func TestADamagedLogShowsNoArchiveToBeCurrent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Do(os.CopyFS(dir, os.DirFS("../../lab/compat/testdata/0.9.0")))
	archive := must.Get(audit.OpenArchive(filepath.Join(dir, "archive")))
	_, copies, err := FindCopies(archive.Manifest(), []string{filepath.Join(dir, "NORTH", "replica-0")})
	must.Do(err)
	path := filepath.Join(copies[0].data, disklog.LogFile)
	log := must.Get(os.ReadFile(path))
	log[len(log)/4] ^= 1
	must.Do(os.WriteFile(path, log, 0o600))
	if err := CheckCurrent(t.Context(), archive, nil, copies, []int{0, 1}); err != nil {
		t.Errorf("beside the effect of the damaged entry: %v", err)
	}
	must.Do(os.Remove(filepath.Join(copies[0].data, disklog.EffectsFile)))
	if err := CheckCurrent(t.Context(), archive, nil, copies, []int{0, 1}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}

func TestAnEntryBehindHarmlessDamageMustBeInTheArchive(t *testing.T) {
	t.Parallel()
	f, dir := federationtest.New(federationtest.Flat(40)), t.TempDir()
	m, n := f.Manifest, publictest.Start(t, f)
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	board := federationtest.Succeed(m.FirstBoard(m.Top), 0, federationtest.Successor(0), f.Officials[m.Top][1:]...)
	entry := func(index uint64, body []byte) disklog.Record {
		return disklog.Record{Head: disklog.AppendPosition([]byte{2}, disklog.Position{Term: 1, Index: index}), Body: body}
	}
	c, synced := stoppedWith(t, m, m.Top, disklog.EffectsFile, []byte("effect")), disklog.Record{Head: []byte{3}}
	file := must.Get(disklog.OpenRecords(disklog.Dir(c.data), disklog.LogFile, m, c.server))
	must.Do(file.Write(file.Start(), []disklog.Record{entry(1, []byte("applied")), synced, entry(2, append([]byte{boards.EntryMark, 1}, board.Encode()...))}))
	must.Do(file.Close())
	path := filepath.Join(c.data, disklog.LogFile)
	log := must.Get(os.ReadFile(path))
	log[bytes.Index(log, []byte("applied"))+1] ^= 1
	must.Do(os.WriteFile(path, log, 0o600))
	if err := CheckCurrent(t.Context(), must.Get(audit.OpenArchive(dir)), n.Client(), []Copy{c}, []int{0}); !strings.Contains(fmt.Sprint(err), "replacement of an official") {
		t.Errorf("got %v", err)
	}
}

// The town is stopped, so only the keeper's copy, which it cannot read, shows the notice.
func TestAKeepersSecretsStayWhileTheArchiveLacksANotice(t *testing.T) {
	t.Parallel()
	expectKeeperToMissNotice(t, func(string) {})
}

// No archive of release 0.9.0 has that note.
func TestAKeepersSecretsStayIfTheArchiveDoesNotNoteItsReach(t *testing.T) {
	t.Parallel()
	expectKeeperToMissNotice(t, func(dir string) {
		must.Do(filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
			if strings.HasPrefix(filepath.Base(path), "notices-up-to-") {
				return os.Remove(path)
			}
			return err
		}))
	})
}

func expectKeeperToMissNotice(t *testing.T, changeOldArchive func(dir string)) {
	const town, top = 0, 1
	f := federationtest.New(federationtest.Flat(40))
	m, n, box := f.Manifest, publictest.Start(t, f), record.NewBox(f.Manifest, town, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	n.SealParent(top, 0)
	notice := []record.KeptOut{record.SignKeptOut(m, town, new(f.Credentials[town][0].Key()), federation.Lane(0))}
	download := func(dir string, applied uint64, said, served int) *audit.Archive {
		o := n.Offices[town]
		o.Change(func() {
			o.Standing = []api.ReferendumStatus{{ID: m.Referenda[0].ID, KeptOut: &api.KeptOutStatus{Notices: said}}}
			o.Applied, o.Referenda[0].KeptOut = applied, notice[:served]
		})
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		return must.Get(audit.OpenArchive(dir))
	}
	dir := t.TempDir()
	download(dir, 1, 0, 0)
	old, fresh := download(dir, 2, 1, 0), download(t.TempDir(), 2, 1, 1)
	changeOldArchive(dir)
	n.StopOffice(town)

	c := Copy{server: federation.ReplicaID{Office: top}, data: t.TempDir()}
	var records []disklog.Record
	var head chain.Head
	size := len(wire.AppendList(wire.AppendU32([]byte{notices.EntryMark}, 1), notice, record.AppendKeptOut))
	for _, size := range []int{size, size, size + 1} {
		sealed := make([]byte, size+chain.Overhead)
		head = chain.Next(head, 1, sealed)
		records = append(records, disklog.Record{Head: head.Append([]byte{1}), Body: sealed})
	}
	file := must.Get(disklog.OpenRecords(disklog.Dir(c.data), keeper.FileName(town), m, c.server))
	must.Do(file.Write(file.Start(), append(records, disklog.Record{Head: keeping.Memory{}.Append([]byte{2})})))
	must.Do(file.Close())

	if err := CheckCurrent(t.Context(), old, n.Client(), []Copy{c}, nil); !strings.Contains(fmt.Sprint(err), "kept out at M0") {
		t.Errorf("with the old archive: %v", err)
	}
	must.Do(CheckCurrent(t.Context(), fresh, n.Client(), []Copy{c}, nil))
	must.Do(CheckCurrent(t.Context(), old, n.Client(), []Copy{c}, []int{0}))
}
