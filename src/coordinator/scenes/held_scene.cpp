#include "coordinator/scenes/held_scene.h"

#include <fmt/format.h>

#include "coordinator/scenes/shares.h"

namespace ferry {
namespace {

constexpr Duration kReportingTime = 2s;
constexpr Duration kUseRecordPeriod = 10min;
constexpr Duration kSharingPeriod = 1s;
constexpr size_t kRegionsNamed = 12;

}  // namespace

HeldScene::HeldScene(LeaderContext& context, const Membership& membership, pb::SceneRecord record,
                     uint64_t first_revision)
    : context_(context),
      membership_(membership),
      record_(std::move(record)),
      placement_(decode_placement(record_)),
      relief_(placement_.size(), context.runtime.now()),
      last_whole_(context.runtime.now()),
      shared_at_revision_(membership.revision()),
      blobs_(context.holds.hold_everything()),
      last_use_(context.runtime.now()),
      last_save_(context.runtime.now()),
      first_revision_(first_revision),
      revision_(context.stamp_urgent()) {
  survey();
}

void HeldScene::hear(WorkerNumber worker, const pb::SceneReport& report) {
  std::vector<uint32_t>& whole = whole_[worker];
  whole.assign(report.whole_regions().begin(), report.whole_regions().end());
  std::ranges::sort(whole);
  report.has_common_blobs() ? void(with_common_.insert(worker)) : void(with_common_.erase(worker));
  stale_ = true;
}

void HeldScene::forget_worker(WorkerNumber worker) {
  hear(worker, pb::SceneReport());
  relief_.forget_worker(worker);
}

uint64_t HeldScene::replica_bytes(WorkerNumber worker) const {
  return context_.options.replicas.planned_bytes(record_.geometry_bytes(),
                                                 membership_[worker].record.memory());
}

bool HeldScene::is_whole_on(WorkerNumber worker, uint32_t region) const {
  const auto whole = whole_.find(worker);
  return whole != whole_.end() && std::ranges::binary_search(whole->second, region);
}

size_t HeldScene::count_relying_on(WorkerNumber worker) const {
  const auto whole = whole_.find(worker);
  if (whole == whole_.end()) return 0;
  return std::ranges::count_if(whole->second, [&](uint32_t region) {
    if (region >= placement_.size()) return false;
    Holders others = placement_[region];
    std::erase_if(others, [&](WorkerNumber other) {
      return !membership_.is_staying(other) || !is_whole_on(other, region);
    });
    return membership_.copies_among(others) < 2;
  });
}

void HeldScene::review() {
  review_copies();
  review_shares();
  if (!traced_) return;
  uint64_t least_room = ~uint64_t{0};
  for (const WorkerNumber home : membership_.homes())
    least_room = min(least_room, replica_bytes(home));
  const HotRegionBalancer::Farm farm{servers_, membership_.homes(),
                                     record_.geometry_bytes() / max<size_t>(servers_.size(), 1),
                                     least_room};
  if (!relief_.review(farm, context_.runtime.now())) return;
  relief_revision_ = context_.stamp();
  const bool is_in_force = std::ranges::count(relief_.plan().ready(), true) > 0;
  const bool was_in_force = std::exchange(relief_is_in_force_, is_in_force);
  if (is_in_force && !was_in_force)
    context_.runtime.info("deputies take some of the rays of scene {}",
                          LogField("scene", record_.name()));
}

void HeldScene::review_copies() {
  const Instant now = context_.runtime.now();
  if (is_whole()) last_whole_ = now;
  const bool wanting =
      (short_of_copies_ > 0 || !membership_.leaving().empty()) && now - last_survey_ >= 1s;
  if (!stale_ && !wanting && membership_revision_ == membership_.revision()) return;
  if (record_.state() != pb::SceneRecord::UPLOADING) mend(true);
  survey();
  if (record_.state() == pb::SceneRecord::COPYING && short_of_copies_ == 0 &&
      common_copies_ >= membership_.copies() &&
      (record_.was_held() || membership_.can_take_new_data())) {
    record_.set_state(pb::SceneRecord::HELD);
    record_.set_was_held(true);
    save();
  }
}

void HeldScene::mend(bool wait_for_the_absent) {
  bool changed = false;
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    changed |= mend_holders(placement_[region], region, membership_, wait_for_the_absent,
                            [&](WorkerNumber worker) { return is_whole_on(worker, region); });
  }
  if (changed) publish_placement();
}

// One round of moves at a time, and only while every copy is where it should be.
void HeldScene::review_shares() {
  const Instant now = context_.runtime.now();
  if (shared_at_revision_ == membership_.revision() || !is_held() || now < next_sharing_) return;
  next_sharing_ = now + kSharingPeriod;
  // Workers that join together are given their parts together.
  if (std::exchange(steady_revision_, membership_.revision()) != membership_.revision()) return;
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    const auto is_awaited = [&](WorkerNumber worker) {
      return membership_.can_write(worker) ? !is_whole_on(worker, region)
                                           : membership_.is_briefly_down(worker);
    };
    if (std::ranges::any_of(placement_[region], is_awaited)) return;
  }
  const size_t moves =
      level_shares(placement_, record_.geometry_bytes() + record_.texture_bytes(), membership_);
  if (moves == 0) return void(shared_at_revision_ = membership_.revision());
  context_.runtime.info("moving {} regions of scene {} to workers that have too few",
                        LogField("regions", moves), LogField("scene", record_.name()));
  stale_ = true;
  publish_placement();
}

void HeldScene::publish_placement() {
  encode_placement(placement_, record_);
  revision_ = context_.stamp_urgent();
  save();
}

Holders HeldScene::sound_holders(uint32_t region) const {
  Holders sound = placement_[region];
  std::erase_if(sound, [&](WorkerNumber worker) {
    return !membership_.is_up(worker) || !is_whole_on(worker, region);
  });
  return sound;
}

void HeldScene::survey() {
  stale_ = false;
  membership_revision_ = membership_.revision();
  last_survey_ = context_.runtime.now();
  lost_.clear();
  short_of_copies_ = 0;
  std::vector<WorkerNumber> servers;
  Holders good;
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    good = sound_holders(region);
    const auto quick = std::ranges::find_if(good, [&](WorkerNumber worker) {
      return membership_.is_staying(worker) && !membership_.is_slow(worker);
    });
    servers.push_back(quick != good.end() ? *quick : good.empty() ? kNoWorker : good[0]);
    if (good.empty()) lost_.push_back(region);
    if (membership_.copies_among(good) < membership_.copies()) ++short_of_copies_;
  }
  good.assign(with_common_.begin(), with_common_.end());
  std::erase_if(good, [&](WorkerNumber worker) { return !membership_.is_up(worker); });
  common_copies_ = membership_.copies_among(good);
  if (traced_ && servers != servers_) revision_ = context_.stamp_urgent();
  if (servers != servers_) memory_use_.reset();
  servers_ = std::move(servers);
}

void HeldScene::replace_absent_holders() {
  mend(false);
  stale_ = true;
}

void HeldScene::await_copies() {
  if (record_.state() == pb::SceneRecord::COPYING) return;
  record_.set_state(pb::SceneRecord::COPYING);
  revision_ = context_.stamp_urgent();
  stale_ = true;
  save();
}

void HeldScene::set_name(const std::string& name) {
  if (name == record_.name()) return;
  record_.set_name(name);
  save();
}

void HeldScene::set_origin(const pb::HarborOrigin& origin) {
  if (record_.has_origin()) return;
  *record_.mutable_origin() = origin;
  save();
}

void HeldScene::set_traced(bool traced) {
  if (traced) note_use();
  if (std::exchange(traced_, traced) != traced) revision_ = context_.stamp_urgent();
}

void HeldScene::hold_blobs(const SceneIndex& index) {
  if (footprint_) return;
  footprint_.emplace(index);
  std::vector<BlobId> ids = {index.id()};
  for (const auto& region : index.regions()) ids.push_back(region.blob);
  for (const SceneIndex::AssetRecord& record : index.assets()) ids.push_back(record.asset.blob);
  blobs_ = context_.holds.hold(std::move(ids));
}

// Until the index has been read, it is taken to fill them.
double HeldScene::fullness() const { return footprint_ ? memory_use().fullness : 1; }

const HeldScene::MemoryUse& HeldScene::memory_use() const {
  if (memory_use_) return *memory_use_;
  MemoryUse& use = memory_use_.emplace();
  for (const auto& [worker, share] : footprint_->shares(servers_)) {
    const uint64_t needed = record_.index().bytes() + share.regions + share.companions;
    const uint64_t abroad = record_.geometry_bytes() - min(record_.geometry_bytes(), share.regions);
    // A worker counts a companion again for the replicas that use it.
    const uint64_t copied = min(replica_bytes(worker), abroad);
    const uint64_t replicas = copied == 0 ? 0 : copied + share.companions;
    const uint64_t room = max(membership_[worker].budget().scene, uint64_t{1});
    use.fullness =
        max(use.fullness, static_cast<double>(needed + replicas) / static_cast<double>(room));
    if (needed <= room) continue;
    ++use.short_workers;
    if (needed - room > use.needed - use.room)
      std::tie(use.worker, use.needed, use.room) = std::tuple(worker, needed, room);
  }
  return use;
}

std::string HeldScene::describe_shortage() const {
  if (!footprint_ || memory_use().short_workers == 0) return "";
  const MemoryUse& use = memory_use();
  return fmt::format(
      "slowed by {} worker{} short of memory: {} has room for {} of the {} that it serves, and "
      "reads "
      "the rest from its disk again and again; add workers, or bring back those that are down",
      use.short_workers, use.short_workers == 1 ? " that is" : "s that are",
      membership_[use.worker].record.name(), format_size(use.room), format_size(use.needed));
}

void HeldScene::note_use() {
  last_use_ = context_.runtime.now();
  record_.set_used_at(context_.runtime.unix_seconds());
  if (last_use_ - last_save_ >= kUseRecordPeriod) save();
}

void HeldScene::set_removed(bool removed) {
  if (removed == record_.removed()) return;
  record_.set_removed(removed);
  save();
}

void HeldScene::save() {
  last_save_ = context_.runtime.now();
  context_.election.write({{kPrefix + record_.index().id(), record_.SerializeAsString()}}, [] {});
}

bool HeldScene::is_missing_blobs() const {
  return !is_whole() && context_.runtime.now() - last_whole_ >= kReportingTime;
}

std::string HeldScene::describe_loss() const {
  const std::string remedy = "the job resumes when a copy is back, or the scene is pushed again";
  if (lost_.empty())
    return fmt::format("no worker that is up has the index and images of scene {}; {}",
                       record_.name(), remedy);
  std::set<std::string> machines;
  for (const uint32_t region : lost_) {
    for (size_t i = 0; i < min<size_t>(2, placement_[region].size()); ++i) {
      const pb::WorkerInfo worker = membership_.info(placement_[region][i]);
      const char* why_down = worker.disk_hangs() ? "its disk hangs" : "down";
      machines.insert(fmt::format("{} ({})", worker.name(),
                                  worker.up() ? "up, but its copy is gone" : why_down));
    }
  }
  const size_t named = min(kRegionsNamed, lost_.size());
  return fmt::format("scene {} has no copy of region{} {}{}, which {} on {}; {}", record_.name(),
                     lost_.size() > 1 ? "s" : "", fmt::join(std::span(lost_).first(named), ", "),
                     named < lost_.size() ? fmt::format(" and {} more", lost_.size() - named) : "",
                     lost_.size() > 1 ? "were" : "was", fmt::join(machines, ", "), remedy);
}

pb::SceneInfo HeldScene::info() const {
  pb::SceneInfo info;
  info.set_id(record_.index().id());
  info.set_name(record_.name());
  info.set_held(is_held());
  info.set_was_held(record_.was_held());
  const double missing = static_cast<double>(lost_.size() + short_of_copies_) /
                         static_cast<double>(2 * placement_.size() + 1);
  info.set_progress(is_held() ? 1 : min(0.99, 1 - missing));
  info.set_copies(membership_.copies());
  info.set_regions(record_.regions());
  info.set_lost_regions(static_cast<uint32_t>(lost_.size()));
  info.set_regions_short_of_copies(short_of_copies_);
  info.set_triangles(record_.triangles());
  info.set_geometry_bytes(record_.geometry_bytes());
  info.set_texture_bytes(record_.texture_bytes());
  info.set_removed(record_.removed());
  info.set_used_at(record_.used_at());
  info.mutable_jobs()->Add(pins_.begin(), pins_.end());
  return info;
}

void HeldScene::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  if (revision_ > since) *plan.add_scenes() = plan_for(worker);
  if (traced_ && relief_revision_ > 0 && max(revision_, relief_revision_) > since) {
    pb::ReliefPlan& relief = *plan.add_relief() = relief_.plan();
    relief.set_scene(record_.index().id());
  }
}

pb::ScenePlan HeldScene::plan_for(WorkerNumber worker) const {
  pb::ScenePlan plan;
  *plan.mutable_index() = record_.index();
  *plan.mutable_images() = record_.images();
  plan.set_repair(record_.state() != pb::SceneRecord::UPLOADING);
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    if (std::ranges::count(placement_[region], worker) > 0) plan.add_regions(region);
  }
  plan.set_replica_bytes(context_.options.replicas.most_bytes(record_.geometry_bytes()));
  if (traced_) plan.mutable_servers()->Add(servers_.begin(), servers_.end());
  return plan;
}

}  // namespace ferry
