#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "geometry/instance.h"
#include "geometry/triangle.h"

// The two things that the baker deals into regions.
namespace ferry {

// The index of a triangle that is named by its content. Its `mesh` is then a hash of that.
inline constexpr uint32_t kUnnumbered = ~0U;

// A triangle that needs nothing of its mesh, so that it can go to any region alone.
template <typename Real>
struct BasicLooseTriangle {
  std::array<Vec3<Real>, 3> corners;
  std::array<uint32_t, 3> normals;  // As in RegionVertex.
  std::array<Vec2f, 3> uvs;
  uint32_t index;
  uint32_t material;  // In the MaterialTable.
  uint64_t mesh;
  // Zeros unless its material reads them. They come last, so that they can be left off.
  std::array<Vec2f, 3> second_uvs;

  bool has_second_uvs() const {
    return std::bit_cast<std::array<uint64_t, 3>>(second_uvs) != std::array<uint64_t, 3>{};
  }
};

using LooseTriangle = BasicLooseTriangle<float>;
// Before the scene's origin is known.
using UnroundedTriangle = BasicLooseTriangle<double>;

// The bytes of its corners, normals and first texture coordinates.
template <typename Real>
ByteView shape_of(const BasicLooseTriangle<Real>& triangle) {
  return bytes_of(std::span(&triangle, 1)).first(offsetof(BasicLooseTriangle<Real>, index));
}

// All its bytes, less those of a second set of coordinates that it does not have.
inline ByteView used_bytes_of(const LooseTriangle& triangle) {
  return bytes_of(std::span(&triangle, 1))
      .first(triangle.has_second_uvs() ? sizeof(triangle) : offsetof(LooseTriangle, second_uvs));
}

inline LooseTriangle rounded(const UnroundedTriangle& triangle, Vec3d origin) {
  const auto corner = [&](int i) { return to_float(triangle.corners[i] - origin); };
  return {{corner(0), corner(1), corner(2)},
          triangle.normals,
          triangle.uvs,
          triangle.index,
          triangle.material,
          triangle.mesh,
          triangle.second_uvs};
}

// No ray passes the edge test of a triangle with two equal corners, so it can be left out. That is
// not true of three corners in a line, which may be what closes a T-junction.
inline bool is_collapsed(const LooseTriangle& triangle) {
  const Corners& p = triangle.corners;
  return p[0] == p[1] || p[1] == p[2] || p[2] == p[0];
}

inline Box box_of(const LooseTriangle& triangle) { return own_box(triangle.corners); }
inline Box box_of(const Instance& instance) { return instance.bounds; }

// Blobs leave out the excesses of their instances unless this holds.
inline bool has_excess(std::span<const Vec3f> excesses) {
  return std::ranges::any_of(excesses, [](Vec3f excess) { return excess != Vec3f{}; });
}

// A place in one fixed shuffle of all items. It hides the order in which they arrived, and the
// lowest ranks in any cell are a fair sample of it.
inline uint64_t rank_of(const LooseTriangle& triangle) {
  return hash_of(triangle_id(0, triangle.mesh, triangle.index));
}
inline uint64_t rank_of(const Instance& instance) { return hash_of(instance.id, 0); }

// Things with one name are one thing, however often the source gives it. This sorts them by name.
template <typename T, typename Name>
void drop_copies(std::vector<T>& things, Name name) {
  std::ranges::sort(things, {}, name);
  const auto are_copies = [&](const T& a, const T& b) {
    return std::invoke(name, a) == std::invoke(name, b);
  };
  things.erase(std::unique(things.begin(), things.end(), are_copies), things.end());
}

// Adds to a cell's items within the room that was reserved for them, which copies do not use up.
template <typename T>
void collect(std::vector<T>& items, std::span<const T> more) {
  for (const T& item : more) {
    if (items.size() == items.capacity()) {
      drop_copies(items, [](const T& each) { return rank_of(each); });
      if (items.size() >= items.capacity() - items.capacity() / 16)
        throw BadInput("a cell has more in it than there was said to be");
    }
    items.push_back(item);
  }
}
// The room that `collect` needs for `count` items, of which only so many are not copies.
inline uint64_t room_to_collect(uint64_t count, uint64_t most_distinct) {
  return min(count, most_distinct + most_distinct / 8 + 1);
}

struct Items {
  std::vector<LooseTriangle> triangles;
  std::vector<Instance> instances;

  size_t size() const { return triangles.size() + instances.size(); }
};

}  // namespace ferry
