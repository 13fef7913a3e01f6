#pragma once

#include "cli/options/artist_option.h"
#include "cli/options/frames_option.h"
#include "cli/output/delivery.h"
#include "client/uploads.h"

namespace ferry {

// The options of any command that submits jobs, and the submitting itself.
class OrderOptions {
 public:
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // Returns a copy with the pass's own files, and its own keys if there are several.
  OrderOptions of(const Pass& pass, const Passes& all) const;

  // Also checks that the outputs can be written.
  FarmClient connect() const;
  FarmClient connect_only() const;
  const FarmOption& farm() const { return farm_; }
  const FinishingOptions& finishing() const { return delivery_.finishing(); }
  const Delivery& delivery() const { return delivery_; }
  bool detaches() const { return detach_; }
  const std::string& request_key() const { return request_key_; }  // As it is given.
  bool may_be_a_retry() const { return request_key_ != drawn_key_; }

  // Returns a request that has the request key, artist and priority filled in.
  pb::SubmitRequest request(FrameNumber frame = {}) const;
  // Submits the request, prints which job it became, and returns the job.
  pb::JobInfo place(FarmClient& farm, pb::SubmitRequest request, std::span<const Bytes> images,
                    FrameNumber frame = {}) const;
  void await(FarmClient& farm, uint32_t job, FarmClient::Clock::time_point submitted,
             OutputFrame frame = {}) const;

 private:
  Delivery delivery_;
  // This returns once the job is accepted, and is off because no image is then written. Turn it on
  // to queue jobs for a later `ferry wait`.
  bool detach_ = false;
  ArtistOption artist_;
  int32_t priority_ = 0;
  std::string drawn_key_ = draw_request_key();
  std::string request_key_ = drawn_key_;
  std::string pass_;  // It is empty unless there are several.
  FarmOption farm_;
};

}  // namespace ferry
