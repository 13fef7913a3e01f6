#include "coordinator/scenes/scene_library.h"

#include <fmt/format.h>

#include "base/formats.h"
#include "base/utf8.h"
#include "coordinator/scenes/push_plan.h"

namespace ferry {
namespace {

constexpr uint64_t kMaxIndexBytes = 512 * kMegabyte;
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
      context.election.write({{key, std::nullopt}}, [] {});
    }
  }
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
  }
  if (context_.runtime.now() >= next_index_read_) learn_blobs();
  if (context_.runtime.now() < next_drop_) return;
  drop_unwanted();
  context_.memory.scenes = load().memory;
  for (auto& [id, scene] : scenes_) scene.charge_to(artist_of(name_of(scene)));
}

void SceneLibrary::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  for (const auto& [id, scene] : scenes_) scene.add_to_plan(worker, since, plan);
  if (catalog_revision_ <= since) return;
  pb::Catalog& catalog = *plan.mutable_catalog();
  for (const auto& [id, scene] : scenes_) catalog.add_scenes(id);
}

// A new leader reads each scene's index once, in turn, so that one that is lost holds up no other.
void SceneLibrary::learn_blobs() {
  const auto is_at_hand = [&](const HeldScene& scene) {
    return scene.has_its_index() || !directory_.holders(blob_id(scene.record().index())).empty();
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
      !scene.record().was_held() && context_.disks.last_lack() > scene.last_use();
  if (in_a_crowd || is_in_the_way) keep = std::min(keep, kKeepUnusedInACrowd);
  return scene.record().removed() || (!names_.is_named(scene.record().index().id()) &&
                                      context_.runtime.now() - scene.last_use() >= keep);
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
  // Only workers can say that etcd has forgotten a name or a job.
  if (context_.may_lack_records || (membership_.up().empty() && !membership_.known().empty()))
    return;
  const bool is_a_crowd = load().is_a_crowd(context_.options);
  std::erase_if(scenes_, [&](const auto& entry) {
    const auto& [id, scene] = entry;
    // Wait for its index to be read, or its blobs would be left behind as strays.
    const bool is_being_read =
        !scene.knows_its_blobs() && scene.has_its_index() && now - scene.last_use() < kReadingTime;
    if (scene.is_pinned() || is_being_read || !is_unwanted(scene, is_a_crowd)) return false;
    context_.runtime.info("scene {} ({}) leaves the farm", LogField("scene", scene.record().name()),
                          id);
    context_.history.write({{HeldScene::kPrefix + id, std::nullopt},
                            {HeldScene::kStandingPrefix + id, std::nullopt},
                            {HeldScene::kFilterPrefix + id, std::nullopt}});
    catalog_revision_ = context_.plan.stamp_urgent();
    return true;
  });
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

// Answers a push that has been made already, or that is late. Every step of a push begins with it.
bool SceneLibrary::is_settled(const Push& push) const {
  const std::string id = blob_id(push.request.index()).hex();
  if (!changes_.has_made(push.request.change_key())) return is_late(push.request, id, push.reply);
  pb::ApiResponse response;
  pb::SceneInfo& made = *response.mutable_scene();
  if (const auto scene = scenes_.find(id); scene != scenes_.end()) made = info(scene->second);
  made.set_id(id);
  made.set_name(push.request.name());
  made.set_copies(membership_.wanted_copies());
  made.set_held(true);
  context_.election.confirm([reply = push.reply, response] { reply.send(response); });
  return true;
}

void SceneLibrary::push(const pb::PushRequest& request, const std::string& artist,
                        const Reply& reply) {
  check_scene_name(request.name());
  const BlobId id = blob_id(request.index());
  const Push push{request, artist, reply};
  if (is_settled(push)) return;
  check_room_for_name_of(push);
  if (request.index().bytes() > kMaxIndexBytes)
    throw BadInput("a scene's index may be {} at most", format_size(kMaxIndexBytes));
  // A scene that has been held may be restored on whatever workers are left.
  if (!scenes_.contains(id.hex()) || !scenes_.at(id.hex()).record().was_held())
    membership_.require_writers();
  if (const auto known = scenes_.find(id.hex());
      known != scenes_.end() && known->second.is_whole() &&
      known->second.record().state() != pb::SceneRecord::UPLOADING) {
    // A lone worker's copies will count as enough in a moment.
    if (!known->second.replace_absent_holders() && membership_.writable().size() != 1) {
      throw NoRoom(
          "the farm has the scene, but its disks have no room for its second copies; bring back "
          "the workers that are down, add some, or free some space");
    }
    return answer_push(known->second, push, {});
  }
  if (membership_.writable().empty()) membership_.require_writers();

  directory_.when_complete(reply.catching([this, id, push] {
    if (directory_.holders(id).empty()) {
      if (!scenes_.contains(id.hex())) directory_.require_room_for(push.request.index(), true);
      pb::ApiResponse response;
      *response.add_wanted()->mutable_blob() = push.request.index();
      return push.reply.send(std::move(response));
    }
    load_index(push.request.index(), push.reply, [this, push](const auto& index) {
      load_last_version({push.request, push.artist, push.reply, index});
    });
  }));
}

void SceneLibrary::load_last_version(const Push& push) {
  const pb::NameRecord* named = names_.find(push.request.name());
  const auto earlier = named == nullptr ? scenes_.end() : scenes_.find(named->scene());
  if (scenes_.contains(push.index->id().hex()) || earlier == scenes_.end() ||
      directory_.holders(blob_id(earlier->first)).empty()) {
    return locate_blobs(push);
  }
  // The last version is only a hint for the placement.
  const Reply without_it([this, push](const pb::ApiResponse&) { locate_blobs(push); });
  load_index(earlier->second.record().index(), without_it, [this, push](const auto& last_version) {
    locate_blobs({push.request, push.artist, push.reply, push.index, last_version});
  });
}

void SceneLibrary::locate_blobs(Push push) {
  const auto then = [this, push](std::shared_ptr<const BlobLocations> locations) mutable {
    push.locations = std::move(locations);
    if (!scenes_.contains(push.index->id().hex())) return place(push);
    list_needs(push);
  };
  directory_.locate(blobs_of(*push.index), push.reply.catching(then));
}

void SceneLibrary::place(const Push& push) {
  Placement earlier;
  if (push.last_version && scenes_.contains(push.last_version->id().hex()))
    earlier = scenes_.at(push.last_version->id().hex()).placement();
  const auto new_bytes = std::make_shared<NewBytes>();
  const auto choose = [this, push, new_bytes](const Result<PlacementChoice>& choice) {
    if (!choice.value) throw BadInput("{}", choice.error);
    if (choice.value->is_stale(membership_)) return place(push);
    if (is_settled(push)) return;
    if (const std::string id = push.index->id().hex(); !scenes_.contains(id)) {
      if (choice.value->lacks_disk(membership_))
        context_.disks.confirm_shortage(id, membership_.writable());
      add(push, choice.value->best_that_fits(membership_), *new_bytes);
    }
    list_needs(push);
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index = push.index, last_version = push.last_version, locations = push.locations,
       fresh = place_regions(*push.index, membership_), earlier = std::move(earlier),
       workers = WorkerSnapshot(membership_), new_bytes] {
        *new_bytes = bytes_new_to_the_farm(*index, *locations);
        return PlacementChoice(*index, fresh, holders_by_blob(last_version.get(), earlier), workers,
                               *locations);
      },
      lifetime_.guard(push.reply.catching(choose)));
}

void SceneLibrary::list_needs(const Push& push) {
  const std::string id = push.index->id().hex();
  if (is_settled(push)) return;
  HeldScene& scene = scenes_.at(id);
  hold_blobs(scene, *push.index);
  scene.replace_absent_holders();
  const auto answer = [this, push, id](Result<pb::ApiResponse> needs) {
    if (!needs.value) throw Failure("{}", needs.error);
    if (is_settled(push)) return;
    if (!scenes_.contains(id)) return push.reply.try_again("the scene has just left the farm");
    HeldScene& pushed = scenes_.at(id);
    const bool uploading = pushed.record().state() == pb::SceneRecord::UPLOADING;
    if (uploading == needs.value->wanted().empty()) pushed.await_copies();
    answer_push(pushed, push, std::move(*needs.value));
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index = push.index, locations = push.locations, placement = scene.placement(),
       workers = WorkerSnapshot(membership_)] {
        return needs_of(*index, placement, workers, *locations);
      },
      lifetime_.guard(push.reply.catching(answer)));
}

// An artist's own name hides the farm's from them, so a push for a job must respect that one too.
bool SceneLibrary::takes_its_name(const Push& push) const {
  const std::string& name = push.request.name();
  const pb::NameRecord* taken = names_.find(name);
  if (taken == nullptr && !push.artist.empty())
    taken = names_.find(name.substr(name.find('/') + 1));
  return !push.request.is_for_a_job() || taken == nullptr || !taken->is_kept() ||
         taken->source() == push.request.source();
}

// Returns the id of the scene that loses the name, if one does.
std::string SceneLibrary::give_name(const Push& push, Election::Writes& writes) {
  const pb::NameRecord* found = names_.find(push.request.name());
  const pb::NameRecord before = found != nullptr ? *found : pb::NameRecord();
  pb::NameRecord record;
  record.set_scene(blob_id(push.request.index()).hex());
  record.set_source(push.request.source());
  record.set_is_kept(before.is_kept() || !push.request.is_for_a_job());
  names_.give(push.request.name(), record, writes);
  // A name kept the scene until now, so its time as an older version starts here.
  if (const auto older = scenes_.find(before.scene()); older != scenes_.end())
    older->second.note_use();
  return before.scene() == record.scene() ? "" : before.scene();
}

void SceneLibrary::answer_push(HeldScene& scene, const Push& push, pb::ApiResponse response) {
  const std::string& name = push.request.name();
  const bool is_complete = scene.is_held() && scene.is_fully_copied() && response.wanted().empty();
  check_room_for_name_of(push);
  Election::Writes writes;
  std::string replaced;
  if (is_complete) {
    if (takes_its_name(push)) replaced = give_name(push, writes);
    std::vector<std::string> subjects = {name, scene.record().index().id()};
    if (!replaced.empty()) subjects.push_back(replaced);
    changes_.record(push.request.change_key(), subjects, writes);
  }
  scene.note_use();
  if (push.request.is_for_a_job()) scene.expect_a_job();
  scene.set_standing(standing_after_push(scene.standing(), name, push.artist, is_complete), writes);
  if (is_complete) scene.restate_standing(writes);
  pb::SceneInfo& pushed = *response.mutable_scene() = info(scene);
  pushed.set_name(name);
  pushed.set_replaces(replaced);
  pushed.set_held(is_complete);
  context_.history.write(std::move(writes), [reply = push.reply, response = std::move(response)] {
    reply.send(response);
  });
}

// An artist is charged for the blobs that would go if their scenes did. So sharing a blob with
// someone else costs nothing, and handing it on from one scene to the next saves nothing.
void SceneLibrary::check_room_for(const pb::SceneRecord& record, uint64_t on_one_disk,
                                  const std::string& artist) {
  SceneLoad own;
  uint64_t most_bytes = 0;
  const std::optional<uint64_t> counted = context_.holds.bytes_held_only_by(artist);
  bool is_counted = artist.empty() || counted.has_value();
  for (const auto& [id, scene] : scenes_) {
    if (artist.empty() || artist_of(name_of(scene)) != artist) continue;
    own.add(scene.record());
    most_bytes += scene.record().geometry_bytes() + scene.record().texture_bytes();
    if (!scene.knows_its_blobs() && scene.has_its_index()) is_counted = false;
  }
  own.new_bytes = is_counted ? counted.value_or(0) : most_bytes;
  const uint64_t room = (context_.disks.room_for_scenes(membership_.writable()) + on_one_disk) /
                        membership_.wanted_copies();
  try {
    check_room_for_scene(record, load(), own, room, artist, context_.options);
    check_memory_for_scene(
        record, load(),
        context_.memory.room_for_scenes(context_.options, membership_.known().size()));
  } catch (const NoDiskShare&) {
    if (!is_counted) throw NotYetKnown("the blobs of {}'s scenes are being counted", artist);
    context_.disks.confirm_shortage(record.index().id(), membership_.writable());
    context_.disks.want(max<uint64_t>(record.new_bytes(), 1));
    throw;
  }
}

void SceneLibrary::check_room_for_name_of(const Push& push) const {
  if (has_name(push.request.name()) || !takes_its_name(push)) return;
  const size_t own = std::ranges::count_if(names_.all(), [&](const auto& entry) {
    return !push.artist.empty() && artist_of(entry.first) == push.artist;
  });
  check_room_for_name(names_.all().size(), own, push.artist);
}

void SceneLibrary::add(const Push& push, const Placement& placement, const NewBytes& new_bytes) {
  const SceneIndex& index = *push.index;
  pb::SceneRecord record;
  record.set_format(kRecordFormat);
  *record.mutable_index() = blob_ref(index.id(), index.blob().size());
  record.set_name(push.request.name());
  record.set_used_at(context_.runtime.unix_seconds());
  for (const SceneIndex::AssetRecord& asset : index.assets()) {
    if (asset.asset.kind == AssetKind::kShotImage)
      *record.add_images() = blob_ref(asset.asset.blob, asset.asset.bytes);
  }
  record.set_regions(static_cast<uint32_t>(index.regions().size()));
  record.set_triangles(index.counts().triangles);
  record.set_geometry_bytes(index.geometry_bytes());
  record.set_texture_bytes(index.texture_bytes());
  record.set_table_lights(index.lights().size());
  record.set_allowed(std::string(index.allowed()));
  record.set_blobs(index.regions().size() + index.assets().size());
  record.set_new_bytes(new_bytes.all);
  check_room_for(record, new_bytes.on_one_disk, push.artist);
  encode_placement(placement, record);
  if (record.ByteSizeLong() > Transaction::kMaxBytes / 2)
    throw BadInput("the scene has too many regions and shot images to record");
  context_.election.write({{HeldScene::kPrefix + index.id().hex(), record.SerializeAsString()},
                           {HeldScene::kStandingPrefix + index.id().hex(), std::nullopt}},
                          [] {});
  catalog_revision_ = context_.plan.stamp_urgent();
  scenes_.try_emplace(index.id().hex(), context_, membership_, std::move(record),
                      catalog_revision_);
  context_.memory.scenes = load().memory;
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
