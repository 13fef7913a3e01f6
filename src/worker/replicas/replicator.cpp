#include "worker/replicas/replicator.h"

#include "protocol/view.h"

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 50ms;
constexpr size_t kMaxFetches = 8;
constexpr size_t kMaxWaiters = 64;
// A stale referral can make two workers wait for each other.
constexpr Duration kLongestWait = 1s;
// Of the turns of jobs that are not first, one in so many counts.
constexpr uint64_t kLaterTurnsForOne = 8;
// A region's server sends it to this many askers itself, and refers the others to earlier ones.
constexpr size_t kFirstAskers = 2;

}  // namespace

Replicator::Replicator(WorkerContext& context, JobLoader& loader,
                       std::shared_ptr<LoadedScene> scene)
    : context_(context),
      loader_(loader),
      scene_(std::move(scene)),
      index_(*scene_->index),
      replica_cache_(index_),
      policy_(replica_cache_),
      traced_(index_.regions().size()),
      forwarded_(index_.regions().size()) {}

void Replicator::note(const LoadedJob& job, std::span<const RegionVisits> visits, Duration time,
                      double guest_share) {
  const auto is_here = [&](uint32_t region) {
    return job.routes->workers[region] == context_.cluster.number;
  };
  for (const auto& [region, count] : visits) traced_[region] += is_here(region) ? count : 0;
  if (loader_.first_job_of(*scene_) == job_number(job.id)) {
    put_first(job);
  } else if (++later_turns_ % kLaterTurnsForOne != 0) {
    return;
  }
  policy_.note_work(time / context_.options.threads);
  busy_ += time;
  guest_time_ += std::chrono::duration_cast<Duration>(time * guest_share);
  for (const auto& [region, count] : visits) {
    policy_.note_visits(region, count);
    if (!is_here(region)) forwarded_.count(region, count);
  }
  review_soon();
}

void Replicator::put_first(const LoadedJob& job) {
  if (std::exchange(first_job_, job_number(job.id)) == job_number(job.id)) return;
  scene_->regions.reset_reread_bytes();
  const std::string view = view_of(job.frame->shot);
  if (std::exchange(view_, view) != view) policy_.change_view();
}

// Senders share a region's deputies out by their own numbers.
void Replicator::apply(const pb::ReliefPlan& plan) {
  if (plan.regions_size() != plan.deputies_size() || plan.regions_size() != plan.ready_size())
    return;
  const WorkerNumber self = context_.cluster.number;
  Detours detours;
  duties_.clear();
  for (int next = 0; next < plan.regions_size();) {
    const uint32_t region = plan.regions(next);
    std::vector<WorkerNumber> ready;
    bool is_deputy = false;
    for (; next < plan.regions_size() && plan.regions(next) == region; ++next) {
      is_deputy |= plan.deputies(next) == self;
      if (plan.ready(next)) ready.push_back(static_cast<WorkerNumber>(plan.deputies(next)));
    }
    if (region >= index_.regions().size()) continue;
    if (is_deputy) {
      duties_.push_back(region);
    } else if (!ready.empty()) {
      detours.emplace_back(region, ready[self % ready.size()]);
    }
  }
  policy_.set_duties(duties_);
  changed_ |= std::exchange(detours_, detours) != detours;
  review_soon();
  publish();
}

void Replicator::describe(pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  if (now - last_told_ < traffic_period(context_.cluster.live_workers.size())) return;
  if (!loader_.servers(*scene_) || loader_.room_for_replicas(*scene_).copied == 0) return;
  last_told_ = now;
  pb::Traffic& traffic = *heartbeat.add_traffic();
  traffic.set_scene(index_.id().hex());
  traffic.set_busy_microseconds(std::exchange(busy_, {}).count());
  traffic.set_guest_microseconds(std::exchange(guest_time_, {}).count());
  for (const auto& [region, count] : forwarded_.take()) {
    traffic.add_regions(region);
    traffic.add_forwarded(count);
  }
  for (const uint32_t region : duties_) {
    if (replica_cache_.is_at_hand(region)) traffic.add_duties_at_hand(region);
  }
}

pb::RegionSurvey Replicator::survey() const {
  pb::RegionSurvey survey;
  for (uint32_t region = 0; region < traced_.size(); ++region) {
    if (traced_[region] == 0) continue;
    survey.add_regions(region);
    survey.add_visits(traced_[region]);
  }
  for (const auto& [region, replica] : replica_cache_.replicas()) {
    if (replica) survey.add_replicas(region);
  }
  return survey;
}

void Replicator::review_soon() {
  if (std::exchange(will_review_, true)) return;
  context_.runtime.after(kReviewPeriod, lifetime_.guard([this] {
    will_review_ = false;
    review();
  }));
}

void Replicator::review() {
  if (const auto servers = loader_.servers(*scene_)) {
    if (std::exchange(servers_, servers) != servers) {
      std::vector<bool> served;
      for (const WorkerNumber server : *servers)
        served.push_back(server == context_.cluster.number);
      replica_cache_.set_served(served);
      scene_->served_bytes = replica_cache_.served_bytes();
      changed_ = true;
    }
    evict();
    policy_.review(loader_.room_for_replicas(*scene_));
    buy();
  }
  answer_waiters();
  if (!waiters_.empty()) review_soon();
  publish();
}

void Replicator::trim() {
  if (replica_cache_.size().fits(loader_.room_for_replicas(*scene_))) return;
  evict();
  publish();
}

void Replicator::publish() {
  if (!std::exchange(changed_, false)) return;
  loader_.set_replicas(*scene_, replica_cache_, detours_);
}

// Replicas of other views stay, so that their artists find them warm. But beyond half of the room
// the cold ones give way, because texture pages and the merged tree can use what is spare.
void Replicator::evict() {
  for (const uint32_t region : replica_cache_.needless()) drop(region);
  const ReplicaCache::Size limit = loader_.room_for_replicas(*scene_);
  const ReplicaCache::Size half{limit.copied / 2, limit.resident};
  if (replica_cache_.size().fits(half)) return;
  for (const uint32_t region : policy_.eviction_order()) {
    if (replica_cache_.size().fits(policy_.is_cold(region) ? half : limit)) break;
    drop(region);
  }
}

void Replicator::drop(uint32_t region) {
  replica_cache_.drop(region);
  changed_ = true;
}

void Replicator::buy() {
  while (fetching_.size() < kMaxFetches) {
    const auto purchase = policy_.next(loader_.room_for_replicas(*scene_));
    if (!purchase) return;
    const uint32_t region = purchase->region;
    const Address* server = context_.cluster.address_of((*servers_)[region]);
    if (server == nullptr) continue;
    replica_cache_.reserve(region);
    for (const uint32_t displaced : purchase->displaced) drop(displaced);
    fetching_.push_back(region);
    fetch_replica(context_, scene_, replica_cache_, region, *server,
                  lifetime_.guard([this, region](FetchedReplica fetched) {
                    finish(region, std::move(fetched));
                  }));
    // The routes would keep what was displaced in memory.
    if (!purchase->displaced.empty()) publish();
  }
}

void Replicator::finish(uint32_t region, FetchedReplica fetched) {
  std::erase(fetching_, region);
  if (loader_.is_planned(first_job_)) {
    context_.job_counters[first_job_].replica_bytes += fetched.bytes_from_peers;
  }
  if (fetched.region) {
    replica_cache_.fill(region, std::move(fetched.region));
    changed_ = true;
  } else {
    replica_cache_.drop(region);
    policy_.forget(region);
  }
  answer_waiters();
  buy();
  review_soon();
}

pb::Response Replicator::refer(const pb::FindReplica& request) {
  pb::Response response;
  if (request.region() < index_.regions().size() &&
      context_.cluster.address_of(request.asker()) != nullptr) {
    std::vector<WorkerNumber>& askers = askers_[request.region()];
    std::erase(askers, request.asker());
    if (askers.size() >= kFirstAskers) {
      const WorkerNumber lot = askers[context_.runtime.random() % askers.size()];
      if (const Address* peer = context_.cluster.address_of(lot))
        response.add_sources()->add_addresses(*peer);
    }
    askers.push_back(static_cast<WorkerNumber>(request.asker()));
  }
  return response;
}

bool Replicator::serve(const pb::ReadBlob& request, const Endpoint::Respond& respond) {
  if (answer(request, respond)) return true;
  if (!is_fetching(request.blob()) || waiters_.size() >= kMaxWaiters) return false;
  waiters_.push_back({request, respond, context_.runtime.now() + kLongestWait});
  review_soon();
  return true;
}

bool Replicator::is_fetching(const pb::BlobRef& blob) const {
  return std::ranges::any_of(fetching_, [&, id = blob_id(blob)](uint32_t region) {
    return index_.regions()[region].blob == id;
  });
}

bool Replicator::answer(const pb::ReadBlob& request, const Endpoint::Respond& respond) const {
  if (context_.endpoint.transport().backlog() > context_.budget.sending) return false;
  const std::optional<ByteView> blob = replica_cache_.find_blob(blob_id(request.blob()));
  if (!blob || request.offset() >= blob->size()) return false;
  pb::Response response;
  response.set_data(blob->data() + request.offset(),
                    min<uint64_t>(kBlobChunkBytes, blob->size() - request.offset()));
  respond(std::move(response));
  return true;
}

void Replicator::turn_away_waiters() {
  fetching_.clear();
  answer_waiters();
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
