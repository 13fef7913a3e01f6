#include "client/finishing/block_denoiser.h"

#include <tbb/task_arena.h>
#include <unistd.h>

#include <fstream>

#include "base/system/child_process.h"
#include "base/system/installation.h"
#include "base/system/resources.h"
#include "client/finishing/denoiser.h"
#include "protocol/denoise_blocks.h"
#include "protocol/wire/endpoint.h"
#include "protocol/wire/tile_pixels.h"
#include "render/image/exr_tiles.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A block takes a second or two.
constexpr unsigned kMostSeconds = 120;

pb::Response denoise_block(const pb::DenoiseInput& input) {
  const Shot shot = parse_recorded_shot(input.bare_shot(), "the shot of a block");
  const DenoiseBlocks blocks(shot, input.block().side());
  const TileGrid tiles = film_tiles(shot.window());
  const PixelRect surroundings = blocks.surroundings(input.block().number());
  std::vector<uint32_t> missing = blocks.tiles_in(surroundings);
  const PixelRect first = tiles.rect(missing.front());
  const PixelRect last = tiles.rect(missing.back());
  const Image header = image_header(shot, {});
  std::map<uint32_t, const pb::TilePixels*> own;
  for (const uint32_t tile : blocks.tiles_in(blocks.rect(input.block().number()))) own[tile];
  const auto with_every_channel = [&](const pb::TilePixels& pixels) {
    Image tile = header.blank(tiles.rect(pixels.tile()));
    decompress_exr_tile(bytes_of(pixels.data()), tile.window, tile);
    return tile;
  };

  Image image = denoiser_inputs(header).blank({first.x0, first.y0, last.x1, last.y1});
  for (const pb::TilePixels& pixels : input.pixels()) {
    if (std::erase(missing, pixels.tile()) == 0) continue;
    if (own.contains(pixels.tile())) {
      own[pixels.tile()] = &pixels;
      paste(with_every_channel(pixels), image);
    } else {
      decompress_exr_tile(bytes_of(pixels.data()), tiles.rect(pixels.tile()), image);
    }
  }
  if (!missing.empty()) throw BadInput("the block lacks tile {}", missing.front());
  image = cropped(image, surroundings);
  give_back_free_memory();
  Denoiser::installed().denoise_part(image, shot.window(), input.block().exposure());

  pb::Response response;
  const ChannelTriple layer = color_channels(kDenoisedLayer);
  for (const auto& [number, pixels] : own) {
    Image tile = with_every_channel(*pixels);
    tile.add_denoised_layer();
    tile.set_colors(layer, cropped(image, tile.window).colors(layer));
    *response.add_pixels() = tile_pixels({input.job(), number, shot.samples}, tile);
  }
  return response;
}

pb::Response run_process(pb::DenoiseInput input) try {
  File block = create_file_in_memory("block");
  block.write_at(0, bytes_of(input.SerializeAsString()));
  input = pb::DenoiseInput();
  give_back_free_memory();  // What the worker has evicted to make room.
  const File answer = create_file_in_memory("answer");
  ChildProcess denoiser({own_program(), std::string(kDenoiseBlockArgument)},
                        {{STDIN_FILENO, &block}, {STDOUT_FILENO, &answer}});
  if (denoiser.wait() != 0) throw Failure("its denoiser was killed, or failed as its log says");
  Bytes bytes(answer.size());
  answer.read_at(0, bytes);
  pb::Response response;
  if (!response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Failure("its denoiser's answer cannot be read");
  return response;
} catch (const Error& error) {
  return error_response(error.what());
}

}  // namespace

std::future<pb::Response> denoise_in_a_process(pb::DenoiseInput input) {
  return std::async(std::launch::async, run_process, std::move(input));
}

void denoise_block_from_standard_input() {
  alarm(kMostSeconds);
  std::ofstream("/proc/self/oom_score_adj") << 1000;  // The worker's cgroup is to kill this first.
  pb::DenoiseInput input;
  if (!input.ParseFromFileDescriptor(STDIN_FILENO)) throw BadInput("the block cannot be read");
  const pb::Response response = tbb::task_arena(1).execute([&] { return denoise_block(input); });
  if (!response.SerializeToFileDescriptor(STDOUT_FILENO))
    throw Failure("the block cannot be written");
}

}  // namespace ferry
