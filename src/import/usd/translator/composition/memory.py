"""How much memory the translator holds, and how it gives that back."""

import ctypes
import os

C_LIBRARY = ctypes.CDLL(None)
M_MMAP_THRESHOLD = -3
LEAST_MAPPED_BLOCK = 1 << 20


class MemoryLimit:
    def __init__(self, limit):
        self._limit = limit
        self._floor = 0  # What could not be given back last time.
        self._counts = os.open("/proc/self/statm", os.O_RDONLY)
        # By default the C library learns to keep large blocks that are freed.
        C_LIBRARY.mallopt(M_MMAP_THRESHOLD, LEAST_MAPPED_BLOCK)

    def is_exceeded(self):
        """If the limit cannot be met, it is not exceeded again until a little more has been taken."""
        return self._resident() > max(self._limit, self._floor + self._limit // 16)

    def give_back_what_is_free(self):
        C_LIBRARY.malloc_trim(0)
        self._floor = self._resident()

    def _resident(self):
        return int(os.pread(self._counts, 256, 0).split()[1]) * os.sysconf("SC_PAGE_SIZE")
