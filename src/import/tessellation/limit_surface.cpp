#include "import/tessellation/limit_surface.h"

#include <opensubdiv/bfr/refinerSurfaceFactory.h>
#include <opensubdiv/far/topologyDescriptor.h>

#include <algorithm>
#include <numeric>
#include <shared_mutex>
#include <unordered_map>

#include "base/error.h"
#include "base/units.h"

namespace ferry {
namespace {

namespace bfr = OpenSubdiv::Bfr;
namespace far = OpenSubdiv::Far;
namespace sdc = OpenSubdiv::Sdc;

// What OpenSubdiv works out for a larger face takes megabytes.
constexpr uint32_t kMostCachedPoints = 12;

const int* as_ints(const std::vector<uint32_t>& indices) {
  return reinterpret_cast<const int*>(indices.data());
}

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

// OpenSubdiv sees a seam wherever the corners at a point have different indices. So corners that
// have the same point and the same value are given the same index, whatever the file says.
template <typename T>
CornerValues<T> weld(const Cage& cage, const CornerValues<T>& attribute) {
  if (attribute.indices.empty()) return {};
  const auto key = [&](uint32_t corner) {
    return std::pair(cage.face_points[corner], std::bit_cast<std::array<uint32_t, sizeof(T) / 4>>(
                                                   cage.at_corner(attribute, corner)));
  };
  std::vector<uint32_t> corners(cage.face_points.size());
  std::iota(corners.begin(), corners.end(), 0);
  std::ranges::sort(corners, {}, key);
  CornerValues<T> welded{.indices = std::vector<uint32_t>(corners.size())};
  for (size_t i = 0; i < corners.size(); ++i) {
    if (i == 0 || key(corners[i]) != key(corners[i - 1])) {
      welded.values.push_back(cage.at_corner(attribute, corners[i]));
    }
    welded.indices[corners[i]] = welded.values.size() - 1;
  }
  return welded;
}

far::TopologyRefinerFactory<far::TopologyDescriptor>::Options rules_of(const Cage& cage) {
  using Rules = sdc::Options;
  constexpr Rules::VtxBoundaryInterpolation kBoundaries[] = {
      Rules::VTX_BOUNDARY_NONE, Rules::VTX_BOUNDARY_EDGE_ONLY, Rules::VTX_BOUNDARY_EDGE_AND_CORNER};
  constexpr Rules::FVarLinearInterpolation kUvRules[] = {
      Rules::FVAR_LINEAR_NONE,          Rules::FVAR_LINEAR_CORNERS_ONLY,
      Rules::FVAR_LINEAR_CORNERS_PLUS1, Rules::FVAR_LINEAR_CORNERS_PLUS2,
      Rules::FVAR_LINEAR_BOUNDARIES,    Rules::FVAR_LINEAR_ALL};
  Rules rules;
  rules.SetVtxBoundaryInterpolation(kBoundaries[static_cast<int>(cage.boundary)]);
  rules.SetFVarLinearInterpolation(kUvRules[static_cast<int>(cage.uv_rule)]);
  if (cage.smooth_triangles) rules.SetTriangleSubdivision(Rules::TRI_SUB_SMOOTH);
  if (cage.scheme == Cage::Scheme::kBilinear) return {sdc::SCHEME_BILINEAR, rules};
  return {cage.scheme == Cage::Scheme::kLoop ? sdc::SCHEME_LOOP : sdc::SCHEME_CATMARK, rules};
}

// Each edge of each crease, as two points and a sharpness. OpenSubdiv would print a complaint of a
// pair that is no edge of the cage, so those are left out.
std::pair<std::vector<uint32_t>, std::vector<float>> crease_edges(const Cage& cage) {
  std::map<std::pair<uint32_t, uint32_t>, float> wanted;
  const bool is_per_crease = cage.crease_sharpness.size() == cage.crease_lengths.size();
  for (size_t crease = 0, first = 0, edge = 0; crease < cage.crease_lengths.size(); ++crease) {
    for (size_t i = first + 1; i < first + cage.crease_lengths[crease]; ++i, ++edge) {
      wanted[std::minmax(cage.crease_points[i - 1], cage.crease_points[i])] =
          cage.crease_sharpness[is_per_crease ? crease : edge];
    }
    first += cage.crease_lengths[crease];
  }
  std::vector<uint32_t> ends;
  std::vector<float> sharpness;
  for (size_t face = 0, first = 0; face < cage.face_sizes.size() && !wanted.empty(); ++face) {
    const std::span points(cage.face_points.data() + first, cage.face_sizes[face]);
    for (size_t i = 0; i < points.size(); ++i) {
      const auto found = wanted.extract(std::minmax(points[i], points[(i + 1) % points.size()]));
      if (found.empty()) continue;
      ends.insert(ends.end(), {found.key().first, found.key().second});
      sharpness.push_back(found.mapped());
    }
    first += points.size();
  }
  return {std::move(ends), std::move(sharpness)};
}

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
  LimitSurface(const Cage& cage, uint64_t cache_bytes)
      : cage_(cage),
        uvs_(weld(cage, cage.uvs)),
        second_uvs_(weld(cage, cage.second_uvs)),
        topology_(make_topology()),
        cache_(cache_bytes),
        factory_(*topology_, bfr::SurfaceFactory::Options().SetExternalCache(&cache_)),
        uncached_factory_(*topology_, bfr::SurfaceFactory::Options().EnableCaching(false)) {}

  bool has_patch(uint32_t face) const override {
    return factory_.FaceHasLimitSurface(static_cast<int>(face));
  }

  Patch patch(uint32_t face) const override {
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
    Interpolant uvs = interpolant(cage_.uvs, uvs_);
    Interpolant second_uvs = interpolant(cage_.second_uvs, second_uvs_);
    return [points = Interpolant(of_points, cage_.points), uvs = std::move(uvs),
            second_uvs = std::move(second_uvs),
            outward = cage_.left_handed ? -1.0 : 1.0](PatchPlace place) {
      const auto flat = [](Vec3d v) { return Vec2f{to_float(v.x), to_float(v.y)}; };
      const auto [position, du, dv] = points.at(place);
      const auto [uv, uv_du, uv_dv] = uvs.at(place);
      return PatchPoint{.position = position,
                        .tangents = {du, dv},
                        .normal = normalize_or(cross(du, dv), {}) * outward,
                        .uv = flat(uv),
                        .uv_tangents = {flat(uv_du), flat(uv_dv)},
                        .second_uv = flat(second_uvs.at(place)[0])};
    };
  }

 private:
  std::unique_ptr<far::TopologyRefiner> make_topology() const {
    const auto [crease_ends, crease_sharpness] = crease_edges(cage_);
    std::vector<far::TopologyDescriptor::FVarChannel> channels;
    const auto add_channel = [&](const auto& welded) {
      if (welded.indices.empty()) return;
      channels.emplace_back().numValues = static_cast<int>(welded.values.size());
      channels.back().valueIndices = as_ints(welded.indices);
    };
    add_channel(uvs_);
    add_channel(second_uvs_);

    far::TopologyDescriptor mesh;
    mesh.numVertices = static_cast<int>(cage_.points.size());
    mesh.numFaces = static_cast<int>(cage_.face_sizes.size());
    mesh.numVertsPerFace = as_ints(cage_.face_sizes);
    mesh.vertIndicesPerFace = as_ints(cage_.face_points);
    mesh.numCreases = static_cast<int>(crease_sharpness.size());
    mesh.creaseVertexIndexPairs = as_ints(crease_ends);
    mesh.creaseWeights = crease_sharpness.data();
    mesh.numCorners = static_cast<int>(cage_.corner_points.size());
    mesh.cornerVertexIndices = as_ints(cage_.corner_points);
    mesh.cornerWeights = cage_.corner_sharpness.data();
    mesh.numFVarChannels = static_cast<int>(channels.size());
    mesh.fvarChannels = channels.data();
    std::unique_ptr<far::TopologyRefiner> topology(
        far::TopologyRefinerFactory<far::TopologyDescriptor>::Create(mesh, rules_of(cage_)));
    if (!topology) throw BadInput("OpenSubdiv refuses the mesh");
    return topology;
  }

  const Cage& cage_;
  const CornerValues<Vec2f> uvs_;
  const CornerValues<Vec2f> second_uvs_;
  const std::unique_ptr<far::TopologyRefiner> topology_;
  BoundedCache cache_;
  const bfr::RefinerSurfaceFactory<> factory_;
  const bfr::RefinerSurfaceFactory<> uncached_factory_;
};

void check_valences(const Cage& cage) {
  for (const uint32_t size : cage.face_sizes) {
    if (size != 3 && cage.scheme == Cage::Scheme::kLoop) {
      throw BadInput("a face has {} points, and Loop's scheme is only for triangles", size);
    }
  }
  std::vector<uint16_t> valences(cage.points.size());
  for (const uint32_t point : cage.face_points) {
    if (++valences[point] <= kMostValence) continue;
    throw BadInput("more than {} faces meet at point {}, which is too many to subdivide",
                   kMostValence, point);
  }
}

}  // namespace

std::unique_ptr<PatchSource> limit_surface(const Cage& cage, uint64_t cache_bytes) {
  check_valences(cage);
  return std::make_unique<LimitSurface>(cage, cache_bytes);
}

}  // namespace ferry
