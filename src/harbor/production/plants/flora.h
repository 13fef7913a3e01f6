#pragma once

#include <mutex>

#include "bake/part_baker.h"
#include "harbor/modelling/model.h"

namespace ferry::harbor {

enum class Plant : uint8_t {
  kBeech,
  kLime,
  kMaple,
  kCherry,
  kGrass,
  kFern,
  kPoppies,
  kBluebells,
  kDaisies
};
inline constexpr size_t kTreeCount = 4;
inline constexpr size_t kPlantCount = 9;

struct Planting {
  Plant plant;
  Frame frame;
};

// The prototypes of the plants. A tree is a nest of boughs, and a bough a nest of twigs, so that
// all of them together take under a megabyte. It is safe to share between threads.
class Flora {
 public:
  static constexpr int kBoughs = 44;   // Of a tree,
  static constexpr int kTwigs = 60;    // of a bough,
  static constexpr int kLeaves = 140;  // and of a twig.

  // The part that stores the prototypes, which every other part only names.
  static ScenePart store(BlobSink& blobs);

  ScenePart bake(const Model& model, std::span<const Planting> plantings, uint64_t region_size,
                 BlobSink& blobs) const;

 private:
  mutable std::once_flag once_;
  mutable std::vector<BakedPrototype> plants_;
};

}  // namespace ferry::harbor
