package folder

import (
	"errors"
	"testing"
)

// The first page of a process's memory is not mapped, so reading it gives EIO, as a bad sector does.
func TestAFileThatTheDiskCannotReadIsAHole(t *testing.T) {
	r, err := (&File{path: "/proc/self/mem"}).Open()
	if err != nil {
		t.Skip(err)
	}
	defer r.Close()
	_, err = r.read(block{Size: footerBytes})
	if _, isHole := errors.AsType[*Hole](err); !isHole {
		t.Errorf("it failed with %v", err)
	}
}
