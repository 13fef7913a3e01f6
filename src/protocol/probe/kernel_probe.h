#pragma once

#include <cstdint>

namespace ferry {

struct ProbeScene;

// Returns a hash that is equal on two nodes only if they speak the same protocol, and bake and
// render the probe scene to the same bits. It catches another version, a miscompiled build and a
// faulty CPU alike.
uint64_t kernel_probe();

struct ProbeHashes {
  uint64_t blobs = 0;
  uint64_t sums = 0;
};

// Bakes in memory and renders, on the calling thread.
ProbeHashes bake_and_render(const ProbeScene& scene);

}  // namespace ferry
