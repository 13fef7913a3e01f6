#pragma once

#include <cstdint>
#include <memory>

namespace ferry {

class BlobSink;
class SceneIndex;
struct ProbeScene;

// Returns a hash that is equal on two nodes only if they speak the same protocol, and bake and
// render the probe scene to the same bits. It catches another version, a miscompiled build and a
// faulty CPU alike.
uint64_t kernel_probe();

struct ProbeHashes {
  uint64_t blobs = 0;
  uint64_t sums = 0;
  uint64_t rays = 0;  // Of the record of every ray that was cast.
  bool ends_paths_in_a_cache = false;
};

// The sink gets every blob but the index and the shots' images. A wide scene has its meshes in a
// third prototype, and one more in the world.
std::shared_ptr<const SceneIndex> bake_probe(const ProbeScene& scene, bool is_wide,
                                             BlobSink& blobs);

// Bakes in memory and renders, on the calling thread.
ProbeHashes bake_and_render(const ProbeScene& scene);

}  // namespace ferry
