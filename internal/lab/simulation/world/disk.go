package world

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"referendum/internal/node/disklog"
)

// An Op is something that a process asks of a file.
type Op uint8

// The operations.
const (
	Read Op = iota
	Write
	Truncate
	Sync
)

// A Mishap is what goes wrong in one operation.
type Mishap uint8

// The mishaps.
const (
	None Mishap = iota
	// Fail returns an error. A write gets half way, as on a full disk. A sync
	// gives up on its bytes, which stay readable until the power goes.
	Fail
	KillBefore
	KillAfter
	PowerCutBefore
	PowerCutAfter
)

// ErrDisk is the error of a failed operation.
var ErrDisk = errors.New("simulated disk error")

// A Disk is a machine's files. It is a [disklog.Disk] itself, for preparing and
// inspecting them; only a process's operations can go wrong.
type Disk struct {
	// Mishap, if set, decides the fate of each operation of a process.
	Mishap func(file string, op Op) Mishap

	// Delay is added to all background work that syncs.
	Delay Delay

	// Capacity is the size that the disk says it has, or zero for a large one.
	Capacity int64

	hang          stall // of the ends of work
	writes, syncs int
	machine       *Machine
	files         map[string]*file
	twinOf        *Disk  // whose syncs this disk's count as
	synced        []byte // all that any sync has made durable, in order
}

type file struct {
	data    []byte // what a read sees
	durable []byte // what is on the platter
	clean   int    // data before this offset is not waiting for a sync
}

// sector is the unit in which a write is torn. It is small, so that tears fall
// inside small records too.
const sector = 64

// Open implements [disklog.Disk].
func (d *Disk) Open(name string) (disklog.File, error) { return mount{disk: d}.Open(name) }

// Free implements [disklog.Disk].
func (d *Disk) Free() (int64, error) {
	free := cmp.Or(d.Capacity, 1<<40)
	for _, f := range d.files {
		free -= int64(len(f.data))
	}
	return free, nil
}

// Bytes returns what a file holds. Nobody may change it.
func (d *Disk) Bytes(name string) []byte { return d.file(name).data }

// HasSynced reports whether a sync has ever made these bytes durable, here or at a
// twin, whatever became of them later.
func (d *Disk) HasSynced(b []byte) bool {
	const lately = 1 << 16 // where they usually are
	return bytes.Contains(d.synced[max(0, len(d.synced)-len(b)-lately):], b) || bytes.Contains(d.synced, b)
}

func (d *Disk) file(name string) *file {
	if d.files == nil {
		d.files = map[string]*file{}
	}
	if d.files[name] == nil {
		d.files[name] = &file{}
	}
	return d.files[name]
}

// Hang keeps all background work that writes from ending, until resume is called.
// It outlasts the process.
func (d *Disk) Hang() (resume func()) {
	d.machine.Note("has its disk hang")
	answer := d.hang.stop()
	return func() {
		d.machine.Note("has its disk answer")
		answer()
	}
}

// serve does some work, and calls done once the disk has answered what that asked of it.
func (d *Disk) serve(work, done func()) {
	writes, syncs, w := d.writes, d.syncs, d.machine.world
	switch work(); {
	case d.syncs > syncs && d.Delay != Delay{}:
		w.After(d.Delay.draw(w), func() { d.hang.do(done) })
	case d.writes > writes:
		d.hang.do(done)
	default:
		done()
	}
}

// An Image is a copy of a disk's files. The empty one is a wiped disk.
type Image map[string][]byte

// Image copies the files as a backup would.
func (d *Disk) Image() Image {
	image := Image{}
	for name, f := range d.files {
		image[name] = bytes.Clone(f.data)
	}
	return image
}

// Restore kills the machine's process and replaces its files.
func (d *Disk) Restore(image Image) {
	d.machine.Kill()
	d.machine.Note("gets a disk with %d bytes of log", len(image[disklog.LogFile]))
	d.files = map[string]*file{}
	for name, data := range image {
		d.files[name] = &file{data: bytes.Clone(data), durable: bytes.Clone(data), clean: len(data)}
	}
}

// Flip flips one bit of a file, counted from its start.
func (d *Disk) Flip(name string, bit int) {
	d.machine.Note("has bit %d of its %s flipped", bit, name)
	f := d.file(name)
	for _, b := range [][]byte{f.data, f.durable} {
		if bit/8 < len(b) {
			b[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// tear leaves each unsynced sector new or old, and the length anywhere between
// the two.
func (d *Disk) tear() {
	w := d.machine.world
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		short, long := min(len(f.data), len(f.durable)), max(len(f.data), len(f.durable))
		torn := resize(f.durable, Pick(w, []int{short, long, short + w.Rand.IntN(long-short+1)}))
		survival := Pick(w, []float64{0, 0.9, 1})
		for at := f.clean; at < min(len(torn), len(f.data)); at += sector {
			if w.Chance(survival) {
				copy(torn[at:], f.data[at:min(at+sector, len(f.data))])
			}
		}
		*f = file{data: torn, durable: bytes.Clone(torn), clean: len(torn)}
	}
}

func resize(b []byte, size int) []byte {
	return append(b[:min(size, len(b))], make([]byte, max(0, size-len(b)))...)
}

// A mount is a disk as one process sees it.
type mount struct {
	disk    *Disk
	process *process
}

func (m mount) Open(name string) (disklog.File, error) {
	return &handle{mount: m, name: name, file: m.disk.file(name)}, nil
}

func (m mount) Free() (int64, error) { return m.disk.Free() }

type handle struct {
	mount
	name string
	file *file
}

// do carries out an operation, with whatever mishap is due. A dead process's
// operations do nothing.
func (h *handle) do(op Op, effect func(fails bool)) error {
	mishap, m := None, h.disk.machine
	if h.process != nil && !h.process.alive() {
		return ErrDisk
	}
	if h.process != nil && h.disk.Mishap != nil {
		mishap = h.disk.Mishap(h.name, op)
	}
	if mishap != KillBefore && mishap != PowerCutBefore {
		effect(mishap == Fail)
	}
	switch mishap {
	case None:
		return nil
	case KillBefore, KillAfter:
		m.Kill()
	case PowerCutBefore, PowerCutAfter:
		m.CutPower()
	case Fail:
		m.Note("has an error on its %s", h.name)
	}
	return ErrDisk
}

func (h *handle) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.do(Read, func(fails bool) {
		if data := h.file.data; !fails && offset < int64(len(data)) {
			n = copy(p, data[offset:])
		}
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (h *handle) WriteAt(p []byte, offset int64) (n int, err error) {
	h.disk.writes++
	err = h.do(Write, func(fails bool) {
		f, at := h.file, int(offset)
		if fails {
			p = p[:len(p)/2]
		}
		f.data = resize(f.data, max(len(f.data), at+len(p)))
		f.clean = min(f.clean, at)
		n = copy(f.data[at:], p)
	})
	return n, err
}

func (h *handle) Truncate(size int64) error {
	return h.do(Truncate, func(fails bool) {
		if f := h.file; !fails {
			f.data, f.clean = resize(f.data, int(size)), min(f.clean, int(size))
		}
	})
}

func (h *handle) Sync() error {
	h.disk.syncs++
	return h.do(Sync, func(fails bool) {
		f := h.file
		f.durable = resize(f.durable, len(f.data))
		if !fails {
			copy(f.durable[f.clean:], f.data[f.clean:])
			first := cmp.Or(h.disk.twinOf, h.disk)
			first.synced = append(first.synced, f.data[f.clean:]...)
		}
		f.clean = len(f.data)
	})
}

func (h *handle) Size() (int64, error) { return int64(len(h.file.data)), nil }

func (h *handle) Close() error { return nil }
