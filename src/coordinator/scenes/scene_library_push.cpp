// How SceneLibrary answers a push.

#include <fmt/format.h>

#include "coordinator/scenes/hosts.h"
#include "coordinator/scenes/push_plan.h"
#include "coordinator/scenes/scene_library.h"
#include "scene/body_id.h"

namespace ferry {
namespace {

constexpr uint64_t kMaxIndexBytes = 512 * kMegabyte;

// A scene can be whole on the workers without the textures that only the store had.
bool needs_no_upload(const HeldScene& scene) {
  return scene.is_saved() ||
         (scene.is_whole() && (scene.can_be_fetched() || !scene.record().is_stored()));
}

}  // namespace

struct SceneLibrary::Newcomer {
  NewBytes new_bytes;
  BlobId body;
};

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
      known != scenes_.end() && needs_no_upload(known->second) &&
      known->second.record().state() != pb::SceneRecord::UPLOADING) {
    // A lone worker's copies will count as enough in a moment.
    if (!known->second.replace_absent_holders() && membership_.writable().size() != 1 &&
        !context_.store.exists()) {
      throw NoRoom(
          "the farm has the scene, but its disks have no room for its second copies; bring back "
          "the workers that are down, add some, or free some space");
    }
    return answer_push(known->second, push, {});
  }
  // Until the store is listed, the client might send what it has already.
  if (context_.store.exists() && !context_.store.is_listed()) {
    context_.store.require_headway();
    throw NotYetKnown("the store is being listed");
  }
  if (membership_.writable().empty()) membership_.require_writers();

  directory_.when_complete(reply.catching([this, id, push] {
    if (directory_.holders(id).empty() && !context_.store.has(id)) {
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
  const auto newcomer = std::make_shared<Newcomer>();
  const auto choose = [this, push, newcomer](const Result<PlacementChoice>& choice) {
    if (!choice.value) throw BadInput("{}", choice.error);
    if (choice.value->is_stale(membership_)) return place(push);
    if (is_settled(push)) return;
    if (const std::string id = push.index->id().hex(); !scenes_.contains(id)) {
      if (choice.value->lacks_disk(membership_))
        context_.disks.confirm_shortage(id, membership_.writable());
      add(push, choice.value->best_that_fits(membership_), *newcomer);
    }
    list_needs(push);
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index = push.index, last_version = push.last_version, locations = push.locations,
       fresh = place_regions(*push.index, membership_), earlier = std::move(earlier),
       workers = WorkerSnapshot(membership_), newcomer] {
        *newcomer = {bytes_new_to_the_farm(*index, *locations), body_id(*index)};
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
  const bool is_complete =
      !scene.store_search().holds_up(push.request.change_key(), scene.known_blobs()) &&
      scene.is_saved() && response.wanted().empty();
  if (!is_complete && response.wanted().empty() && !scene.is_stored())
    context_.store.require_headway();
  check_room_for_name_of(push);
  Election::Writes writes;
  std::string replaced;
  if (is_complete) {
    scene.store_search().forget(push.request.change_key());
    if (takes_its_name(push)) replaced = give_name(push, writes);
    std::vector<std::string> subjects = {name, scene.record().index().id()};
    if (!replaced.empty()) subjects.push_back(replaced);
    changes_.record(push.request.change_key(), subjects, writes);
  }
  scene.note_use();
  if (push.request.is_for_a_job()) scene.expect_a_job();
  pb::SceneStanding standing =
      standing_after_push(scene.standing(), name, push.artist, is_complete);
  if (is_complete && !push.request.is_for_a_job()) standing.set_is_published(true);
  scene.set_standing(standing, writes);
  if (is_complete) scene.restate_standing(writes);
  pb::SceneInfo& pushed = *response.mutable_scene() = info(scene);
  pushed.set_name(name);
  pushed.set_replaces(replaced);
  pushed.set_held(is_complete);
  context_.history.write(std::move(writes), [reply = push.reply, response = std::move(response)] {
    reply.send(response);
  });
}

uint32_t SceneLibrary::count_past_scenes(const std::optional<std::string>& artist) const {
  const auto count = std::ranges::count_if(scenes_, [&](const auto& entry) {
    const auto& [id, scene] = entry;
    return scene.is_pinned() && std::ranges::all_of(scene.pins(), has_ended) &&
           !names_.is_named(id) && (!artist || artist_of(name_of(scene)) == *artist);
  });
  return min(static_cast<uint32_t>(count), kMaxPastScenes);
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
  // With a store, no scene keeps the disks from another.
  const uint64_t room =
      context_.store.exists()
          ? UINT64_MAX / 4
          : (context_.disks.room_for_scenes(membership_.writable()) + on_one_disk) /
                membership_.wanted_copies();
  SceneLoad all = load();
  all.scenes -= count_past_scenes();
  if (!artist.empty()) own.scenes -= count_past_scenes(artist);
  try {
    check_room_for_scene(record, all, own, room, artist, context_.options);
    check_memory_for_scene(
        record, load(),
        context_.memory.room_for_scenes(context_.options, membership_.known().size()));
  } catch (const NoDiskShare&) {
    if (!is_counted) throw NotYetKnown("the blobs of {}'s scenes are being counted", artist);
    context_.disks.confirm_shortage(record.index().id(), membership_.writable());
    context_.disks.pressure.want(max<uint64_t>(record.new_bytes(), 1));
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

void SceneLibrary::add(const Push& push, const Placement& placement, const Newcomer& newcomer) {
  const SceneIndex& index = *push.index;
  const NewBytes& new_bytes = newcomer.new_bytes;
  pb::SceneRecord record;
  record.set_format(kRecordFormat);
  *record.mutable_index() = blob_ref(index.id(), index.blob().size());
  record.set_name(push.request.name());
  record.set_body(newcomer.body.hex());
  record.set_pushed_at(context_.farm.scenes_version());
  record.set_used_until(context_.clock.read());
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
  context_.history.write_uncopied(
      {{HeldScene::kPrefix + index.id().hex(), record.SerializeAsString()},
       {HeldScene::kStandingPrefix + index.id().hex(), std::nullopt}});
  catalog_revision_ = context_.plan.stamp_urgent();
  scenes_.try_emplace(index.id().hex(), context_, membership_, std::move(record),
                      catalog_revision_);
  if (new_bytes.needs_the_store) scenes_.at(index.id().hex()).spare_textures();
  choose_hosts(scenes_);
  context_.memory.scenes = load().memory;
}

}  // namespace ferry
