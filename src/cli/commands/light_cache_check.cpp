#include "cli/commands/light_cache_check.h"

#include "base/system/notes.h"
#include "cli/output/progress_bar.h"
#include "protocol/training_digests.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

std::shared_ptr<const Bytes> fetch_light_cache(FarmClient& farm, const pb::JobInfo& job) {
  try {
    if (!job.has_light_cache()) throw RefusedForNow("its leader was lost before it recorded that");
    return std::make_shared<const Bytes>(FarmBlobSource::read_one(farm, job.light_cache()));
  } catch (const RefusedForNow& refusal) {
    print_note("note: the farm cannot give the job's light cache, so it is made here: {}.\n",
               refusal.what());
    return nullptr;
  }
}

std::vector<uint64_t> digests_of(const Frame& training, std::span<const uint32_t> tiles,
                                 Reference& reference,
                                 const std::function<void(double)>& on_progress) {
  std::vector<PixelRect> rects;
  std::vector<TileSums> sums;
  for (const uint32_t tile : tiles) {
    rects.push_back(film_tiles(training.shot.window()).rect(tile));
    sums.emplace_back(rects.back(), training.film);
  }
  reference.trace_crops(training, rects, on_progress, [&](size_t crop, const TileSums& part) {
    const PixelRect& rect = part.rect();
    const size_t row = size_t{rect.width()} * part.channel_count();
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      std::ranges::copy(part.sums().subspan((y - rect.y0) * row, row),
                        sums[crop].at({static_cast<uint16_t>(rect.x0), static_cast<uint16_t>(y)}));
    }
  });
  std::vector<uint64_t> digests;
  for (size_t i = 0; i < tiles.size(); ++i) {
    digests.push_back(digest_of_training_tile(
        encode_tile_state({.tile = tiles[i], .samples = training.shot.samples}, sums[i])));
  }
  return digests;
}

}  // namespace

LightCacheCheck check_light_cache(FarmClient& farm, const pb::JobInfo& job, const Shot& shot,
                                  std::span<const uint32_t> tiles, const FarmBlobSource& blobs,
                                  Reference& reference) {
  const std::shared_ptr<const Bytes> theirs = fetch_light_cache(farm, job);
  const Frame training(blobs.index(), training_shot(shot),
                       [&](const BlobId& id) { return blobs.read(id); });
  ProgressBar bar("Verifying the light cache");
  const auto show = [&](double share_done) {
    bar.update(share_done, format_size(blobs.bytes_read()) + " read");
  };
  const uint32_t all_tiles = film_tiles(training.shot.window()).count();
  if (!theirs || tiles.empty()) {
    LightCacheCheck check{
        .table = reference.train(training, show).table,
        .scope = "Its light cache was made again here, so nothing was taken as given."};
    const size_t bytes = check.table->size();
    if (theirs && (theirs->size() != bytes + all_tiles * sizeof(uint64_t) ||
                   !std::ranges::equal(*check.table, std::span(*theirs).first(bytes))))
      check.differences.emplace_back("The light cache differs from the reference's.");
    return check;
  }

  LightCacheCheck check{
      .table = theirs,
      .scope = fmt::format(
          "{} of the {} tiles that trained its light cache were checked too. The other tiles, and "
          "the adding up of them all, were taken as given; --train checks those.",
          tiles.size(), all_tiles)};
  const std::vector<uint64_t> digests = digests_of(training, tiles, reference, show);
  for (size_t i = 0; i < tiles.size(); ++i) {
    if (digests[i] == training_digest_in(*theirs, tiles[i], all_tiles)) continue;
    check.differences.push_back(
        fmt::format("Tile {} of the light cache's training differs from the reference.", tiles[i]));
  }
  return check;
}

}  // namespace ferry
