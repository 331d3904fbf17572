package disklog

// Init makes an empty file the log of a new office. Without it, an empty log counts as one that was wiped.
func (l *Log) Init() error {
	return l.file.WriteAndSync(l.end, []Record{stateRecord(State{Whole: true})})
}
