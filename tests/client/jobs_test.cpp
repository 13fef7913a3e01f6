#include "client/jobs.h"

#include <gmock/gmock.h>

#include "client/uploads.h"
#include "protocol/api/http_api.h"
#include "protocol/terms.h"
#include "protocol/wire/tile_pixels.h"
#include "shading/shot/shot_json.h"
#include "support/fake_coordinator.h"

namespace ferry {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

constexpr uint32_t kJob = 5;
constexpr uint32_t kSamples = 8;

// Of two tiles, side by side.
pb::JobInfo job_at(uint32_t left, uint32_t right) {
  Shot shot;
  shot.width = 2 * kTileSide;
  shot.height = 1;
  shot.samples = kSamples;
  pb::JobInfo job;
  job.set_job(kJob);
  job.set_state(left + right == 2 * kSamples ? pb::JobInfo::DONE : pb::JobInfo::RUNNING);
  job.set_scene(BlobId{}.hex());
  job.set_bare_shot(shot_to_json(shot));
  job.add_counts(left);
  job.add_counts(right);
  return job;
}

// Every pixel's red adds up to 8.
pb::TilePixels pixels_of(uint32_t tile, uint32_t samples, uint32_t job = kJob) {
  TileSums sums({0, 0, kTileSide, 1}, 4);
  for (uint16_t x = 0; x < kTileSide; ++x) *sums.at({x, 0}) = to_sum(8);
  return TilePixelsEncoder({}).encode({uint64_t{job} << 32, tile, samples}, sums);
}

pb::ApiResponse with_pixels(const pb::TilePixels& pixels) {
  pb::ApiResponse response;
  *response.add_pixels() = pixels;
  return response;
}

pb::ApiResponse with_job(const pb::JobInfo& job) {
  pb::ApiResponse response;
  *response.mutable_job() = job;
  return response;
}

FakeCoordinator::Script in_turn(std::vector<pb::ApiResponse> responses) {
  return [responses, next = size_t{0}](const pb::ApiRequest& request) mutable {
    return request.has_leader() ? pb::ApiResponse() : responses.at(next++);
  };
}

TEST(ImageAssembler, ATileHasTheCountThatItCameWith) {
  FakeCoordinator leader(in_turn({with_pixels(pixels_of(0, 4))}));
  FarmClient farm({{{leader.url()}}});
  ImageAssembler assembler(farm, job_at(1, 0), {});
  EXPECT_EQ(assembler.fetch(job_at(1, 0), 1), std::nullopt);
  const auto& channels = assembler.image().channels;
  EXPECT_EQ(channels.at("samples").front(), 4);
  EXPECT_EQ(channels.at("R").front(), 2);
  EXPECT_EQ(channels.at("samples").back(), 0);
  EXPECT_EQ(channels.at("R").back(), 0);
}

TEST(ImageAssembler, TakesNoTileThatIsDamagedOrMisnamed) {
  pb::TilePixels damaged = pixels_of(0, 4);
  damaged.mutable_data()->at(20) ^= 1;
  pb::TilePixels miscounted = pixels_of(0, 1);
  miscounted.set_samples(4);
  for (const pb::TilePixels& pixels :
       {damaged, miscounted, pixels_of(1, 4), pixels_of(0, 4, kJob + 1), pixels_of(0, 9)}) {
    FakeCoordinator leader(in_turn({with_pixels(pixels)}));
    FarmClient farm({{{leader.url()}}});
    ImageAssembler assembler(farm, job_at(4, 0), {});
    EXPECT_THAT(assembler.fetch(job_at(4, 0), 1), Optional(HasSubstr("tile 0")));
    EXPECT_EQ(assembler.most_samples(), 0);
  }
}

TEST(ImageAssembler, AsksForOneTileAtATimeIfTheFarmCannotGiveABatch) {
  FakeCoordinator leader([](const pb::ApiRequest& request) {
    if (request.has_leader()) return pb::ApiResponse();
    if (request.pixels().tiles_size() == 1)
      return with_pixels(pixels_of(request.pixels().tiles(0), 4));
    return api_refusal(pb::ApiResponse::UNAVAILABLE, "the keepers of some tiles are too busy");
  });
  FarmClient farm({.farm = {{leader.url()}}, .patience = std::chrono::seconds(20)});
  ImageAssembler assembler(farm, job_at(4, 4), {});
  EXPECT_EQ(assembler.fetch(job_at(4, 4), 1), std::nullopt);
  EXPECT_EQ(assembler.least_samples(), 4);
}

TEST(AwaitJob, FetchesEachTileOnceFinalAndOutlastsALostOne) {
  FakeCoordinator leader(in_turn({
      with_pixels(pixels_of(0, kSamples)),
      with_job(job_at(kSamples, kSamples)),
      api_refusal(pb::ApiResponse::REFUSED_FOR_NOW, "tile 1 is lost"),
      with_job(job_at(kSamples, kSamples)),
      with_pixels(pixels_of(1, 4)),
      with_job(job_at(kSamples, kSamples)),
      with_pixels(pixels_of(1, kSamples)),
  }));
  FarmClient farm({{{leader.url()}}});
  ImageAssembler assembler(farm, job_at(kSamples, 4), {});
  std::vector<std::string> reasons;
  await_job(farm, job_at(kSamples, 4), &assembler,
            [&](const pb::JobInfo& job) { reasons.push_back(job.reason()); });
  EXPECT_EQ(assembler.least_samples(), kSamples);
  EXPECT_THAT(reasons, ElementsAre("", "tile 1 is lost", HasSubstr("tile 1")));
  EXPECT_THAT(leader.requests().front().pixels().tiles(), ElementsAre(0));
  EXPECT_THAT(leader.requests().back().pixels().tiles(), ElementsAre(1));
}

TEST(SubmitJob, StartsABlobAgainAfterAFailedChunk) {
  const std::vector<Bytes> images = {Bytes(kBlobChunkBytes + 10, 1)};
  pb::ApiResponse wanted;
  *wanted.add_wanted()->mutable_blob() = blob_ref(BlobId::of(images[0]), images[0].size());
  const pb::ApiResponse ok;
  const pb::ApiResponse down = api_refusal(pb::ApiResponse::UNAVAILABLE, "the worker is down");
  FakeCoordinator leader(in_turn({wanted, ok, down, wanted, ok, ok, down, with_job(job_at(0, 0))}));
  FarmClient farm({{{leader.url()}}});
  pb::SubmitRequest submit;
  submit.set_request_key("key");
  EXPECT_EQ(submit_job(farm, submit, images).job(), kJob);

  std::vector<std::string> seen;
  for (const pb::ApiRequest& request : leader.requests()) {
    if (request.has_submit()) seen.push_back(request.submit().request_key());
    if (request.has_upload()) seen.push_back(std::to_string(request.upload().chunk().offset()));
  }
  EXPECT_THAT(seen, ElementsAre("key", "0", "1048576", "key", "0", "1048576", "key", "key"));
}

}  // namespace
}  // namespace ferry
