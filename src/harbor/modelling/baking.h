#pragma once

#include "bake/part_baker.h"
#include "harbor/modelling/finish.h"
#include "harbor/modelling/frame.h"

// What every kind of part needs in order to bake its models.
namespace ferry::harbor {

// For finding the bounds and ids of what another part stores.
class DiscardedBlobs final : public BlobSink {
 public:
  BlobId put(ByteView blob) override { return BlobId::of(blob); }
};

inline Transform transform_of(const Frame& frame) {
  return {to_double(frame.axes), to_double(frame.origin)};
}

inline Instance instance_of(const BakedPrototype& prototype, const Frame& frame, uint64_t id) {
  return Instance::place(id | 1, prototype.asset.key, prototype.bounds, transform_of(frame))
      .value();
}

// Shares `bytes` out by weight. The heaviest go first, so that what they cannot take passes on.
void store_textures(std::vector<Swatch> swatches, double bytes, ScenePart& part, BlobSink& blobs);

}  // namespace ferry::harbor
