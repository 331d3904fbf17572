package keeper

import (
	"errors"

	"referendum/federation"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
)

// SizesAfter returns how long each entry beyond an index is, in the copy of an office's log that a stopped replica keeps.
func SizesAfter(disk disklog.Disk, m *federation.Manifest, id federation.ReplicaID, office int, index uint64) (sizes []int, _ error) {
	records, err := disklog.OpenRecords(disk, FileName(office), m, id)
	if err != nil {
		return nil, err
	}
	f := &file{records: records}
	_, err = records.Skim(f.loadRecord)
	for _, e := range f.kept[min(index, uint64(len(f.kept))):] {
		empty := disklog.Record{Head: e.head.Append([]byte{recordEntry})}
		sizes = append(sizes, int(e.at.Size-empty.Size())-chain.Overhead)
	}
	return sizes, errors.Join(err, records.Close())
}
