#include "simulator/hoarder.h"

#include "shading/shot/shot_json.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

constexpr uint64_t kRoomForShots = 20 * kMegabyte;
constexpr uint64_t kShotBytes = kMegabyte / 2;
constexpr uint64_t kFullBelow = 8 * kMegabyte;

}  // namespace

void Hoarder::begin(const Order& model) {
  for (Machine* worker : farm_.remaining(Machine::Role::kWorker)) {
    used_before_[worker] = worker->disk.used_bytes();
    worker->disk.set_capacity(worker->disk.used_bytes() + kDiskReserveOfJobs + kRoomForShots);
  }
  Shot shot{.camera = model.shot.camera};
  shot.width = shot.height = shot.samples = 1;
  shot_ = shot_to_json(shot);
  request_.mutable_submit()->set_scene(model.scene.index->id().hex());
  is_submitting_ = true;
  submit();
}

void Hoarder::submit() {
  pb::SubmitRequest& order = *request_.mutable_submit();
  order.set_request_key(fmt::format("hoarder/{}", accepted_));
  order.set_artist(order.request_key());
  order.set_shot(shot_ + std::string(kShotBytes + accepted_, ' '));
  client_.ask(nullptr, request_, [this](const Exchange& exchange) {
    last_heard_ = exchange.response.message();
    if (exchange.response.has_job()) ++accepted_;
    const bool has_no_room = last_heard_.find("images and shots") != std::string::npos;
    is_submitting_ =
        is_resumed_ ? !exchange.response.has_job() : !has_no_room && !has_outgrown_the_disks();
    if (is_submitting_)
      timeline_.after(exchange.response.has_job() ? 50ms : 500ms, [this] { submit(); });
  });
}

// A store takes the shots off the disks, so such a farm need refuse none.
bool Hoarder::has_outgrown_the_disks() const {
  return !farm_.store_location.empty() &&
         accepted_ * kShotBytes > used_before_.size() * kRoomForShots;
}

std::string Hoarder::unfilled() const {
  for (const auto& [worker, used] : used_before_) {
    if (worker->disk.free_bytes() < kFullBelow)
      throw Violation("{} shots have filled the disk of {}", accepted_, worker->name);
  }
  if (is_submitting_) return fmt::format("{} shots were accepted: {}", accepted_, last_heard_);
  // Each shot takes two copies, and the farm may leave some of its room unused.
  if (accepted_ < used_before_.size() * kRoomForShots / kShotBytes / 4)
    throw Violation("only {} shots were accepted: {}", accepted_, last_heard_);
  return {};
}

void Hoarder::add_ballast() {
  for (Machine* worker : farm_.remaining(Machine::Role::kWorker))
    worker->disk.set_capacity(used_before_.at(worker) + kDiskReserveOfJobs + 3 * kMegabyte);
}

std::string Hoarder::unexpired(const pb::FarmInfo& status) const {
  if (!farm_.store_location.empty()) {
    const auto is_full = [](const auto& entry) {
      return entry.first->disk.free_bytes() < kDiskReserveOfJobs;
    };
    return std::ranges::any_of(used_before_, is_full) ? "a full disk keeps shots that the store has"
                                                      : "";
  }
  if (status.room().shot_bytes() < accepted_ * kShotBytes / 4) return {};
  return fmt::format("the full farm keeps {} of shots", format_size(status.room().shot_bytes()));
}

void Hoarder::resume() {
  is_resumed_ = is_submitting_ = true;
  submit();
}

std::string Hoarder::unemptied() const {
  return is_submitting_ ? "the full farm still refuses a job: " + last_heard_ : "";
}

}  // namespace ferry::simulator
