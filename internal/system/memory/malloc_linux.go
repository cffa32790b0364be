package memory

/*
#include <malloc.h>

// Pebble's blocks come from malloc. glibc gives threads arenas of their own, and what is freed in one cannot serve
// another. It also stops mapping large blocks once one has been freed, and then keeps their memory. With records
// of 1 MiB, a cache of 112 MiB had grown to twice that. This must run before Go starts its threads.
__attribute__((constructor)) static void tame_malloc(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 2);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
#endif
}
*/
import "C"
