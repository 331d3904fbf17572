package replica

import (
	"errors"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/wire"
)

// ReadSaved shows what a stopped replica holds, and changes none of it: the effect of each entry that
// it has applied, and then the data of each later one, which may count or not. see must keep neither.
func ReadSaved(disk disklog.Disk, m *federation.Manifest, id federation.ReplicaID, see func(effectOrEntry []byte)) error {
	effects, err := disklog.OpenRecords(disk, disklog.EffectsFile, m, id)
	if err != nil {
		return err
	}
	var applied uint64
	_, err = effects.Skim(func(payload []byte, _ disklog.Place) error {
		saved, err := parseEffect(payload)
		applied = saved.Index
		see(saved.effect)
		return err
	})
	if err = errors.Join(err, effects.Close()); err != nil {
		return err
	}
	log, err := disklog.Open(disk, m, id, unobserved{})
	if err != nil {
		return err
	}
	defer log.Close()
	if err := log.Load(); err != nil {
		return err
	}
	if log.IsDamaged() {
		if isAll, err := log.Salvage(applied, see); isAll || err != nil {
			return err
		}
		return errors.New("its log is damaged: start the replica beside its peers, which mends it. " +
			"Or first destroy the secrets of a majority of the replicas, which compares their logs, and then delete this one's file `log`")
	}
	for index := applied + 1; index <= log.History().Last().Index; index++ {
		e, err := log.Entry(index)
		if err != nil {
			return err
		}
		see(e.GetData())
	}
	return nil
}

// unobserved is a disklog.Observer that derives nothing.
type unobserved struct{}

func (unobserved) NoteEntry(disklog.Position, []byte, *disklog.Link) (none disklog.Link) { return none }
func (unobserved) LoadTenures(r *wire.Reader)                                            { r.Rest() }
