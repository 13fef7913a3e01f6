#pragma once

#include <future>

#include "protocol/control.pb.h"
#include "protocol/denoise_blocks.h"

// A worker denoises each block in a process of its own. So all the library's memory comes back, and
// nothing that it does can crash the worker or change how its threads round.
namespace ferry {

// Denoises one block in this process. `fill` is given an image of the block's surroundings, with
// the plan's inputs. `take` is given the piece of each tile.
void denoise_one_block(const Shot& shot, const DenoiseBlocks& blocks, uint32_t block,
                       const std::function<void(Image&)>& fill,
                       const std::function<void(uint32_t tile, const Image& piece)>& take);

// `ferry` with this as its one argument is that process.
inline constexpr std::string_view kDenoiseBlockArgument = "--denoise-block";

// The response has the block's pieces, in the order of their tiles, or an error.
std::future<pb::Response> denoise_in_a_process(pb::DenoiseInput input);
// What that process does. Its standard input and output are files.
void denoise_block_from_standard_input();

}  // namespace ferry
