#pragma once

#include "harbor/harbor.h"
#include "protocol/control.pb.h"
#include "protocol/memory_budget.h"

namespace ferry {

inline HarborOptions harbor_options(const pb::HarborRecipe& recipe) {
  return {recipe.size(), recipe.triangles(), recipe.seed(), recipe.region_size()};
}

inline pb::HarborRecipe harbor_recipe(const HarborOptions& options) {
  pb::HarborRecipe recipe;
  recipe.set_size(options.size);
  recipe.set_triangles(options.triangles);
  recipe.set_seed(options.seed);
  recipe.set_region_size(options.region_size);
  return recipe;
}

// How many parts a worker may be making at one time; zero if it is too small for any.
inline uint32_t parts_at_once(uint64_t memory, uint32_t threads) {
  const MemoryBudget budget(memory, threads);
  return static_cast<uint32_t>(
      min<uint64_t>(threads, (budget.scene + budget.pages) / Harbor::kPartMemory));
}

}  // namespace ferry
