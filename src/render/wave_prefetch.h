#pragma once

#include <cstdint>
#include <vector>

#include "geometry/simd.h"
#include "render/path/path.h"

// Casting a wave pushes its records out of the processor's caches. So each pass over them waits for
// memory, to write as well as to read, unless it asks ahead. See journal/ordinary-paths.md.
namespace ferry {

// Prefetches the first `kBytes` of the record that lies some way after the one at `place`. Neither
// need exist.
template <size_t kBytes>
void prefetch_after(const auto& list, size_t place) {
  constexpr size_t kAhead = 8;
  const uintptr_t record =
      reinterpret_cast<uintptr_t>(list.data()) + (place + kAhead) * sizeof(list[0]);
  prefetch_all<kBytes>(reinterpret_cast<const void*>(record));  // NOLINT(performance-no-int-to-ptr)
}
void prefetch_after(const auto& list, size_t place) {
  prefetch_after<sizeof(list[0])>(list, place);
}

// Most paths are in no solid and on no walk, and the rest of their record is then not read.
inline void prefetch_after(const std::vector<PathRay>& paths, size_t place) {
  prefetch_after<offsetof(PathRay, solids)>(paths, place);
}

// `emplace_back`, with the room for later records prefetched.
template <typename Record>
void append_ahead(std::vector<Record>& list, const auto&... arguments) {
  prefetch_after<sizeof(Record)>(list, list.size());
  list.emplace_back(arguments...);
}

}  // namespace ferry
