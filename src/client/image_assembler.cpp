#include "client/image_assembler.h"

#include <algorithm>
#include <thread>

#include "client/farm_blob_source.h"
#include "client/jobs.h"
#include "client/side_by_side.h"
#include "protocol/terms.h"
#include "protocol/wire/tile_pixels.h"
#include "render/image/allowed_attribute.h"
#include "render/image/deep_image.h"
#include "render/image/exr.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr size_t kLanes = 8;
constexpr size_t kLeastBatch = 8;
constexpr size_t kMostDeepBatch = 8;  // A deep tile may have 400 KB.
constexpr int kBandTries = 40;
constexpr std::chrono::milliseconds kBandPause{250};

pb::ApiRequest pixels_request(uint32_t job, std::span<const uint32_t> tiles) {
  pb::ApiRequest request;
  request.mutable_pixels()->set_job(job);
  request.mutable_pixels()->mutable_tiles()->Add(tiles.begin(), tiles.end());
  return request;
}

// A gateway develops only a few bands at once, so it may refuse for a moment.
pb::ApiResponse ask_for_first_band(FarmClient& farm, uint32_t job) {
  pb::ApiRequest request;
  request.mutable_band()->set_job(job);
  request.mutable_band()->set_most_tiles(1);  // A whole band may be too wide.
  pb::ApiResponse response = farm.ask(request);
  for (int tries = 1; response.status() == pb::ApiResponse::REFUSED_FOR_NOW && tries < kBandTries;
       ++tries) {
    std::this_thread::sleep_for(kBandPause);
    response = farm.ask(request);
  }
  return response;
}

// A job keeps its scene's index, even if the scene is removed or is of another version.
void try_adding_manifest(FarmClient& farm, const pb::JobInfo& job, const FilmParts& parts,
                         Image& image) {
  try {
    parts.list_names(FarmBlobSource::read_one(farm, job.index()), image);
  } catch (const BadInput&) {
    // A viewer may read no blob.
    image.attributes.merge(
        exr_attributes(FarmClient::accepted(ask_for_first_band(farm, job.job())).exr()));
  }
}

void add_manifest(FarmClient& farm, const pb::JobInfo& job, const FilmParts& parts, Image& image) {
  for (;;) {
    try {
      return try_adding_manifest(farm, job, parts, image);
    } catch (const RefusedForNow& refusal) {
      if (farm.options().patience) throw;
      farm.options().on_trouble(fmt::format("waiting for the objects' names: {}", refusal.what()));
      check_not_abandoned(fetchable(look_up_job(farm, job.job())));
    }
  }
}

}  // namespace

ImageAssembler::ImageAssembler(FarmClient& farm, const pb::JobInfo& job, const Outputs& outputs)
    : farm_(farm),
      outputs_(outputs),
      job_(fetchable(job)),
      shot_(parse_recorded_shot(job.bare_shot(), fmt::format("the shot of job {}", job.job()))),
      tiles_(film_tiles(shot_.window())),
      image_(image_header(shot_, blob_id(job.scene()))),
      samples_(tiles_.count()) {
  FERRY_ASSERT(outputs.keeps_image || outputs.viewer == nullptr);
  if (const FilmParts parts(shot_); parts.lists_names() && outputs.has_manifest)
    add_manifest(farm, job, parts, image_);
  add_allowed_attribute(job.allowed(), image_);
  image_.attributes.insert(outputs.attributes.begin(), outputs.attributes.end());
  if (outputs.form) image_.exr = *outputs.form;
  if (outputs.keeps_image) image_.allocate();
  if (!outputs.final_exr.empty())
    exr_.emplace(outputs.final_exr, image_, kTileSide, outputs.is_preview);
  if (shot_.aovs.deep && !outputs.deep_exr.empty())
    deep_.emplace(outputs.deep_exr, deep_header(image_), kTileSide);
}

void ImageAssembler::commit_deep_exr() {
  if (!deep_) return;
  FERRY_ASSERT(outputs_.is_preview || least_samples() == shot_.samples);
  deep_->commit();
}

void ImageAssembler::check_is_its_job(const pb::JobInfo& job) const {
  check_is_the_same_job(job_, job);
}

std::optional<std::string> ImageAssembler::fetch(const pb::JobInfo& job, uint32_t least_samples) {
  check_is_its_job(job);
  fetchable(job);
  const auto is_behind = [&](uint32_t tile) {
    const uint32_t recorded =
        std::cmp_less(tile, job.counts_size()) ? job.counts()[static_cast<int>(tile)] : 0;
    return recorded >= least_samples && recorded > samples_[tile];
  };
  // Lost tiles are left out, because the farm refuses a whole batch that asks for one.
  std::vector<uint32_t> lost(job.lost_tiles().begin(), job.lost_tiles().end());
  std::ranges::sort(lost);
  std::vector<uint32_t> due;
  for (uint32_t tile = 0; tile < tiles_.count(); ++tile) {
    if (is_behind(tile) && !std::ranges::binary_search(lost, tile)) due.push_back(tile);
  }

  const uint64_t tile_bytes = image_.channels.size() * sizeof(float) * kTileSide * kTileSide;
  const size_t batch = min(clamp<size_t>(divide_up(due.size(), kLanes), kLeastBatch,
                                         shot_.aovs.deep ? kMostDeepBatch : kMaxTilesPerRequest),
                           max<size_t>(outputs_.most_bytes_asked / (kLanes * tile_bytes), 1));
  std::vector<std::string> refusals(divide_up(due.size(), batch));
  side_by_side(refusals.size(), kLanes, [&](size_t index) {
    const auto asked =
        std::span(due).subspan(index * batch, min(batch, due.size() - index * batch));
    const auto take_all = [&](pb::ApiResponse response) {
      if (response.status() == pb::ApiResponse::REFUSED_FOR_NOW) {
        refusals[index] = response.message();
        return false;
      }
      response = FarmClient::accepted(std::move(response));
      for (const pb::TilePixels& pixels : response.pixels()) take(pixels, asked);
      return true;
    };
    pb::ApiResponse whole = farm_.ask_once(pixels_request(job_.job(), asked));
    if (whole.status() != pb::ApiResponse::UNAVAILABLE) {
      take_all(std::move(whole));
      return;
    }
    // Slow disks may never give a whole batch in the time that the farm allows a request.
    for (size_t i = 0; i < asked.size(); ++i) {
      if (!take_all(farm_.ask(pixels_request(job_.job(), asked.subspan(i, 1))))) return;
    }
  });

  if (std::ranges::any_of(
          lost, [&](uint32_t tile) { return tile < tiles_.count() && is_behind(tile); })) {
    return fmt::format("{} tiles were lost, and must be traced again", lost.size());
  }
  for (const std::string& refusal : refusals) {
    if (!refusal.empty()) return refusal;
  }
  if (const auto tile = std::ranges::find_if(due, is_behind); tile != due.end()) {
    return fmt::format("tile {} did not arrive whole", *tile);
  }
  return std::nullopt;
}

void ImageAssembler::refresh_viewer(const pb::JobInfo& job) {
  const auto start = FarmClient::Clock::now();
  const Viewer* viewer = outputs_.viewer;
  if (viewer == nullptr || start < next_refresh_ || !viewer->has_caught_up()) return;
  if (job.pilot() != 0 && job.least_samples() == 0 && !has_shown_pilot_) show_pilot(job.pilot());
  fetch(job, 1);
  next_refresh_ = start + 10 * (FarmClient::Clock::now() - start);
}

// Each pixel takes the colour of the pilot's pixel that covers it, and keeps its count of zero.
void ImageAssembler::show_pilot(uint32_t number) {
  has_shown_pilot_ = true;
  pb::ApiRequest request;
  request.mutable_job()->set_job(number);
  const pb::ApiResponse response = farm_.ask_once(request);
  if (!response.has_job()) return;
  ImageAssembler pilot(farm_, response.job(), {});
  if (pilot.fetch(response.job(), 1)) return;
  const Image& small = pilot.image();
  const auto scaled = [&](uint32_t at, int axis, uint32_t from, uint32_t to) {
    const double in_frame = at + 0.5 - image_.overscan[axis];
    return static_cast<uint32_t>(max(0.0, in_frame * to / from + small.overscan[axis]));
  };
  for (uint32_t tile = 0; tile < tiles_.count(); ++tile) {
    if (samples_[tile] > 0) continue;
    const PixelRect rect = tiles_.rect(tile);
    for (const char* name : {"R", "G", "B", "A"}) {
      const std::vector<float>& from = small.channels.at(name);
      std::vector<float>& to = image_.channels.at(name);
      for (uint32_t y = rect.y0; y < rect.y1; ++y) {
        const uint32_t row =
            clamp(scaled(y, 1, image_.height, small.height), small.window.y0, small.window.y1 - 1);
        for (uint32_t x = rect.x0; x < rect.x1; ++x) {
          const uint32_t column =
              clamp(scaled(x, 0, image_.width, small.width), small.window.x0, small.window.x1 - 1);
          to[image_.place_of(x, y)] = from[small.place_of(column, row)];
        }
      }
    }
  }
  outputs_.viewer->show(image_, image_.window);
}

void ImageAssembler::take(const pb::TilePixels& pixels, std::span<const uint32_t> asked) {
  const uint32_t tile = pixels.tile();
  if (!is_intact(pixels, job_.job()) || !std::ranges::binary_search(asked, tile) ||
      pixels.samples() <= samples_[tile] || pixels.samples() > shot_.samples) {
    return;
  }
  const ByteView data = bytes_of(pixels.data());
  if (outputs_.is_preview || pixels.samples() == shot_.samples) {
    if (exr_) exr_->add(tile, data);
    if (deep_) deep_->add(tile, bytes_of(pixels.deep()));
  }
  if (on_final_tile && pixels.samples() == shot_.samples) on_final_tile(tile, data);
  if (outputs_.keeps_image) decompress_exr_tile(data, tiles_.rect(tile), image_);
  if (pixels.samples() == shot_.samples) check_darkness(tile, data);
  samples_[tile] = pixels.samples();
  if (outputs_.viewer != nullptr) outputs_.viewer->show(image_, tiles_.rect(tile));
}

// For an ordinary picture, the check has seen enough after about one tile in twenty.
void ImageAssembler::check_darkness(uint32_t tile, ByteView data) {
  if (darkness_.has_seen_enough()) return;
  Image piece = image_.blank(tiles_.rect(tile));
  decompress_exr_tile(data, piece.window, piece);
  darkness_.add(piece);
}

uint32_t ImageAssembler::least_samples() const { return std::ranges::min(samples_); }
uint32_t ImageAssembler::most_samples() const { return std::ranges::max(samples_); }

}  // namespace ferry
