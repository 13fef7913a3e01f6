#include "coordinator/scenes/scene_library.h"

#include <fmt/format.h>

#include "base/formats.h"
#include "base/utf8.h"
#include "coordinator/scenes/hosts.h"
#include "coordinator/scenes/push_plan.h"

namespace ferry {
namespace {

// Once a tick has looked at this many regions, scenes that are not being traced wait for the next.
constexpr size_t kRegionsPerTick = 32'768;
constexpr uint64_t kMostLoadingBytes = 128 * kMegabyte;
constexpr Duration kReadingTime = 1min;
// Each frame of an animation leaves a scene with no name, and a day's frames would reach the limit.
constexpr Duration kKeepUnusedInACrowd = 10min;
// A push that is under way sends another request well within this time.
constexpr Duration kMomentAgo = 5min;

// A protobuf string cannot carry a name that is not UTF-8, so such names are left out.
void list(const NameList& names, google::protobuf::RepeatedPtrField<std::string>& listed) {
  for (const std::string_view entry : names.entries()) {
    const std::string name(entry);
    if (as_utf8(name) == name) *listed.Add() = name;
  }
}

}  // namespace

SceneLibrary::SceneLibrary(LeaderContext& context, const Membership& membership,
                           BlobDirectory& directory, const Election::Entries& entries)
    : context_(context),
      membership_(membership),
      directory_(directory),
      names_(entries),
      changes_(context, entries) {
  for (const auto& [key, text] : entries) {
    if (!key.starts_with(HeldScene::kPrefix)) continue;
    try {
      const pb::SceneRecord record = HeldScene::parse_record(key, text);
      scenes_.try_emplace(record.index().id(), context, membership, record, 0);
    } catch (const BadInput& error) {
      context.runtime.warn("the record {} is set aside: {}; push the scene again", key,
                           error.what());
    }
  }
  for (auto& [id, scene] : scenes_) {
    const auto recorded = entries.find(HeldScene::kStandingPrefix + id);
    pb::SceneStanding standing;
    Election::Writes made_already;
    if (recorded != entries.end() && standing.ParseFromString(recorded->second))
      scene.set_standing(standing, made_already);
    if (scene.record().removed()) names_.erase_all_of(id, context.history);
  }
  // A filter outlasts a scene whose removal was taken back from the workers.
  for (const auto& [key, text] : entries) {
    if (!key.starts_with(HeldScene::kFilterPrefix)) continue;
    if (const auto scene = scenes_.find(key.substr(key.find('/') + 1)); scene != scenes_.end()) {
      scene->second.set_recorded_filter(text);
    } else {
      context.history.write({{key, std::nullopt}});
    }
  }
  choose_hosts(scenes_);
}

std::optional<std::string> SceneLibrary::id_named(const std::string& text) const {
  const pb::NameRecord* named = names_.find(text);
  if (named == nullptr || scenes_.contains(text)) return std::nullopt;
  return named->scene();
}

HeldScene& SceneLibrary::find_by_id(const std::string& id) {
  HeldScene& scene = find_kept(id);
  if (scene.record().removed())
    throw NotFound("the farm holds no scene '{}' for new jobs: it has been removed", id);
  return scene;
}

HeldScene& SceneLibrary::find_kept(const std::string& id) {
  const auto found = scenes_.find(id);
  if (found != scenes_.end() && found->second.record().was_held() &&
      (!found->second.record().removed() || found->second.is_pinned()))
    return found->second;
  std::vector<std::string> names;
  for (const auto& entry : names_.all()) names.push_back(entry.first);
  if (names.empty())
    throw NotFound("the farm holds no scene '{:.200}', nor any other; push one first", id);
  throw NotFound("the farm holds no scene '{:.200}'; it has {}", id, fmt::join(names, ", "));
}

// A name that the scene has, or else the last that it had.
std::string SceneLibrary::name_of(const HeldScene& scene) const {
  const std::vector<std::string> names = names_of(scene.record().index().id());
  const std::string& last = scene.record().name();
  return names.empty() || std::ranges::count(names, last) > 0 ? last : names.front();
}

pb::SceneInfo SceneLibrary::info(const HeldScene& scene) const {
  pb::SceneInfo info = scene.info();
  info.set_name(name_of(scene));
  for (const std::string& name : names_of(info.id())) {
    info.add_names(name);
    info.add_sources(names_.find(name)->source());
  }
  return info;
}

bool SceneLibrary::survey() {
  size_t work = 0;
  for (auto& [id, scene] : scenes_) {
    if (work >= kRegionsPerTick) return false;
    work += scene.survey();
  }
  return true;
}

void SceneLibrary::review() {
  size_t work = 0;
  for (auto& [id, scene] : scenes_) {
    if (scene.is_traced() || work < kRegionsPerTick) work += scene.review();
    if (work < kRegionsPerTick) work += scene.find_lost_regions(directory_);
    if (work < kRegionsPerTick) work += scene.review_common_blobs(directory_);
  }
  choose_hosts(scenes_);
  review_heat();
  size_t blobs = 0;
  for (auto& [id, scene] : scenes_) {
    if (blobs < 2 * kMaxIdsPerCall) blobs += scene.review_store(directory_);
  }
  if (context_.runtime.now() >= next_index_read_) learn_blobs();
  if (context_.runtime.now() < next_drop_) return;
  drop_unwanted();
  context_.memory.scenes = load().memory;
  for (auto& [id, scene] : scenes_) scene.charge_to(artist_of(name_of(scene)));
}

// The next job is most likely to be of the scene that was last pushed or traced.
void SceneLibrary::review_heat() {
  bool is_idle = true;
  const HeldScene* latest = nullptr;
  // A new leader's clock cannot tell the last minutes before its election apart.
  const auto last_use = [](const HeldScene& scene) {
    return std::pair(scene.unused_since(), scene.record().used_at());
  };
  for (const auto& [id, scene] : scenes_) {
    is_idle &= !scene.is_traced();
    if (latest == nullptr || last_use(scene) > last_use(*latest)) latest = &scene;
  }
  if (latest != nullptr) latest = &latest->host();
  for (auto& [id, scene] : scenes_) scene.review_heat(is_idle, &scene == latest);
}

void SceneLibrary::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  for (const auto& [id, scene] : scenes_) scene.add_to_plan(worker, since, plan);
  if (catalog_revision_ <= since) return;
  pb::Catalog& catalog = *plan.mutable_catalog();
  for (const auto& [id, scene] : scenes_) {
    if (!scene.is_shelved()) catalog.add_scenes(id);
  }
}

// A new leader reads each scene's index once, in turn, so that one that is lost holds up no other.
void SceneLibrary::learn_blobs() {
  const auto is_at_hand = [&](const HeldScene& scene) {
    return scene.has_its_index() || directory_.has_a_source(blob_id(scene.record().index()));
  };
  for (auto& [id, scene] : scenes_) {
    if (!scene.knows_its_blobs() && directory_.is_complete() && !is_at_hand(scene))
      scene.hold_by_filter();
  }
  const auto is_due = [&](const auto& entry) {
    return !entry.second.knows_its_blobs() && is_at_hand(entry.second);
  };
  const auto next = std::find_if(scenes_.upper_bound(last_learned_), scenes_.end(), is_due);
  last_learned_ = next == scenes_.end() ? "" : next->first;
  next_index_read_ = context_.runtime.now() + kReportingTime;
  if (next == scenes_.end()) return;
  next_index_read_ = Instant::max();
  const Reply on_failure([this, id = next->first](const pb::ApiResponse&) {
    next_index_read_ = context_.runtime.now() + kReportingTime;
    if (const auto scene = scenes_.find(id); scene != scenes_.end()) scene->second.hold_by_filter();
  });
  load_index(next->second.record().index(), on_failure,
             [this](const std::shared_ptr<const SceneIndex>& index) {
               next_index_read_ = {};
               if (const auto scene = scenes_.find(index->id().hex()); scene != scenes_.end())
                 hold_blobs(scene->second, *index);
             });
}

void SceneLibrary::hold_blobs(HeldScene& scene, const SceneIndex& index) {
  scene.charge_to(artist_of(name_of(scene)));
  scene.hold_blobs(index);
}

SceneLoad SceneLibrary::load() const {
  SceneLoad all;
  for (const auto& entry : scenes_) all.add(entry.second.record());
  return all;
}

bool SceneLibrary::is_unwanted(const HeldScene& scene, bool in_a_crowd) const {
  Duration keep = context_.options.keep_unused;
  // An abandoned push keeps the room that it was given, until the farm lacks room.
  const bool is_in_the_way =
      !scene.record().was_held() && context_.disks.pressure.last_lack() > scene.last_use();
  if (in_a_crowd || is_in_the_way) keep = std::min(keep, kKeepUnusedInACrowd);
  return scene.record().removed() || (!names_.is_named(scene.record().index().id()) &&
                                      context_.runtime.now() - scene.unused_since() >= keep);
}

// In a crowd, the scenes that were used longest ago go first, until there is none. Disks that are
// crowded are cleared of every scene that only such jobs keep.
std::vector<uint32_t> SceneLibrary::jobs_in_the_way(
    const std::function<bool(uint32_t)>& is_past_its_time, bool disks_are_crowded) const {
  SceneLoad all = load();
  const bool is_a_crowd = all.is_a_crowd(context_.options);
  if (!is_a_crowd && !disks_are_crowded) return {};
  std::vector<const HeldScene*> unwanted;
  for (const auto& [id, scene] : scenes_) {
    if (is_unwanted(scene, is_a_crowd) && std::ranges::all_of(scene.pins(), is_past_its_time))
      unwanted.push_back(&scene);
  }
  std::ranges::stable_sort(unwanted, {}, [](const HeldScene* scene) {
    return std::pair(scene->is_pinned(), scene->record().used_at());
  });
  std::vector<uint32_t> jobs;
  for (const HeldScene* scene : unwanted) {
    if (!all.is_a_crowd(context_.options) && !disks_are_crowded) break;
    all.subtract(scene->record());
    jobs.insert(jobs.end(), scene->pins().begin(), scene->pins().end());
  }
  return jobs;
}

void SceneLibrary::drop_unwanted() {
  const Instant now = context_.runtime.now();
  next_drop_ = now + kUpkeepPeriod;
  if (context_.may_lack_records) return;
  // Only workers can say that etcd has forgotten a name or a job. With none up, a scene is also
  // given the time that its blobs would have as strays.
  const bool is_unsure =
      membership_.up().empty() && !membership_.known().empty() && !context_.holds.gives_up_strays();
  const bool is_a_crowd = load().is_a_crowd(context_.options);
  std::set<std::string> leaving;
  for (const auto& [id, scene] : scenes_) {
    // Wait for its index to be read, or its blobs would be left behind as strays.
    const bool is_being_read =
        !scene.knows_its_blobs() && scene.has_its_index() && now - scene.last_use() < kReadingTime;
    if (scene.is_pinned() || scene.is_traced() || is_being_read || !is_unwanted(scene, is_a_crowd))
      continue;
    if (is_unsure && now - scene.unused_since() < 2 * context_.options.keep_unused) continue;
    context_.runtime.info("scene {} ({}) leaves the farm", LogField("scene", scene.record().name()),
                          id);
    context_.history.write({{HeldScene::kPrefix + id, std::nullopt},
                            {HeldScene::kStandingPrefix + id, std::nullopt},
                            {HeldScene::kFilterPrefix + id, std::nullopt}});
    catalog_revision_ = context_.plan.stamp_urgent();
    leaving.insert(id);
  }
  choose_hosts(scenes_, leaving);
  for (const std::string& id : leaving) scenes_.erase(id);
}

void SceneLibrary::remove(HeldScene& scene, const std::string& name, uint64_t change_key,
                          bool by_an_artist) {
  const std::string& id = scene.record().index().id();
  std::vector<std::string> subjects = names_of(id);
  const bool has_the_name = std::ranges::count(subjects, name) > 0;
  subjects.push_back(id);
  Election::Writes writes;
  changes_.record(change_key, subjects, writes);
  if (has_the_name) {
    names_.erase(name, writes);
    scene.note_use();
  }
  pb::SceneStanding standing = scene.standing();
  if (name.empty() || (!names_.is_named(id) && !(by_an_artist && standing.is_shared()))) {
    standing.set_removed(true);
    if (has_the_name) standing.set_name(name);
    scene.set_standing(standing, writes);
  }
  context_.history.write(std::move(writes));
  if (standing.removed()) names_.erase_all_of(id, context_.history);
}

bool SceneLibrary::tidy(const pb::TidyRequest& request, const Reply& reply) {
  if (changes_.has_made(request.change_key())) return true;
  const uint64_t version =
      request.has_version() ? request.version() : context_.farm.scenes_version();
  if (changes_.is_late(version, {}) || !changes_.remembers(version)) {
    changes_.turn_away(version, reply);
    return false;
  }
  const Duration moment = std::min(kMomentAgo, context_.options.keep_unused);
  std::vector<std::string> removed;
  for (auto& [id, scene] : scenes_) {
    const bool is_being_pushed = (!scene.record().was_held() || scene.expects_a_job()) &&
                                 context_.runtime.now() - scene.last_use() < moment;
    if (names_.is_named(id) || is_being_pushed || changes_.is_late(version, {id})) continue;
    pb::SceneStanding standing = scene.standing();
    standing.set_removed(true);
    Election::Writes writes;
    scene.set_standing(standing, writes);
    context_.history.write(std::move(writes));
    removed.push_back(id);
  }
  context_.farm.set_keeps_foreign_images(false);
  Election::Writes writes;
  changes_.record(request.change_key(), removed, writes);
  context_.history.write(std::move(writes));
  context_.holds.give_up_strays();
  return true;
}

void SceneLibrary::describe(const std::string& scene, const Reply& reply) {
  context_.election.confirm(reply.catching([this, scene, reply] {
    const std::optional<std::string> named = id_named(scene);
    load_index(find_kept(named.value_or(scene)).record().index(), reply,
               [this, scene, named, reply](const std::shared_ptr<const SceneIndex>& index) {
                 pb::ApiResponse response;
                 *response.mutable_scene() = info(find_kept(index->id().hex()));
                 if (named) response.mutable_scene()->set_name(scene);
                 for (const NamedShot& shot : index->shots()) {
                   pb::SceneInfo::Shot& listed = *response.mutable_scene()->add_shots();
                   listed.set_name(as_utf8(shot.name));
                   listed.set_json(as_utf8(shot.json));
                 }
                 list(index->names().materials, *response.mutable_scene()->mutable_materials());
                 list(index->names().objects, *response.mutable_scene()->mutable_objects());
                 reply.send(std::move(response));
               });
  }));
}

void SceneLibrary::load_index(const pb::BlobRef& blob, const Reply& reply, const WithIndex& then) {
  const BlobId id = blob_id(blob);
  if (const auto scene = scenes_.find(id.hex());
      scene != scenes_.end() && !scene->second.is_readable())
    return reply.fail(pb::ApiResponse::BAD_INPUT, scene->second.describe_loss());
  if (const auto kept = recent_indices_.find(id)) return then(kept);

  // Each request reads its own copy, so a flood of them must wait for the first to be kept.
  if (*loading_bytes_ > kMostLoadingBytes) return reply.try_again("it is reading other indices");
  const uint64_t bytes = min(blob.bytes(), kMostLoadingBytes + 1);
  *loading_bytes_ += bytes;
  const std::shared_ptr<void> loading(nullptr,
                                      [all = loading_bytes_, bytes](void*) { *all -= bytes; });
  const auto parsed = [this, then,
                       loading](const Result<std::shared_ptr<const SceneIndex>>& result) {
    if (!result.value) throw BadInput("{}", result.error);
    recent_indices_.add(*result.value);
    then(*result.value);
  };
  const auto downloaded = [this, id, reply, parsed](Result<Bytes> result) {
    if (!result.value) return reply.try_again(result.error);
    if (const auto scene = scenes_.find(id.hex());
        scene != scenes_.end() &&
        !text_of(*result.value).starts_with(index_tag_for(*result.value))) {
      scene->second.set_unreadable();
      return reply.fail(pb::ApiResponse::BAD_INPUT, scene->second.describe_loss());
    }
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [read = std::make_shared<Bytes>(std::move(*result.value))] {
          return std::make_shared<const SceneIndex>(std::move(*read), "the scene's index");
        },
        lifetime_.guard(reply.catching(parsed)));
  };
  directory_.when_complete([this, id, blob, downloaded] {
    download_blob(context_.endpoint, blob, directory_.sources(id), lifetime_.guard(downloaded));
  });
}

}  // namespace ferry
