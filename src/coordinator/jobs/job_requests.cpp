#include "coordinator/jobs/job_requests.h"

#include "base/sampling/sampler.h"
#include "protocol/stages.h"
#include "render/cache/light_cache.h"
#include "render/film/film_range.h"
#include "render/frame.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr uint64_t kUsualSumBytes = 8;
// With this limit, the most jobs and scenes that a farm keeps fit in etcd's quota of 2 GB.
constexpr size_t kMaxRecordBytes = 32 * kKilobyte;

// A sum takes twice its usual size at most, and a job is given room for two states of each tile.
// The film's parts have no usual size, so they count in full.
uint64_t film_bytes(const Shot& shot) {
  const FilmLayout film(shot);
  return shot.window().area() *
         (film.channel_count() * kUsualSumBytes + film.parts().bytes_in_a_state(shot.samples));
}

void copy_frame(const pb::JobRecord& old, const Shot& bare, pb::JobRecord& record) {
  record.set_scene(old.scene());
  record.set_scene_name(old.scene_name());
  record.set_source(old.source());
  *record.mutable_shot() = old.shot();
  *record.mutable_images() = old.images();
  record.set_scene_images(old.scene_images());
  record.set_shot_name(old.shot_name());
  record.set_shot_source(old.shot_source());
  record.set_bare_shot(shot_to_json(bare));
  record.set_lacks_motion(bare.lacks_motion);
  // An earlier release's record does not count the film.
  record.set_frame_bytes(max(old.frame_bytes(), MemoryBudget::film_bytes(bare, FilmLayout(bare))));
  note_sizes(bare, record);
  record.set_tiles(old.tiles());
}

}  // namespace

void note_sizes(const Shot& shot, pb::JobRecord& record) {
  record.set_film_bytes(film_bytes(shot));
  if (!uses_light_cache(shot)) return;
  const Shot training = training_shot(shot);
  record.set_training_bytes(film_bytes(training));
  record.set_light_cache_bytes(LightCache::most_bytes(training) +
                               sizeof(uint64_t) * film_tiles(training.window()).count());
}

pb::JobRecord outline_of(const pb::SubmitRequest& request) {
  pb::JobRecord record;
  record.set_format(kRecordFormat);
  record.set_film_format(FilmLayout::kFormat);
  record.set_request_key(request.request_key());
  record.set_artist(request.artist());
  record.set_priority(request.priority());
  record.set_supersedes(request.supersedes());
  record.set_transient(request.transient());
  if (request.refines() != 0) {
    record.set_refines(request.refines());
    record.set_samples(request.samples());
  } else {
    record.set_scene(request.scene());
    record.set_scene_name(request.scene_name());
    record.set_source(request.source());
    *record.mutable_shot() = blob_ref(BlobId::of(bytes_of(request.shot())), request.shot().size());
  }
  return record;
}

std::string_view difference_between(const pb::JobRecord& asked, const pb::JobRecord& job) {
  if (asked.transient() != job.transient())
    return job.transient() ? "is transient" : "is not transient";
  if (asked.refines() != 0) {
    const bool has_same_draft =
        asked.refines() == job.refines() || (job.refines() != 0 && asked.scene() == job.scene() &&
                                             asked.shot().id() == job.shot().id());
    return has_same_draft && asked.samples() == job.samples() ? "" : "is another frame";
  }
  if (job.refines() != 0 || asked.shot().id() != job.shot().id()) return "has another shot";
  const bool by_a_removed_name = !BlobId::parse(asked.scene()) && asked.scene() == job.scene_name();
  return asked.scene() == job.scene() || by_a_removed_name ? "" : "has another scene";
}

pb::JobRecord new_job_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene) {
  return new_job_record(request, scene, parse_shot(request.shot(), "the shot"));
}

pb::JobRecord new_job_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene,
                             const Shot& shot) {
  check_film_range(shot, "the shot");
  if (const TileGrid tiles = film_tiles(shot.window()); tiles.count() > kMaxTiles) {
    throw BadInput(
        "the frame has {} tiles of {} pixels a side, and a farm takes {} at most; render it in "
        "crops",
        tiles.count(), kTileSide, kMaxTiles);
  }
  pb::JobRecord record = outline_of(request);
  record.set_shot_name(request.shot_name());
  record.set_shot_source(request.shot_source());
  note_sizes(shot, record);
  record.set_tiles(film_tiles(shot.window()).count());
  record.set_scene(scene.index().id());

  std::map<std::string, pb::BlobRef> offered;
  for (const pb::BlobRef& image : request.images()) offered[image.id()] = image;
  for (const pb::BlobRef& image : scene.images()) offered[image.id()] = image;
  uint64_t image_bytes = 0;
  for (const BlobId& id : shot_blobs(shot)) {
    if (!offered.contains(id.hex()))
      throw BadInput("the shot names the image {}, which neither it nor the scene brings",
                     id.hex());
    *record.add_images() = offered[id.hex()];
    image_bytes += min(offered[id.hex()].bytes(), 1024 * kGigabyte);
  }
  const auto own = std::stable_partition(
      record.mutable_images()->begin(), record.mutable_images()->end(), [&](const auto& image) {
        return std::ranges::count(scene.images(), image.id(), &pb::BlobRef::id) > 0;
      });
  record.set_scene_images(static_cast<uint32_t>(own - record.mutable_images()->begin()));
  record.set_frame_bytes(
      MemoryBudget::frame_bytes(shot, request.shot().size(), scene.table_lights(), image_bytes));
  record.set_bare_shot(shot_to_json(bare_shot(shot)));
  record.set_lacks_motion(shot.lacks_motion);
  if (record.ByteSizeLong() > kMaxRecordBytes) {
    throw BadInput(
        "the shot names {} images, and with its settings that is more than a farm records",
        record.images_size());
  }
  // Check that it parses, since every later leader must be able to read the record.
  parse_recorded_shot(record.bare_shot(), "the shot, as the farm would record it");
  return record;
}

pb::JobRecord new_refinement_record(const pb::SubmitRequest& request, const Job& finished) {
  const pb::JobRecord& old = finished.record();
  Shot shot = finished.shot();
  if (old.ending() != pb::JobRecord::DONE && (finished.has_ended() || !has_all_samples(old)))
    throw BadInput("job {} is not done, and only a finished frame can be given more samples",
                   old.number());
  if (request.samples() <= shot.samples || request.samples() > kMaxSamples) {
    throw BadInput("job {} has {} samples a pixel; ask for more, up to {}", old.number(),
                   shot.samples, kMaxSamples);
  }
  shot.samples = request.samples();

  pb::JobRecord record = outline_of(request);
  copy_frame(old, shot, record);
  if (!share_their_samples(finished.shot(), shot)) {
    record.set_frame_bytes(record.frame_bytes() + MemoryBudget::light_cache_bytes(shot));
    return record;
  }
  record.set_inherited_samples(finished.shot().samples);
  if (old.has_light_cache()) *record.mutable_light_cache() = old.light_cache();
  return record;
}

pb::JobRecord new_restart_record(const Job& unfinished) {
  const pb::JobRecord& old = unfinished.intended();
  pb::SubmitRequest request;
  request.set_request_key(old.request_key());
  request.set_artist(old.artist());
  request.set_priority(old.priority());
  request.set_transient(old.transient());
  request.set_refines(old.refines());
  request.set_samples(old.samples());
  pb::JobRecord record = outline_of(request);
  copy_frame(old, unfinished.shot(), record);
  record.set_place(place_of(old));
  record.set_paused(old.paused());
  record.set_sequence(old.sequence());
  record.set_frame(old.frame());
  record.set_recipe(old.recipe());
  record.set_version(old.version());
  *record.mutable_restarts() = old.restarts();
  record.add_restarts(old.number());
  return record;
}

}  // namespace ferry
