#include "import/curves/sweep.h"

#include <algorithm>

#include "base/math/elementary.h"
#include "import/curves/bend.h"

namespace ferry {
namespace {

using Vertex = RunBuilder::Vertex;

constexpr uint32_t kLeastSides = 4;
constexpr uint32_t kMostSides = 16;

// One strand's triangles, as bands between rings. A tube's ring ends where it starts, with another
// v.
class Sweep {
 public:
  Sweep(const Strands& strands, size_t first, uint32_t count, bool may_swell, size_t seen_keys)
      : strands_(strands),
        first_(first),
        count_(count),
        is_closed_(strands.is_closed(first, count)),
        is_tube_(strands.form != CurveForm::kRibbon),
        frames_(count) {
    for (uint32_t key = 0; is_tube_ && key < seen_keys; ++key)
      sides_ = max(sides_, may_swell ? kMostSides : count_sides(key));
  }

  // The caps come last, since the first face that has a point says how it is displaced.
  std::vector<RunBuilder::Triangle> triangles() const {
    const uint32_t ring = sides_ + 1;
    std::vector<RunBuilder::Triangle> all;
    for (uint32_t i = 0; i < (count_ - 1) * ring; ++i) {
      if (i % ring == sides_) continue;
      all.push_back({i, i + 1, i + ring + 1});
      all.push_back({i, i + ring + 1, i + ring});
    }
    if (!has_caps()) return all;
    const uint32_t root = count_ * ring;
    const uint32_t tip = root + sides_;
    for (uint32_t i = 2; i < sides_; ++i) {
      all.push_back({root, root + i, root + i - 1});
      all.push_back({tip, tip + i - 1, tip + i});
    }
    return all;
  }

  // The keys are asked for in order. Each turns the rings of the last no more than it must.
  std::vector<Vertex> vertices(uint32_t key) {
    const size_t first = key * strands_.point_count() + first_;
    std::vector<Vertex> all;
    BasisOf<double> frame;
    for (uint32_t number = 0; number < count_; ++number) {
      const Bend bend = bend_at(first, number);
      // A tube's frame turns no more than it must.
      if (key > 0) frame = frames_[number];
      const Vec3d mirror = normalize_or(frame.normal + bend.along(), {});
      frame =
          bend.frame(is_tube_ ? frame.tangent - mirror * (2 * dot(frame.tangent, mirror))
                              : cross(to_double(strands_.across[first + number]), bend.along()));
      frames_[number] = frame;
      add_ring(strands_.points[first + number], number, bend, frame, all);
    }
    const size_t last = all.size() - sides_ - 1;
    if (is_closed_ && is_tube_)
      close(key, std::span(all).first(sides_), std::span(all).subspan(last));
    if (!has_caps()) return all;
    for (const auto& [ring, outward] :
         {std::pair(size_t{0}, -bend_at(first, 0).along()), std::pair(last, frame.normal)}) {
      for (uint32_t i = 0; i < sides_; ++i) {
        all.push_back(all[ring + i]);
        all.back().normal = to_float(outward);
      }
    }
    return all;
  }

 private:
  bool has_caps() const { return is_tube_ && !is_closed_; }

  uint32_t count_sides(uint32_t key) const {
    const std::span points =
        std::span(strands_.points).subspan(key * strands_.point_count() + first_, count_);
    double total = 0;
    for (size_t i = 1; i < count_; ++i)
      total += length(points[i].position - points[i - 1].position);
    const double widest = 2.0 * std::ranges::max(points, {}, &CurvePoint::radius).radius;
    if (widest == 0) return kLeastSides;
    return static_cast<uint32_t>(clamp<double>(64 * sqrt(widest / total), kLeastSides, kMostSides));
  }

  Bend bend_at(size_t first, uint32_t number) const {
    const auto direction = [&](uint32_t segment) {
      const CurvePoint* ends = &strands_.points[first + segment];
      return normalize_or(to_double(ends[1].position) - to_double(ends[0].position), {});
    };
    const uint32_t last = count_ - 2;
    if (is_closed_ && (number == 0 || number > last)) return {direction(last), direction(0)};
    return {direction(max(number, 1U) - 1), direction(min(number, last))};
  }

  void add_ring(CurvePoint point, uint32_t number, const Bend& bend, const BasisOf<double>& frame,
                std::vector<Vertex>& all) const {
    double radius = point.radius;
    // A prism is as wide as a cylinder, on average over all views, if their perimeters are equal.
    if (is_tube_) radius *= std::numbers::pi / sides_ / elementary::sin_cos_turns(0.5 / sides_).sin;
    const auto of = [&](const std::vector<Vec2f>& set) {
      return set.empty() ? Vec2f{} : set[first_ + number];
    };
    for (uint32_t i = 0; i <= sides_; ++i) {
      const double v = 1.0 * i / sides_;
      const auto [sine, cosine] = elementary::sin_cos_turns(v);
      const Vec3d normal = frame.to_world({cosine, sine, 0});
      const Vec3d outward = is_tube_ ? bend.mitered(normal) : frame.bitangent * (2 * v - 1);
      Vec2f uv = of(strands_.uvs);
      if (strands_.v_runs_across) uv.y = to_float(v);
      all.push_back({to_float(to_double(point.position) + outward * radius), to_float(normal), uv,
                     of(strands_.second_uvs)});
    }
  }

  // The last ring of a loop takes the first one's points, from the nearest onward.
  void close(uint32_t key, std::span<const Vertex> first, std::span<Vertex> last) {
    const auto distance = [&](const Vertex& vertex) {
      return length(vertex.position - last[0].position);
    };
    if (key == 0) seam_ = std::ranges::min_element(first, {}, distance) - first.begin();
    for (size_t i = 0; i < last.size(); ++i) {
      const Vertex& same = first[(seam_ + i) % first.size()];
      last[i].position = same.position;
      last[i].normal = same.normal;
    }
  }

  const Strands& strands_;
  const size_t first_;
  const uint32_t count_;
  const bool is_closed_;
  const bool is_tube_;
  uint32_t sides_ = 1;
  std::vector<BasisOf<double>> frames_;  // Of each ring, in the last key.
  size_t seam_ = 0;
};

}  // namespace

std::shared_ptr<const Material> swept_material(std::shared_ptr<const Material> material,
                                               bool of_ribbons) {
  if (!of_ribbons || !material) return material;
  const auto marked = std::make_shared<Material>(*material);
  marked->extras.is_strip = 1;
  return marked;
}

void sweep(const Mesh& mesh, bool may_swell, size_t seen_keys, const MeshOutput& output) {
  const Strands& strands = mesh.strands;
  RunBuilder builder({.material = swept_material(mesh.material, strands.form == CurveForm::kRibbon),
                      .object = mesh.object,
                      .has_normals = true,
                      .has_uvs = true,
                      .has_second_uvs = !strands.second_uvs.empty(),
                      .later_keys = strands.keys - size_t{1}},
                     output);
  strands.for_each([&](size_t first, uint32_t count) {
    Sweep one(strands, first, count, may_swell, seen_keys);
    std::vector<std::vector<Vertex>> keys(strands.keys);
    for (uint32_t key = 0; key < strands.keys; ++key) keys[key] = one.vertices(key);
    builder.add(one.triangles(), keys[0].size(),
                [&](uint32_t i, size_t key) { return keys[key][i]; });
  });
  builder.flush();
}

}  // namespace ferry
