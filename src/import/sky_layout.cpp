#include "import/sky_layout.h"

#include "base/error.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

// Where a face lies in the image, in units of faces, and which ways its right and its bottom point.
struct CubeFace {
  uint32_t column;
  uint32_t row;
  Vec3d right;
  Vec3d down;
};

struct CubeLayout {
  std::string_view name;
  uint32_t columns;
  uint32_t rows;
  // How far a face's edge lies beyond the centres of its outermost texels.
  double margin;
  std::array<CubeFace, 6> faces;  // +x, -x, +y, -y, +z and -z.
};

constexpr std::array<CubeLayout, 2> kCubeLayouts = {{
    {kOpenExrCube,
     1,
     6,
     0,
     {{{0, 0, {0, 0, 1}, {0, -1, 0}},
       {0, 1, {0, 0, -1}, {0, -1, 0}},
       {0, 2, {1, 0, 0}, {0, 0, -1}},
       {0, 3, {1, 0, 0}, {0, 0, 1}},
       {0, 4, {-1, 0, 0}, {0, -1, 0}},
       {0, 5, {1, 0, 0}, {0, -1, 0}}}}},
    // The cube is unfolded as it is seen from inside, so the face at the cross's foot is upside
    // down.
    {"cubeMapVerticalCross",
     3,
     4,
     0.5,
     {{{0, 1, {0, 0, 1}, {0, -1, 0}},
       {2, 1, {0, 0, -1}, {0, -1, 0}},
       {1, 0, {-1, 0, 0}, {0, 0, 1}},
       {1, 2, {-1, 0, 0}, {0, 0, -1}},
       {1, 1, {-1, 0, 0}, {0, -1, 0}},
       {1, 3, {-1, 0, 0}, {0, 1, 0}}}}},
}};

// Blends the four nearest texels of the face that the direction meets.
Rgba look_up_in_cube(const TexelImage& image, const CubeLayout& layout, Vec3d direction) {
  int axis = 0;
  for (const int other : {1, 2}) {
    if (std::abs(direction[other]) > std::abs(direction[axis])) axis = other;
  }
  const CubeFace& face = layout.faces[2 * axis + (direction[axis] < 0 ? 1 : 0)];
  const uint32_t side = image.width / layout.columns;
  const double last = side - 1;
  const auto place_along = [&](Vec3d way) {
    const double share = (dot(direction, way) / std::abs(direction[axis]) + 1) / 2;
    return clamp(share * (last + 2 * layout.margin) - layout.margin, 0.0, last);
  };
  const double x = place_along(face.right);
  const double y = place_along(face.down);
  const auto left = static_cast<uint32_t>(x);
  const auto top = static_cast<uint32_t>(y);
  const auto blend = [](Rgba from, Rgba to, double share) {
    return from * static_cast<float>(1 - share) + to * static_cast<float>(share);
  };
  const auto along_row = [&](uint32_t row) {
    const auto texel = [&](uint32_t column) {
      return image.at(face.column * side + min(column, side - 1),
                      face.row * side + min(row, side - 1));
    };
    return blend(texel(left), texel(left + 1), x - left);
  };
  return blend(along_row(top), along_row(top + 1), y - top);
}

// Each new texel is the mean of four lookups. Those are closer together than the texels in a cube's
// corners, so a sun of one texel keeps its power wherever it is.
TexelImage unwrap_cube(const TexelImage& image, const CubeLayout& layout) {
  constexpr uint32_t kLeastSide = 64;  // Keeps the borders between tiny faces sharp.
  const uint32_t side = max(image.width / layout.columns, kLeastSide);
  TexelImage map{4 * side, 2 * side, image.format};
  // The angles of the lookups, around a whole turn. The first half also serve as polar angles.
  std::vector<elementary::SinCos<double>> angles(size_t{2} * map.width);
  for (size_t i = 0; i < angles.size(); ++i)
    angles[i] = elementary::sin_cos_turns((static_cast<double>(i) + 0.5) / (2 * map.width));
  map.texels.reserve(size_t{map.width} * map.height);
  for (size_t y = 0; y < map.height; ++y) {
    for (size_t x = 0; x < map.width; ++x) {
      Rgba sum{{}, 0};
      for (const auto& polar : {angles[2 * y], angles[2 * y + 1]}) {
        for (const auto& around : {angles[2 * x], angles[2 * x + 1]}) {
          const Vec3d direction{around.sin * polar.sin, polar.cos, -around.cos * polar.sin};
          sum = sum + look_up_in_cube(image, layout, direction) * 0.25f;
        }
      }
      map.texels.push_back(encode_texel(map.format, sum));
    }
  }
  return map;
}

}  // namespace

TexelImage as_latitude_longitude(TexelImage image, std::string_view layout,
                                 const std::string& file) {
  if (layout.empty()) return image;
  const auto* const cube = std::ranges::find(kCubeLayouts, layout, &CubeLayout::name);
  if (cube == kCubeLayouts.end()) {
    throw BadInput(
        "{}: Ferry does not read a sky in the layout {:?}; convert it to a latitude-longitude map",
        file, layout.substr(0, 80));
  }
  if (image.width % cube->columns != 0 ||
      image.width / cube->columns * cube->rows != image.height) {
    throw BadInput("{}: is {} x {}, but a cube map in the layout {} has {} x {} square faces", file,
                   image.width, image.height, layout, cube->columns, cube->rows);
  }
  return unwrap_cube(image, *cube);
}

}  // namespace ferry
