#include "harbor/plan/harbor_plan.h"

#include <mutex>
#include <optional>

#include "base/error.h"

namespace ferry {
namespace {

static_assert(Harbor::kPartMemory <= kGeneratorMemory);

// The places in a task's recipe.
enum RecipeField : size_t { kSize, kTriangles, kSeed, kPart };

HarborOptions options_of(const BakeTask& task) {
  return {task.recipe[kSize], task.recipe[kTriangles], task.recipe[kSeed], task.region_size};
}

// All the parts of a harbor need its props, which a Harbor bakes once. So the last one is kept.
class LastHarbor {
 public:
  Harbor with(const HarborOptions& options) {
    const std::lock_guard lock(mutex_);
    if (!harbor_ || options != options_) harbor_ = Harbor(options);
    options_ = options;
    return *harbor_;
  }

 private:
  std::mutex mutex_;
  HarborOptions options_;
  std::optional<Harbor> harbor_;
};

}  // namespace

HarborPlan::HarborPlan(const HarborOptions& options) : harbor_(options) {
  const uint32_t count = harbor_.part_count();
  for (uint32_t part = 0; part < count; ++part) {
    tasks_.push_back({.region_size = options.region_size,
                      .recipe = {options.size, options.triangles, options.seed, part},
                      .kind = BakeTask::Kind::kGenerated,
                      .items = {{harbor_.triangles() / count}},
                      .generated_bytes = options.size / count});
  }
}

SceneDescription HarborPlan::join(std::span<const ScenePart> parts) const {
  ScenePart whole;
  for (const ScenePart& part : parts) whole.join(part);
  return harbor_.describe(std::move(whole));
}

Generator harbor_generator() {
  return [last = std::make_shared<LastHarbor>()](const BakeTask& task, BlobSink& blobs) {
    const Harbor harbor = last->with(options_of(task));
    const uint64_t part = task.recipe[kPart];
    if (part >= harbor.part_count()) throw BadInput("the harbor has no part {}", part);
    return harbor.make_part(static_cast<uint32_t>(part), blobs);
  };
}

}  // namespace ferry
