#include "coordinator/released/store_bar.h"

#include "coordinator/jobs/job.h"

namespace ferry::released {
namespace {

// Packed field 252 of a job, cut short. Only 289be607, which lacks that field, parses the record.
constexpr std::string_view kJobOnlyForTheFirst = "\xe2\x0f\x01\x80";
// The same for a scene, by a field 250 that is not UTF-8.
constexpr std::string_view kSceneOnlyForTheFirst = "\xd2\x0f\x01\xff";

// It logs the scene's name, and then finds that the job's counts do not fit its tiles.
Election::Entries records() {
  pb::SceneRecord scene;
  *scene.mutable_index() = blob_ref({}, 0);
  scene.set_format(UINT32_MAX);
  scene.set_name("[THIS FARM HAS A STORE, WHICH 289be607 CANNOT READ: START A LATER VERSION]");
  pb::JobRecord job;
  job.set_scene(scene.index().id());
  *job.mutable_shot() = scene.index();
  pb::CountsRecord counts;
  counts.add_values(0);
  counts.add_values(1);
  return {
      {HeldScene::kPrefix + job.scene(), scene.SerializeAsString().append(kSceneOnlyForTheFirst)},
      {Job::record_key(0), job.SerializeAsString().append(kJobOnlyForTheFirst)},
      {Job::counts_key(0), counts.SerializeAsString()}};
}

}  // namespace

Election::Writes extract_store_bar(const CoordinatorOptions& options, Election::Entries& entries) {
  Election::Writes lacking;
  for (const auto& [key, value] : records()) {
    if (entries.erase(key) == 0) lacking[key] = value;
  }
  bool has_a_store = !options.store.empty();
  for (const auto& farm : parse_records<pb::FarmRecord>(entries, FarmState::kKey))
    has_a_store |= !farm.store().empty();
  return has_a_store ? lacking : Election::Writes();
}

}  // namespace ferry::released
