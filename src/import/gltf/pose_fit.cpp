#include "import/gltf/pose_fit.h"

namespace ferry::gltf {
namespace {

constexpr uint32_t kPointsInARun = 512;
constexpr uint32_t kMostRuns = 32;
// Shares of how far the points go, and of the mesh's size. A miss counts if it is above both.
constexpr float kCloseOfTravel = 0.01f;
constexpr float kCloseOfSize = 0.001f;
// These judge every other pose, for nothing is known between the poses. All miss a quarter as far.
constexpr float kFarOfTravel = 0.25f;
constexpr float kFarOfSize = 0.05f;

}  // namespace

void PoseFit::add(std::span<const Primitive> poses, std::span<const Vec3f> shifts) {
  FERRY_ASSERT(poses.size() == kSpans + 1);
  const uint64_t triangles = poses[0].triangle_count();
  const uint64_t step = max<uint64_t>(kPointsInARun, triangles / kMostRuns);
  for (uint64_t first = 0; first < triangles; first += step) {
    const auto count = static_cast<uint32_t>(min<uint64_t>(kPointsInARun, triangles - first));
    std::vector<std::vector<Vec3f>> keys;
    for (size_t key = 0; key <= kSpans; ++key) {
      keys.push_back(poses[key].read(static_cast<uint32_t>(first), count).positions);
      for (Vec3f& position : keys.back()) position += shifts[key];
    }
    measure(keys);
  }
}

void PoseFit::measure(std::span<const std::vector<Vec3f>> keys) {
  for (size_t point = 0; point < keys[0].size(); ++point) {
    bounds_.add(keys[0][point]);
    for (size_t key = 1; key <= kSpans; ++key)
      travel_ = max(travel_, length(keys[key][point] - keys[0][point]));
    for (size_t stride = 2; stride <= kLongestStride; stride *= 2) {
      for (size_t key = 1; key < kSpans; ++key) {
        const size_t before = key - key % stride;
        const float share = static_cast<float>(key - before) / static_cast<float>(stride);
        const Vec3f drawn = mix(keys[before][point], keys[before + stride][point], share);
        misses_[stride] = max(misses_[stride], length(keys[key][point] - drawn));
      }
    }
  }
}

bool PoseFit::misses(size_t stride, float of_travel, float of_size) const {
  const float miss = misses_[stride];
  return travel_ > 0 && miss > of_travel * travel_ && miss > of_size * length(bounds_.extent());
}

size_t PoseFit::stride() const {
  size_t stride = kLongestStride;
  while (stride > 1 && misses(stride, kCloseOfTravel, kCloseOfSize)) stride /= 2;
  return stride;
}

bool PoseFit::is_faithful() const { return !misses(2, kFarOfTravel, kFarOfSize); }

}  // namespace ferry::gltf
