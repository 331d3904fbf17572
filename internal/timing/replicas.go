package timing

import "time"

// Between a leader and its followers.
const (
	// Heartbeat is how often Raft's leader asks whether its followers are there. A follower
	// gives up a leader that has been silent for LeaderSilence.
	Heartbeat     = 500 * time.Millisecond
	LeaderSilence = 1500 * time.Millisecond

	// Heartbeats are nearly all that an idle replica spends, so after IdleAfter without an
	// entry they become as rare as still lets one be lost.
	IdleHeartbeat = 700 * time.Millisecond
	IdleAfter     = 15 * time.Second

	// For BriskFor after each entry, a leader also sends a sign of life every BriskBeat, which
	// needs no answer. See [BriskSilence].
	BriskBeat = 125 * time.Millisecond
	BriskFor  = 3 * time.Second
	// LeastBriskSilence lets two such signs in a row be lost, and the third come a little late.
	LeastBriskSilence = 3*BriskBeat + BriskBeat/5
	// LatenessHalves is how soon a follower forgets half of how late such a sign once came.
	LatenessHalves = 15 * time.Second

	// A timer later than HeldUp shows that a follower was held up itself. Its leader's messages
	// may then be waiting unread, and get twice as long to come in, up to Excuse.
	HeldUp = 10 * time.Millisecond
	Excuse = 200 * time.Millisecond

	// QuorumBeats is for how many heartbeats a leader goes on without hearing a majority.
	QuorumBeats = 5
)

// BriskSilence returns how long a follower waits for a brisk leader, whose signs of life have
// lately come up to so late. A crowded machine or a poor link thus earns more time.
func BriskSilence(lateness time.Duration) time.Duration {
	return min(LeastBriskSilence+2*lateness, LeaderSilence)
}

// An election.
const (
	// FirstCampaign lets the other followers learn of a broken link too, before the first
	// asks them. Each further follower waits CampaignGap more.
	FirstCampaign = 4 * time.Millisecond
	CampaignGap   = 20 * time.Millisecond
	// CampaignRetry is doubled for each campaign that gives no leader.
	CampaignRetry = 20 * time.Millisecond
	// VoteWait is the least time that a vote has, in which it is synced twice.
	VoteWait = 250 * time.Millisecond
	// StillSyncing is how long a replica is taken to be syncing its vote. It says so at every DiskLook.
	StillSyncing = 3 * DiskLook
	// HeadStart is how long each replica of a starting office lets the one before it campaign.
	HeadStart = 500 * time.Millisecond
)

// A leader's way to other offices.
const (
	// A leader lacks its keepers, or its relays, once they have owed an answer for this long.
	KeeperSilence = 1500 * time.Millisecond
	RelaySilence  = 3 * time.Second
	// It lacks its followers once no majority has taken an entry for EntrySilence, and their links have broken.
	EntrySilence = 5 * time.Second
	// Neither of the first two counts for BusyLine after a sign that a long message is getting through.
	BusyLine = 2 * LinkPatience * LinkPulse
	// It hands over to a peer that has reached them at HandoverBeats of its heartbeats
	// in a row, and then does not campaign for HandoverHold.
	HandoverBeats = 2
	HandoverHold  = 3 * time.Second
	// Stranded is how long a follower must have offered to take in a replica that has no route to the leader, before that hands over.
	Stranded = 2 * time.Second
	// Wanted is how long such a replica asks for that after a client's request. It outlasts every sender's pause.
	Wanted = 10 * time.Second
	// LeaveOutOffice is how long most keepers of an office may owe an answer before it is left out.
	LeaveOutOffice = 3 * time.Second
	// LeaveOutKeeper is the same for a single one. It outlasts a restart.
	LeaveOutKeeper = 2 * time.Second
	// IdleKeepers is how often an idle leader calls its keepers, to leave out an office that has gone.
	IdleKeepers = 30 * time.Second
	// Unkept is how long an entry that nobody waits for may go without a note.
	Unkept = 10 * time.Second
	// Once a follower has been silent for PeerDoubt, the leader calls its keepers. It writes a list only if enough have answered in that time.
	PeerDoubt = time.Second
)

// The queue on a machine's own link, which other offices' replicas may share.
const (
	// A wait under ShortQueue counts as none. A longer one is measured every SoundingGap.
	ShortQueue  = 100 * time.Millisecond
	SoundingGap = 400 * time.Millisecond
	// From LongQueue on, a replica leaves voters to its peers.
	LongQueue = 200 * time.Millisecond
	// A leader that has had such a queue for QueuedFor hands over to a peer that has none, but not
	// within LeastLead of being handed the lead itself. A burst is shorter, and each handover voids the runs under way.
	QueuedFor = time.Second
	LeastLead = 30 * time.Second
	// A leader counts as overloaded for Overloaded after it has turned a voter away. It then hands over to a peer that has had
	// clearly more cores idle, for IdlerFor, than it could have in all. Each counts its cores over CoreWindow.
	Overloaded = 3 * time.Second
	IdlerFor   = 4 * CoreWindow
	CoreWindow = time.Second
	// RetimeQueue is how often a leader repeats a question to a relay or keeper that is slow.
	RetimeQueue = 5 * time.Second
)

// A replica's disk. If its peers' disks are far quicker, a replica steps aside in a write that
// takes StuckWrite, or in the last of SlowWrites in a row that each take SlowWrite.
const (
	DiskLook   = 100 * time.Millisecond // how often a write under way is looked at
	SlowWrite  = 300 * time.Millisecond
	SlowWrites = 3
	StuckWrite = 1500 * time.Millisecond
)

// The links between replicas.
const (
	// Whoever gets a message sends something back within two LinkPulses. A peer that has sent
	// nothing for LinkPatience pulses after a message is taken for dead.
	LinkPulse    = time.Second
	LinkPatience = 5
	// A message between offices that is not whole SlowMessage after it began to arrive shows a
	// slow line. For SlowFor after the last such sign, a late answer is put down to the line.
	SlowMessage = 100 * time.Millisecond
	SlowFor     = 1500 * time.Millisecond
	// A slow line that is full loses packets, and TCP waits longer after each. So while a long message
	// is slow on any link, all links to other offices have this many pulses in place of LinkPatience.
	SlowLinkPatience = 20
	// A link that is slow is better kept than dialled again. So its patience, and the limit of its dial, grow by LinkTrips round trips.
	LinkTrips = 4
	// LinkDialLimit ends a dial, with its handshake.
	LinkDialLimit = 5 * time.Second
	// NarrowDialLimit and three round trips end a dial that is to show whether short packets get through.
	NarrowDialLimit = 500 * time.Millisecond
	// The pause between two dials doubles from the first of these to the second.
	// It stays short, because a replica that has restarted waits for its peers.
	LeastRedial = 25 * time.Millisecond
	MostRedial  = 200 * time.Millisecond
)
