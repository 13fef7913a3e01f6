#include "import/tessellation/limit_surface.h"

#include <algorithm>
#include <shared_mutex>
#include <unordered_map>

#include "base/error.h"
#include "base/units.h"
#include "import/tessellation/surface_factory.h"
#include "import/tessellation/topology.h"

namespace ferry {
namespace {

namespace bfr = OpenSubdiv::Bfr;

// What OpenSubdiv works out for a larger face takes megabytes.
constexpr uint32_t kMostCachedPoints = 12;

// OpenSubdiv's own cache has no limit. This one starts afresh when it is full.
class BoundedCache final : public bfr::SurfaceFactoryCache {
 public:
  explicit BoundedCache(uint64_t bytes) : most_entries_(bytes / kBytesPerEntry) {}

 private:
  static constexpr uint64_t kBytesPerEntry = 64 * kKilobyte;

  DataType Find(const KeyType& key) const override {
    const std::shared_lock lock(mutex_);
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : found->second;
  }
  DataType Add(const KeyType& key, const DataType& data) override {
    const std::lock_guard lock(mutex_);
    if (entries_.size() >= most_entries_) entries_.clear();
    return entries_.try_emplace(key, data).first->second;
  }

  const size_t most_entries_;
  mutable std::shared_mutex mutex_;
  std::unordered_map<KeyType, DataType> entries_;
};

// One quantity over one face.
class Interpolant {
 public:
  using Value = std::array<double, 3>;

  Interpolant() = default;
  template <typename T>
  Interpolant(const bfr::Surface<double>& surface, const std::vector<T>& values)
      : surface_(surface), size_(sizeof(T) / sizeof(float)) {
    points_.resize(size_t{3} * surface.GetNumPatchPoints());
    surface.GatherControlPoints(reinterpret_cast<const float*>(values.data()), size_,
                                points_.data(), {size_, 3});
    surface.ComputePatchPoints(points_.data(), {size_, 3});
  }

  // The value and its two derivatives. They are zero for a quantity that the cage does not have.
  std::array<Vec3d, 3> at(PatchPlace place) const {
    if (size_ == 0) return {};
    Value value{};
    Value du{};
    Value dv{};
    surface_.Evaluate(place.data(), points_.data(), {size_, 3}, value.data(), du.data(), dv.data());
    return {std::bit_cast<Vec3d>(value), std::bit_cast<Vec3d>(du), std::bit_cast<Vec3d>(dv)};
  }

 private:
  bfr::Surface<double> surface_;
  int size_ = 0;
  std::vector<double> points_;
};

class LimitSurface final : public PatchSource {
 public:
  LimitSurface(const Cage& cage, std::span<const uint32_t> hubs, uint64_t cache_bytes)
      : cage_(cage),
        topology_(cage),
        cache_(cache_bytes),
        factory_(*topology_.refiner, hubs, SurfaceFactory::Options().SetExternalCache(&cache_)),
        uncached_factory_(*topology_.refiner, hubs,
                          SurfaceFactory::Options().EnableCaching(false)) {}

  bool has_patch(uint32_t face) const override {
    return factory_.FaceHasLimitSurface(static_cast<int>(face));
  }

  Patch patch(uint32_t face, size_t key) const override {
    const auto& factory = cage_.face_sizes[face] > kMostCachedPoints ? uncached_factory_ : factory_;
    bfr::Surface<double> of_points;
    if (!factory.InitVertexSurface(static_cast<int>(face), &of_points)) {
      throw BadInput("OpenSubdiv finds no surface for face {}", face);
    }
    int channel = 0;
    const auto interpolant = [&](const auto& given, const auto& welded) -> Interpolant {
      if (given.values.empty()) return {};
      if (given.indices.empty()) return {of_points, given.values};
      bfr::Surface<double> of_corners;
      if (!factory.InitFaceVaryingSurface(static_cast<int>(face), &of_corners, channel++))
        return {};
      return {of_corners, welded.values};
    };
    Interpolant uvs = interpolant(cage_.uvs, topology_.uvs);
    Interpolant second_uvs = interpolant(cage_.second_uvs, topology_.second_uvs);
    std::vector<Interpolant> primvars(cage_.primvars.size());
    for (size_t pair = 0; pair < primvars.size(); ++pair)
      primvars[pair] = interpolant(cage_.primvars[pair], topology_.primvars[pair]);
    return [points = Interpolant(of_points, cage_.points_at(key)), uvs = std::move(uvs),
            second_uvs = std::move(second_uvs), primvars = std::move(primvars),
            outward = cage_.left_handed ? -1.0 : 1.0](PatchPlace place) {
      const auto flat = [](Vec3d v) { return Vec2f{to_float(v.x), to_float(v.y)}; };
      const auto [position, du, dv] = points.at(place);
      const auto [uv, uv_du, uv_dv] = uvs.at(place);
      const auto [second, second_du, second_dv] = second_uvs.at(place);
      PatchPoint point{.position = position,
                       .tangents = {du, dv},
                       .normal = normalize_or(cross(du, dv), {}) * outward,
                       .uv = flat(uv),
                       .uv_tangents = {flat(uv_du), flat(uv_dv)},
                       .second_uv = flat(second),
                       .second_uv_tangents = {flat(second_du), flat(second_dv)}};
      for (const Interpolant& pair : primvars) {
        const auto [value, along_u, along_v] = pair.at(place);
        point.add_primvars(flat(value), flat(along_u), flat(along_v));
      }
      return point;
    };
  }

 private:
  const Cage& cage_;
  const Topology topology_;
  BoundedCache cache_;
  const SurfaceFactory factory_;
  const SurfaceFactory uncached_factory_;
};

void check_valences(const Cage& cage, std::span<const uint32_t> hubs) {
  for (const uint32_t size : cage.face_sizes) {
    if (size != 3 && cage.scheme == Cage::Scheme::kLoop) {
      throw BadInput("a face has {} points, and Loop's scheme is only for triangles", size);
    }
  }
  std::vector<uint16_t> valences(cage.points.size());
  for (const uint32_t point : cage.face_points) {
    if (std::ranges::binary_search(hubs, point) || ++valences[point] <= kMostValence) continue;
    throw BadInput("more than {} faces meet at point {}, which is too many to subdivide",
                   kMostValence, point);
  }
}

}  // namespace

std::unique_ptr<PatchSource> limit_surface(const Cage& cage, std::span<const uint32_t> hubs,
                                           uint64_t cache_bytes) {
  check_valences(cage, hubs);
  return std::make_unique<LimitSurface>(cage, hubs, cache_bytes);
}

}  // namespace ferry
