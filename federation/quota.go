package federation

import "time"

// These bound, in bytes, what one thing adds to a keeper's copy of a log. They are rounded far up,
// since this package lies beneath those that define the entries. See journal/choosing-keepers.md.
const (
	// entryBytes is a small entry with its seal and its note: an order, a voter's notice, the end of a run.
	entryBytes = 2 << 10
	// bytesPerSecond is for the entries that time alone bounds: elections, lists, lost time and void runs.
	bytesPerSecond = 4 << 10
	// longestAftermath covers the longest extension, the longest overtime and the day of notices.
	longestAftermath = 9 * 24 * time.Hour
	// seatBytes is what a roster and its table say of each position of a run.
	seatBytes = 256
	// recordBytes is what a holder logs of each member of a batch, with the proof that it is on the roll.
	recordBytes = 1536
	// reportBytes is what one office beneath, or one that is held, can cause in one referendum:
	// its seal or the declaration of its failure, its closing, and the notices of all its extensions.
	reportBytes = 256 << 10
)

// CopyQuota returns how many bytes each replica of a keeper stores at most of an office's log.
// It assumes the worst of every voter at once, so only an office that lies can reach it.
// It reserves nothing: [Manifest.Room] says what a disk needs.
func (m *Manifest) CopyQuota(office int) int64 {
	o := &m.Offices[office]
	quota := bytesPerSecond * int64((m.votingTime()+longestAftermath)/time.Second)
	if o.Municipal() {
		quota += int64(o.RollSize()) * m.mostPerVoter(o)
	}
	for _, other := range m.kept[office] {
		if m.RecordsFor(office, other) {
			quota += m.mostForHolding(&m.Offices[other])
		}
	}
	return quota + reportBytes*int64(len(o.Referenda))*int64(m.countBeneath(office))
}

// votingTime runs from the first opening to the last close.
func (m *Manifest) votingTime() time.Duration {
	opens, closes := m.Referenda[0].Opens.Unix(), m.Referenda[0].Closes.Unix()
	for i := range m.Referenda {
		opens, closes = min(opens, m.Referenda[i].Opens.Unix()), max(closes, m.Referenda[i].Closes.Unix())
	}
	return time.Duration(closes-opens) * time.Second
}

func (m *Manifest) countBeneath(office int) (count int) {
	for _, child := range m.Offices[office].Children {
		count += 1 + m.countBeneath(child)
	}
	return count
}

// mostPerVoter is for a voter who jams a run alone, lodges in each lane by itself, spoils each
// lodgement so that it is published whole, is cancelled, and leaves a notice.
func (m *Manifest) mostPerVoter(o *Office) int64 {
	const slipBytesPerSeat = 64 // a slip has 17 bytes for each seat and for 28 more
	lanes, seats := int64(len(o.Referenda)), int64(m.Mixing.Largest)
	verdict := entryBytes + seats*(seatBytes+lanes*slipBytesPerSeat)
	lodgements := 2*lanes*entryBytes + 6*m.ballotBytes(o.Referenda)
	orderAndNotices := (1 + lanes) * entryBytes
	return verdict + lodgements + orderAndNotices
}

// mostForHolding is for an office whose voters all lodge, in batches of the floor. Each batch repeats the key set.
func (m *Manifest) mostForHolding(o *Office) int64 {
	voters := int64(o.RollSize())
	batches, keySet := voters/int64(m.Mixing.Floor)+1, entryBytes+2*m.ballotBytes(o.Referenda)
	return int64(len(o.Referenda)) * (reportBytes + voters*recordBytes + batches*(entryBytes+keySet))
}

// ballotBytes is the size of one voter's encrypted ballots in some referenda.
func (m *Manifest) ballotBytes(referenda []int) (size int64) {
	for _, referendum := range referenda {
		choices := len(m.Referenda[referendum].Options) + 1 // and "no answer"
		size += 32 * int64(2*choices+5)
	}
	return size
}

// LogSize returns about how many bytes an office's log has if all on its roll lodge, as do all
// whose keys it holds, and nobody cheats. Ballots that are shuffled jointly take less.
func (m *Manifest) LogSize(office int) int64 {
	const routine, perLodgement, perRecord = 1 << 20, 1536, 768
	size := int64(routine)
	if o := &m.Offices[office]; o.Municipal() {
		size += int64(o.Electorate) * (int64(len(o.Questions()))*perLodgement + 3*m.ballotBytes(o.Questions()))
	}
	for _, other := range m.kept[office] {
		if o := &m.Offices[other]; m.RecordsFor(office, other) {
			size += int64(o.Electorate) * int64(len(o.Questions())) * perRecord
		}
	}
	return size
}

// sizeWithKeySets adds what a holder's log has beyond that, if all batches are of the floor.
func (m *Manifest) sizeWithKeySets(office int) int64 {
	size := m.LogSize(office)
	for _, other := range m.kept[office] {
		if o := &m.Offices[other]; m.RecordsFor(office, other) {
			batches := int64(o.Electorate) * int64(len(o.Questions())) / int64(m.Mixing.Floor)
			size += batches * 2 * m.ballotBytes(o.Questions()) // each repeats the key set
		}
	}
	return size
}

// SpareRoom is what the copies that a replica keeps leave free on its disk, beyond [Manifest.OwnRoom].
const SpareRoom = 64 << 20

// OwnRoom returns the disk that a replica keeps from the copies for its own office, once its log has some size.
// That is for the rest of the log, and as much again for what it works out from that.
//
// Key sets can be most of a holder's log, but only if all lodge in the smallest batches. To keep that
// free from the start would refuse every copy on a smaller disk, so their part grows with the log.
func (m *Manifest) OwnRoom(office int, written int64) int64 {
	expected := min(m.sizeWithKeySets(office), max(m.LogSize(office), 2*written))
	return 2 * max(0, expected-written)
}

// Room returns the disk that each replica of an office needs: for that office, for the copies that it keeps, and to spare.
func (m *Manifest) Room(office int) int64 {
	room := 2*m.sizeWithKeySets(office) + SpareRoom
	for _, other := range m.kept[office] {
		room += 2*m.sizeWithKeySets(other) - m.LogSize(other) // a copy must leave as much free as it has beyond its LogSize
	}
	return room
}
