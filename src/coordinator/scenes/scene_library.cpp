#include "coordinator/scenes/scene_library.h"

#include <fmt/format.h>
#include <boost/locale/encoding_utf.hpp>

#include "coordinator/scenes/push_plan.h"

namespace ferry {
namespace {

const std::string kNamePrefix = "names/";

constexpr size_t kMaxNames = 4 * SceneLibrary::kMaxScenes;
constexpr uint64_t kMaxIndexBytes = 512 * kMegabyte;
constexpr size_t kVersionSlots = 4096;
constexpr size_t kIndicesKept = 4;
// Once a tick has looked at this many regions, scenes that are not being traced wait for the next.
constexpr size_t kRegionsPerTick = 32'768;
constexpr Duration kDropPeriod = 250ms;
constexpr Duration kPauseAfterLostIndex = 2s;
constexpr Duration kReadingTime = 1min;
// Each frame of an animation leaves a scene with no name, and a day's frames would reach the limit.
constexpr size_t kCrowd = SceneLibrary::kMaxScenes / 2;
constexpr Duration kKeepUnusedInACrowd = 10min;
// A push that is under way sends another request well within this time.
constexpr Duration kMomentAgo = 5min;

// A protobuf string cannot carry a name that is not UTF-8, so such names are left out. The
// conversion drops invalid bytes, so a name is valid if it comes back unchanged.
void list(const NameList& names, google::protobuf::RepeatedPtrField<std::string>& listed) {
  for (const std::string_view entry : names.entries()) {
    const std::string name(entry);
    if (boost::locale::conv::utf_to_utf<char>(name) == name) *listed.Add() = name;
  }
}

void check_name(const std::string& name) {
  const bool printable = std::ranges::none_of(name, [](unsigned char c) { return c < ' '; });
  if (name.empty() || name.size() > kMaxNameLength || !printable) {
    throw BadInput("a scene's name must have from 1 to {} printable characters", kMaxNameLength);
  }
}

}  // namespace

SceneLibrary::SceneLibrary(LeaderContext& context, const Membership& membership,
                           BlobDirectory& directory, const Election::Entries& entries)
    : context_(context),
      membership_(membership),
      directory_(directory),
      changed_at_(kVersionSlots, context.farm.scenes_version()) {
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
  for (const auto& [key, id] : entries) {
    if (key.starts_with(kNamePrefix)) ids_by_name_[key.substr(kNamePrefix.size())] = id;
  }
}

HeldScene& SceneLibrary::find(const std::string& scene) {
  const bool by_name = !scenes_.contains(scene) && ids_by_name_.contains(scene);
  const auto found = scenes_.find(by_name ? ids_by_name_[scene] : scene);
  if (found != scenes_.end() && found->second.record().was_held() &&
      !found->second.record().removed())
    return found->second;
  std::vector<std::string> names;
  for (const auto& entry : ids_by_name_) names.push_back(entry.first);
  if (names.empty())
    throw NotFound("the farm holds no scene '{:.200}', nor any other; push one first", scene);
  throw NotFound("the farm holds no scene '{:.200}'; it has {}", scene, fmt::join(names, ", "));
}

std::vector<std::string> SceneLibrary::names_of(const std::string& id) const {
  std::vector<std::string> names;
  for (const auto& [name, named] : ids_by_name_) {
    if (named == id) names.push_back(name);
  }
  return names;
}

pb::SceneInfo SceneLibrary::info(const HeldScene& scene) const {
  pb::SceneInfo info = scene.info();
  for (std::string& name : names_of(info.id())) info.add_names(std::move(name));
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
  }
  if (context_.runtime.now() >= next_index_read_) learn_blobs();
  if (context_.runtime.now() >= next_drop_) drop_unwanted();
}

void SceneLibrary::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  for (const auto& [id, scene] : scenes_) scene.add_to_plan(worker, since, plan);
  if (catalog_revision_ <= since) return;
  pb::Catalog& catalog = *plan.mutable_catalog();
  for (const auto& [id, scene] : scenes_) catalog.add_scenes(id);
}

// A new leader reads each scene's index once, in turn, so that one that is lost holds up no other.
void SceneLibrary::learn_blobs() {
  const auto is_unknown = [](const auto& entry) { return !entry.second.knows_its_blobs(); };
  const auto next = std::find_if(scenes_.upper_bound(last_learned_), scenes_.end(), is_unknown);
  last_learned_ = next == scenes_.end() ? "" : next->first;
  next_index_read_ = context_.runtime.now() + kPauseAfterLostIndex;
  if (next == scenes_.end() || !next->second.has_its_index()) return;
  next_index_read_ = Instant::max();
  const Reply on_failure([this](const pb::ApiResponse&) {
    next_index_read_ = context_.runtime.now() + kPauseAfterLostIndex;
  });
  load_index(next->second.record().index(), on_failure,
             [this](const std::shared_ptr<const SceneIndex>& index) {
               next_index_read_ = {};
               if (const auto scene = scenes_.find(index->id().hex()); scene != scenes_.end())
                 scene->second.hold_blobs(*index);
             });
}

void SceneLibrary::drop_unwanted() {
  const Instant now = context_.runtime.now();
  next_drop_ = now + kDropPeriod;
  std::set<std::string_view> named;
  for (const auto& entry : ids_by_name_) named.insert(entry.second);
  Duration keep = context_.options.keep_unused;
  if (scenes_.size() > kCrowd) keep = std::min(keep, kKeepUnusedInACrowd);
  std::erase_if(scenes_, [&](const auto& entry) {
    const auto& [id, scene] = entry;
    const bool is_stale = !named.contains(id) && now - scene.last_use() >= keep;
    // Wait for its index to be read, or its blobs would be left behind as strays.
    const bool is_being_read =
        !scene.knows_its_blobs() && scene.has_its_index() && now - scene.last_use() < kReadingTime;
    if (scene.is_pinned() || is_being_read || !(scene.record().removed() || is_stale)) return false;
    context_.runtime.info("scene {} ({}) leaves the farm", LogField("scene", scene.record().name()),
                          id);
    context_.election.write({{HeldScene::kPrefix + id, std::nullopt}}, [] {});
    catalog_revision_ = context_.plan.stamp_urgent();
    return true;
  });
}

void SceneLibrary::remove(HeldScene& scene, const std::string& name) {
  std::vector<std::string> changed = names_of(scene.record().index().id());
  changed.push_back(scene.record().index().id());
  Election::Writes writes;
  raise_version(changed, writes);
  bool is_still_named = false;
  for (const std::string& own : names_of(scene.record().index().id())) {
    if (!name.empty() && own != name) {
      is_still_named = true;
      scene.set_name(own);
      continue;
    }
    ids_by_name_.erase(own);
    writes[kNamePrefix + own] = std::nullopt;
  }
  context_.election.write(std::move(writes), [] {});
  if (!is_still_named) scene.set_removed(true);
}

void SceneLibrary::remove_nameless() {
  const Duration moment = std::min(kMomentAgo, context_.options.keep_unused);
  for (auto& [id, scene] : scenes_) {
    const bool is_being_pushed =
        !scene.record().was_held() && context_.runtime.now() - scene.last_use() < moment;
    if (names_of(id).empty() && !is_being_pushed) scene.set_removed(true);
  }
}

void SceneLibrary::push(const pb::PushRequest& request, const Reply& reply) {
  check_name(request.name());
  const BlobId id = blob_id(request.index());
  if (is_late(request, id.hex(), reply)) return;
  if (ids_by_name_.size() >= kMaxNames && !ids_by_name_.contains(request.name()))
    throw BadInput("the farm has {} names for scenes, which is its limit; reuse one", kMaxNames);
  if (request.index().bytes() > kMaxIndexBytes)
    throw BadInput("a scene's index may be {} at most", format_size(kMaxIndexBytes));
  // A scene that has been held may be restored on whatever workers are left.
  if (!scenes_.contains(id.hex()) || !scenes_.at(id.hex()).record().was_held())
    membership_.require_writers();
  if (const auto known = scenes_.find(id.hex());
      known != scenes_.end() && known->second.is_whole() &&
      known->second.record().state() != pb::SceneRecord::UPLOADING) {
    if (known->second.is_held()) known->second.replace_absent_holders();
    return answer_push(known->second, request, {}, reply);
  }
  if (membership_.writable().empty()) membership_.require_writers();

  directory_.when_complete(reply.catching([this, id, request, reply] {
    if (directory_.holders(id).empty()) {
      pb::ApiResponse response;
      *response.add_wanted()->mutable_blob() = request.index();
      return reply.send(std::move(response));
    }
    load_index(request.index(), reply, [this, request, reply](const auto& index) {
      load_last_version({request, reply, index});
    });
  }));
}

void SceneLibrary::load_last_version(const Push& push) {
  const auto named = ids_by_name_.find(push.request.name());
  const auto earlier = named == ids_by_name_.end() ? scenes_.end() : scenes_.find(named->second);
  if (scenes_.contains(push.index->id().hex()) || earlier == scenes_.end() ||
      directory_.holders(blob_id(earlier->first)).empty()) {
    return locate_blobs(push);
  }
  // The last version is only a hint for the placement.
  const Reply without_it([this, push](const pb::ApiResponse&) { locate_blobs(push); });
  load_index(earlier->second.record().index(), without_it, [this, push](const auto& last_version) {
    locate_blobs({push.request, push.reply, push.index, last_version});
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
  const auto choose = [this, push](const Result<PlacementChoice>& choice) {
    if (!choice.value) throw BadInput("{}", choice.error);
    if (choice.value->is_stale(membership_)) return place(push);
    if (is_late(push.request, push.index->id().hex(), push.reply)) return;
    if (!scenes_.contains(push.index->id().hex()))
      add(*push.index, push.request.name(), choice.value->best_that_fits(membership_));
    list_needs(push);
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index = push.index, last_version = push.last_version, locations = push.locations,
       fresh = place_regions(*push.index, membership_), earlier = std::move(earlier),
       workers = WorkerSnapshot(membership_)] {
        return PlacementChoice(*index, fresh, holders_by_blob(last_version.get(), earlier), workers,
                               *locations);
      },
      lifetime_.guard(push.reply.catching(choose)));
}

void SceneLibrary::list_needs(const Push& push) {
  const std::string id = push.index->id().hex();
  if (is_late(push.request, id, push.reply)) return;
  HeldScene& scene = scenes_.at(id);
  scene.hold_blobs(*push.index);
  scene.replace_absent_holders();
  const auto answer = [this, push, id](Result<pb::ApiResponse> needs) {
    if (is_late(push.request, id, push.reply)) return;
    if (!scenes_.contains(id)) return push.reply.try_again("the scene has just left the farm");
    HeldScene& pushed = scenes_.at(id);
    const bool uploading = pushed.record().state() == pb::SceneRecord::UPLOADING;
    if (uploading == needs.value->wanted().empty()) pushed.await_copies();
    answer_push(pushed, push.request, std::move(*needs.value), push.reply);
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index = push.index, locations = push.locations, placement = scene.placement(),
       workers = WorkerSnapshot(membership_)] {
        return needs_of(*index, placement, workers, *locations);
      },
      lifetime_.guard(push.reply.catching(answer)));
}

void SceneLibrary::tell_the_version(const Reply& reply) const {
  pb::ApiResponse response = api_refusal(
      pb::ApiResponse::CONFLICT, "the scenes have changed meanwhile; ask again with this version");
  response.set_scenes_version(context_.farm.scenes_version());
  context_.election.confirm([reply, response] { reply.send(response); });
}

size_t SceneLibrary::slot_of(const std::string& name_or_id) const {
  return BlobId::of(bytes_of(name_or_id)).low % changed_at_.size();
}

// Even a change that alters nothing raises the version, so that delayed duplicates are refused.
void SceneLibrary::raise_version(const std::vector<std::string>& changed,
                                 Election::Writes& writes) {
  context_.farm.raise_scenes_version();
  for (const std::string& one : changed) changed_at_[slot_of(one)] = context_.farm.scenes_version();
  writes[FarmState::kKey] = context_.farm.serialized();
}

void SceneLibrary::answer_push(HeldScene& scene, const pb::PushRequest& request,
                               pb::ApiResponse response, const Reply& reply) {
  const std::string& name = request.name();
  Election::Writes writes;
  const std::string& id = scene.record().index().id();
  scene.note_use();
  scene.set_removed(false);
  std::string replaced;
  const bool is_saved = scene.is_held() && scene.is_fully_copied() && response.wanted().empty();
  if (is_saved) {
    scene.set_name(name);
    if (ids_by_name_[name] != id) {
      replaced = ids_by_name_[name];
      writes[kNamePrefix + name] = ids_by_name_[name] = id;
    }
    raise_version({name, id}, writes);
  }
  *response.mutable_scene() = info(scene);
  response.mutable_scene()->set_replaces(replaced);
  response.mutable_scene()->set_held(is_saved);
  context_.election.write(std::move(writes),
                          [reply, response = std::move(response)] { reply.send(response); });
}

void SceneLibrary::add(const SceneIndex& index, const std::string& name,
                       const Placement& placement) {
  if (scenes_.size() >= kMaxScenes)
    throw BadInput("the farm already holds {} scenes, which is its limit; see `ferry remove`",
                   kMaxScenes);
  pb::SceneRecord record;
  record.set_format(kRecordFormat);
  *record.mutable_index() = blob_ref(index.id(), index.blob().size());
  record.set_name(name);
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
  encode_placement(placement, record);
  if (record.ByteSizeLong() > Transaction::kMaxBytes / 2)
    throw BadInput("the scene has too many regions and shot images to record");
  context_.election.write({{HeldScene::kPrefix + index.id().hex(), record.SerializeAsString()}},
                          [] {});
  catalog_revision_ = context_.plan.stamp_urgent();
  scenes_.try_emplace(index.id().hex(), context_, membership_, std::move(record),
                      catalog_revision_);
}

void SceneLibrary::describe(const std::string& scene, const Reply& reply) {
  context_.election.confirm(reply.catching([this, scene, reply] {
    load_index(find(scene).record().index(), reply,
               [this, reply](const std::shared_ptr<const SceneIndex>& index) {
                 pb::ApiResponse response;
                 *response.mutable_scene() = info(find(index->id().hex()));
                 for (const NamedShot& shot : index->shots()) {
                   pb::SceneInfo::Shot& listed = *response.mutable_scene()->add_shots();
                   listed.set_name(shot.name);
                   listed.set_json(shot.json);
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
  if (const auto kept = std::ranges::find(recent_indices_, id, &SceneIndex::id);
      kept != recent_indices_.end())
    return then(*kept);

  const auto parsed = [this, id, then](const Result<std::shared_ptr<const SceneIndex>>& result) {
    // The index of a scene that is recorded has been read before, so that was by another version.
    if (const auto scene = scenes_.find(id.hex()); scene != scenes_.end() && !result.value) {
      scene->second.set_unreadable();
      scene->second.require_readable();
    }
    if (!result.value) throw BadInput("{}", result.error);
    if (recent_indices_.size() == kIndicesKept) recent_indices_.pop_back();
    recent_indices_.push_front(*result.value);
    then(*result.value);
  };
  const auto downloaded = [this, reply, parsed](Result<Bytes> result) {
    if (!result.value) return reply.try_again(result.error);
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [bytes = std::make_shared<Bytes>(std::move(*result.value))] {
          return std::make_shared<const SceneIndex>(std::move(*bytes), "the scene's index");
        },
        lifetime_.guard(reply.catching(parsed)));
  };
  directory_.when_complete([this, id, blob, downloaded] {
    download_blob(context_.endpoint, blob, directory_.sources(id), lifetime_.guard(downloaded));
  });
}

}  // namespace ferry
