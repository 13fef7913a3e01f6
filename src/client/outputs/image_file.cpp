#include "client/outputs/image_file.h"

#include <tbb/task_arena.h>

#include "client/finishing/block_denoiser.h"
#include "client/finishing/farm_denoiser.h"
#include "client/jobs.h"
#include "client/outputs/hallmark.h"
#include "render/film/film.h"
#include "render/image/deep_image.h"
#include "render/image/image_output.h"
#include "render/image/png.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr int kFetchTries = 3;
// The gateway has a copy of each tile until the writer has its own.
constexpr uint64_t kMostBytesAsked = 12 * kMegabyte;
constexpr uint64_t kCopiesOfATile = 2;
// For the answers of all the blocks that the workers denoise at once.
constexpr uint64_t kBytesOfDenoisedPieces = 24 * kMegabyte;

void fetch_all_tiles(FarmClient& farm, pb::JobInfo job, ImageAssembler& assembler) {
  for (int tries = 1;; ++tries, job = look_up_job(farm, job.job())) {
    const std::optional<std::string> trouble = assembler.fetch(job, job.samples());
    if (assembler.least_samples() == job.samples()) return;
    if (tries == kFetchTries)
      throw Failure("its image cannot be fetched: {}", trouble.value_or("it lacks samples"));
  }
}

// A Cryptomatte's manifest is made from the scene's index.
uint64_t bytes_to_fetch(const pb::JobInfo& job, const Shot& shot) {
  const uint64_t film =
      shot.window().area() * header_of_both(shot, {}).channels.size() * sizeof(float);
  const uint64_t index = FilmParts(shot).lists_names() ? job.index().bytes() : 0;
  return kCopiesOfATile * (min(film, kMostBytesAsked) + index);
}

uint64_t bytes_to_compress(const Image& header) {
  return ArrivingExr::most_bytes(header, kTileSide, tbb::this_task_arena::max_concurrency());
}

// It goes block by block, as the workers would, since a whole image may not fit beside the
// denoiser.
void denoise_here(const Shot& shot, TileSpool& plain, DenoisedImage& image) {
  const DenoiseBlocks& blocks = image.blocks();
  const TileGrid tiles = film_tiles(shot.window());
  const Image header = image_header(shot, {});
  for (uint32_t tile = 0; tile < tiles.count(); ++tile)
    image.add_plain(tile, plain.get(tile).value());
  for (uint32_t block = 0; block < blocks.count(); ++block) {
    const auto fill = [&](Image& surroundings) {
      for (const uint32_t tile : blocks.tiles_read_by(block)) {
        Image whole = header.blank(tiles.rect(tile));
        decompress_exr_tile(plain.get(tile).value(), whole.window, whole);
        paste(whole, surroundings);
      }
    };
    denoise_one_block(shot, blocks, block, fill, [&](uint32_t tile, const Image& piece) {
      image.add_piece(block, tile, compress_exr_tile(piece));
    });
  }
}

// One file, from the first tile to the last byte.
class ImageFileMaker {
 public:
  ImageFileMaker(FarmClient& farm, const pb::JobInfo& job, const Outputs::Target& target,
                 const std::filesystem::path& draft, WritersMemory::Share& memory)
      : farm_(farm), job_(job), target_(target), draft_(draft), memory_(memory) {}

  void make(const std::filesystem::path& deep_draft) {
    std::optional<FarmDenoiser> workers;
    if (target_.denoising) workers.emplace(farm_);
    uint64_t bytes = bytes_to_fetch(job_, shot_);
    if (!is_exr_) bytes += bytes_to_finish(shot_, target_.denoising);
    if (workers)
      bytes += workers->has_workers() ? kBytesOfDenoisedPieces : DenoiseBlocks::kDenoiserBytes;
    memory_.change_to(bytes);

    ImageAssembler::Outputs outputs{.final_exr = is_exr_ && !workers ? draft_.string() : "",
                                    .deep_exr = deep_draft,
                                    .keeps_image = !is_exr_ && !workers,
                                    .most_bytes_asked = kMostBytesAsked};
    outputs.attributes[kHallmarkAttribute] = Hallmark::blank(target_);
    ImageAssembler plain(farm_, job_, outputs);
    if (!workers) {
      fetch_all_tiles(farm_, job_, plain);
      finish(plain);
    } else if (workers->has_workers()) {
      DenoisedImage& image = workers->prepare(plain, *target_.denoising, draft_, is_exr_);
      if (const auto trouble = workers->fetch(job_, [&] { fetch_all_tiles(farm_, job_, plain); }))
        throw Failure("the workers could not denoise it: {}", *trouble);
      finish(image);
    } else {
      const DenoisePlan plan = DenoisePlan::of(shot_, *target_.denoising);
      DenoisedImage image(plain.image(), {shot_, plan, DenoiseBlocks::most_side(shot_, plan)},
                          draft_, is_exr_);
      TileSpool tiles(draft_);
      plain.on_final_tile = std::bind_front(&TileSpool::put, &tiles);
      fetch_all_tiles(farm_, job_, plain);
      denoise_here(shot_, tiles, image);
      finish(image);
    }
    if (deep_draft.empty()) return;
    memory_.change_to(bytes_to_compress(deep_header(plain.image())));
    plain.commit_deep_exr();
  }

 private:
  void finish(auto& made) {
    if (!is_exr_)
      return write_file_atomically(draft_, encode_png(made.image(), tone_mapped(made.image())));
    if (!shot_.exr.has_usual_form())
      return made.commit_exr(
          memory_.change_to(bytes_to_compress(header_of_frame(shot_, target_.denoising))));
    memory_.give_back();  // Only the disk is left to wait for.
    made.commit_exr();
  }

  FarmClient& farm_;
  const pb::JobInfo& job_;
  const Outputs::Target& target_;
  const std::filesystem::path& draft_;
  WritersMemory::Share& memory_;
  const Shot shot_ = parse_recorded_shot(job_.bare_shot(), "its shot");
  const bool is_exr_ = is_exr_name(target_.path);
};

}  // namespace

void make_image_file(FarmClient& farm, const pb::JobInfo& job, const Outputs::Target& target,
                     const std::filesystem::path& draft, const std::filesystem::path& deep_draft,
                     WritersMemory::Share& memory) {
  ImageFileMaker(farm, job, target, draft, memory).make(deep_draft);
  memory.give_back();
}

}  // namespace ferry
