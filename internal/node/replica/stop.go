package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// A stop is the panic that carries a fatal error out through Raft, which has no
// other way to report one.
type stop struct{ err error }

// must stops the replica on an error. It is called only under guard.
func must(err error) {
	if err != nil {
		panic(stop{err})
	}
}

// guard runs fn unless the replica has stopped, and stops it if Raft gives up.
// Any other panic is a bug, and goes on. The next [Replica.Flush] looks at whatever fn has changed.
func (r *Replica) guard(fn func()) {
	if r.err != nil || r.superseded {
		return
	}
	r.settled = false
	defer func() {
		switch p := recover().(type) {
		case nil:
		case stop:
			r.fail(p.err)
		default:
			panic(p)
		}
	}()
	fn()
}

// quietLogger drops Raft's running commentary; the replica logs each change of
// leader itself.
type quietLogger struct{ raft.Logger }

func (quietLogger) Infof(string, ...any) {}

func (l quietLogger) Panic(v ...any) { l.Panicf("%s", fmt.Sprint(v...)) }

func (quietLogger) Panicf(format string, v ...any) {
	panic(stop{fmt.Errorf("raft: "+format, v...)})
}
