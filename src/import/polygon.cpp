#include "import/polygon.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"

namespace ferry {
namespace {

// Clipping ears takes cubic time at worst. A polygon with more corners than this becomes a fan if
// that covers nothing else, and otherwise may test only so many corners against its ears.
constexpr size_t kManyCorners = 4096;
constexpr uint64_t kMostTests = uint64_t{1} << 31;
constexpr double kMostOverlap = 1e-6;

}  // namespace

std::vector<std::array<uint32_t, 3>> triangulate_polygon(std::span<const Vec3f> outline) {
  const auto area_vector = [&](uint32_t a, uint32_t b, uint32_t c) {
    const Vec3d origin = to_double(outline[a]);
    return cross(to_double(outline[b]) - origin, to_double(outline[c]) - origin);
  };
  Vec3d normal;
  for (uint32_t i = 2; i < outline.size(); ++i) normal += area_vector(0, i - 1, i);
  const auto turn = [&](uint32_t a, uint32_t b, uint32_t c) {
    return dot(area_vector(a, b, c), normal);
  };

  std::vector<uint32_t> ring(outline.size());
  std::iota(ring.begin(), ring.end(), 0);
  const bool is_large = outline.size() > kManyCorners;
  double overlap = 0;
  for (uint32_t i = 2; is_large && i < outline.size(); ++i) overlap -= min(turn(0, i - 1, i), 0.0);
  const bool is_fan = is_large && overlap <= kMostOverlap * length_squared(normal);

  uint64_t tests = 0;
  const auto is_ear = [&](uint32_t a, uint32_t b, uint32_t c) {
    if (++tests > kMostTests && is_large) {
      throw BadInput("a concave face of {} points is too intricate to cut into triangles",
                     outline.size());
    }
    return turn(a, b, c) > 0 && std::ranges::none_of(ring, [&](uint32_t p) {
             ++tests;
             return outline[p] != outline[a] && outline[p] != outline[b] &&
                    outline[p] != outline[c] && turn(a, b, p) >= 0 && turn(b, c, p) >= 0 &&
                    turn(c, a, p) >= 0;
           });
  };

  std::vector<std::array<uint32_t, 3>> triangles;
  size_t tip = 1;
  size_t misses = 0;  // An outline that crosses itself may have no ear: the rest is then a fan.
  while (!is_fan && ring.size() > 3 && misses < ring.size()) {
    tip %= ring.size();
    const uint32_t before = ring[(tip + ring.size() - 1) % ring.size()];
    const uint32_t after = ring[(tip + 1) % ring.size()];
    if (is_ear(before, ring[tip], after)) {
      triangles.push_back({before, ring[tip], after});
      ring.erase(ring.begin() + static_cast<ptrdiff_t>(tip));
      misses = 0;
    } else {
      ++tip;
      ++misses;
    }
  }
  for (size_t i = 2; i < ring.size(); ++i) triangles.push_back({ring[0], ring[i - 1], ring[i]});
  return triangles;
}

}  // namespace ferry
