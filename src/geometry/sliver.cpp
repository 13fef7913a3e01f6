#include "geometry/sliver.h"

#include <algorithm>

namespace ferry {
namespace {

// A sliver has under this share of the area of three faces of its box.
constexpr double kMostFilled = 1.0 / 32;
// Pieces are grown by this share of the sliver's length. Unless the ray is nearly edge on, steps 1
// and 3 are off by under 2^-14 of that.
constexpr double kSlackPerLength = 0x1p-11;

}  // namespace

bool is_sliver(const Corners& corners) {
  const Vec3d a = to_double(corners[0]), b = to_double(corners[1]), c = to_double(corners[2]);
  const Vec3d e = max(max(a, b), c) - min(min(a, b), c);
  return length_squared(cross(b - a, c - a)) <
         square(2 * kMostFilled * (e.x * e.y + e.y * e.z + e.z * e.x));
}

// They are the bounds of equal slices across the longest axis.
SliverPieces pieces_of_sliver(const Corners& corners) {
  const Box whole = own_box(corners);
  int axis = 0;
  for (const int other : {1, 2}) axis = whole.extent()[other] > whole.extent()[axis] ? other : axis;
  std::array p = {to_double(corners[0]), to_double(corners[1]), to_double(corners[2])};
  std::ranges::stable_sort(p, {}, [&](const Vec3d& corner) { return corner[axis]; });
  const double length = p[2][axis] - p[0][axis];
  const Vec3d slack = Vec3d{1, 1, 1} * (length * kSlackPerLength);

  const auto on_edge = [&](const Vec3d& from, const Vec3d& to, double place) {
    const double span = to[axis] - from[axis];
    return span > 0 ? from + (to - from) * clamp((place - from[axis]) / span, 0.0, 1.0) : from;
  };
  const auto box_at = [&](const Vec3d& point) {
    return Box{to_float(point - slack), to_float(point + slack)};
  };
  const auto place_of = [&](size_t slice) {
    return p[0][axis] + length * static_cast<double>(slice) / std::tuple_size_v<SliverPieces>;
  };
  const auto section = [&](double place) {
    Box box = box_at(on_edge(p[0], p[2], place));
    box.add(box_at(place < p[1][axis] ? on_edge(p[0], p[1], place) : on_edge(p[1], p[2], place)));
    return box;
  };

  SliverPieces pieces;
  Box start = box_at(p[0]);
  for (size_t slice = 0; slice < pieces.size(); ++slice) {
    const bool is_last = slice + 1 == pieces.size();
    const double end = is_last ? p[2][axis] : place_of(slice + 1);
    Box piece = start;
    start = is_last ? box_at(p[2]) : section(end);
    piece.add(start);
    if (p[1][axis] >= place_of(slice) && p[1][axis] <= end) piece.add(box_at(p[1]));
    pieces[slice] = intersection(padded(padded(piece)), whole);
  }
  return pieces;
}

Box needed_of(const Corners& corners, const Box& part) {
  if (part == own_box(corners) || !is_sliver(corners)) return part;
  Box needed;
  for (const Box& piece : pieces_of_sliver(corners)) {
    if (const Box within = intersection(piece, part); !within.empty()) needed.add(within);
  }
  return needed;
}

float distance_in_pieces(const SlabRay& ray, const Corners& corners, float distance) {
  if (!is_sliver(corners)) return distance;
  float nearest = 0;
  float least_move = kInfinity;
  for (const Box& piece : pieces_of_sliver(corners)) {
    const Interval inside = ray.cross(piece);
    if (inside.empty()) continue;
    const float moved = inside.clamp(distance);
    if (moved == distance) return distance;
    if (abs(moved - distance) < least_move) {
      nearest = moved;
      least_move = abs(moved - distance);
    }
  }
  return nearest;
}

}  // namespace ferry
