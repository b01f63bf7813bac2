/* Python's objects in huge pages. */
#include "tables.h"

#include <sys/mman.h>

enum { RESERVED_BYTES = 64 << 20 };

static void *next_arena(void *Py_UNUSED(context), size_t size) {
    static char *next;
    static size_t left;
    if (left < size) {
        const size_t bytes = Py_MAX(size, RESERVED_BYTES);
        char *reserved = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (reserved == MAP_FAILED) return NULL;
#ifdef MADV_HUGEPAGE
        madvise(reserved, bytes, MADV_HUGEPAGE);
#endif
        next = reserved, left = bytes;
    }
    next += size, left -= size;
    return next - size;
}

/* Python unmaps each arena by itself, as it does those that it mapped. */
KERNEL(use_huge_pages) {
    PyObjectArenaAllocator allocator;
    if (!parse(args, arg_count, "")) return NULL;
    PyObject_GetArenaAllocator(&allocator);
    allocator.alloc = next_arena;
    PyObject_SetArenaAllocator(&allocator);
    Py_RETURN_NONE;
}
