#pragma once

#include <set>

#include "client/finishing/denoised_image.h"
#include "client/image_assembler.h"

namespace ferry {

// Has a farm's workers denoise one job, a block each at a time. The client deals the blocks, and
// gives those of a worker that fails or falls silent to the others. A block goes to the same worker
// whoever asks, so a second fetch finds the result that the worker has kept.
class FarmDenoiser {
 public:
  // Asks the farm which workers can denoise.
  explicit FarmDenoiser(FarmClient& farm);

  bool has_workers() const { return !places_.empty(); }

  // Makes the image of that job, as DenoisedImage does, and has `plain` give it each final tile.
  // Throws BadInput if the job cannot be denoised as asked.
  DenoisedImage& prepare(ImageAssembler& plain, const pb::Denoising& denoising,
                         const std::filesystem::path& path, bool streams);
  // Deals the blocks, beginning as the job's last tiles are traced. Meanwhile it calls
  // `fetch_plain`, which must have `plain` fetch every tile. Returns why the workers could not
  // denoise all the blocks, or nothing. It may then be called again, for the rest.
  std::optional<std::string> fetch(const pb::JobInfo& job,
                                   const std::function<void()>& fetch_plain);

 private:
  void find_workers();
  uint32_t choose_side(const Shot& shot, const DenoisePlan& plan) const;
  std::optional<std::string> deal(const pb::JobInfo& job);
  void await_last_tiles(pb::JobInfo job);
  void run_round(std::vector<uint32_t> blocks);
  void begin(uint32_t block);
  void fetch_block(uint32_t block);
  pb::ApiResponse ask(const std::string& worker, uint32_t block, bool only_begin);
  std::optional<std::string> worker_for(uint32_t block);
  void give_up_on(const std::string& worker, const std::string& why);

  FarmClient& farm_;
  std::vector<std::string> places_;  // A worker's name for each block that it denoises at once.
  pb::DenoiseRequest request_;       // What all the blocks' requests share.
  std::optional<DenoisedImage> image_;
  std::vector<std::vector<uint32_t>> missing_;  // For each block, the tiles whose pieces are due.
  std::map<uint32_t, size_t> begun_;  // Before the first round, each with its place in that order.
  std::atomic<bool> is_abandoned_ = false;

  std::mutex mutex_;
  std::set<std::string> failed_;
  std::string trouble_ = "none of them has the denoiser and the memory for it";
};

}  // namespace ferry
