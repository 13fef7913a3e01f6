#include "coordinator/scenes/held_scene.h"

#include <fmt/format.h>

#include "coordinator/scenes/push_plan.h"
#include "coordinator/scenes/shares.h"

namespace ferry {
namespace {

constexpr Duration kUseRecordPeriod = 10min;
constexpr size_t kMendingPerReview = 16'384;
constexpr double kFullnessTolerance = 0.05;
constexpr size_t kRegionsNamed = 12;

struct Shortage {
  std::string worker;
  uint64_t needed;
  uint64_t room;
};

std::string describe(std::span<const Shortage> shortages) {
  if (shortages.empty()) return "";
  const Shortage& worst = *std::ranges::max_element(
      shortages, {}, [](const Shortage& shortage) { return shortage.needed - shortage.room; });
  return fmt::format(
      "slowed by {} worker{} short of memory: {} has room for {} of the {} that it serves, and "
      "reads the rest from its disk again and again; add workers, or bring back those that are "
      "down",
      shortages.size(), shortages.size() == 1 ? " that is" : "s that are", worst.worker,
      format_size(worst.room), format_size(worst.needed));
}

}  // namespace

HeldScene::HeldScene(LeaderContext& context, const Membership& membership, pb::SceneRecord record,
                     uint64_t first_revision)
    : context_(context),
      membership_(membership),
      record_(std::move(record)),
      copies_(context, membership, decode_placement(record_),
              record_.geometry_bytes() + record_.texture_bytes(), first_revision != 0),
      balancer_(copies_.placement().size(), context.runtime.now()),
      heat_(copies_.placement().size(), record_.heat()),
      last_reported_(context.runtime.now()),
      last_whole_(context.runtime.now()),
      shared_at_revision_(membership.revision()),
      sharers_(hash_of_sharers(membership)),
      last_use_(context.runtime.now()),
      unused_since_(first_revision != 0 ? last_use_ : context.clock.time_of(record_.used_until())),
      last_save_(context.runtime.now()),
      first_revision_(first_revision),
      revision_(context.plan.stamp_urgent()) {
  copies_.common().set_blobs(record_);
  if (first_revision == 0) hold_unread_blobs();
  spares_textures_ = pages_on_demand_ = record_.is_stored();
  if (record_.format() != kRecordFormat) set_unreadable();
}

// The images are named, because a job's shot may have them too.
void HeldScene::hold_unread_blobs() {
  std::vector<BlobId> named = {blob_id(record_.index())};
  for (const pb::BlobRef& image : record_.images()) named.push_back(blob_id(image));
  blobs_ = context_.holds.hold(std::move(named));
  unread_blobs_ = context_.holds.hold_everything();
}

pb::SceneRecord HeldScene::parse_record(const std::string& key, const std::string& text) {
  pb::SceneRecord record;
  if (!record.ParseFromString(text) || key != kPrefix + blob_id(record.index()).hex() ||
      decode_placement(record).size() != record.regions())
    throw BadInput("it is malformed");
  for (const pb::BlobRef& image : record.images()) blob_id(image);  // It throws for a bad id.
  return record;
}

// The scene's other blobs become strays, which are kept for `--keep-unused`.
void HeldScene::set_unreadable() {
  if (!is_readable_) return;
  is_readable_ = false;
  hold_unread_blobs();
  unread_blobs_.reset();
  for (const auto& entry : membership_.known()) copies_.forget_worker(entry.second);
  copies_.common().forget_holders();
  revision_ = context_.plan.stamp_urgent();
  context_.runtime.warn("{}", describe_loss());
}

void HeldScene::require_readable() const {
  if (!is_readable_) throw BadInput("{}", describe_loss());
}

void HeldScene::hear(WorkerNumber worker, const pb::SceneReport& report) {
  if (is_shelved() && report.ByteSizeLong() > 0) return;
  copies_.hear(worker, {report.whole_regions().begin(), report.whole_regions().end()},
               report.is_listing() || !is_readable_);
  copies_.common().hear(worker, report.has_common_blobs());
  if (report.has_common_blobs() == with_common_.contains(worker)) return;
  if (report.has_common_blobs()) {
    with_common_.insert(worker);
  } else {
    with_common_.erase(worker);
  }
  membership_revision_ = 0;
}

void HeldScene::hear(WorkerNumber worker, const pb::Traffic& traffic) {
  heat_.hear(traffic, context_.runtime.now());
  balancer_.hear(worker, traffic);
}

void HeldScene::forget_worker(WorkerNumber worker) {
  hear(worker, pb::SceneReport());
  copies_.forget_worker(worker);
  copies_.common().forget_worker(worker);
  balancer_.forget_worker(worker);
}

uint64_t HeldScene::replica_bytes(WorkerNumber worker) const {
  return context_.options.replicas.planned_bytes(record_.geometry_bytes(),
                                                 membership_[worker].record.memory());
}

// A copy that the worker has been told to fetch may arrive at any moment, so it counts as its own.
size_t HeldScene::count_relying_on(WorkerNumber worker) const {
  const bool is_up = membership_.is_up(worker);
  if (!is_repaired() || can_do_without_workers() || is_shelved() ||
      (is_safe_in_the_store() && !is_up))
    return 0;
  const uint32_t copies = membership_.copies_to_leave(worker, copies_.spread());
  std::vector<uint32_t> regions;
  std::ranges::set_union(copies_.reported_by(worker), copies_.regions_of(worker),
                         std::back_inserter(regions));
  const auto is_short = [&](uint32_t region) {
    if (is_up && copies_.servers()[region] == kNoWorker && !copies_.is_whole_on(worker, region))
      return false;
    return membership_.staying_copies_among(sound_holders(region), copies_.spread()) < copies;
  };
  const size_t count = std::ranges::count_if(regions, is_short);
  return max<size_t>(count, (has_its_index() || !is_up) && staying_common_copies_ < copies ? 1 : 0);
}

size_t HeldScene::review() {
  review_demand();
  review_textures();
  if (!is_readable_ || is_shelved()) return survey();
  size_t work = review_copies();
  work += review_shares();
  if (saved_revision_ != copies_.revision() && !awaits_saving_ &&
      context_.runtime.now() - last_save_ >= kCostlyPeriod) {
    awaits_saving_ = true;
    context_.election.write_at_leisure(lifetime_.guard([this] {
      awaits_saving_ = false;
      if (saved_revision_ != copies_.revision()) save();
    }));
  }
  if (traced_) review_assignees();
  return work;
}

void HeldScene::review_assignees() {
  const std::vector<WorkerNumber>& servers = copies_.servers();
  uint64_t least_room = ~uint64_t{0};
  for (const WorkerNumber home : membership_.homes())
    least_room = min(least_room, replica_bytes(home));
  const HotRegionBalancer::Farm farm{servers, membership_.homes(),
                                     record_.geometry_bytes() / max<size_t>(servers.size(), 1),
                                     least_room, context_.options.replicas.rent_bytes};
  if (!balancer_.review(farm, context_.runtime.now())) return;
  assignments_revision_ = context_.plan.stamp();
  const bool is_in_force = std::ranges::count(balancer_.plan().ready(), true) > 0;
  const bool was_in_force = std::exchange(has_ready_assignee_, is_in_force);
  if (is_in_force && !was_in_force)
    context_.runtime.info("assigned replicas take some of the rays of scene {}",
                          LogField("scene", record_.name()));
}

void HeldScene::review_heat(bool is_farm_idle, bool is_latest) {
  const Instant now = context_.runtime.now();
  const bool is_expected = is_farm_idle && is_latest && is_whole() && !record_.removed();
  if (is_expected && !is_expected_) {
    publish_servers();
    heat_revision_ = context_.plan.stamp();
  }
  is_expected_ = is_expected;
  if (!traced_ && !is_latest) {
    heat_ = HeatMap(record_.regions(), {});
    heat_revision_ = 0;
    return record_.clear_heat();
  }
  const uint64_t region_bytes = record_.geometry_bytes() / max(record_.regions(), 1U);
  const HeatMap::Farm farm{
      max<size_t>(membership_.homes().size(), 1), is_farm_idle,
      static_cast<double>(region_bytes) / context_.options.replicas.rent_bytes};
  if (!heat_.review(farm, now)) return;
  heat_revision_ = context_.plan.stamp();
  *record_.mutable_heat() = heat_.plan();
  if (heat_saved_at_ && now - *heat_saved_at_ < kUseRecordPeriod) return;
  heat_saved_at_ = now;
  save();
}

size_t HeldScene::review_copies() {
  if (is_whole()) last_whole_ = context_.runtime.now();
  if (!lacks_only_reports()) last_reported_ = context_.runtime.now();
  size_t work = survey();
  copies_.set_stored(is_stored());
  if (is_repaired()) work += copies_.mend(kMendingPerReview);
  work += survey();
  note_forgotten_holders();
  const bool is_safe = context_.store.exists()
                           ? store_check_.has_passed(context_.store) && is_whole()
                           : is_fully_copied();
  if (claim_check_.passes(context_.claim, context_.runtime.now(),
                          record_.state() == pb::SceneRecord::COPYING && is_safe) &&
      (record_.was_held() || membership_.can_take_new_data())) {
    if (!knows_its_blobs() && !unread_blobs_) hold_unread_blobs();
    record_.set_state(pb::SceneRecord::HELD);
    record_.set_was_held(true);
    context_.history.write(record_to_save());
  }
  return work;
}

size_t HeldScene::review_common_blobs(const BlobDirectory& directory) {
  if (is_shelved()) return 0;
  // The holders of its regions make the copies that it needs, if it has any.
  const bool is_short = (!is_readable_ || record_.regions() == 0) &&
                        staying_common_copies_ < membership_.wanted_copies();
  return copies_.common().review(directory, is_short ? Need::kRepair : Need::kNew);
}

size_t HeldScene::find_lost_regions(const BlobDirectory& directory) {
  if (!known_blobs_ || !record_.was_held() || is_shelved() || !is_readable_ ||
      !is_missing_blobs() || context_.runtime.now() < next_search_)
    return 0;
  const size_t first = min(searched_, lost_regions().size());
  const size_t count = min(kMaxIdsPerCall, lost_regions().size() - first);
  // The regions' blobs come after the index.
  for (const uint32_t region : std::span(lost_regions()).subspan(first, count))
    copies_.adopt(region, directory.holders(known_blobs_->ids.at(1 + region)));
  searched_ = first + count < lost_regions().size() ? first + count : 0;
  if (searched_ == 0) next_search_ = context_.runtime.now() + kCostlyPeriod;
  return count;
}

// A forgotten worker leaves the placement, and its number goes to another, so its name is kept.
void HeldScene::note_forgotten_holders() {
  const int before = record_.forgotten_holders_size();
  for (const std::string& name : copies_.take_forgotten_holders()) {
    if (std::ssize(record_.forgotten_holders()) < static_cast<int>(kRegionsNamed) &&
        std::ranges::count(record_.forgotten_holders(), name) == 0)
      record_.add_forgotten_holders(name);
  }
  if (lost_regions().empty()) record_.clear_forgotten_holders();
  if (record_.forgotten_holders_size() != before) save();
}

// Rebalances regions onto new workers, one round at a time, and only while no copy is missing.
size_t HeldScene::review_shares() {
  const Instant now = context_.runtime.now();
  if (shared_at_revision_ == membership_.revision() || !is_held() || !is_whole() ||
      !copies_.is_mended() || now < next_sharing_)
    return 0;
  next_sharing_ = now + kCostlyPeriod;
  // Wait for a steady membership, so that workers that join together get their shares together.
  if (steady_revision_ != membership_.revision()) {
    steady_revision_ = membership_.revision();
    return 0;
  }
  for (const auto& [name, worker] : membership_.known()) {
    const std::span<const uint32_t> planned = copies_.regions_of(worker);
    const bool is_awaited = membership_.can_write(worker)
                                ? !std::ranges::includes(copies_.reported_by(worker), planned)
                                : membership_.is_briefly_down(worker) && !planned.empty();
    if (is_awaited) return 0;
  }
  Placement placement = copies_.placement();
  const uint64_t sharers = hash_of_sharers(membership_);
  const size_t moves = sharers == sharers_
                           ? 0
                           : level_shares(placement, copies_.sizes(), membership_, copies_.terms());
  sharers_ = moves == 0 ? sharers : 0;
  if (moves == 0) {
    shared_at_revision_ = membership_.revision();
  } else {
    context_.runtime.info("moving {} regions of scene {} to workers that have too few",
                          LogField("regions", moves), LogField("scene", record_.name()));
    copies_.move_to(placement);
  }
  return 2 * placement.size();
}

size_t HeldScene::survey() {
  if (membership_revision_ != membership_.revision()) {
    membership_revision_ = membership_.revision();
    Holders up(with_common_.begin(), with_common_.end());
    std::erase_if(up, [&](WorkerNumber worker) { return !membership_.is_up(worker); });
    common_copies_ = membership_.copies_among(up);
    staying_common_copies_ = membership_.staying_copies_among(up);
  }
  const size_t looked_at = copies_.survey();
  if (looked_at == 0) return 0;
  fullness_is_stale_ = true;
  if (traced_ || is_expected_) publish_servers();
  return looked_at;
}

// This is not urgent, because a region that moves stays with its last server for a while. A change
// of workers makes the plan urgent by itself.
void HeldScene::publish_servers() {
  const uint64_t revision = context_.plan.revision() + 1;
  const bool has_new_servers = server_log_.update(copies_.servers(), revision);
  if (supplier_log_.update(copies_.suppliers(), revision) || has_new_servers)
    servers_revision_ = context_.plan.stamp();
}

void HeldScene::await_copies() {
  if (record_.state() == pb::SceneRecord::COPYING) return;
  record_.set_state(pb::SceneRecord::COPYING);
  revision_ = context_.plan.stamp_urgent();
  save();
}

void HeldScene::set_traced(bool traced) {
  if (traced) note_use();
  if (traced_ == traced) return;
  traced_ = traced;
  if (traced) publish_servers();
  servers_revision_ = context_.plan.stamp_urgent();
}

void HeldScene::set_host(HeldScene& host) {
  if (host_ == &host) return;
  host_ = &host;
  host_revision_ = context_.plan.stamp_urgent();
}

void HeldScene::set_view(const std::string& view) {
  balancer_.set_view(view);
  if (view != view_) heat_.change_view();
  view_ = view;
}

void HeldScene::hold_blobs(const SceneIndex& index) {
  record_.set_blobs(index.regions().size() + index.assets().size());
  if (footprint_) return;
  footprint_.emplace(index);
  copies_.set_sizes(region_sizes(index));
  if (context_.store.exists()) sizes_without_textures_ = region_sizes(index, false);
  if (std::ranges::any_of(membership_.up(), [&](WorkerNumber up) { return is_too_large_for(up); }))
    revision_ = context_.plan.stamp_urgent();
  known_blobs_ = std::make_shared<const BlobHolds::SceneBlobs>(BlobHolds::SceneBlobs{
      blobs_of(index), disk_bytes_of(index, placement(), membership_.up().size())});
  if (!BlobFilter::decode(recorded_filter_)) {
    context_.history.write(
        {{kFilterPrefix + record_.index().id(), BlobFilter(known_blobs_->ids).encoded()}});
  }
  recorded_filter_ = std::string();
  blobs_ = context_.holds.hold_scene(known_blobs_, artist_);
  unread_blobs_.reset();
}

// A scene has no filter until some leader has read its index. It goes on holding every blob, unless
// none of it was ever confirmed as saved.
void HeldScene::hold_by_filter() {
  if (knows_its_blobs() || is_held_by_filter_) return;
  is_held_by_filter_ = true;
  if (std::optional<BlobFilter> filter = BlobFilter::decode(recorded_filter_)) {
    unread_blobs_ = context_.holds.hold_matching(std::move(*filter));
  } else if (!record_.was_held()) {
    unread_blobs_.reset();
  }
}

void HeldScene::charge_to(std::string_view artist) {
  if (artist == artist_) return;
  artist_ = artist;
  if (known_blobs_) blobs_ = context_.holds.hold_scene(known_blobs_, artist_);
}

// A new leader uses the recorded figure until it has read the index, or it would stop scenes that
// are being traced side by side. Without a figure, the scene is assumed to fill the workers.
double HeldScene::fullness() {
  if (!footprint_) return record_.fullness() > 0 ? record_.fullness() : 1;
  const Instant now = context_.runtime.now();
  if (fullness_ && (!fullness_is_stale_ || now - fullness_at_ < kCostlyPeriod)) return *fullness_;
  fullness_is_stale_ = false;
  fullness_at_ = now;
  fullness_ = bare_fullness_ = 0;
  std::vector<Shortage> shortages;
  for (const auto& [worker, share] : footprint_->shares(copies_.servers())) {
    const uint64_t abroad = record_.geometry_bytes() - min(record_.geometry_bytes(), share.regions);
    const uint64_t copied = min(replica_bytes(worker), abroad);
    const uint64_t needed = footprint_->empty_bytes() + share.regions + share.companions;
    const uint64_t room = max(membership_[worker].budget().scene, uint64_t{1});
    fullness_ = max(*fullness_, static_cast<double>(needed + copied) / static_cast<double>(room));
    bare_fullness_ = max(*bare_fullness_, static_cast<double>(needed) / static_cast<double>(room));
    if (needed > room) shortages.push_back({membership_[worker].record.name(), needed, room});
  }
  shortage_ = describe(shortages);
  if (std::abs(*fullness_ - record_.fullness()) > kFullnessTolerance * *fullness_) {
    record_.set_fullness(*fullness_);
    save();
  }
  return *fullness_;
}

void HeldScene::note_use() {
  unused_since_ = last_use_ = context_.runtime.now();
  record_.set_used_at(context_.runtime.unix_seconds());
  if (context_.clock.read() < record_.used_until()) return;
  record_.set_used_until(
      context_.clock.read(std::min(kUseRecordPeriod, context_.options.keep_unused / 4)));
  save();
}

void HeldScene::set_standing(const pb::SceneStanding& standing, Election::Writes& writes) {
  if (standing.SerializeAsString() == this->standing().SerializeAsString()) return;
  record_.set_name(standing.name());
  record_.set_removed(standing.removed());
  standing_ = standing;
  restate_standing(writes);
}

void HeldScene::restate_standing(Election::Writes& writes) const {
  writes[kStandingPrefix + record_.index().id()] = standing().SerializeAsString();
}

pb::SceneStanding HeldScene::standing() const {
  pb::SceneStanding standing = standing_;
  standing.set_name(record_.name());
  standing.set_removed(record_.removed());
  return standing;
}

Election::Writes HeldScene::record_to_save() {
  last_save_ = context_.runtime.now();
  if (saved_revision_ != copies_.revision()) encode_placement(copies_.placement(), record_);
  saved_revision_ = copies_.revision();
  return {{kPrefix + record_.index().id(), record_.SerializeAsString()}};
}

void HeldScene::save() { context_.history.write_uncopied(record_to_save()); }

bool HeldScene::is_fully_copied() const {
  return copies_.count_short_of_copies() == 0 && staying_common_copies_ >= copies_.spread().copies;
}

bool HeldScene::lacks_only_reports() const {
  return !lost_regions().empty() && copies_.count_unreported() == lost_regions().size();
}

bool HeldScene::awaits_reports() const {
  return is_readable_ && record_.was_held() && lacks_only_reports() &&
         context_.runtime.now() - last_reported_ < kRepairDelay;
}

bool HeldScene::is_missing_blobs() const {
  return !is_whole() && !can_be_fetched() && !awaits_reports() &&
         context_.runtime.now() - last_whole_ >= kReportingTime;
}

std::string HeldScene::describe_loss() const {
  if (!is_readable_) {
    return fmt::format("scene {} was baked by another version of Ferry; push it again",
                       record_.name());
  }
  const std::string remedy = "the job resumes when a copy is back, or the scene is pushed again";
  if (record_.is_stored()) {
    return fmt::format(
        "the store has lost {} blob(s) of scene {}, or returns wrong bytes for them, and no worker "
        "that is up has them; {}",
        store_check_.lost(), record_.name(), remedy);
  }
  if (lost_regions().empty())
    return fmt::format("no worker that is up has the index and images of scene {}; {}",
                       record_.name(), remedy);
  std::set<std::string> machines;
  for (const std::string& name : record_.forgotten_holders())
    machines.insert(name + " (forgotten)");
  std::set<WorkerNumber> first_holders;
  for (const uint32_t region : lost_regions()) {
    for (const WorkerNumber holder :
         std::span(holders(region)).first(min<size_t>(2, holders(region).size())))
      first_holders.insert(holder);
  }
  for (const WorkerNumber holder : first_holders) {
    // Stand-ins have moved up into the places of forgotten holders, and never had the regions.
    if (!record_.forgotten_holders().empty() &&
        (membership_.is_up(holder) || membership_[holder].record.forgotten()))
      continue;
    const pb::WorkerInfo worker = membership_.info(holder);
    const char* why_down = worker.disk_hangs() ? "its disk hangs" : "down";
    machines.insert(
        fmt::format("{} ({})", worker.name(), worker.up() ? "up, but it has no copy" : why_down));
  }
  const size_t named = min(kRegionsNamed, lost_regions().size());
  return fmt::format(
      "scene {} has no copy of region{} {}{}, which {} on {}; {}", record_.name(),
      lost_regions().size() > 1 ? "s" : "", fmt::join(std::span(lost_regions()).first(named), ", "),
      named < lost_regions().size() ? fmt::format(" and {} more", lost_regions().size() - named)
                                    : "",
      lost_regions().size() > 1 ? "were" : "was", fmt::join(machines, ", "), remedy);
}

pb::SceneInfo HeldScene::info() const {
  pb::SceneInfo info;
  info.set_id(record_.index().id());
  info.set_name(record_.name());
  info.set_held(is_held());
  info.set_was_held(record_.was_held());
  const double missing =
      static_cast<double>(lost_regions().size() + copies_.count_short_of_copies()) /
      static_cast<double>(2 * copies_.placement().size() + 1);
  info.set_progress(is_held() && is_fully_copied() ? 1 : min(0.99, 1 - missing));
  if (context_.store.exists()) {
    const double unstored = static_cast<double>(store_check_.lacking().value_or(record_.blobs())) /
                            static_cast<double>(record_.blobs() + 1);
    info.set_progress(is_held() ? 1 : min(0.99, 1 - (missing + unstored) / 2));
  }
  info.set_stored(is_stored());
  info.set_shelved(is_shelved());
  // A disk that takes no more still has its copies.
  const bool has_two = membership_.independent_copies(copies_.spread()) < 2 &&
                       staying_common_copies_ >= 2 && copies_.are_all_in_two_domains();
  info.set_copies(has_two ? 2 : membership_.independent_copies(copies_.spread()));
  info.set_regions(record_.regions());
  info.set_lost_regions(static_cast<uint32_t>(lost_regions().size()) - copies_.count_unreported());
  info.set_regions_short_of_copies(copies_.count_short_of_copies());
  info.set_triangles(record_.triangles());
  if (!record_.allowed().empty()) info.set_allowed(record_.allowed());
  info.set_geometry_bytes(record_.geometry_bytes());
  info.set_texture_bytes(record_.texture_bytes());
  info.set_index_bytes(record_.index().bytes());
  info.set_removed(record_.removed());
  info.set_used_at(record_.used_at());
  info.mutable_jobs()->Add(pins_.begin(), pins_.end());
  if (!is_readable_) info.set_unreadable(describe_loss());
  if (!is_readable_ || can_be_fetched()) {
    info.clear_lost_regions();
    info.clear_regions_short_of_copies();
  }
  return info;
}

void HeldScene::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  if (is_shelved()) return;
  if (max(revision_, copies_.revision_for(worker)) > since) *plan.add_scenes() = plan_for(worker);
  // A new leader must also say that a scene which the last one traced is traced no more.
  if (servers_revision_ > since || since == 0) {
    pb::ServerChanges& changes = *plan.add_servers();
    changes.set_scene(record_.index().id());
    changes.set_is_traced(traced_);
    server_log_.add_changes(since, changes);
    supplier_log_.add_changes(since, *changes.mutable_suppliers());
  }
  if (traced_ && assignments_revision_ > 0 &&
      max(servers_revision_, assignments_revision_) > since) {
    pb::ReplicaAssignments& assignments = *plan.add_assignments() = balancer_.plan();
    assignments.set_scene(record_.index().id());
  }
  if (heat_revision_ > since) {
    pb::SceneHeat& heat = *plan.add_heat();
    heat.set_scene(record_.index().id());
    heat.set_is_expected(is_expected_);
    *heat.mutable_heat() = heat_.plan();
  }
}

// A loaded index takes up to twice the size of its blob, which is all that a worker knows of it.
bool HeldScene::is_too_large_for(WorkerNumber worker) const {
  return footprint_ && footprint_->empty_bytes() > membership_[worker].budget().scene;
}

pb::ScenePlan HeldScene::plan_for(WorkerNumber worker) const {
  pb::ScenePlan plan;
  *plan.mutable_index() = record_.index();
  *plan.mutable_images() = record_.images();
  plan.set_is_too_large(is_too_large_for(worker));
  plan.set_repair(is_repaired() && ((is_readable_ && copies_.may_fetch(worker)) ||
                                    copies_.common().given_at(worker) != 0));
  plan.set_pages_on_demand(pages_on_demand_);
  plan.set_whole_textures(pack_ids(whole_textures_));
  const std::span<const uint32_t> regions = copies_.regions_of(worker);
  if (is_readable_) plan.mutable_regions()->Add(regions.begin(), regions.end());
  for (const uint32_t region : plan.regions()) {
    const bool is_urgent =
        membership_.standing(copies_.servers()[region]) == Standing::kLeaving ||
        ((is_in_demand_ || !is_stored()) && copies_.fetcher_of(region) == worker);
    if (is_urgent && !copies_.is_whole_on(worker, region)) plan.add_urgent(region);
  }
  plan.set_replica_bytes(context_.options.replicas.most_bytes(record_.geometry_bytes()));
  return plan;
}

}  // namespace ferry
