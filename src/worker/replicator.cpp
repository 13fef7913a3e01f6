#include "worker/replicator.h"

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 50ms;
constexpr size_t kMaxFetches = 8;
constexpr size_t kMaxWaiters = 64;
// A stale referral can make two workers wait for each other.
constexpr Duration kLongestWait = 1s;

}  // namespace

Replicator::Replicator(WorkerContext& context, Stage& stage) : context_(context), stage_(stage) {}

void Replicator::follow_stage() {
  const std::shared_ptr<LoadedScene>& loaded = stage_.loaded();
  if (scene_ ? loaded && scene_->loaded.lock() == loaded : !loaded) return;
  fetching_.clear();
  scene_ = loaded ? std::make_unique<Scene>(loaded) : nullptr;
  if (scene_) follow_relief();
  answer_waiters();
}

void Replicator::note(const StagedJob& job, std::span<const RegionVisits> visits, Duration time,
                      double guest_share) {
  follow_stage();
  if (job.scene != stage_.loaded()) return;
  if (job_number(job.id) > scene_->newest_job) {
    scene_->newest_job = job_number(job.id);
    const Shot& shot = job.frame->shot;
    scene_->policy.begin_frame(shot.window().area() * shot.samples /
                               max<size_t>(context_.standing.crew.size(), 1));
  }
  scene_->policy.note(visits);
  scene_->busy += time;
  scene_->guest_time += std::chrono::duration_cast<Duration>(time * guest_share);
  for (const auto& [region, count] : visits) {
    if (job.routes->workers[region] != context_.standing.number)
      scene_->forwarded.count(region, count);
  }
  review_soon();
}

void Replicator::apply(const pb::ReliefPlan& plan) {
  if (plan.regions_size() != plan.deputies_size() || plan.regions_size() != plan.ready_size())
    return;
  relief_ = plan;
  follow_stage();
  if (!scene_) return;
  follow_relief();
  publish();
}

// Senders share a region's deputies out by their own numbers.
void Replicator::follow_relief() {
  if (relief_.scene() != scene_->index->id().hex()) return;
  const WorkerNumber self = context_.standing.number;
  Detours detours;
  scene_->duties.clear();
  for (int next = 0; next < relief_.regions_size();) {
    const uint32_t region = relief_.regions(next);
    std::vector<WorkerNumber> ready;
    bool is_deputy = false;
    for (; next < relief_.regions_size() && relief_.regions(next) == region; ++next) {
      is_deputy |= relief_.deputies(next) == self;
      if (relief_.ready(next)) ready.push_back(static_cast<WorkerNumber>(relief_.deputies(next)));
    }
    if (region >= scene_->index->regions().size()) continue;
    if (is_deputy) {
      scene_->duties.push_back(region);
    } else if (!ready.empty()) {
      detours.emplace_back(region, ready[self % ready.size()]);
    }
  }
  scene_->policy.set_duties(scene_->duties);
  scene_->changed |= std::exchange(scene_->detours, detours) != detours;
  review_soon();
}

void Replicator::describe(pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  if (now - last_told_ < traffic_period(context_.standing.crew.size())) return;
  follow_stage();
  if (!scene_ || !stage_.servers() || stage_.room_for_replicas().copied == 0) return;
  last_told_ = now;
  pb::Traffic& traffic = *heartbeat.mutable_traffic();
  traffic.set_scene(scene_->index->id().hex());
  traffic.set_busy_microseconds(std::exchange(scene_->busy, {}).count());
  traffic.set_guest_microseconds(std::exchange(scene_->guest_time, {}).count());
  for (const auto& [region, count] : scene_->forwarded.take()) {
    traffic.add_regions(region);
    traffic.add_forwarded(count);
  }
  for (const uint32_t region : scene_->duties) {
    if (scene_->shelf.is_at_hand(region)) traffic.add_duties_at_hand(region);
  }
}

void Replicator::review_soon() {
  if (std::exchange(will_review_, true)) return;
  context_.runtime.after(kReviewPeriod, [this] {
    will_review_ = false;
    review();
  });
}

void Replicator::review() {
  follow_stage();
  if (!scene_) return;
  if (const auto servers = stage_.servers()) {
    if (std::exchange(scene_->servers, servers) != servers) {
      std::vector<bool> served;
      for (const WorkerNumber server : *servers)
        served.push_back(server == context_.standing.number);
      scene_->shelf.set_served(served);
    }
    shed();
    scene_->policy.review(stage_.room_for_replicas());
    buy();
  }
  answer_waiters();
  if (!waiters_.empty()) review_soon();
  publish();
}

void Replicator::publish() {
  if (!std::exchange(scene_->changed, false)) return;
  stage_.set_replicas(scene_->shelf, scene_->detours);
}

void Replicator::shed() {
  ReplicaShelf& shelf = scene_->shelf;
  for (const auto& [region, replica] : ReplicaShelf::Replicas(shelf.replicas())) {
    if (replica && shelf.is_served(region)) drop(region);
  }
  while (!shelf.size().fits(stage_.room_for_replicas())) {
    const std::optional<uint32_t> region = scene_->policy.cheapest();
    if (!region) break;
    drop(*region);
  }
}

void Replicator::drop(uint32_t region) {
  scene_->shelf.drop(region);
  scene_->changed = true;
}

void Replicator::buy() {
  while (fetching_.size() < kMaxFetches) {
    const auto purchase = scene_->policy.next(stage_.room_for_replicas());
    if (!purchase) return;
    const uint32_t region = purchase->region;
    const Address* server = context_.standing.address_of((*scene_->servers)[region]);
    if (server == nullptr) continue;
    scene_->shelf.reserve(region);
    for (const uint32_t displaced : purchase->displaced) drop(displaced);
    fetching_.push_back(region);
    fetch_replica(context_, stage_.loaded(), scene_->shelf, region, *server,
                  scene_->lifetime.guard([this, region](FetchedReplica fetched) {
                    finish(region, std::move(fetched));
                  }));
    // The routes would keep what was displaced in memory.
    if (!purchase->displaced.empty()) publish();
  }
}

void Replicator::finish(uint32_t region, FetchedReplica fetched) {
  std::erase(fetching_, region);
  if (stage_.is_planned(scene_->newest_job)) {
    context_.tallies[scene_->newest_job].replica_bytes += fetched.bytes_from_peers;
  }
  if (fetched.region) {
    scene_->shelf.fill(region, std::move(fetched.region));
    scene_->changed = true;
  } else {
    scene_->shelf.drop(region);
    scene_->policy.forget(region);
  }
  answer_waiters();
  if (stage_.loaded() && scene_->loaded.lock() == stage_.loaded()) buy();
  review_soon();
}

void Replicator::refer(const pb::FindReplica& request, const Endpoint::Respond& respond) {
  follow_stage();
  pb::Response response;
  if (scene_ && scene_->index->id().hex() == request.scene() &&
      request.region() < scene_->index->regions().size() &&
      context_.standing.address_of(request.asker()) != nullptr) {
    std::vector<WorkerNumber>& askers = scene_->askers[request.region()];
    std::erase(askers, request.asker());
    const size_t lot = context_.runtime.random() % (askers.size() + 1);
    const Address* peer = lot < askers.size() ? context_.standing.address_of(askers[lot]) : nullptr;
    if (peer != nullptr) response.add_sources()->add_addresses(*peer);
    askers.push_back(static_cast<WorkerNumber>(request.asker()));
  }
  respond(std::move(response));
}

bool Replicator::serve(const pb::ReadBlob& request, const Endpoint::Respond& respond) {
  // Whoever has it on disk may be asked by one who has nowhere else to turn.
  if (context_.blobs.has(blob_id(request.blob()))) return false;
  if (answer(request, respond)) return true;
  if (!is_fetching(request.blob()) || waiters_.size() >= kMaxWaiters) return false;
  waiters_.push_back({request, respond, context_.runtime.now() + kLongestWait});
  review_soon();
  return true;
}

bool Replicator::is_fetching(const pb::BlobRef& blob) const {
  return std::ranges::any_of(fetching_, [&, id = blob_id(blob)](uint32_t region) {
    return scene_->index->regions()[region].blob == id;
  });
}

bool Replicator::answer(const pb::ReadBlob& request, const Endpoint::Respond& respond) const {
  if (!scene_ || context_.endpoint.transport().backlog() > context_.budget.sending) return false;
  const std::optional<ByteView> blob = scene_->shelf.find_blob(blob_id(request.blob()));
  if (!blob || request.offset() >= blob->size()) return false;
  pb::Response response;
  response.set_data(blob->data() + request.offset(),
                    min<uint64_t>(kBlobChunkBytes, blob->size() - request.offset()));
  respond(std::move(response));
  return true;
}

void Replicator::answer_waiters() {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (answer(waiter.request, waiter.respond)) return true;
    if (is_fetching(waiter.request.blob()) && context_.runtime.now() < waiter.until) return false;
    waiter.respond(error_response("the replica has not come"));
    return true;
  });
}

}  // namespace ferry
