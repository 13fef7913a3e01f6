#include "client/finishing/farm_denoiser.h"

#include <gtest/gtest.h>

#include <future>

#include "protocol/wire/tile_pixels.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A farm of one worker, and a finished job whose tiles are in one row.
class FarmDenoiserTest : public ::testing::Test {
 protected:
  void make_job(uint32_t tiles) {
    shot_.width = tiles * kTileSide;
    shot_.height = 1;
    shot_.samples = 1;
    job_.set_job(1);
    job_.set_samples(shot_.samples);
    job_.set_state(pb::JobInfo::DONE);
    job_.set_scene(BlobId{}.hex());
    job_.set_bare_shot(shot_to_json(shot_));
  }

  void denoise(const pb::JobInfo& as_first_seen) {
    FarmClient farm({.in_process = std::bind_front(&FarmDenoiserTest::answer, this)});
    ImageAssembler plain(farm, job_, {.keeps_image = false});
    FarmDenoiser denoiser(farm);
    denoiser.prepare(plain, {}, ::testing::TempDir() + "never-written.exr", false);
    EXPECT_EQ(denoiser.fetch(as_first_seen, [] {}), std::nullopt);
  }

  pb::ApiResponse answer(const pb::ApiRequest& request) {
    pb::ApiResponse response;
    if (request.has_farm()) {
      pb::WorkerInfo& worker = *response.mutable_farm()->add_workers();
      worker.set_up(true);
      worker.set_denoisers(denoisers_);
    } else if (request.has_denoise()) {
      const uint32_t block = request.denoise().block().number();
      if (request.denoise().only_begin()) {
        on_begin_(block);
        return response;
      }
      on_fetch_(block);
      const DenoiseBlocks blocks(shot_, request.denoise().block());
      for (const uint32_t tile : blocks.tiles_of(block)) {
        *response.add_pixels() = tile_pixels({uint64_t{job_.job()} << 32, tile, shot_.samples},
                                             blocks.blank_piece(block, tile));
      }
    } else {
      *response.mutable_job() = job_;
    }
    return response;
  }

  uint32_t denoisers_ = 1;
  Shot shot_;
  pb::JobInfo job_;
  std::function<void(uint32_t block)> on_begin_ = [](uint32_t) {};
  std::function<void(uint32_t block)> on_fetch_ = [](uint32_t) {};
};

TEST_F(FarmDenoiserTest, ALaneThatWasOvertakenBeginsNoBlockThatHasBeenFetched) {
  make_job(4 * DenoiseBlocks::kMostSide);  // One denoiser has two lanes.
  std::promise<void> overtaken;
  std::array<std::atomic<bool>, 4> was_fetched{};
  on_fetch_ = [&](uint32_t block) {
    was_fetched.at(block) = true;
    if (block == 0) overtaken.get_future().wait();
    if (block == 3) overtaken.set_value();
  };
  on_begin_ = [&](uint32_t block) { EXPECT_FALSE(was_fetched.at(block)) << block; };
  denoise(job_);
}

TEST_F(FarmDenoiserTest, TheBlocksThatBeganDuringTheFrameAreFetchedFirst) {
  constexpr uint32_t kTiles = 300;  // A hundred blocks, of which the later half are final.
  denoisers_ = kTiles;
  make_job(kTiles);
  pb::JobInfo running = job_;
  running.set_state(pb::JobInfo::RUNNING);
  for (uint32_t tile = 0; tile < kTiles; ++tile) running.add_counts(tile < kTiles / 2 ? 0 : 1);
  std::once_flag first;
  on_fetch_ = [&](uint32_t block) { std::call_once(first, [&] { EXPECT_GE(block, 50); }); };
  denoise(running);
}

}  // namespace
}  // namespace ferry
