// The part of Session that queues a final, and keeps the link to it.

#include "client/uploads.h"
#include "live/session.h"

namespace ferry {
namespace {

// Acknowledging a final may take an election.
constexpr std::chrono::seconds kFinalPatience{15};
constexpr std::chrono::seconds kLeaderPeriod{1};

std::string page_of_job(FarmClient& farm, uint32_t job) {
  return fmt::format("{}/#/jobs/{}", farm.presumed_leader(), job);
}

}  // namespace

void Session::submit_final(const std::function<void()>& on_taken) {
  std::unique_lock lock(mutex_);
  if (is_sending_final_) throw BadInput("the last final is still on its way to the farm");
  read_file_if_saved();
  const std::string text = copy_.text();
  const bool lacks_file = !has_file_gone_ && file_.text() != saved_.text();
  is_sending_final_ = true;
  announce();
  lock.unlock();
  try {
    on_taken();
    send_final(text, lacks_file);
  } catch (const std::exception& error) {
    lock.lock();
    final_failure_ = error.what();
    is_sending_final_ = false;
    announce();
    throw;
  }
}

void Session::send_final(const std::string& text, bool lacks_file) {
  const LoadedShot final = options_.read_final(text);
  pb::SubmitRequest request = request_for(final, options_.order);
  options_.name_final(request);
  FarmClient farm({.farm = farm_.options().farm, .patience = kFinalPatience});
  const uint32_t job = submit_job(farm, std::move(request), *final.files).job();

  const std::lock_guard lock(mutex_);
  read_file_if_saved();  // The picture follows the scene that the final has found.
  final_ = {{"job", job}, {"url", page_of_job(farm, job)}, {"lacks_file", lacks_file}};
  final_failure_.clear();
  is_sending_final_ = false;
  announce();
}

void Session::follow_leader() {
  std::unique_lock lock(mutex_);
  if (final_.is_null() || FarmClient::Clock::now() - leader_followed_at_ < kLeaderPeriod) return;
  leader_followed_at_ = FarmClient::Clock::now();
  pb::ApiRequest request;
  request.mutable_job()->set_job(final_["job"]);
  lock.unlock();
  if (farm_.ask_once(request).status() == pb::ApiResponse::UNAVAILABLE) return;
  lock.lock();
  const std::string url = page_of_job(farm_, final_["job"]);
  if (final_["url"] == url) return;
  final_["url"] = url;
  announce();
}

}  // namespace ferry
