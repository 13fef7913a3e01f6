#include "import/tessellation/mended_cage.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "import/tessellation/face_list.h"
#include "import/tessellation/polygons.h"

namespace ferry {
namespace {

Cage without_faces(Cage cage) {
  for (auto* list : {&cage.face_sizes, &cage.face_points, &cage.face_parts, &cage.holes,
                     &cage.uvs.indices, &cage.second_uvs.indices, &cage.normals.indices}) {
    list->clear();
  }
  for (CornerValues<Vec2f>& pair : cage.primvars) pair.indices.clear();
  return cage;
}

// Adds a face that has some of the corners of one of `from`.
void copy_face(const Cage& from, uint32_t face, std::span<const uint32_t> corners, Cage& to) {
  to.face_sizes.push_back(corners.size());
  if (!from.face_parts.empty()) to.face_parts.push_back(from.face_parts[face]);
  const auto copy = [&](const std::vector<uint32_t>& indices, std::vector<uint32_t>& copies) {
    if (indices.empty()) return;
    for (const uint32_t corner : corners) copies.push_back(indices[corner]);
  };
  copy(from.face_points, to.face_points);
  copy(from.uvs.indices, to.uvs.indices);
  copy(from.second_uvs.indices, to.second_uvs.indices);
  for (size_t pair = 0; pair < from.primvars.size(); ++pair)
    copy(from.primvars[pair].indices, to.primvars[pair].indices);
  if (from.scheme == Cage::Scheme::kNone) copy(from.normals.indices, to.normals.indices);
}

// For each point, the first that has the same position at every key that is seen.
std::vector<uint32_t> first_alike(const Cage& cage) {
  const auto precedes = [&](uint32_t a, uint32_t b) {
    for (size_t key = 0; key < cage.seen_keys(); ++key) {
      const Vec3f p = cage.points_at(key)[a];
      const Vec3f q = cage.points_at(key)[b];
      if (p != q) return std::tuple(p.x, p.y, p.z) < std::tuple(q.x, q.y, q.z);
    }
    return false;
  };
  std::vector<uint32_t> order(cage.points.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, precedes);
  std::vector<uint32_t> first(order.size());
  for (size_t i = 0; i < order.size(); ++i) {
    const bool repeats = i > 0 && !precedes(order[i - 1], order[i]);
    first[order[i]] = repeats ? first[order[i - 1]] : order[i];
  }
  return first;
}

using Ring = std::vector<uint32_t>;  // Corners.

// `rings_of` gives the faces that take the place of one.
Cage with_faces_replaced(const Cage& cage, const std::function<std::vector<Ring>(Ring)>& rings_of) {
  Cage result = without_faces(cage);
  std::vector<bool> is_hole(cage.face_sizes.size());
  for (const uint32_t face : cage.holes) is_hole[face] = true;
  for (uint32_t face = 0, first = 0; face < cage.face_sizes.size();
       first += cage.face_sizes[face++]) {
    Ring whole(cage.face_sizes[face]);
    std::iota(whole.begin(), whole.end(), first);
    for (const Ring& ring : rings_of(std::move(whole))) {
      if (ring.size() < 3) continue;
      if (is_hole[face]) result.holes.push_back(result.face_sizes.size());
      copy_face(cage, face, ring, result);
    }
  }
  return result;
}

std::optional<Cage> without_repeats(const Cage& cage) {
  std::vector<uint32_t> last_face(cage.points.size(), UINT32_MAX);
  std::vector<bool> repeats;
  bool is_needed = false;
  for (uint32_t face = 0; face < cage.face_sizes.size(); ++face) {
    is_needed |= cage.face_sizes[face] < 3;
    for (uint32_t i = 0; i < cage.face_sizes[face]; ++i) {
      uint32_t& last = last_face[cage.face_points[repeats.size()]];
      is_needed |= last == face;
      repeats.push_back(last == face);
      last = face;
    }
  }
  if (!is_needed) return std::nullopt;
  return with_faces_replaced(cage, [&](Ring ring) {
    std::erase_if(ring, [&](uint32_t corner) { return repeats[corner]; });
    return std::vector<Ring>(1, ring);
  });
}

// Of the corners that have the same point and the same two neighbours, all but the one in the
// smallest face.
std::vector<bool> find_folds(const Cage& cage) {
  std::vector<std::array<uint32_t, 5>> corners;
  corners.reserve(cage.face_points.size());
  for (uint32_t first = 0; const uint32_t size : cage.face_sizes) {
    const auto point = [&](uint32_t i) { return cage.face_points[first + i % size]; };
    for (uint32_t i = 0; i < size; ++i) {
      const uint32_t before = point(i + size - 1);
      const uint32_t after = point(i + 1);
      corners.push_back({point(i), min(before, after), max(before, after), size, first + i});
    }
    first += size;
  }
  std::ranges::sort(corners);
  std::vector<bool> is_fold(corners.size());
  for (size_t i = 1; i < corners.size(); ++i) {
    is_fold[corners[i].back()] = std::equal(&corners[i][0], &corners[i][3], &corners[i - 1][0]);
  }
  return is_fold;
}

// Cuts a face from each fold to the corner opposite. A fold that is left in a triangle
// will be cut in its other face next time.
std::vector<Ring> cut_at_folds(Ring face, std::vector<bool>& is_fold) {
  const auto has_fold = [&](uint32_t corner) -> bool { return is_fold[corner]; };
  if (face.size() == 3 && std::ranges::any_of(face, has_fold)) return {};
  std::vector<Ring> rings = {std::move(face)};
  for (size_t i = 0; i < rings.size();) {
    Ring& ring = rings[i];
    const auto fold = std::ranges::find_if(ring, has_fold);
    if (fold == ring.end() || ring.size() == 3) {
      ++i;
      continue;
    }
    std::rotate(ring.begin(), fold, ring.end());
    const auto opposite = ring.begin() + std::ssize(ring) / 2;
    is_fold[ring.front()] = is_fold[*opposite] = false;
    Ring rest(opposite, ring.end());
    rest.push_back(ring.front());
    ring.erase(opposite + 1, ring.end());
    rings.push_back(std::move(rest));
  }
  return rings;
}

}  // namespace

Cage welded_triangles(const Cage& cage) {
  Cage result = without_faces(cage);
  const FaceList faces(cage);
  for (const uint32_t face : faces.drawn) {
    const uint32_t first = faces.first_corners[face];
    for (const auto& [a, b, c] : triangles_of(cage, first, cage.face_sizes[face])) {
      copy_face(cage, face, std::array{first + a, first + b, first + c}, result);
    }
  }
  // Values that went with the points must stay apart when those are joined.
  const auto index_by_corner = [&](auto& attribute) {
    if (!attribute.values.empty() && attribute.indices.empty())
      attribute.indices = result.face_points;
  };
  index_by_corner(result.uvs);
  index_by_corner(result.second_uvs);
  std::ranges::for_each(result.primvars, index_by_corner);
  index_by_corner(result.normals);
  const std::vector<uint32_t> welded = first_alike(cage);
  for (uint32_t& point : result.face_points) point = welded[point];
  return result;
}

std::optional<Cage> mended_for_subdivision(const Cage& cage) {
  constexpr int kMostPasses = 16;
  std::optional<Cage> mended = without_repeats(cage);
  for (int pass = 0; pass < kMostPasses; ++pass) {
    const Cage& latest = mended ? *mended : cage;
    std::vector<bool> is_fold = find_folds(latest);
    if (std::find(is_fold.begin(), is_fold.end(), true) == is_fold.end()) return mended;
    mended = with_faces_replaced(latest,
                                 [&](Ring ring) { return cut_at_folds(std::move(ring), is_fold); });
  }
  throw BadInput("too many faces lie on top of each other to be subdivided");
}

}  // namespace ferry
