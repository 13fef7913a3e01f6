#pragma once

#include <map>

#include "bake/bake_task.h"
#include "base/sampling/random.h"
#include "harbor/harbor.h"
#include "scene/scene_index.h"
#include "shading/shot/shot.h"

namespace ferry::simulator {

// Blobs in memory.
class BlobShelf final : public BlobSource, public BlobSink {
 public:
  const std::map<BlobId, Bytes>& all() const { return blobs_; }

  Bytes read(const BlobId& id) const override { return blobs_.at(id); }
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override;
  std::string name_of(const BlobId& id) const override { return id.hex(); }
  BlobId put(ByteView blob) override;

 private:
  std::map<BlobId, Bytes> blobs_;
};

struct ToyTask {
  BakeTask task;
  std::vector<Bytes> chunks;
  Bytes part;  // What it must give.
};

// A walled yard of crates, in dozens of regions of a few triangles each, with textures, cut-outs,
// instances and lamps. Nearly every ray of it hops, and many hits park.
struct ToyScene {
  std::string name;
  BlobShelf blobs;  // The index too.
  std::shared_ptr<const SceneIndex> index;
  std::vector<ToyTask> tasks;  // For one that is baked or generated on the farm.
};

// A few, baked once. Some of their blobs are the same.
std::span<const ToyScene> toy_scenes();
// Instances of a few large prototypes, which overlap so that a ray carries as many as it can.
const ToyScene& toy_grove();
// A yard that is baked on the farm.
const ToyScene& toy_source();
// The smallest harbor, which is a hundred times their cost.
const ToyScene& toy_harbor();
ToyScene bake_harbor(const HarborOptions& options);

// Plain crates, for when only the number of regions matters. Any textures are stored with regions
// all over the scene, but no material uses them.
ToyScene bake_crates(std::string name, uint32_t count, uint64_t region_size, uint32_t textures = 0,
                     uint32_t texture_side = 0);

// One frame of an animation: a few crates, which share no blob with another pose.
ToyScene bake_pose(uint32_t pose);

// A shot of one row of tiles. They are only a few pixels tall, which makes them cheap. Any image
// that it names is put on the shelf.
Shot draw_shot(const ToyScene& scene, uint32_t tiles, uint32_t rows, Random& random,
               BlobShelf& images);
Shot draw_relight(Shot shot, Random& random, BlobShelf& images);
// A shot for scripted tests, which stays the same when `draw_shot` learns a new feature. All have
// twelve tiles of eight rows, and about the mean cost of a drawn shot of that size. Each number has
// a view and a seed of its own, and an odd number also has a sky of its own on the shelf.
Shot fixed_shot(uint64_t number, BlobShelf& images);

}  // namespace ferry::simulator
