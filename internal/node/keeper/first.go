package keeper

import (
	"errors"
	"fmt"
	"slices"

	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/wire"
)

// firstVersionWithCopies is the first version of the manifest under which no release has written the file "witness".
const firstVersionWithCopies = 5

// firstMemories returns the memory with which each copy begins, if its file has none.
//
// A replica's first start writes one into each file. So beside a log that is in use, an empty copy has been lost.
func firstMemories(c Config, offices []int) (_ []keeping.Memory, err error) {
	if c.Signer.Manifest().Version >= firstVersionWithCopies {
		return slices.Repeat([]keeping.Memory{{Known: c.Unused}}, len(offices)), nil
	}
	notes, err := disklog.OpenRecords(c.Disk, disklog.OldKeeperFile, c.Signer.Manifest(), c.Signer.ID())
	if err != nil {
		return nil, err
	}
	memories, err := readNotes(notes, offices, c.Whole)
	return memories, errors.Join(notes.Wrap(err), notes.Close())
}

// readNotes reads the file in which releases 0.6.0 to 0.8.0 kept notes without entries.
// Beside a whole log, no record means that nothing was ever told.
func readNotes(notes *disklog.RecordFile, offices []int, whole bool) ([]keeping.Memory, error) {
	memories := slices.Repeat([]keeping.Memory{{Known: whole}}, len(offices))
	for s := notes.Scan(); ; {
		at := s.Offset()
		payload, err := s.Next(nil)
		if payload == nil {
			// A power cut tore only the last write, which had at most one record for each office.
			const longestRecord = 526
			if notes.OpeningSize()-at > notes.Start()+int64(len(offices))*longestRecord {
				clear(memories)
			}
			return memories, err
		}
		in := wire.NewReader(payload)
		i, memory := slices.Index(offices, in.U32()), keeping.ReadMemory(in)
		if i < 0 {
			in.Fail("it is about an office that this replica is no keeper of")
		}
		if err := in.Done(); err != nil {
			return nil, fmt.Errorf("the record at byte %d: %w", at, err)
		}
		memories[i] = memory
	}
}
