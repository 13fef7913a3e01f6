#pragma once

#include "cli/options/display_option.h"
#include "cli/options/farm_option.h"
#include "cli/options/finishing_options.h"
#include "cli/options/output_names.h"
#include "cli/options/passes.h"
#include "client/finishing/farm_denoiser.h"
#include "client/jobs.h"

namespace ferry {

// Waits for a job and writes its outputs, for `submit` and `wait`. It owns -o, --stats, --display
// and the finishing options.
class Delivery {
 public:
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // Throws now what would otherwise be found only after the render.
  void check_outputs(const std::vector<OutputFrame>& frames = {std::nullopt}) const;
  // Throws if the image is to be denoised, and neither this machine nor any worker can do that.
  void check_denoiser(FarmClient& farm) const;
  // Throws BadInput if an option would be ignored for a job that has its shot already. Every
  // finishing option is, unless this command writes a file.
  void check_suits(const pb::JobInfo& job) const;
  // The same for a submit, whose shot keeps all but the options of OpenColorIO.
  void check_for_a_new_shot() const;
  const std::string& output() const { return output_; }  // It may be empty.
  const FinishingOptions& finishing() const { return finishing_; }
  // Returns a copy that has that frame's number in the names of its files.
  Delivery of(OutputFrame frame) const;
  // Likewise for a pass.
  Delivery of(const Pass& pass) const;
  void require_apart(const Passes& passes, std::span<const OutputFrame> frames) const {
    passes.require_apart(output_, stats_, frames);
  }
  bool can_be_named_by(const Passes& passes) const {
    return passes.can_name(output_) && passes.can_name(stats_);
  }

  // Shows the job's progress until it is done, then writes what was asked for. `submitted` is when
  // this process began to submit it, if it did.
  void await(FarmClient& farm, const FarmOption& option, uint32_t job,
             std::optional<FarmClient::Clock::time_point> submitted) const;

 private:
  // A job's image, on its way to the file.
  struct Arrival {
    FinishedJob finished;
    std::optional<ImageAssembler> assembler;
    std::optional<FarmDenoiser> workers;
    DenoisedImage* denoised = nullptr;  // If the workers have denoised it.
    bool streams_exr = false;
  };

  bool denoises() const { return finishing_.denoises() && !output_.empty(); }
  void start_assembler(FarmClient& farm, const pb::JobInfo& job, bool is_for_workers,
                       Arrival& arrival) const;
  void follow(FarmClient& farm, const pb::JobInfo& job, Arrival& arrival) const;
  void receive(FarmClient& farm, const pb::JobInfo& job, Arrival& arrival) const;
  bool deliver(FarmClient& farm, const FarmOption& option, uint32_t number,
               std::optional<FarmClient::Clock::time_point> submitted) const;

  std::string output_;
  std::string stats_;
  DisplayOption display_;
  FinishingOptions finishing_;
};

}  // namespace ferry
