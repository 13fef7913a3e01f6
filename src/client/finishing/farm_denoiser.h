#pragma once

#include <set>

#include "client/image_assembler.h"

namespace ferry {

// Has a farm's workers denoise a finished job, a block each at a time. The client deals the blocks,
// and gives those of a worker that fails or falls silent to the others.
class FarmDenoiser {
 public:
  // Asks the farm which workers can denoise.
  explicit FarmDenoiser(FarmClient& farm);

  bool has_workers() const { return !places_.empty(); }

  // Gives `assembler`, which must have been made for a denoised image, all its tiles. Returns why
  // the workers could not denoise them all, or nothing.
  std::optional<std::string> fetch(const pb::JobInfo& job, ImageAssembler& assembler);

  uint32_t blocks_denoised() const { return blocks_denoised_; }

 private:
  void find_workers();
  uint32_t choose_side(const Shot& shot) const;
  float measure_exposure(uint32_t job, const Shot& shot);
  void run_round(std::span<const uint32_t> blocks, ImageAssembler& assembler);
  void fetch_block(uint32_t block, size_t turn, ImageAssembler& assembler);
  pb::ApiResponse ask(const std::string& worker, uint32_t block, bool only_begin);
  std::optional<std::string> worker_for(size_t turn);
  void give_up_on(const std::string& worker, const std::string& why);

  FarmClient& farm_;
  std::vector<std::string> places_;  // A worker's name for each block that it denoises at once.
  pb::DenoiseRequest request_;       // What all the blocks' requests share.
  uint32_t blocks_denoised_ = 0;

  std::mutex mutex_;
  std::set<std::string> failed_;
  std::string trouble_ = "none of them has the denoiser and the memory for it";
};

}  // namespace ferry
