#include "simulator/janitor.h"

#include "coordinator/common/blob_holds.h"
#include "protocol/stored/store_keys.h"

namespace ferry::simulator {
namespace {

constexpr uint32_t kMaxReorders = 12;

}  // namespace

Janitor::Janitor(Timeline& timeline, Farm& farm, std::deque<Order>& orders,
                 const pb::FarmInfo& status, Reorder reorder)
    : timeline_(timeline),
      farm_(farm),
      orders_(orders),
      status_(status),
      reorder_(std::move(reorder)),
      client_(timeline, farm, "janitor", [](const Exchange&) {}) {}

void Janitor::every(Duration least, Duration most, const std::function<void()>& chore) {
  timeline_.after(random_.spread(least, most), [this, least, most, chore, shift = shift_] {
    if (shift != shift_) return;
    chore();
    every(least, most, chore);
  });
}

void Janitor::begin() {
  every(200ms, 8s, [this] { remove_something(); });
  every(5s, 100s, [this] { tidy(); });
}

void Janitor::remove_something() {
  if (status_.scenes().empty()) return;
  const pb::SceneInfo scene = status_.scenes(random_.below(status_.scenes_size()));
  std::vector<uint32_t> jobs;
  for (size_t i = 0, placed = orders_.size(); i < placed; ++i) {
    Order& order = orders_[i];
    if (!order.is_delivered || order.scene.index->id().hex() != scene.id()) continue;
    jobs.push_back(order.job);
    if (order.is_discarded) continue;
    order.is_discarded = true;
    if (++reorders_ > kMaxReorders) continue;
    const bool aims = random_.chance(0.7f);
    reorder_(order,
             aims ? BlobHolds::kGrace + random_.between(0s, 400ms) : random_.between(0s, 10s));
  }
  remove(scene, jobs);
}

void Janitor::remove(const pb::SceneInfo& scene, const std::vector<uint32_t>& jobs) {
  timeline_.log("janitor", "removes scene {}, and {} jobs", scene.name(), jobs.size());
  pb::ApiRequest request;
  request.mutable_remove()->set_scene(scene.id());
  request.mutable_remove()->mutable_jobs()->Add(jobs.begin(), jobs.end());
  send(request);
}

void Janitor::tidy() {
  pb::ApiRequest request;
  request.mutable_tidy();
  send(request);
}

void Janitor::send(const pb::ApiRequest& request) {
  farm_.last_removal = timeline_.now();
  client_.ask(nullptr, request, [](const Exchange&) {});
}

// A submit that was held up until its job had expired has made a job that no artist knows of.
void Janitor::clear_out() {
  for (Order& order : orders_) order.is_discarded = true;
  every(1s, 3s, [this] {
    for (const pb::JobInfo& job : status_.jobs()) {
      pb::ApiRequest request;
      request.mutable_cancel()->set_job(job.job());
      send(request);
    }
    for (const pb::SceneInfo& scene : status_.scenes())
      remove(scene, {scene.jobs().begin(), scene.jobs().end()});
  });
}

std::string Janitor::leftover() const {
  for (const auto& [key, bytes] : farm_.bucket.objects()) {
    if (StoreKeys::subject_of(key)) return key + " is still in the store";
  }
  for (const Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
    for (const auto& [name, file] : machine->disk.files()) {
      if (name.starts_with("blobs/") && !file.items.empty())
        return fmt::format("{} is still on {}", name, machine->name);
    }
  }
  return {};
}

}  // namespace ferry::simulator
