#include "worker/replicas/replicator.h"

#include "protocol/stages.h"
#include "protocol/view.h"

#include "base/x.h"
namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 50ms;
// A fetch mostly waits, and one that has a slow source must not keep others from starting.
constexpr size_t kLeastFetches = 4;
constexpr size_t kMostFetches = 16;
constexpr ptrdiff_t kMostFetchesFromASupplier = 4;
// Many fetches fill the network's queues, in which the first preview's rays would then wait. So
// until those have stopped coming there are few, not counting any that are overdue.
constexpr size_t kFetchesDuringAPreview = 2;
constexpr Duration kOverdue = 300ms;
constexpr Duration kPreviewSilence = 300ms;
constexpr Duration kLongestPreview = 4s;
// Only one in this many turns of the later jobs is counted.
constexpr uint64_t kLaterTurnsForOne = 8;
// A job that comes finds little in its way on the ports.
constexpr size_t kIdleFetches = 2;

}  // namespace

Replicator::Replicator(const WorkerContext& context, JobStats& stats, BlobFetcher& fetcher,
                       const PlannedScenes& planned, SceneMemory& memory,
                       std::shared_ptr<LoadedScene> scene)
    : context_(context),
      stats_(stats),
      fetcher_(fetcher),
      planned_(planned),
      memory_(memory),
      scene_(std::move(scene)),
      index_(*scene_->index),
      replica_cache_(index_),
      policy_(replica_cache_, context.options.rent_bytes),
      traced_(index_.regions().size()),
      forwarded_(index_.regions().size()) {}

void Replicator::note(const Turn& turn) {
  const auto& [job, is_first, routes, visits, retries, time, guest_share, is_first_pass] = turn;
  const auto is_here = [&](uint32_t region) {
    return turn.routes.workers[region] == context_.cluster.number;
  };
  for (const auto& [region, count] : visits) traced_[region] += is_here(region) ? count : 0;
  note_heat(turn);
  if (is_first) put_first(job);
  if (is_first && is_first_pass) {
    previewing_until_ =
        std::min(context_.runtime.now() + kPreviewSilence, first_job_since_ + kLongestPreview);
  }
  const bool has_weight = is_first || ++later_turns_ % kLaterTurnsForOne == 0;
  // Until the cache is full, the jobs do not compete for it.
  if (has_weight || !policy_.is_full()) {
    policy_.note_work(time / context_.options.threads);
    for (const auto& [region, count] : visits)
      policy_.note_visits(region, static_cast<float>(count));
    // A home whose rays are all deferred makes no visits, and has only its retries to learn from.
    for (const auto& [region, count] : retries)
      policy_.note_visits(region, static_cast<float>(count));
    review_soon();
  }
  if (!has_weight) return;
  busy_ += time;
  guest_time_ += std::chrono::duration_cast<Duration>(time * guest_share);
  for (const auto& [region, count] : visits) {
    if (!is_here(region)) forwarded_.count(region, count);
  }
}

// A ray that is sent on counts only where it is traced, so the farm's sum does not depend on
// routes.
void Replicator::note_heat(const Turn& turn) {
  for (const auto& [region, count] : turn.visits) {
    if (turn.routes.workers[region] == context_.cluster.number)
      heat_[region] += static_cast<float>(count);
  }
  work_ += turn.time / context_.options.threads;
  has_idle_heat_ = false;
}

ReplicaSize Replicator::room() const {
  const PlannedScenes::Scene* plan = planned_.find(index_.id().hex());
  if (plan == nullptr || plan->replica_bytes == 0) return {};
  const ReplicaSize room = memory_.room_for_replicas(*scene_);
  return {min(plan->replica_bytes, room.copied), room.resident};
}

void Replicator::put_first(const LoadedJob& job) {
  if (first_job_ == job_number(job.id)) return;
  first_job_ = job_number(job.id);
  first_job_since_ = context_.runtime.now();
  scene_->regions.reset_reread_bytes();
  // An earlier stage has another size, but its rays go where its frame's will.
  if (!is_a_frame(job_number(job.id))) return;
  const std::string view = view_of(job.frame->shot);
  if (view != view_) policy_.change_view();
  view_ = view;
}

// Each sender picks one of a region's assignees by its own number, which spreads the rays evenly.
void Replicator::apply(const pb::ReplicaAssignments& plan) {
  if (plan.regions_size() != plan.assignees_size() || plan.regions_size() != plan.ready_size())
    return;
  const WorkerNumber self = context_.cluster.number;
  RouteOverrides route_overrides;
  assigned_.clear();
  for (int next = 0; next < plan.regions_size();) {
    const uint32_t region = plan.regions(next);
    std::vector<WorkerNumber> ready;
    bool is_assignee = false;
    for (; next < plan.regions_size() && plan.regions(next) == region; ++next) {
      is_assignee |= plan.assignees(next) == self;
      if (plan.ready(next)) ready.push_back(static_cast<WorkerNumber>(plan.assignees(next)));
    }
    if (region >= index_.regions().size()) continue;
    if (is_assignee) {
      assigned_.push_back(region);
    } else if (!ready.empty()) {
      route_overrides.emplace_back(region, ready[self % ready.size()]);
    }
  }
  policy_.set_assigned(assigned_);
  if (route_overrides != route_overrides_) changed_ = true;
  route_overrides_ = std::move(route_overrides);
  review_soon();
  publish();
}

void Replicator::apply(const pb::Heat& heat) {
  policy_.clear_heat();
  for (int i = 0; i < min(heat.regions_size(), heat.visits_size()); ++i) {
    if (heat.regions(i) < index_.regions().size() && is_a_count(heat.visits(i)))
      policy_.note_heat(heat.regions(i), heat.visits(i));
  }
  has_idle_heat_ = !context_.cluster.is_tracing();
  review_soon();
}

void Replicator::describe(pb::Heartbeat& heartbeat, double congestion) {
  const Instant now = context_.runtime.now();
  const bool is_traced = planned_.servers(index_) != nullptr;
  const bool is_due = now - last_told_ >= traffic_period(KNOB(AS, 400));
  if (room().copied == 0 || (is_traced ? !is_due : heat_.empty())) return;
  last_told_ = now;
  pb::Traffic& traffic = *heartbeat.add_traffic();
  traffic.set_scene(index_.id().hex());
  traffic.set_busy_microseconds(std::exchange(busy_, {}).count());
  traffic.set_guest_microseconds(
      std::chrono::duration_cast<Duration>(std::exchange(guest_time_, {}) * congestion).count());
  for (const auto& [region, count] : forwarded_.take()) {
    traffic.add_regions(region);
    traffic.add_forwarded(count);
  }
  for (const auto& [region, visits] : std::exchange(heat_, {})) {
    traffic.mutable_heat()->add_regions(region);
    traffic.mutable_heat()->add_visits(visits);
  }
  traffic.set_work_microseconds(std::exchange(work_, {}).count());
  for (const uint32_t region : assigned_) {
    if (replica_cache_.is_at_hand(region)) traffic.add_assigned_at_hand(region);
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

void Replicator::inherit(const Replicator& other) {
  std::map<BlobId, uint32_t> theirs;
  for (uint32_t region = 0; region < other.index_.regions().size(); ++region) {
    if (other.policy_.recent_visits(region) > 0 || other.replica_cache_.is_at_hand(region))
      theirs.emplace(other.index_.regions()[region].blob, region);
  }
  std::vector<std::pair<uint32_t, uint32_t>> twins;
  for (uint32_t region = 0; region < index_.regions().size(); ++region) {
    const auto twin = theirs.find(index_.regions()[region].blob);
    if (twin == theirs.end()) continue;
    const float lead = other.policy_.recent_visits(twin->second) - policy_.recent_visits(region);
    policy_.note_visits(region, max(lead, 0.0F));
    twins.emplace_back(region, twin->second);
  }
  if (twins.empty() || !follow_servers()) return;
  if (view_.empty()) view_ = other.view_;
  std::ranges::stable_sort(twins, std::greater(),
                           [&](const auto& twin) { return policy_.recent_visits(twin.first); });
  const ReplicaSize limit = room();
  for (const auto& [region, twin] : twins) {
    const auto replica = other.replica_cache_.replicas().find(twin);
    if (replica == other.replica_cache_.replicas().end() || !replica->second) continue;
    if (replica_cache_.is_served(region) || replica_cache_.replicas().contains(region)) continue;
    if (!(replica_cache_.size() + replica_cache_.size_of(region)).fits(limit)) continue;
    if (content_of(index_, region) != content_of(other.index_, twin)) continue;
    replica_cache_.reserve(region);
    replica_cache_.fill(region, replica->second);
    changed_ = true;
  }
  publish();
}

void Replicator::review_soon() {
  next_review_.start(context_.runtime, 1ms * int(KNOB(REV, 50)), [this] { review(); });
}

// Returns false if the plans have not said who serves the regions.
bool Replicator::follow_servers() {
  const auto servers = planned_.last_servers(index_);
  if (!servers) return false;
  if (servers != servers_) {
    servers_ = servers;
    std::vector<bool> served;
    for (const WorkerNumber server : *servers) served.push_back(server == context_.cluster.number);
    replica_cache_.set_served(served);
    for (const uint32_t region : replica_cache_.needless()) drop(region);
    changed_ = true;
  }
  scene_->served_bytes = served_bytes_in_use();
  return true;
}

void Replicator::review() {
  if (follow_servers()) {
    evict();
    policy_.set_idle(is_idle());
    policy_.review(room());
    buy();
    if (is_idle()) unread_ = policy_.served_by_visits();
    read_ahead();
  }
  publish();
}

// A region that cannot be read is left to the rays that need it, which report that.
void Replicator::read_ahead() {
  if (is_reading_) return;
  for (; is_idle() && !unread_.empty(); unread_.pop_back()) {
    const uint32_t region = unread_.back();
    if (scene_->regions.is_resident(region) || !replica_cache_.is_served(region)) continue;
    if (replica_cache_.size_of(region).resident > memory_.room_to_read_ahead()) break;
    is_reading_ = true;
    unread_.pop_back();
    return context_.runtime.try_in(
        Runtime::Pool::kDisk, [scene = scene_, region] { scene->regions.read_ahead(region); },
        lifetime_.guard([this](const std::string&) {
          is_reading_ = false;
          read_ahead();
        }));
  }
  unread_.clear();
}

// A served region that no ray visits stays on the disk, and leaves its room to the replicas.
uint64_t Replicator::served_bytes_in_use() const {
  uint64_t bytes = replica_cache_.served_bytes();
  for (uint32_t region = 0; region < index_.regions().size(); ++region) {
    if (replica_cache_.is_served(region) && policy_.is_unvisited(region))
      bytes -= index_.regions()[region].bytes;
  }
  return bytes;
}

void Replicator::trim() {
  if (replica_cache_.size().fits(room())) return;
  evict();
  publish();
}

// Applies the changes to the replicas to the next turn's routes and to the memory budget.
void Replicator::publish() {
  if (!changed_) return;
  changed_ = false;
  scene_->route_overrides = route_overrides_;
  scene_->replicas = replica_cache_.replicas();
  scene_->replica_bytes = replica_cache_.size().copied;
  scene_->regions.charge_for(replica_cache_.native_companions());
  scene_->routes.reset();
  memory_.budget_regions();
}

// Replicas of other views stay, so that their artists find them warm. But cold replicas are evicted
// down to half of the room if texture pages can use that memory.
void Replicator::evict() {
  const ReplicaSize limit = room();
  const ReplicaSize for_cold{limit.copied / (memory_.are_pages_crowded() ? 2 : 1), limit.resident};
  if (replica_cache_.size().fits(for_cold)) return;
  for (const uint32_t region : policy_.eviction_order()) {
    if (replica_cache_.size().fits(policy_.is_cold(region) ? for_cold : limit)) break;
    drop(region);
  }
}

void Replicator::drop(uint32_t region) {
  replica_cache_.drop(region);
  changed_ = true;
}

// Each fetch may have a chunk on its way in, beside the room that its replica has reserved.
bool Replicator::may_fetch_more() const {
  const Instant now = context_.runtime.now();
  uint64_t bytes = 0;
  size_t timely = 0;
  for (const auto& [region, fetch] : fetches_) {
    bytes += min(index_.regions()[region].bytes, kBlobChunkBytes);
    timely += size_t{now - fetch.since < kOverdue};
  }
  if (is_idle()) return fetches_.size() < kIdleFetches;
  if (KNOB(FETCHES, 0) > 0) return fetches_.size() < KNOB(FETCHES, 0);
  if (now < previewing_until_ && timely >= KNOB(PF, 2)) return false;
  return fetches_.size() < kLeastFetches ||
         (fetches_.size() < kMostFetches && bytes < context_.budget.sending);
}

void Replicator::buy() {
  policy_.set_idle(is_idle());
  const PlannedScenes::Scene* plan = planned_.find(index_.id().hex());
  if (plan == nullptr || plan->suppliers->size() != servers_->size()) return;
  const ServerTable& suppliers = *plan->suppliers;
  const auto can_fetch = [&](uint32_t region) {
    return std::ranges::count(fetches_, suppliers[region], [](const auto& entry) {
             return entry.second.supplier;
           }) < kMostFetchesFromASupplier;
  };
  while (may_fetch_more()) {
    const auto purchase = policy_.next(room(), can_fetch);
    if (!purchase) return;
    const uint32_t region = purchase->region;
    BlobFetcher::Sources holders;
    for (const WorkerNumber holder : {suppliers[region], (*servers_)[region]}) {
      const Address* address = context_.cluster.address_of(holder);
      if (address != nullptr && std::ranges::count(holders, *address) == 0)
        holders.push_back(*address);
    }
    if (holders.empty()) continue;
    replica_cache_.reserve(region);
    for (const uint32_t displaced : purchase->displaced) drop(displaced);
    fetches_[region] = {suppliers[region], context_.runtime.now()};
    fetch_replica(context_, fetcher_, scene_, replica_cache_, region, std::move(holders),
                  lifetime_.guard([this, region](FetchedReplica fetched) {
                    finish(region, std::move(fetched));
                  }));
    // Until they are rebuilt, the routes keep the displaced replicas in memory.
    if (!purchase->displaced.empty()) publish();
  }
}

void Replicator::finish(uint32_t region, FetchedReplica fetched) {
  fetches_.erase(region);
  if (std::ranges::count(context_.cluster.lineup, first_job_) > 0)
    stats_.counters(first_job_).replica_bytes += fetched.bytes_from_peers;
  if (fetched.region && !replica_cache_.is_served(region)) {
    replica_cache_.fill(region, std::move(fetched.region));
    changed_ = true;
  } else {
    drop(region);
    policy_.forget(region);
  }
  buy();
  review_soon();
}

}  // namespace ferry
