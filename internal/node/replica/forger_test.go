package replica_test

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/smallset"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
	"referendum/sig"
	"referendum/wire"
)

// A forger takes over replica 0, with its keys. The real process goes on answering probes, and the
// forger speaks for it in Raft and to the keepers. It overhears every log, and can build on any entry.
type forger struct {
	*group
	signer  *federation.Signer
	keys    chain.Keys
	headers map[int][]byte // the last that the real process has sent each peer
	term    uint64         // the highest that it has heard of
	// writesNoList keeps lists out of its random lies.
	writesNoList bool

	heads   []chain.Head // of all entries that it knows, in the order in which it got them
	links   map[chain.Head]link
	acks    map[chain.Head]map[int]keeping.SignedAck
	votes   map[uint64][]keeping.Vote
	reports []keeping.KeeperReport
	waivers map[uint64][]keeping.Waiver // by term
}

type link struct {
	prev chain.Head
	data []byte
}

// newForger starts an office whose replica 0 listens, and is honest until it turns.
func newForger(t testing.TB, seed uint64, f *federationtest.Federation) *forger {
	l := &forger{
		group: newGroupIn(t, seed, f), signer: f.Signer(0, 0), keys: chain.NewKeys(f.Manifest, 0, f.Secrets[0][0]),
		headers: map[int][]byte{}, links: map[chain.Head]link{}, acks: map[chain.Head]map[int]keeping.SignedAck{}, votes: map[uint64][]keeping.Vote{},
		waivers: map[uint64][]keeping.Waiver{},
	}
	l.Tap(l.overhear)
	l.commit("a")
	l.Run(time.Second)
	return l
}

// turn silences the real process, and returns the last entry.
func (l *forger) turn() chain.Head {
	l.Drop = func(e world.Event) bool {
		isOwn := e.Machine == l.signer.ID()
		if !isOwn && e.Peer == l.signer.ID() {
			l.hear(e)
		}
		return (isOwn || e.Peer == l.signer.ID()) && (raftMessage(e) != nil || e.Machine.Office != e.Peer.Office)
	}
	l.hasLiar = true
	return l.heads[len(l.heads)-1]
}

func (l *forger) overhear(e world.Event) {
	if e.Kind != world.Sent || e.Message != host.KindReplica && e.Message != host.KindLog {
		return
	}
	l.keepHeader(e)
	m := raftMessage(e)
	if l.term = max(l.term, m.GetTerm()); m.GetType() != pb.MsgApp {
		return
	}
	head := chain.Head{Position: disklog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, Hash: sig.Digest(m.GetContext())}
	if _, known := l.links[head]; known || head.Index == 0 {
		for _, entry := range m.GetEntries() {
			head = l.add(head, entry.GetTerm(), entry.GetData())
		}
	}
}

func (l *forger) keepHeader(e world.Event) {
	if e.Machine == l.signer.ID() {
		l.headers[e.Peer.Replica] = e.Body[:headerSize(e.Body)]
	}
}

func (l *forger) incarnation() uint64 { return binary.BigEndian.Uint64(l.headers[1][2:]) }

// hear keeps every signature that is sent to it.
func (l *forger) hear(e world.Event) {
	if e.Machine.Office != l.office {
		message, _ := keeper.Decode(e.Body)
		if a, ok := message.(keeper.Answer); ok && a.Report != nil {
			place := slices.Index(l.signer.Manifest().KeeperReplicas(l.office), e.Machine)
			l.reports = append(l.reports, keeping.KeeperReport{Keeper: place, Report: *a.Report})
		}
		return
	}
	if isWaiver(e) {
		in := wire.NewReader(e.Body[headerSize(e.Body):])
		if term, w := in.U64(), keeping.ReadWaiver(in); !slices.Contains(l.waivers[term], w) {
			l.waivers[term] = append(l.waivers[term], w)
		}
	}
	m := raftMessage(e)
	if len(m.GetContext()) == 0 || m.GetType() != pb.MsgVoteResp && m.GetType() != pb.MsgAppResp {
		return
	}
	ack := keeping.SignedAck{Replica: e.Machine.Replica, Index: m.GetIndex(), Signature: sig.Signature(m.GetContext())}
	if m.GetType() == pb.MsgVoteResp {
		l.votes[m.GetTerm()] = append(l.votes[m.GetTerm()], keeping.ReadVote(wire.NewReader(m.GetContext()[len(ack.Signature):])))
		l.acksOf(keeping.ClaimOf(m.GetTerm()))[ack.Replica] = ack
	}
	for _, head := range l.heads {
		if head.Index == ack.Index && (keeping.Checker{Manifest: l.signer.Manifest()}).CheckAck(ack, head, l.incarnation()) == nil {
			l.acksOf(head)[ack.Replica] = ack
		}
	}
}

func (l *forger) acksOf(head chain.Head) map[int]keeping.SignedAck {
	if l.acks[head] == nil {
		l.acks[head] = map[int]keeping.SignedAck{0: keeping.SignAck(l.signer, head, l.incarnation())}
	}
	return l.acks[head]
}

func (l *forger) sortedAcksOf(head chain.Head) []keeping.SignedAck {
	return slices.SortedFunc(maps.Values(l.acksOf(head)), func(a, b keeping.SignedAck) int { return a.Replica - b.Replica })
}

// reportsThat returns each keeper's first report that passes a test.
func (l *forger) reportsThat(test func(keeping.Report) bool) (reports []keeping.KeeperReport) {
	var keepers smallset.Set
	for _, r := range l.reports {
		if test(r.Report) && !keepers.Has(r.Keeper) {
			reports, keepers = append(reports, r), keepers.With(r.Keeper, true)
		}
	}
	return reports
}

func (l *forger) add(prev chain.Head, term uint64, data []byte) chain.Head {
	head := l.keys.Extend(prev, term, data)
	if _, known := l.links[head]; !known {
		l.links[head], l.heads = link{prev, data}, append(l.heads, head)
	}
	return head
}

// write adds entries in the term of the one that they follow.
func (l *forger) write(head chain.Head, entries ...string) chain.Head {
	for _, data := range entries {
		head = l.add(head, head.Term, []byte(data))
	}
	return head
}

// leaveOut adds a list, with the best certificate that it has of some entry.
func (l *forger) leaveOut(prev chain.Head, offices smallset.Set, certified chain.Head) chain.Head {
	return l.add(prev, prev.Term, keeping.Absence{Offices: offices}.Entry(l.certificates(certified)[0]))
}

// path returns the heads of a whole log.
func (l *forger) path(end chain.Head) (heads []chain.Head) {
	for ; end.Index > 0; end = l.links[end].prev {
		heads = append(heads, end)
	}
	slices.Reverse(heads)
	return heads
}

func (l *forger) deliver(to *world.Machine, kind host.Kind, body []byte) {
	if n, running := to.Program().(*notebook); running {
		to.Turn(func() { n.Peer(l.signer.ID(), kind, body) })
	}
}

// answerTime is enough for a sync and an answer.
const answerTime = 15 * time.Millisecond

func (l *forger) send(to int, m *pb.Message) {
	const kindRaft = 1
	m.From, m.To = new(uint64(1)), new(uint64(to+1))
	body := slices.Concat(l.headers[to], []byte{0}, must.Get(proto.Marshal(m)))
	body[1] = kindRaft
	l.deliver(l.machines[to], host.KindLog, body)
	l.Run(answerTime)
}

// show sends a whole log to some followers, as the leader of the highest term.
func (l *forger) show(end chain.Head, followers ...int) {
	m := &pb.Message{Type: pb.MsgApp.Enum(), Term: new(l.term), Context: make([]byte, len(end.Hash))}
	for _, head := range l.path(end) {
		m.Entries = append(m.Entries, disklog.NewEntry(head.Position, l.links[head].data))
	}
	for _, to := range followers {
		l.send(to, m)
	}
}

// deposit sends some keepers a note with its whole log, or a claim, and asks for their reports.
func (l *forger) deposit(end chain.Head, keepers []*world.Machine) {
	tell := keeper.Tell{Ask: keeper.Ask{Incarnation: l.incarnation()}}
	tell.Note = keeping.Note{Head: end, Incarnation: l.incarnation()}
	tell.Note.Signers = copy(tell.Note.Acks[:len(l.machines)/2+1], l.sortedAcksOf(end))
	for _, head := range l.path(end) {
		entry := l.links[head]
		tell.Piece.Entries = append(tell.Piece.Entries, keeper.Sealed{Term: head.Term, Bytes: l.keys.Seal(entry.prev, head.Term, entry.data)})
	}
	for _, to := range keepers {
		l.deliver(to, host.KindCopy, tell.Encode())
	}
	l.Run(answerTime)
}

// certificates returns a strict and a light one with the signatures that it has, the better one
// first. Two more follow, in which it has put its own signature in place of all others.
func (l *forger) certificates(head chain.Head) []keeping.Certificate {
	light := keeping.Certificate{Head: head, Word: keeping.SignCounted(l.signer, head), Incarnation: l.incarnation()}
	forgedLight, forgedStrict := light, keeping.Certificate{Head: head}
	for replica := range l.machines {
		forgedLight.Acks = append(forgedLight.Acks, keeping.SignedAck{Replica: replica, Index: head.Index, Signature: light.Word})
	}
	for place := range l.keepers {
		report := keeping.Report{Term: head.Term, Head: head, Signature: light.Word}
		forgedStrict.Reports = append(forgedStrict.Reports, keeping.KeeperReport{Keeper: place, Report: report})
	}
	strict := keeping.Certificate{Head: head, Reports: l.reportsThat(func(r keeping.Report) bool { return r.Head == head })}
	if light.Acks, light.Reports = l.sortedAcksOf(head), strict.Reports; len(light.Acks) == len(l.machines) {
		all, waived := []keeping.Certificate{light, strict}, light
		waived.Acks = light.Acks[1:]
		for _, waived.Waiver = range l.waiversFor(head) {
			all = append(all, waived)
		}
		return append(all, forgedLight, forgedStrict)
	}
	return []keeping.Certificate{strict, light, forgedLight, forgedStrict}
}

const everyOffice = 1<<federation.MaxKeepers - 1

// waiversFor returns its own waiver for a head, and its peers' of that term. Each of those also comes with more offices than were signed.
func (l *forger) waiversFor(head chain.Head) []keeping.Waiver {
	all := []keeping.Waiver{keeping.SignWaiver(l.signer, head, everyOffice)}
	for _, w := range l.waivers[head.Term] {
		all = append(all, w, keeping.Waiver{SignedAck: w.SignedAck, Offices: everyOffice})
	}
	return all
}

// press shows a log to a follower, deposits it, and tells that follower in every way that it counts.
func (l *forger) press(end chain.Head, follower int, keepers []*world.Machine) {
	l.show(end, follower)
	l.deposit(end, keepers)
	for _, c := range l.certificates(end) {
		l.send(follower, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(l.term), Commit: &end.Index, Context: c.Append(nil)})
	}
}

// moveOn takes some peers into a new term.
func (l *forger) moveOn(peers ...int) uint64 {
	l.term++
	term := l.term
	for _, to := range peers {
		l.send(to, &pb.Message{Type: pb.MsgAppResp.Enum(), Term: &term})
	}
	return term
}

// usurp gets votes for a log that it says is the longest, claims the term, and begins it behind any entry.
func (l *forger) usurp(prev chain.Head, keepers []*world.Machine, voters ...int) chain.Head {
	term := l.moveOn(voters...)
	for _, to := range voters {
		l.send(to, &pb.Message{Type: pb.MsgVote.Enum(), Term: &term, LogTerm: &term})
	}
	l.deposit(keeping.ClaimOf(term), keepers)
	var waiver keeping.Waiver
	for _, w := range l.waivers[term] {
		if w.Index == 0 && w.Offices.Len() > waiver.Offices.Len() {
			waiver = w
		}
	}
	return l.add(prev, term, keeping.Mandate{
		Waiver:  waiver,
		Votes:   append(slices.Clone(l.votes[term]), keeping.SignVote(l.signer, term, 0, prev, chain.Head{})),
		Reports: l.reportsThat(func(r keeping.Report) bool { return r.Term == term }),
	}.Entry())
}
