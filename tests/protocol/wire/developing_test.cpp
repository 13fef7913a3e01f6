#include "protocol/wire/developing.h"

#include <gmock/gmock.h>

#include "protocol/terms.h"
#include "render/proof.h"
#include "shading/shot/shot_json.h"
#include "store/byte_stream.h"

namespace ferry::testing {
namespace {

// Keepers and the store's readers both answer with `develop_states`.
class Proofs : public ::testing::Test {
 protected:
  static Shot shot_with_every_layer() {
    Shot shot{.lights = {{.source = PointLight{}, .group = "key"}}, .width = 11, .height = 3};
    for (const auto& [name, flag] : kAovFlags) shot.aovs.*flag = true;
    shot.aovs.paths = {"direct_*", "mine=C<RD>L"};
    return shot;
  }

  std::vector<float> fetch(const std::string& layer, uint32_t step) const {
    pb::ReadTiles request;
    request.mutable_proof()->set_bare_shot(shot_to_json(shot_));
    request.mutable_proof()->set_layer(layer);
    request.mutable_proof()->set_step(step);
    const TileStore::State state = std::make_shared<Bytes>(encode_tile_state({1, 0, 1}, tile_));
    const pb::Response response = develop_states({&state, 1}, request);
    std::vector<float> values;
    for (ByteReader reader(bytes_of(response.proofs(0).values())); !reader.empty();)
      values.push_back(std::bit_cast<float>(uint32_t{reader.get<uint16_t>()} << 16));
    return values;
  }

  const Shot shot_ = shot_with_every_layer();
  const FilmLayout layout_{shot_};
  TileSums tile_{shot_.window(), layout_};
};

TEST_F(Proofs, OfABlankTileAreAllZeroInEveryLayerAtEveryStep) {
  for (const std::string& layer : layers_of(shot_)) {
    for (uint32_t step = 1; step <= PreviewEncoder::kMostStep; step *= 2) {
      const size_t squares = size_t{divide_up(shot_.width, step)} * divide_up(shot_.height, step);
      const float blank = layer == kCatcherLayer ? 1 : 0;  // That one leaves the plate as it is.
      EXPECT_EQ(fetch(layer, step), std::vector(3 * squares, blank)) << layer << " by " << step;
    }
  }
}

TEST_F(Proofs, OfMotionHaveItsTwoChannelsAndAZero) {
  layout_.add_light({.color = {5, 6, 7}}, tile_.at({0, 0}));
  layout_.add_first_hit({.motion = {2, -3}}, tile_.at({0, 0}));
  const std::vector<float> values = fetch("motion_mean", 1);
  EXPECT_EQ(std::tuple(values[0], values[1], values[2]), std::tuple(2, -3, 0));
}

}  // namespace
}  // namespace ferry::testing
