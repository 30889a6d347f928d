package segment

import (
	"errors"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
)

type unreadableActive struct{ disk.File }

func (unreadableActive) Size() (int64, error)              { return PageSize, nil }
func (unreadableActive) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorIsNotTheEndOfACopy(t *testing.T) {
	scan := NewFrameScan(DefaultLayout)
	if err := scan.ReadValidFrames(unreadableActive{}, maxLogSize, nil); !errors.Is(err, syscall.EIO) {
		t.Errorf("readValidFrames returned %v, expected EIO", err)
	}
}
