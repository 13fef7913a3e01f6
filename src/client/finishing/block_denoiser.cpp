#include "client/finishing/block_denoiser.h"

#include <tbb/task_arena.h>
#include <unistd.h>

#include <fstream>

#include "base/system/child_process.h"
#include "base/system/installation.h"
#include "base/system/resources.h"
#include "client/finishing/denoiser.h"
#include "protocol/wire/endpoint.h"
#include "protocol/wire/tile_pixels.h"
#include "render/image/exr_tiles.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// A block takes a second or two.
constexpr unsigned kMostSeconds = 120;

pb::Response denoise_block(pb::DenoiseInput& input) {
  const Shot shot = parse_recorded_shot(input.bare_shot(), "the shot of a block");
  const DenoiseBlocks blocks(shot, input.block());
  const uint32_t block = input.block().number();
  const TileGrid tiles = film_tiles(shot.window());
  const auto fill = [&](Image& image) {
    std::vector<uint32_t> missing = blocks.tiles_read_by(block);
    for (const pb::TilePixels& pixels : input.pixels()) {
      if (std::erase(missing, pixels.tile()) > 0)
        decompress_exr_tile(bytes_of(pixels.data()), tiles.rect(pixels.tile()), image);
    }
    if (!missing.empty()) throw BadInput("the block lacks tile {}", missing.front());
    input.mutable_pixels()->DeleteSubrange(0, input.pixels_size());
  };
  pb::Response response;
  denoise_one_block(shot, blocks, block, fill, [&](uint32_t tile, const Image& piece) {
    *response.add_pixels() = tile_pixels({input.job(), tile, shot.samples}, piece);
  });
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

void denoise_one_block(const Shot& shot, const DenoiseBlocks& blocks, uint32_t block,
                       const std::function<void(Image&)>& fill,
                       const std::function<void(uint32_t tile, const Image& piece)>& take) {
  Image image = image_header(shot, {});
  image.keep_only(blocks.plan().inputs(image));
  image = image.blank(blocks.surroundings(block));
  fill(image);
  image.half_channels.clear();  // The client rounds the sum of the pieces.
  Denoiser::installed().denoise_part(image, shot.window(), blocks.plan());
  for (const uint32_t tile : blocks.tiles_of(block)) {
    Image piece = blocks.blank_piece(block, tile);
    paste(image, piece);
    blocks.fade(block, piece);
    take(tile, piece);
  }
}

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
