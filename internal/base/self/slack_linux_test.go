package self

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadCanLeaveTheSlackOfItsProcess(t *testing.T) {
	const usual = 50 * time.Microsecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer SetTimerSlack(usual)
	SetTimerSlack(time.Millisecond)
	SetOwnTimerSlack(2 * usual)
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != 2*usual {
		t.Errorf("its slack is %v; error: %v", time.Duration(slack), err)
	}
}
