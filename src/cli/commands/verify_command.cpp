#include <malloc.h>
#include <tbb/global_control.h>
#include <tbb/task_arena.h>

#include <numeric>
#include <random>

#include "base/sampling/random.h"
#include "base/system/resources.h"
#include "cli/commands/commands.h"
#include "cli/commands/light_cache_check.h"
#include "cli/options/farm_option.h"
#include "cli/options/options.h"
#include "cli/output/progress_bar.h"
#include "client/farm_blob_source.h"
#include "client/jobs.h"
#include "client/side_by_side.h"
#include "protocol/probe/kernel_probe.h"
#include "protocol/terms.h"
#include "render/image/deep_image.h"
#include "render/image/exr_reader.h"
#include "render/image/image_difference.h"
#include "render/reference.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_json.h"
#include "store/tile_state.h"

namespace ferry {
namespace {

// Nearly every path of a big scene needs regions and pages that no other path does, so the time
// depends on the number of paths. Small crops check more tiles in the same time.
constexpr uint64_t kPathsInACrop = 1024;
// The threads mostly wait for the farm. Each holds on to the regions that its paths are in.
constexpr uint64_t kMostThreads = 64;
constexpr uint64_t kMemoryForAThread = 64 * kMegabyte;
constexpr size_t kTilesInFlight = 8;

struct VerifyOptions {
  uint32_t job = 0;
  uint32_t crops = 16;
  uint32_t crop_size = 0;
  uint64_t seed = std::random_device()();
  std::string image;
  bool trains = false;
  uint64_t memory = 0;
  FarmOption farm;
};

struct Crop {
  uint32_t tile;
  PixelRect rect;
};

uint32_t usual_crop_size(uint32_t samples) {
  uint32_t side = kTileSide;
  while (side > 1 && uint64_t{side} * side * samples > kPathsInACrop) side /= 2;
  return side;
}

std::vector<uint32_t> shuffled_tiles(const Shot& shot, Random& random) {
  std::vector<uint32_t> tiles(film_tiles(shot.window()).count());
  std::iota(tiles.begin(), tiles.end(), 0);
  for (size_t i = tiles.size(); i > 1; --i) std::swap(tiles[i - 1], tiles[random.below(i)]);
  return tiles;
}

// A tile of a training has about as many paths as a crop.
std::vector<uint32_t> draw_training_tiles(const Shot& shot, const VerifyOptions& options) {
  if (options.trains) return {};
  Random random(options.seed);
  std::vector<uint32_t> tiles = shuffled_tiles(training_shot(shot), random);
  tiles.resize(min<size_t>(tiles.size(), options.crops));
  return tiles;
}

// Each crop lies within one tile, and no tile gets a second crop before every tile has one.
std::vector<Crop> draw_crops(const Shot& shot, const VerifyOptions& options) {
  const TileGrid grid = film_tiles(shot.window());
  const uint32_t side = options.crop_size > 0 ? options.crop_size : usual_crop_size(shot.samples);
  Random random(options.seed);
  const std::vector<uint32_t> tiles = shuffled_tiles(shot, random);

  std::vector<Crop> crops;
  for (size_t i = 0; i < options.crops; ++i) {
    const uint32_t tile = tiles[i % tiles.size()];
    const PixelRect whole = grid.rect(tile);
    const uint32_t width = min(side, whole.width());
    const uint32_t height = min(side, whole.height());
    const uint32_t x = whole.x0 + random.below(whole.width() - width + 1);
    const uint32_t y = whole.y0 + random.below(whole.height() - height + 1);
    crops.push_back({tile, {x, y, x + width, y + height}});
  }
  return crops;
}

Image fetch_tile(FarmClient& farm, const pb::JobInfo& job, const Shot& shot, uint32_t tile) {
  pb::ApiRequest request;
  request.mutable_tiles()->set_job(job.job());
  request.mutable_tiles()->add_tiles(tile);
  const pb::ApiResponse response = farm.call(request);
  const ByteView state = response.states().empty() ? ByteView() : bytes_of(response.states(0));
  const std::optional<TileStateName> name = check_tile_state(state);
  if (!name || name->tile != tile) throw RefusedForNow("tile {} did not arrive whole", tile);

  const FilmLayout layout(shot);
  TileSums sums(film_tiles(shot.window()).rect(tile), layout);
  add_tile_state(state, sums);
  Image image = header_of_both(shot, blob_id(job.scene())).blank(sums.rect());
  develop(layout, sums, name->samples, image);
  return image;
}

// It holds one row of the file's tiles at a time.
std::vector<Image> crops_of_file(const pb::JobInfo& job, const Shot& shot,
                                 std::span<const Crop> crops, const std::string& path) {
  ExrReader reader(path);
  Image file = reader.header();
  if (file.window != shot.window())
    throw Failure("{}: its data window is not that of job {}", path, job.job());
  if (has_deep_channels(file) && !shot.aovs.deep)
    throw BadInput("{}: is deep, and job {} has no deep image", path, job.job());
  if (file.attributes.contains(kOcioSpaceAttribute))
    throw BadInput("{}: was converted by --ocio-space, so it no longer has the farm's bits", path);
  if (file.exr.is_lossy())
    throw BadInput("{}: was compressed with loss, so it no longer has the farm's bits", path);
  if (file.remove_layer(kDenoisedLayer))
    fmt::print("The layer `{}` is an estimate, and is not checked.\n", kDenoisedLayer);
  const TileGrid tiles = film_tiles(shot.window());
  std::map<uint32_t, std::vector<size_t>> crops_in_rows;
  for (size_t i = 0; i < crops.size(); ++i)
    crops_in_rows[crops[i].tile / tiles.columns()].push_back(i);
  std::vector<Image> images(crops.size());
  for (const auto& [row, numbers] : crops_in_rows) {
    PixelRect rect = tiles.rect(row * tiles.columns());
    rect.x1 = file.window.x1;
    Image band = file.blank(rect);
    reader.read(band);
    for (const size_t i : numbers) images[i] = cropped(band, crops[i].rect);
  }
  return images;
}

std::vector<Image> crops_of_farm(FarmClient& farm, const pb::JobInfo& job, const Shot& shot,
                                 std::span<const Crop> crops) {
  std::vector<Image> images(crops.size());
  side_by_side(crops.size(), kTilesInFlight, [&](size_t i) {
    images[i] = cropped(fetch_tile(farm, job, shot, crops[i].tile), crops[i].rect);
  });
  return images;
}

// A file has either the flat channels or the deep ones.
void keep_one_kind(bool is_deep, std::span<Image> crops) {
  const Image deep = with_deep_channels({});
  for (Image& crop : crops) {
    std::erase_if(crop.channels,
                  [&](const auto& one) { return deep.channels.contains(one.first) != is_deep; });
  }
}

struct Rendered {
  LightCacheCheck light_cache;  // Empty if the shot has none.
  std::vector<Image> crops;
};

Rendered render_crops(FarmClient& farm, const pb::JobInfo& job, const FarmBlobSource& blobs,
                      std::span<const Crop> crops, const VerifyOptions& options) {
  Shot shot = parse_shot(std::string(text_of(blobs.read(blob_id(job.shot())))), "the job's shot");
  shot.samples = job.samples();  // A refinement shares the shot of the job that it refines.
  std::vector<PixelRect> rects;
  for (const Crop& crop : crops) rects.push_back(crop.rect);

  const uint64_t memory = options.memory > 0 ? options.memory : memory_limit() / 2;
  const uint64_t threads = clamp<uint64_t>(memory / kMemoryForAThread, 2, kMostThreads);
  const tbb::global_control allow(tbb::global_control::max_allowed_parallelism, threads);
  return tbb::task_arena(static_cast<int>(threads)).execute([&] {
    Reference reference(blobs, {memory});
    Rendered rendered;
    if (uses_light_cache(shot)) {
      rendered.light_cache =
          check_light_cache(farm, job, shot, draw_training_tiles(shot, options), blobs, reference);
    }
    const Frame frame(
        blobs.index(), std::move(shot), [&](const BlobId& id) { return blobs.read(id); },
        rendered.light_cache.table);
    ProgressBar bar("Verifying");
    rendered.crops = reference.render_crops(frame, rects, [&](double share_done) {
      bar.update(share_done, format_size(blobs.bytes_read()) + " read");
    });
    return rendered;
  });
}

// Returns the number of crops that differ.
size_t print_differences(std::span<const Crop> crops, std::span<const Image> checked,
                         std::span<const Image> reference) {
  size_t differing = 0;
  for (size_t i = 0; i < crops.size(); ++i) {
    const std::vector<std::string> lines = describe_differences(checked[i], reference[i]);
    if (lines.empty()) continue;
    ++differing;
    const PixelRect& rect = crops[i].rect;
    fmt::print("The crop {},{},{},{} of tile {} differs from the reference:\n", rect.x0, rect.y0,
               rect.x1, rect.y1, crops[i].tile);
    for (const std::string& line : lines) fmt::print("  {}\n", line);
  }
  return differing;
}

void verify(const VerifyOptions& options) {
  const FarmClient::Clock::time_point start = FarmClient::Clock::now();
  // Uses one malloc arena, because memory freed in one arena is of no use to the threads of
  // another.
  mallopt(M_ARENA_MAX, 1);
  FarmClient farm = options.farm.connect();
  const pb::JobInfo job = look_up_latest(farm, options.job);
  check_has_an_image(job);
  check_not_abandoned(job);
  if (job.state() != pb::JobInfo::DONE && job.least_samples() < job.samples())
    throw RefusedForNow("job {} is not done yet", job.job());
  if (job.kernel() != kernel_probe()) {
    throw BadInput(
        "job {} was rendered by another version of Ferry, whose pixels differ from this one's; "
        "verify it with that version, or submit its shot again",
        job.job());
  }

  const Shot shot = parse_shot(job.bare_shot(), "the job's shot");
  const std::vector<Crop> crops = draw_crops(shot, options);
  const std::vector<Image> checked = options.image.empty()
                                         ? crops_of_farm(farm, job, shot, crops)
                                         : crops_of_file(job, shot, crops, options.image);
  const FarmBlobSource blobs(farm, job);
  auto [light_cache, reference] = render_crops(farm, job, blobs, crops, options);
  if (!options.image.empty()) keep_one_kind(has_deep_channels(checked.front()), reference);
  const size_t differing = print_differences(crops, checked, reference);
  for (const std::string& line : light_cache.differences) fmt::print("{}\n", line);

  const std::string cost =
      fmt::format("--seed {}; read {} in {}", options.seed, format_size(blobs.bytes_read()),
                  format_duration(FarmClient::Seconds(FarmClient::Clock::now() - start).count()));
  if (differing > 0) {
    fmt::print("Job {} is WRONG in {} of {} crops ({}).\n", job.job(), differing, crops.size(),
               cost);
    throw CLI::RuntimeError(Failure::kExitCode);
  }
  if (!light_cache.differences.empty()) {
    fmt::print("Job {} is WRONG in its light cache ({}).\n", job.job(), cost);
    throw CLI::RuntimeError(Failure::kExitCode);
  }
  uint64_t pixels = 0;
  for (const Crop& crop : crops) pixels += crop.rect.area();
  fmt::print("Job {} is equal bit for bit in {} crops: {} channels of {} pixels ({}).\n", job.job(),
             crops.size(), checked.front().channels.size(), pixels, cost);
  if (!light_cache.scope.empty()) fmt::print("{}\n", light_cache.scope);
}

}  // namespace

void add_verify_command(CLI::App& program) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *program.add_subcommand(
      "verify", "Render random crops of a finished job on this machine, and compare");
  const auto add_number = [&](const char* name, auto& number, uint64_t least, uint64_t most,
                              const char* description) {
    const auto take = [&number, least, most](const std::string& text) {
      number = static_cast<std::decay_t<decltype(number)>>(parse_whole_number(text, least, most));
    };
    add_parsed_option(command, name, take, description)->type_name("N");
  };
  add_job_argument(command, options->job)->required();
  add_number("--crops", options->crops, 1, kMaxTiles,
             "How many, each in another of the frame's 32 x 32 tiles (default: 16)");
  add_number("--crop-size", options->crop_size, 1, kTileSide,
             "The side of each, in pixels (default: enough for about 1,000 paths)");
  add_number("--seed", options->seed, 0, UINT32_MAX, "Draw the crops of an earlier run again");
  command.add_option("--image", options->image, "Check this EXR, in place of the farm's own tiles")
      ->type_name("FILE");
  command.add_flag("--train", options->trains,
                   "Make the job's whole light cache here too, and not just a few of its tiles");
  add_size_option(command, "--memory", options->memory,
                  "Stay within this, reading the scene from the farm as needed (default: half of "
                  "what there is)");
  options->farm.add_to(command);
  command.footer(
      "The crops are rendered as `ferry render` would, and need no copy of the scene. It exits\n"
      "with 0 if every channel is equal bit for bit, 1 if not, and 75 if the job is not done.");
  command.callback([options] { verify(*options); });
}

}  // namespace ferry
