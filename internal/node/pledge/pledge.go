// Package pledge keeps one lying replica from telling two stories of a run.
//
// A leader signs a status alone. It can also give each follower another log, and
// so collect a majority's signatures on two outcomes. Raft guards against neither,
// and either would let it pick out a ballot. So a relay passes on no news of a run
// until every replica that it can reach has pledged to sign nothing contrary. Any
// majority holds an honest replica, which keeps its pledge.
//
// A [Book] is a replica's side of this, and a [Gate] the relay's. Both run in host
// turns and keep nothing on disk: a replica that restarts or is out of the relay's
// reach is one more fault beside the liar.
package pledge

import (
	"errors"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A word is what news says of a run.
type word struct {
	run shuffle.RunID
	// members are the only set that may get tokens. The zero value means nobody.
	members shuffle.Places
	// blame says that the run's keys are to be opened.
	blame bool
}

func (w word) void() bool { return w.members == shuffle.Places{} }

// The first byte of a message of host.KindPledge or host.KindToGate.
const (
	ask      = 1 // from a relay: news, as it came
	foretell = 2 // from the leader: a word, to pledge to the run's first relay
	yes      = 3 // to a relay: a word
	no       = 4 // the same
)

func (w word) encode(kind byte) []byte {
	return wire.AppendBool(w.members.Append(append([]byte{kind}, w.run[:]...)), w.blame)
}

func readWord(r *wire.Reader) (w word) {
	r.Fill(w.run[:])
	w.members, w.blame = shuffle.ReadPlaces(r), r.Bool()
	return w
}

// maxNews is more than any status or outcome takes, in bytes.
const maxNews = 128 << 10

// news is a status or an outcome on its way to a relay.
type news struct {
	word
	topic   protocol.Topic
	signed  []byte
	seating []byte // with a blame only
}

// News encodes a dispatch of a status or an outcome. A blame needs the run's seating.
func News(topic protocol.Topic, run shuffle.RunID, signed, seating []byte) []byte {
	d := protocol.Dispatch{Topic: topic, Run: run, Items: [][]byte{signed}}
	if seating != nil {
		d.Items = append(d.Items, seating)
	}
	return d.Encode()
}

func isNews(body []byte) bool {
	topic := protocol.Topic(wire.NewReader(body).U8())
	return topic == protocol.TopicStatus || topic == protocol.TopicOutcome
}

var errNotNews = errors.New("it is not news of the run that it names")

// parseNews decodes what News made. It checks no signature.
func parseNews(body []byte) (n news, err error) {
	d, err := protocol.ParseDispatch(body)
	if err != nil || !isNews(body) || len(body) > maxNews || len(d.Items) == 0 {
		return n, errors.Join(errNotNews, err)
	}
	n.topic, n.signed = d.Topic, d.Items[0]
	if len(d.Items) > 1 {
		n.seating = d.Items[1]
	}
	if n.topic == protocol.TopicStatus {
		n.run, n.members, err = shuffle.StatusMembers(n.signed)
	} else {
		var outcome record.Outcome
		outcome, err = record.ParseOutcome(federation.ReadStatement(wire.NewReader(n.signed)).Body)
		n.word = word{outcome.Run, outcome.Members, outcome.Kind == record.Blame}
	}
	if err == nil && n.run != d.Run {
		err = errNotNews
	}
	return n, err
}

// check returns an error unless the office signed the news.
func (n *news) check(m *federation.Manifest, office int) (err error) {
	if n.topic == protocol.TopicStatus {
		_, err = shuffle.NewRecovery(m, office, n.signed)
	} else {
		_, err = record.OpenOutcome(m, office, n.signed, nil)
	}
	return err
}
