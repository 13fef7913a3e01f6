#include "simulator/outputs.h"

#include "protocol/wire/tile_pixels.h"

namespace ferry::simulator {

struct SimulatedOutputs::Writing {
  pb::ApiRequest about_the_job;
  Target target;
  Done done;
  uint32_t tiles = 0;
  uint32_t samples = 0;
  uint64_t pixels = 0;
};

void SimulatedOutputs::inspect(Target /*first*/, pb::SequenceOrder /*order*/, Duration /*time*/,
                               Done done) {
  node_.process.after(1ms, [done] { done({}); });
}

void SimulatedOutputs::look_for(Target target, Done done) {
  node_.process.after(1ms, [this, target, done] {
    if (folder_.is_away) return done({.trouble = "the folder is away"});
    folder_.drafts.erase(target.path);
    const auto file = folder_.files.find(target.path);
    done({file != folder_.files.end() && file->second.recipe == target.recipe});
  });
}

void SimulatedOutputs::write(uint32_t job, Target target, Done done) {
  const auto writing = std::make_shared<Writing>(Writing{{}, std::move(target), std::move(done)});
  writing->about_the_job.mutable_job()->set_job(job);
  ask(writing->about_the_job, writing, [this, writing](const pb::ApiResponse& response) {
    writing->tiles = response.job().counts_size();
    writing->samples = response.job().samples();
    fetch(writing, 0);
  });
}

void SimulatedOutputs::ask(const pb::ApiRequest& request, const std::shared_ptr<Writing>& writing,
                           std::function<void(const pb::ApiResponse&)> then) {
  const auto hear = [this, writing, then = std::move(then)](const pb::ApiResponse& response) {
    node_.process.after(100us, [writing, then, response] {
      if (response.status() == pb::ApiResponse::OK) return then(response);
      writing->done({.trouble = response.message()});
    });
  };
  node_.process.after(100us, [this, request, hear] {
    if (is_for_a_gateway(request)) return node_.gateway->handle(request, hear);
    node_.coordinator->handle(request, hear);
  });
}

void SimulatedOutputs::fetch(const std::shared_ptr<Writing>& writing, uint32_t first_tile) {
  if (first_tile >= writing->tiles)
    return node_.process.after(folder_.write_time, [this, writing] { commit(writing); });
  const uint32_t job = writing->about_the_job.job().job();
  const uint32_t end = min(writing->tiles, first_tile + kMaxTilesPerRequest);
  pb::ApiRequest request;
  request.mutable_pixels()->set_job(job);
  for (uint32_t tile = first_tile; tile < end; ++tile) request.mutable_pixels()->add_tiles(tile);
  ask(request, writing, [=, this](const pb::ApiResponse& response) {
    uint32_t whole = 0;
    for (const pb::TilePixels& tile : response.pixels()) {
      whole += is_intact(tile, job) && tile.samples() == writing->samples ? 1 : 0;
      writing->pixels += OutputFolder::hash_of_tile(tile);
    }
    if (whole != end - first_tile) return writing->done({.trouble = "a tile is not whole"});
    fetch(writing, end);
  });
}

void SimulatedOutputs::commit(const std::shared_ptr<Writing>& writing) {
  if (folder_.is_away || folder_.is_full)
    return writing->done(
        {.trouble = folder_.is_away ? "the folder is away" : "the folder is full"});
  const uint64_t draft = folder_.drafts[writing->target.path] = ++folder_.writes;
  ask(writing->about_the_job, writing, [this, writing, draft](const pb::ApiResponse&) {
    const std::string& path = writing->target.path;
    if (!folder_.drafts.contains(path) || folder_.drafts.at(path) != draft)
      return writing->done({.trouble = "its draft has gone"});
    folder_.drafts.erase(path);
    folder_.on_file(path, folder_.files[path] = {writing->target.recipe, writing->pixels});
    node_.process.after(1ms, [writing] { writing->done({true}); });
  });
}

}  // namespace ferry::simulator
