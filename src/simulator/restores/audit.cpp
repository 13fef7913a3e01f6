#include "simulator/restores/audit.h"

#include "protocol/stored/store_keys.h"
#include "store/tile_state.h"

namespace ferry::simulator {
namespace {

uint32_t tiles_of(const Order& order) { return film_tiles(order.shot.window()).count(); }

Holdings listed_by(Site& site) {
  const pb::FarmInfo farm = site.status();
  if (farm.term() == 0) throw Violation("the farm does not answer");
  Holdings listed;
  for (const pb::SceneInfo& scene : farm.scenes()) {
    for (const std::string& name : scene.names()) listed[name].is_named = scene.was_held();
  }
  for (const pb::JobInfo& job : farm.jobs()) {
    Holding& holding = listed[job.submitted_as()];
    holding.job = job.job();
    holding.is_done = job.state() == pb::JobInfo::DONE;
    holding.kept_until = Time::max();
  }
  return listed;
}

}  // namespace

// Few orders share a scene, so that what is removed is soon collected, and yet comes again.
Order& Audit::draw_order() {
  const std::string name = fmt::format("take-{}", scenes_.size());
  ToyScene& scene = scenes_.emplace_back(
      random_.chance(0.3f) ? toy_scenes()[random_.below(2)]
                           : bake_crates(name, 2 + random_.below(5), 4 * kKilobyte));
  scene.name = name;
  return orders_
      .try_emplace(name, "ann/" + name, scene, 1 + random_.below(3), 2, random_, has_light_caches_)
      .first->second;
}

Bucket Audit::after_all_deletions() const {
  Bucket rest = bucket;
  for (const std::string& key : deletions) {
    if (rest.objects().contains(key)) rest.remove(key);
  }
  return rest;
}

void Audit::check_store(const Holdings& holdings) const {
  const Bucket rest = after_all_deletions();
  check_bytes(rest, holdings, timeline_.now());
  for (const auto& [name, backup] : backups) {
    if (backup.acknowledged && !backup.may_be_removed)
      check_bytes(rest, backup.holdings, *backup.acknowledged);
  }
}

void Audit::check_bytes(const Bucket& store, const Holdings& holdings, Time time) const {
  for (const auto& [name, holding] : holdings) {
    const Order& order = orders_.at(name);
    const bool has_job = holding.job != 0 && time < holding.kept_until;
    if (!has_job && !holding.is_named) continue;
    std::vector<BlobId> blobs = has_job ? shot_blobs(order.shot) : std::vector<BlobId>();
    for (const auto& entry : order.scene.blobs.all()) blobs.push_back(entry.first);
    for (const BlobId& id : blobs) {
      if (!store.has(Ledger::blob(id)))
        throw Violation("blob {} of {} is lost, or a deletion has named it", id.hex(), name);
    }
    for (uint32_t tile = 0; has_job && holding.is_done && tile < tiles_of(order); ++tile) {
      if (!store.has(Ledger::tile_state(holding.job, tile, order.shot.samples)))
        throw Violation("tile {} of job {} is lost, or a deletion has named it", tile, holding.job);
    }
  }
}

void Audit::check_farm(Site& site, const Holdings& holdings, std::optional<Time> as_of) {
  Holdings listed = listed_by(site);
  for (const auto& [name, holding] : holdings) {
    const Holding& found = listed[name];
    if (holding.is_named && !found.is_named) throw Violation("the scene {} is missing", name);
    if (holding.job == 0 || as_of.value_or(timeline_.now()) >= holding.kept_until) continue;
    if (found.job != holding.job) throw Violation("job {} of {} is missing", holding.job, name);
    if (holding.is_done && !found.is_done) throw Violation("job {} is no longer done", found.job);
  }
  for (const auto& [name, holding] : listed) {
    if (holding.job == 0) continue;
    pb::ApiRequest request;
    request.mutable_job()->set_job(holding.job);
    pb::ApiResponse answer = site.ask(request);
    for (int waited = 0; answer.has_job() && !has_ended(answer.job()); ++waited) {
      if (waited == 180)
        throw Violation("job {} never ends: {}", holding.job, answer.job().reason());
      site.run_for(1s);
      answer = site.ask(request);
    }
    if (answer.job().state() == pb::JobInfo::FAILED)
      throw Violation("job {} has failed: {}", holding.job, answer.job().reason());
    if (answer.job().state() == pb::JobInfo::DONE) check_image(site, answer.job());
  }
}

void Audit::check_image(Site& site, const pb::JobInfo& job) {
  Order& order = orders_.at(job.submitted_as());
  pb::ApiRequest request;
  request.mutable_tiles()->set_job(job.job());
  for (uint32_t tile = 0; tile < tiles_of(order); ++tile) request.mutable_tiles()->add_tiles(tile);
  const pb::ApiResponse answer = site.ask(request);
  std::set<uint32_t> exact;
  for (const std::string& state : answer.states()) {
    const std::optional<TileStateName> name = check_tile_state(bytes_of(state));
    if (name && text_of(encode_tile_state(
                    *name, order.reference.at(name->tile, order.shot.samples))) == state)
      exact.insert(name->tile);
  }
  if (exact.size() != tiles_of(order) && listed_by(site)[order.scene.name].job == job.job())
    throw Violation("job {} gives only {} exact tiles: {}", job.job(), exact.size(),
                    answer.message());
}

void Audit::rehearse(const std::string& name) try {
  const Backup& backup = backups.at(name);
  const bool must_be_listed = backup.acknowledged && !backup.may_be_removed;
  // Its records may be there for a while, though a deletion has named them.
  Bucket copy = after_all_deletions();
  bool has_records = false;
  for (const auto& [key, bytes] : bucket.objects()) {
    if (StoreKeys::backup_at(key).value_or(StoreKeys::Backup{}).name != name) continue;
    has_records = true;
    if (!must_be_listed) copy.put(key, bytes);
  }
  if (!has_records && !must_be_listed) return;

  timeline_.log("auditor", "rehearses {}", name);
  Timeline timeline(timeline_.story_stream("rehearsal").bits(), verbose_);
  Site site(timeline, copy);
  // What is traced again must not make up for what the backup lacks.
  site.gate = [](const Machine& machine, std::string_view verb, const std::string&) {
    return machine.role == Machine::Role::kWorker && verb == "put" ? Site::Fate::kFails
                                                                   : Site::Fate::kPasses;
  };
  if (std::ranges::count(site.list_backups().backups(), name, &pb::BackupInfo::backup) == 0) {
    if (must_be_listed) throw Violation("it is not listed");
    return;
  }
  const pb::ApiResponse answer = site.ask(Site::backup_change(pb::BackupChange::RESTORE, name));
  if (answer.status() != pb::ApiResponse::OK)
    throw Violation("it is refused: {}", answer.message());
  check_bytes(copy, listed_by(site), {});
  site.gate = nullptr;
  check_farm(site, backup.holdings, backup.acknowledged);
} catch (const Violation& violation) {
  throw Violation("in a rehearsal of {}, {}", name, violation.what());
}

}  // namespace ferry::simulator
