#include <fmt/format.h>
#include <gtest/gtest.h>

#include "render/film/film_layout.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// Farms keep finished images as sums. If this fails, raise FilmLayout::kFormat.
TEST(FilmFormat, DevelopsTheSumsOfItsFormatAsItAlwaysHas) {
  Shot shot;
  shot.aovs = parse_aovs("albedo,normal,depth,position,diffuse,specular,emission,light_groups");
  shot.lights = {{.source = PointLight{}, .group = "rim"},
                 {.source = PointLight{}, .group = "key"}};
  const FilmLayout layout(shot);
  std::vector<Sum> sums;
  while (sums.size() < layout.channel_count()) sums.push_back(Sum{sums.size() + 1} << 41);
  std::vector<float> values(layout.channels().size());
  layout.develop(sums.data(), 2, values);

  std::string developed = fmt::format("format {}:", FilmLayout::kFormat);
  for (size_t i = 0; i < values.size(); ++i)
    developed += fmt::format(" {}={}", layout.channels()[i].name, values[i]);
  EXPECT_EQ(developed,
            "format 1: R=46 G=49 B=52 A=4 albedo.R=5 albedo.G=6 albedo.B=7 normal.X=8 normal.Y=9 "
            "normal.Z=10 depth.Z=2.75 position.X=3 position.Y=3.25 position.Z=3.5 diffuse.R=15 "
            "diffuse.G=16 diffuse.B=17 specular.R=18 specular.G=19 specular.B=20 emission.R=13 "
            "emission.G=14 emission.B=15 light_default.R=1 light_default.G=2 light_default.B=3 "
            "light_key.R=21 light_key.G=22 light_key.B=23 light_rim.R=24 light_rim.G=25 "
            "light_rim.B=26");
}

}  // namespace
}  // namespace ferry
