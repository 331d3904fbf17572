package disklog

// These are the records that are written before a process starts, or as it stops.

// Init makes an empty file the log of a new office. Without it, an empty log counts as one that was wiped.
func (l *Log) Init() error {
	return l.file.WriteAndSync(l.end, []Record{stateRecord(State{Whole: true})})
}

// WriteRest ends the file with the record of an orderly stop, unless a write is still under way.
// It needs no sync: a start that finds no such record only asks for more witnesses.
func (l *Log) WriteRest(tenures []byte) error {
	end := max(l.synced, l.landed.Load())
	if l.writing && end == l.synced {
		return nil
	}
	return l.file.Write(end, []Record{tenuresRecord(tenures), {Head: []byte{recordRest}}})
}

// Rested reports whether the loaded log ended with such a record.
func (l *Log) Rested() bool { return l.rested }
