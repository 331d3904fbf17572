package proc

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"referendum/internal/base/self"
)

// TestMain lets the test binary play a child, or a parent that starts and
// pauses a child of its own.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "child":
		cores, _ := self.Cores()
		fmt.Println(len(cores))
	case "parent":
		child, err := Start(Command{Args: []string{os.Args[0], "child"}, Stdout: os.Stdout})
		if err != nil || child.SetPaused(true) != nil {
			os.Exit(1)
		}
		fmt.Println(0)
	default:
		m.Run()
		return
	}
	input, err := Hear(os.Stdin, new(any))
	if err == nil {
		<-Follow(context.Background(), input, func(any) {}).Done()
	}
}

// start returns once the process has printed a number. Its output ends when it
// and all that it started are gone.
func start(t *testing.T, role string, cores []int) (child *Child, output *os.File, number int) {
	t.Helper()
	output, stdout, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdout.Close()
	if child, err = Start(Command{Args: []string{os.Args[0], role}, Stdout: stdout, Cores: cores}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { child.Kill(); _ = output.Close() })
	if _, err := fmt.Fscanln(output, &number); err != nil {
		t.Fatal(err)
	}
	return child, output, number
}

func TestAPausedChildDiesWithAKilledParent(t *testing.T) {
	parent, output, children := start(t, "parent", nil)
	for children != 0 { // the child got its word in first
		if _, err := fmt.Fscanln(output, &children); err != nil {
			t.Fatal(err)
		}
	}
	parent.Kill()
	if err := output.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(output); err != nil {
		t.Errorf("the child outlived its parent: %v", err)
	}
}

func TestAChildIsPinnedAccountedAndEndsWithItsInput(t *testing.T) {
	all, err := self.Cores()
	if err != nil {
		t.Fatal(err)
	}
	child, _, cores := start(t, "child", all[:1])
	running := child.Usage()
	if cores != 1 || running.CPU <= 0 || running.PeakRSS < 1<<20 {
		t.Errorf("it has %d cores, and has used %+v", cores, running)
	}
	if err := child.Tell("orders"); err != nil {
		t.Fatal(err)
	}
	child.Stop(time.Minute)
	if state, ended := child.Wait(), child.Usage(); !state.Success() || ended.CPU <= 0 {
		t.Errorf("it ended with %v, having used %+v", state, ended)
	}
	if _, _, cores := start(t, "child", nil); cores != len(all) {
		t.Errorf("the next child has %d cores of %d", cores, len(all))
	}
}
