#include "worker/replicator.h"

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 50ms;
constexpr size_t kMaxFetches = 8;
constexpr size_t kMaxWaiters = 64;
// A stale referral can make two workers wait for each other.
constexpr Duration kLongestWait = 1s;

}  // namespace

Replicator::Replicator(WorkerContext& context, Stage& stage, std::function<void()> on_new_routes)
    : context_(context), stage_(stage), on_new_routes_(std::move(on_new_routes)) {}

void Replicator::follow_stage() {
  const std::shared_ptr<LoadedScene>& loaded = stage_.loaded();
  if (scene_ ? loaded && scene_->loaded.lock() == loaded : !loaded) return;
  fetching_.clear();
  scene_ = loaded ? std::make_unique<Scene>(loaded) : nullptr;
  answer_waiters();
}

void Replicator::note(const StagedJob& job, std::span<const RegionVisits> visits) {
  follow_stage();
  if (job.scene != stage_.loaded()) return;
  if (job_number(job.id) > scene_->newest_job) {
    scene_->newest_job = job_number(job.id);
    scene_->policy.begin_frame();
    scene_->visits = scene_->visits_told = 0;
  }
  scene_->policy.note(visits);
  for (const RegionVisits& region : visits) scene_->visits += region.count;
  if (std::exchange(scene_->servers, job.servers) != job.servers) {
    std::vector<bool> served;
    for (const WorkerNumber server : *job.servers)
      served.push_back(server == context_.standing.number);
    scene_->shelf.set_served(served);
  }
  review_soon();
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
  shed();
  scene_->policy.review(stage_.room_for_replicas());
  buy();
  answer_waiters();
  if (!waiters_.empty()) review_soon();
  publish();
}

void Replicator::publish() {
  if (!std::exchange(scene_->changed, false)) return;
  stage_.set_replicas(scene_->shelf);
  on_new_routes_();
}

void Replicator::shed() {
  ReplicaShelf& shelf = scene_->shelf;
  for (const auto& [region, replica] : ReplicaShelf::Replicas(shelf.replicas())) {
    const std::vector<uint32_t>* planned = stage_.planned_replicas();
    if (replica && (shelf.is_served(region) ||
                    (planned != nullptr && std::ranges::count(*planned, region) == 0)))
      drop(region);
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

void Replicator::describe(pb::Heartbeat& heartbeat) {
  constexpr uint64_t kPilotVisits = 20'000;
  constexpr size_t kRegionsTold = 1024;
  follow_stage();
  if (!scene_ || stage_.planned_replicas() == nullptr) return;
  const bool has_learnt = scene_->visits >= max(kPilotVisits, 2 * scene_->visits_told);
  if (!has_learnt && !(scene_->has_news && fetching_.empty())) return;
  scene_->has_news = false;
  if (has_learnt) scene_->visits_told = scene_->visits;
  std::vector<uint32_t> regions;
  for (uint32_t region = 0; region < scene_->index->regions().size(); ++region) {
    if (scene_->policy.visits(region) > 0 && !scene_->shelf.is_served(region))
      regions.push_back(region);
  }
  std::ranges::stable_sort(regions, std::greater(),
                           [&](uint32_t region) { return scene_->policy.visits(region); });
  regions.resize(min(regions.size(), kRegionsTold));
  pb::Demand& demand = *heartbeat.mutable_demand();
  demand.set_scene(scene_->index->id().hex());
  for (const uint32_t region : regions) {
    demand.add_regions(region);
    demand.add_visits(scene_->policy.visits(region));
    demand.add_bytes(static_cast<uint32_t>(scene_->shelf.size_of(region).copied));
  }
  for (const auto& [region, replica] : scene_->shelf.replicas()) {
    if (replica) demand.add_held(region);
  }
}

std::optional<RentOrBuy::Purchase> Replicator::next_purchase() {
  const std::vector<uint32_t>* planned = stage_.planned_replicas();
  if (planned == nullptr) return scene_->policy.next(stage_.room_for_replicas());
  const ReplicaShelf& shelf = scene_->shelf;
  for (const uint32_t region : *planned) {
    if (region >= scene_->index->regions().size() || shelf.is_served(region) ||
        shelf.replicas().contains(region) || scene_->policy.visits(region) == 0 ||
        context_.standing.address_of((*scene_->servers)[region]) == nullptr)
      continue;
    const ReplicaShelf::Size more = shelf.size_of(region);
    const ReplicaShelf::Size total{shelf.size().copied + more.copied,
                                   shelf.size().resident + more.resident};
    if (total.fits(stage_.room_for_replicas())) return RentOrBuy::Purchase{region};
  }
  return std::nullopt;
}

void Replicator::buy() {
  while (fetching_.size() < kMaxFetches) {
    const auto purchase = next_purchase();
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
    scene_->has_news = true;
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
