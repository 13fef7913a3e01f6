#include <gtest/gtest.h>

#include "protocol/terms.h"
#include "render/reference.h"
#include "simulator/order.h"

namespace ferry::simulator {
namespace {

TEST(ReferenceFilm, IsTheReferenceImageAtEveryCountInAnyOrder) {
  Random random(1);
  Order order("key", toy_scenes().back(), 3, 4, random);
  for (const uint32_t samples : {4U, 1U, 11U, 8U}) {
    Shot shot = order.shot;
    shot.samples = samples;
    const Frame frame(order.scene.index, shot,
                      [&](const BlobId& id) { return order.files.read(id); });
    const Image expected = Reference(order.scene.blobs, {.memory = kGigabyte}).render(frame).image;

    Image image = blank_image(shot, order.scene.index->id());
    EXPECT_NE(image.channels.at("R"), expected.channels.at("R"));
    for (uint32_t tile = 0; tile < film_tiles(shot.window()).count(); ++tile)
      develop(FilmLayout(shot), order.reference.at(tile, samples), samples, image);
    EXPECT_EQ(image.channels, expected.channels) << samples << " samples";
  }
}

}  // namespace
}  // namespace ferry::simulator
