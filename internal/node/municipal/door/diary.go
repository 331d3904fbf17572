package door

import (
	"errors"
	"hash/crc32"
	"os"
	"time"

	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/wire"
)

// DiaryFile is the name of a [Diary] on a replica's disk.
const DiaryFile = "served"

const diaryVersion, diarySize = 1, 1 + 8 + 4

// A Diary keeps the last time at which a door was serving with nobody on the way back, so that
// after a restart it knows how long it was away. It is never synced: an old time, or none, only
// makes the office wait longer.
type Diary struct {
	host    host.Host
	file    disklog.File
	last    time.Time
	writing bool
}

// OpenDiary reads the diary on a disk. One that cannot be read is empty.
func OpenDiary(h host.Host, disk disklog.Disk) (*Diary, error) {
	file, err := disk.Open(DiaryFile)
	if err != nil {
		return nil, err
	}
	b := make([]byte, diarySize)
	n, _ := file.ReadAt(b, 0)
	return &Diary{host: h, file: file, last: parseDiary(b[:n])}, nil
}

func encodeDiary(at time.Time) []byte {
	b := wire.AppendU64([]byte{diaryVersion}, uint64(at.UnixMilli()))
	return wire.AppendU32(b, int(crc32.ChecksumIEEE(b)>>1))
}

func parseDiary(b []byte) time.Time {
	r := wire.NewReader(b)
	r.Version(diaryVersion)
	if at := time.UnixMilli(int64(r.U64())); r.Err() == nil && string(encodeDiary(at)) == string(b) {
		return at
	}
	return time.Time{}
}

func (d *Diary) note(at time.Time) {
	if d.writing {
		return
	}
	d.last, d.writing = at, true
	var err error
	d.host.Work(func() { _, err = d.file.WriteAt(encodeDiary(at), 0) }, func() {
		if d.writing = false; err != nil && !errors.Is(err, os.ErrClosed) {
			d.host.Log().Warn("cannot note when the door last served", "error", err)
		}
	})
}

// Close closes the file.
func (d *Diary) Close() error { return d.file.Close() }
