#pragma once

#include <map>

#include "protocol/wire/ray_batch.h"
#include "render/cast/carried_instances.h"
#include "render/shade/texturing.h"

namespace ferry {

// A hit whose shading lacked a texture page. It copies the texels of each lookup as soon as their
// page arrives. So no page is pinned for it, and it gets shaded however small the cache is.
struct ParkedHit {
  Ticket ticket;
  PathRay path;
  Hit hit;
  std::vector<TexelRead> reads;
  std::optional<CarriedInstance> instance;  // Set if the hit is in a part of a cut prototype.

  static size_t memory_with(const std::vector<TexelRead>& reads) {
    return 2 * sizeof(ParkedHit) + allocated_bytes(reads);
  }
  size_t memory() const { return memory_with(reads); }
};

// The texels that parked hits have collected, which shading uses if the page has left the cache.
class HeldTexels {
 public:
  void add(const TexelRead& read) { texels_[key_of(read.asset, read.quad)] = read.texels.value(); }

  bool read(uint32_t asset, const TexelQuad& quad, Texels& texels) const {
    const auto found = texels_.find(key_of(asset, quad));
    if (found != texels_.end()) texels = found->second;
    return found != texels_.end();
  }

 private:
  using Key = std::array<uint32_t, 3>;

  static Key key_of(uint32_t asset, const TexelQuad& quad) {
    return {asset, quad.page.offset, quad.first};
  }

  std::map<Key, Texels> texels_;
};

}  // namespace ferry
