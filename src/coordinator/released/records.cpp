#include "coordinator/released/records.h"

#include <fmt/format.h>

#include "coordinator/jobs/job.h"

namespace ferry::released {
namespace {

constexpr size_t kMostNamed = 20;

}  // namespace

// A record without its number or index is merely damaged, and is set aside like any such.
void refuse_unreleased_records(const Election::Entries& entries) {
  std::vector<std::string> found;
  for (const auto& scene : parse_records<pb::SceneRecord>(entries, HeldScene::kPrefix)) {
    if (scene.format() == 0 && scene.has_index())
      found.push_back(fmt::format("scene {} ({})", scene.name(), scene.index().id()));
  }
  for (const auto& job : parse_records<pb::JobRecord>(entries, Job::kPrefix)) {
    if (job.number() != 0 && job.format() == 0)
      found.push_back(fmt::format("job {}", job.number()));
  }
  if (found.empty()) return;
  if (found.size() > kMostNamed) {
    found[kMostNamed] = fmt::format("and {} more", found.size() - kMostNamed);
    found.resize(kMostNamed + 1);
  }
  throw Failure(
      "the farm has records from before Ferry's first release, 289be607, which this version cannot "
      "read: {}. Nothing has been changed. Start the farm with 289be607, fetch the images that you "
      "want, run `ferry remove SCENE --images` for each of those scenes, and upgrade again",
      fmt::join(found, ", "));
}

}  // namespace ferry::released
