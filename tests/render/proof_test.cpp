#include "render/proof.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using testing::ElementsAre;

constexpr PixelRect kRagged{40, 8, 43, 10};

Shot shot_with_everything() {
  Shot shot;
  shot.aovs = {.albedo = true, .depth = true, .light_groups = true, .cryptomatte = true};
  shot.lights.push_back({.source = PointLight{}, .group = "key"});
  return shot;
}

std::vector<float> proof_of(const TileSums& tile, const std::string& layer, uint32_t step) {
  std::vector<float> values;
  for (const uint32_t half : PreviewEncoder(shot_with_everything(), layer, step).print(tile, 2))
    values.push_back(std::bit_cast<float>(half << 16));
  return values;
}

class ProofTest : public testing::Test {
 protected:
  const FilmLayout layout{shot_with_everything()};
  TileSums tile{kRagged, layout};
};

TEST_F(ProofTest, OffersTheLayersThatTheShotHas) {
  EXPECT_THAT(layers_of(Shot{}), ElementsAre("beauty", "alpha"));
  EXPECT_THAT(layers_of(shot_with_everything()),
              ElementsAre("beauty", "alpha", "albedo", "depth", "light_default", "light_key",
                          "cryptomatte"));
  EXPECT_THROW(proof_of(tile, "normal", 1), BadInput);
  for (const uint32_t step : {0, 3, 16}) EXPECT_THROW(proof_of(tile, "beauty", step), BadInput);
}

TEST_F(ProofTest, ASquareAtTheEdgeIsTheMeanOfThePixelsThatItHas) {
  layout.add_light({.color = {8, 16, 24}, .group = 0}, tile.at({40, 8}));
  layout.add_light({.color = {8, 8, 8}, .group = 1}, tile.at({41, 9}));
  layout.add_light({.color = {4, 0, 0}, .group = 1}, tile.at({42, 9}));
  EXPECT_THAT(proof_of(tile, "beauty", 2), ElementsAre(2, 3, 4, 1, 0, 0));
  EXPECT_THAT(proof_of(tile, "light_key", 2), ElementsAre(1, 1, 1, 1, 0, 0));
}

TEST_F(ProofTest, DepthIsOfTheSamplesThatHitAndKeepsAFloatsRange) {
  layout.add_first_hit({.depth = 0x1p30f}, tile.at({40, 9}));
  EXPECT_THAT(proof_of(tile, "depth", 2), ElementsAre(0x1p30f, 0x1p30f, 0x1p30f, 0, 0, 0));
  EXPECT_THAT(proof_of(tile, "alpha", 2), ElementsAre(0.125f, 0.125f, 0.125f, 0, 0, 0));
}

TEST_F(ProofTest, AnObjectsColourIsWeighedByItsCover) {
  constexpr NameId kWhite = 0xffffff;
  for (const Pixel pixel : {Pixel{41, 8}, {42, 9}, {41, 8}, {42, 9}})
    tile.parts().add_hit(pixel, {.object = kWhite});
  EXPECT_THAT(proof_of(tile, "cryptomatte", 2), ElementsAre(0.25f, 0.25f, 0.25f, 0.5f, 0.5f, 0.5f));
}

}  // namespace
}  // namespace ferry
