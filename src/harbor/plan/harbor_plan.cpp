#include "harbor/plan/harbor_plan.h"

#include <deque>
#include <mutex>

#include "base/error.h"

namespace ferry {
namespace {

static_assert(Harbor::kPartMemory <= kGeneratorMemory);

// The places in a task's recipe.
enum RecipeField : size_t { kSize, kTriangles, kSeed, kPart };

// What is in the place kPart. The frame of a part that stands still is zero, so that a farm makes
// it once for all frames.
struct PartName {
  uint64_t number : 32;
  uint64_t series : 8;
  uint64_t frame : 24;
};

HarborOptions options_of(const BakeTask& task) {
  const auto name = std::bit_cast<PartName>(task.recipe[kPart]);
  return {task.recipe[kSize], task.recipe[kTriangles], task.recipe[kSeed],
          task.region_size,   name.series != 0,        static_cast<uint32_t>(name.frame)};
}

// All the parts of a harbor need its props, which a Harbor bakes once. So the last are kept.
class LastHarbors {
 public:
  Harbor with(const HarborOptions& options) {
    const std::lock_guard lock(mutex_);
    for (const auto& [known, harbor] : harbors_) {
      if (known == options) return harbor;
    }
    harbors_.emplace_back(options, Harbor(options));
    if (harbors_.size() > kKept) harbors_.pop_front();
    return harbors_.back().second;
  }

 private:
  // One plan's tasks name the plain city, what stands still in the production, and its frame.
  static constexpr size_t kKept = 3;

  std::mutex mutex_;
  std::deque<std::pair<HarborOptions, Harbor>> harbors_;
};

}  // namespace

HarborPlan::HarborPlan(const HarborOptions& options) : harbor_(options) {
  for (const HarborPart& part : harbor_.parts()) {
    const PartName name = {part.number, part.series, part.moves ? options.frame : 0};
    tasks_.push_back(
        {.region_size = options.region_size,
         .recipe = {options.size, options.triangles, options.seed, std::bit_cast<uint64_t>(name)},
         .kind = BakeTask::Kind::kGenerated,
         .items = {{part.triangles}},
         .generated_bytes = part.bytes});
  }
}

SceneDescription HarborPlan::join(std::span<const ScenePart> parts) const {
  ScenePart whole;
  for (const ScenePart& part : parts) whole.join(part);
  return harbor_.describe(std::move(whole));
}

Generator harbor_generator() {
  return [last = std::make_shared<LastHarbors>()](const BakeTask& task, BlobSink& blobs) {
    const Harbor harbor = last->with(options_of(task));
    const auto name = std::bit_cast<PartName>(task.recipe[kPart]);
    const std::span<const HarborPart> parts = harbor.parts();
    const auto part = std::ranges::find_if(parts, [&](const HarborPart& each) {
      return each.series == name.series && each.number == name.number &&
             (each.moves || name.frame == 0);
    });
    if (part == parts.end()) throw BadInput("the harbor has no part {}", task.recipe[kPart]);
    return harbor.make_part(static_cast<uint32_t>(part - parts.begin()), blobs);
  };
}

}  // namespace ferry
