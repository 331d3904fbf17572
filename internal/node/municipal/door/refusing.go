package door

// Refusing says that the office takes no voters at present, although it may have a leader. That time counts
// as the door's trouble, so the office waits for those voters afterwards, or says on its seal that it could not.
func (d *Door) Refusing() { d.cutOff() }

// BringsVoters reports whether notes of this kind could lead to a ballot.
func (k Kind) BringsVoters() bool { return k == Joined || k == Answered }
