#include "import/sky_layout.h"

#include <gmock/gmock.h>

#include <numbers>

#include "base/error.h"
#include "base/math/vector.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr int kFaceSide = 64;

TexelImage blank_cube(uint32_t columns, uint32_t rows) {
  TexelImage image{columns * kFaceSide, rows * kFaceSide, TexelFormat::kRgbe};
  image.texels.resize(size_t{image.width} * image.height);
  return image;
}

Rgb color_towards(Vec3f direction) {
  const Vec3f unit = normalize(direction);
  return {1 + unit.x, 1 + unit.y, 1 + unit.z};
}

// As in OpenEXR, longitude falls from pi to -pi across the map, and is zero at +z and pi/2 at +x.
void expect_colors_of_directions(const TexelImage& map) {
  const float step = std::numbers::pi_v<float> / static_cast<float>(map.height);
  for (uint32_t y = 0; y < map.height; ++y) {
    for (uint32_t x = 0; x < map.width; ++x) {
      const float longitude = (to_float(map.width - 1) / 2 - to_float(x)) * step;
      const float latitude = (to_float(map.height - 1) / 2 - to_float(y)) * step;
      const Rgb expected =
          color_towards({std::sin(longitude), std::tan(latitude), std::cos(longitude)});
      for (int i = 0; i < 3; ++i)
        ASSERT_NEAR(map.at(x, y).color[i], expected[i], 0.02) << x << " " << y;
    }
  }
}

TEST(SkyLayout, ACubeHasItsCornersWhereOpenExrsHeaderDrawsThem) {
  // The top left, top right and bottom left of each face. A corner's bits are its x, y and z.
  constexpr int kCorners[6][3] = {{3, 7, 1}, {6, 2, 4}, {6, 7, 2}, {0, 1, 4}, {7, 6, 5}, {2, 3, 0}};
  TexelImage cube = blank_cube(1, 6);
  for (uint32_t i = 0; i < cube.texels.size(); ++i) {
    const auto corner = [&](int which) {
      const int bits = kCorners[i / (kFaceSide * kFaceSide)][which];
      const auto sign = [&](int bit) { return (bits & bit) != 0 ? 1.0f : -1.0f; };
      return Vec3f{sign(1), sign(2), sign(4)};
    };
    const float across = to_float(i % kFaceSide) / (kFaceSide - 1);
    const float down = to_float(i / kFaceSide % kFaceSide) / (kFaceSide - 1);
    const Vec3f point =
        corner(0) + (corner(1) - corner(0)) * across + (corner(2) - corner(0)) * down;
    cube.texels[i] = encode_texel(cube.format, {color_towards(point)});
  }
  expect_colors_of_directions(as_latitude_longitude(cube, kOpenExrCube, "sky"));
}

// Each face is made by folding the paper, so that neighbours in the cross meet on the cube.
TEST(SkyLayout, ACrossIsTheInsideOfACubeUnfoldedAroundItsFront) {
  TexelImage cross = blank_cube(3, 4);
  for (uint32_t i = 0; i < cross.texels.size(); ++i) {
    const float left = 3 - (2 * to_float(i % cross.width) + 1) / kFaceSide;
    const float up = 3 - (2 * to_float(i / cross.width) + 1) / kFaceSide;
    Vec3f point{left, up, 1};
    if (std::abs(left) > 1) point = {std::copysign(1.0f, left), up, 2 - std::abs(left)};
    if (std::abs(up) > 1) point = {left, std::copysign(1.0f, up), 2 - std::abs(up)};
    if (up < -3) point = {left, -4 - up, -1};
    const bool is_off_the_cross = std::abs(left) > 1 && std::abs(up) > 1;
    cross.texels[i] =
        encode_texel(cross.format, {is_off_the_cross ? Rgb::gray(99) : color_towards(point)});
  }
  expect_colors_of_directions(as_latitude_longitude(cross, "cubeMapVerticalCross", "sky"));
}

TEST(SkyLayout, ASunOfOneTexelKeepsItsPower) {
  for (const uint32_t place : {32, 17, 9, 2}) {
    TexelImage cube = blank_cube(1, 6);
    cube.texels[place * kFaceSide + place] = encode_texel(cube.format, {Rgb::gray(4096)});
    const TexelImage map = as_latitude_longitude(cube, kOpenExrCube, "sky");
    const double step = std::numbers::pi / map.height;
    double power = 0;
    for (uint32_t y = 0; y < map.height; ++y) {
      for (uint32_t x = 0; x < map.width; ++x)
        power += map.at(x, y).color.r * std::sin((y + 0.5) * step) * step * step;
    }
    const double pitch = 2.0 / (kFaceSide - 1);
    const double solid_angle = pitch * pitch / std::pow(1 + 2 * square(place * pitch - 1), 1.5);
    EXPECT_NEAR(power / (4096 * solid_angle), 1, 0.05) << place;
  }
}

TEST(SkyLayout, AnotherLayoutOrShapeIsRefusedByName) {
  EXPECT_THAT([] { as_latitude_longitude(blank_cube(3, 2), "CubeFace Environment", "sky.tx"); },
              ThrowsMessage<BadInput>(HasSubstr("CubeFace Environment")));
  EXPECT_THAT([] { as_latitude_longitude(blank_cube(4, 3), "cubeMapVerticalCross", "sky.hdr"); },
              ThrowsMessage<BadInput>(HasSubstr("sky.hdr: is 256 x 192")));
}

}  // namespace
}  // namespace ferry
