#pragma once

#include <array>
#include <cstdint>

// What the program ferry-vdb (reader/) writes. It is started as
//
//   ferry-vdb MEMORY SECONDS ZERO FIELDS (PATH OFFSET GRID CLASS TRANSFORM)...
//
// with that many grids that are fields, and then perhaps one or three of a velocity, along which it
// moves them for so many seconds. It samples them all at the voxels of the first. It writes a
// Header, and then for each cube in which any field is active a Cube and its floats.
//
// ZERO is "empty" if a voxel at which every field is zero holds nothing, and else "filled". The
// velocity where there is nothing does not count toward `top_speed`.
//
// CLASS is UsdVol's `fieldClass`, for a grid that states none. TRANSFORM follows the grid's own,
// and is twelve numbers, laid out as `to_world` is. Either may be empty.
namespace ferry::vdb {

inline constexpr int kCubeCells = 8;
inline constexpr uint32_t kCubePoints = 9 * 9 * 9;
inline constexpr size_t kMostFields = 8;
inline constexpr float kMostTravel = 128;  // In voxels. Nothing is moved further.

// With this it says why on its standard error.
inline constexpr int kExitForBadInput = 2;

struct Header {
  std::array<double, 12> to_world;  // Where the three axes of the voxels go, and then their origin.
  std::array<uint32_t, kMostFields> channels;  // One or three, for each field.
  double top_speed;                            // In voxels a second.
};

// It is followed by so many floats for each channel of each field, and as many again that are one
// where any field is active.
struct Cube {
  std::array<int32_t, 3> lower;
  int32_t size;
  uint32_t points;  // kCubePoints, or one if it is uniform.
};

}  // namespace ferry::vdb
