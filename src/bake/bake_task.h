#pragma once

#include <array>
#include <functional>

#include "bake/items.h"
#include "bake/split.h"
#include "base/units.h"
#include "scene/blobs.h"
#include "scene/scene_part.h"

namespace ferry {

// A share of a bake that needs nothing but its own chunks of the source, so that any machine can
// run it. Its result is a function of its key, so it need never be run twice. It is sent as raw
// bytes.
struct BakeTask {
  enum class Kind : uint32_t {
    kCell,       // Gives its regions.
    kPrototype,  // Gives one region, however large.
    kTexture,    // These two give one asset, without a key.
    kMask,
    kGenerated,  // Gives what a Generator makes of its recipe. It has no chunks.
    kFieldMask,  // A mask of floats. A worker that does not know these must refuse it.
  };

  // Throws BadInput unless the bytes are a task that makes sense.
  static BakeTask decode(ByteView bytes);
  ByteView encoded() const { return bytes_of(std::span(this, 1)); }

  BlobId key() const;
  bool is_mask() const { return kind == Kind::kMask || kind == Kind::kFieldMask; }
  bool is_image() const { return kind == Kind::kTexture || is_mask(); }
  // An image that has not been decoded yet has no key, and its shape is a guess.
  bool is_unread() const { return is_image() && digest == BlobId{}; }
  // A bound on what running it takes, if the sink assembles a texture on its disk.
  uint64_t memory() const;
  // About how many bytes of blobs it gives.
  uint64_t weight() const;

  BlobId digest;  // Of all that is in its chunks, however that is divided among them.
  uint64_t region_size = 0;
  std::array<uint64_t, 4> recipe{};  // Only the Generator knows what these mean.
  Cell cell;
  Kind kind = Kind::kCell;
  TextureShape shape;

  // These only say how much room it needs, and are no part of the key.
  uint32_t most_records = 0;  // Materials and prototypes.
  ItemCounts items;
  uint64_t most_distinct = 0;  // Of any one kind, without their copies.
  uint64_t generated_bytes = 0;
};
static_assert(sizeof(BakeTask) == 120 + sizeof(ItemCounts));

// An image's chunks are its texels, in order. Any other task's are as in source_chunk.h.
inline constexpr size_t kMaxChunkBytes = 1 << 20;

// Makes a part of a procedural scene, as a pure function of the task. It may be called from many
// threads, takes `kGeneratorMemory` at most on each, and throws BadInput for a recipe that is
// wrong.
using Generator = std::function<ScenePart(const BakeTask&, BlobSink&)>;
inline constexpr uint64_t kGeneratorMemory = 48 * kMegabyte;

// Runs a task on the calling thread. Nothing is trusted: it throws BadInput unless the chunks are
// sound, and are what the task says.
ScenePart run_task(const BakeTask& task, size_t chunks, const std::function<Bytes(size_t)>& read,
                   BlobSink& blobs, const Generator& generator = {});

// All that a part has stored.
std::vector<BlobId> blobs_of(const ScenePart& part);

}  // namespace ferry
