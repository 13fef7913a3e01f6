#include "bake/strands.h"

#include <algorithm>
#include <numeric>

namespace ferry {

uint64_t Strands::bytes() const {
  const auto sum = [](const auto&... arrays) {
    return ((arrays.capacity() * sizeof(arrays[0])) + ...);
  };
  return sum(counts, points, across, uvs, second_uvs);
}

uint64_t Strands::hash() const {
  const auto hash_one = [](const auto& member) {
    if constexpr (std::ranges::range<decltype(member)>) {
      return hash_bytes(bytes_of(member));
    } else {
      return static_cast<uint64_t>(member);
    }
  };
  const auto with = [&](const auto&... members) { return hash_of(hash_one(members)...); };
  const auto& [a, b, c, d, e, f, g, h, i] = *this;  // So that a new member stops the build.
  return with(a, b, c, d, e, f, g, h, i);
}

const char* Strands::flaw() const {
  if (std::ranges::any_of(counts, [](uint32_t n) { return n < 2 || n > kMostPoints; }))
    return "a curve has too few points, or too many";
  if (keys == 0 || keys > kMaxMotionKeys) return "the curves have too few keys, or too many";
  const size_t count = std::accumulate(counts.begin(), counts.end(), size_t{0});
  if (points.size() != count * keys ||
      across.size() != (form == CurveForm::kRibbon ? points.size() : 0))
    return "the curves do not have as many points as their counts say";
  for (const auto& [position, radius] : points) {
    if (!is_finite(position)) return "a point of a curve is not finite";
    if (!(radius >= 0 && radius < kInfinity)) return "a width is not finite";
  }
  for (const std::vector<Vec2f>* set : {&uvs, &second_uvs}) {
    if (!set->empty() && set->size() != count)
      return "the curves' points and texture coordinates differ in number";
    if (!std::ranges::all_of(*set, [](Vec2f uv) { return is_finite(Vec3f{uv.x, uv.y, 0}); }))
      return "a curve has a texture coordinate that is not finite";
  }
  return nullptr;
}

Strands Strands::only(std::span<const std::pair<size_t, uint32_t>> chosen) const {
  const auto part = [&]<typename T>(const std::vector<T>& all) {
    std::vector<T> some;
    for (size_t key = 0; key < all.size(); key += point_count()) {
      for (const auto& strand : chosen)
        std::copy_n(&all[key + strand.first], strand.second, std::back_inserter(some));
    }
    return some;
  };
  Strands result{form,         are_loops, v_runs_across,   keys, {}, part(points),
                 part(across), part(uvs), part(second_uvs)};
  for (const auto& strand : chosen) result.counts.push_back(strand.second);
  return result;
}

}  // namespace ferry
