package self

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadCanLeaveTheSlackOfItsProcess(t *testing.T) {
	const usual = 50 * time.Microsecond
	runtime.LockOSThread() // a thread needs no capability for itself
	defer runtime.UnlockOSThread()
	defer SetTimerSlack(usual)
	expect := func(want time.Duration) {
		t.Helper()
		if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != want {
			t.Errorf("its slack is %v, and not %v; error: %v", time.Duration(slack), want, err)
		}
	}
	SetTimerSlack(time.Millisecond)
	expect(time.Millisecond)
	SetOwnTimerSlack(2 * usual)
	expect(2 * usual)
}
