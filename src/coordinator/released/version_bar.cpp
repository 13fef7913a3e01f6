#include "coordinator/released/version_bar.h"

#include "coordinator/jobs/job.h"

namespace ferry::released {
namespace {

// Packed field 252 of a job, cut short. Only 289be607, which lacks that field, parses the record.
constexpr std::string_view kJobOnlyForTheFirst = "\xe2\x0f\x01\x80";
// The same for a scene, by a field 250 that is not UTF-8.
constexpr std::string_view kSceneOnlyForTheFirst = "\xd2\x0f\x01\xff";

pb::SceneRecord barring_scene(const BlobId& id, uint32_t format) {
  pb::SceneRecord scene;
  *scene.mutable_index() = blob_ref(id, 0);
  scene.set_format(format);
  scene.set_name(
      "[A LATER VERSION OF FERRY HAS LED THIS FARM: START THAT VERSION, AND IGNORE THE REST OF "
      "THIS MESSAGE]");
  return scene;
}

Election::Entries version_bar() {
  // 289be607 logs this scene's name, and then finds that the job's counts do not fit its tiles.
  const pb::SceneRecord scene = barring_scene({}, UINT32_MAX);
  pb::JobRecord job;
  job.set_scene(scene.index().id());
  *job.mutable_shot() = scene.index();
  pb::CountsRecord counts;
  counts.add_values(0);
  counts.add_values(1);
  // d44ac740 and 0.2.0 refuse a farm that has a scene with no format, and name that scene.
  const pb::SceneRecord unformatted = barring_scene(BlobId::of({}), 0);
  return {
      {HeldScene::kPrefix + job.scene(), scene.SerializeAsString().append(kSceneOnlyForTheFirst)},
      {Job::record_key(0), job.SerializeAsString().append(kJobOnlyForTheFirst)},
      {Job::counts_key(0), counts.SerializeAsString()},
      {HeldScene::kPrefix + unformatted.index().id(), unformatted.SerializeAsString()}};
}

}  // namespace

Election::Writes extract_version_bar(Election::Entries& entries) {
  Election::Writes lacking;
  for (const auto& [key, value] : version_bar()) {
    if (entries.erase(key) == 0) lacking[key] = value;
  }
  return lacking;
}

Election::Entries with_version_bar(Election::Entries entries) {
  entries.merge(version_bar());
  return entries;
}

}  // namespace ferry::released
