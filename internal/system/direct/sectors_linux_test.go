package direct

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestADiskWithLargerSectorsGetsNoDirectWrites(t *testing.T) {
	for sector, want := range map[uint32]bool{0: true, 512: true, 4 << 10: true, 16 << 10: false} {
		if got := takesBlocks(&unix.Statx_t{Dio_offset_align: sector, Dio_mem_align: min(sector, 512)}); got != want {
			t.Errorf("with sectors of %d bytes, direct writes are %v", sector, got)
		}
	}
}
