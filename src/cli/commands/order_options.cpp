#include "cli/commands/order_options.h"

#include "base/system/notes.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"

namespace ferry {
void OrderOptions::add_to(CLI::App& command) {
  delivery_.add_to(command);
  command.add_flag("--detach", detach_, "Print the job's number and return; see `ferry wait`")
      ->excludes("--output", "--stats", "--display");
  artist_.add_to(command);
  command
      .add_option("--priority", priority_, "Among your own jobs, higher goes first (default: 0)")
      ->type_name("N");
  command
      .add_option("--request-key", request_key_,
                  "Submits with the same key are one job, so that a script may safely try again")
      ->type_name("TEXT");
  farm_.add_to(command);
}

OrderOptions OrderOptions::of(const Pass& pass, const Passes& all) const {
  OrderOptions own = *this;
  own.delivery_ = delivery_.of(pass);
  if (all.all().size() > 1) own.pass_ = pass.name();
  return own;
}

FarmClient OrderOptions::connect() const {
  delivery_.check_outputs();
  return connect_only();
}

FarmClient OrderOptions::connect_only() const {
  return farm_.connect(detach_ ? FarmOption::Waiting::kForAWhile : FarmOption::Waiting::kForEver);
}

pb::SubmitRequest OrderOptions::request(FrameNumber frame) const {
  pb::SubmitRequest request;
  const std::string key = pass_.empty() ? request_key_ : request_key_ + "." + pass_;
  request.set_request_key(frame ? fmt::format("{}.{}", key, *frame) : key);
  request.set_artist(artist_.name());
  request.set_priority(priority_);
  return request;
}

pb::JobInfo OrderOptions::place(FarmClient& farm, pb::SubmitRequest request,
                                std::span<const Bytes> images, FrameNumber frame) const {
  delivery_.check_denoiser(farm);
  const OnInterruption note = say_if_interrupted(fmt::format(
      "The farm may have the job. Repeat this with --request-key {} to get it once only.",
      request_key_));
  pb::JobInfo job = submit_job(farm, std::move(request), images);
  warn_of_one_copy(job.copies(), job.progress() > 0 ? "the job" : "the job and its scene");
  if (detach_) {
    fmt::print("{}\n", job.job());
    std::fflush(stdout);
  } else {
    print_note("Submitted job {}{}{}.\n", job.job(), frame ? fmt::format(", frame {}", *frame) : "",
               pass_.empty() ? "" : ", pass " + pass_);
  }
  return job;
}

void OrderOptions::await(FarmClient& farm, uint32_t job, FarmClient::Clock::time_point submitted,
                         OutputFrame frame) const {
  if (!detach_) delivery_.of(frame).await(farm, farm_, job, submitted);
}

}  // namespace ferry
