#pragma once

#include "render/cast/leaf_tests.h"
#include "render/cast/site_search.h"

namespace ferry::testing {

// Searches one region of the world with one ray, and replaces `hit` if the region has a lesser or
// equal one. It leaves out the instances of cut prototypes, which need other regions.
inline void intersect(Site site, const ResidentRegion& region, const TriangleRay& ray, Hit& hit) {
  SiteSearch search;
  search.start({.ray = &ray.ray, .goal = Goal::kClosestHit}, site, region, ray, hit);
  for (std::array all = {&search};;) {
    search.advance();
    if (search.is_at_node()) {
      search.open_node();
    } else if (search.is_at_leaf()) {
      test_leaves(std::span<SiteSearch*>(all), [](const SiteSearch&) {});
    } else if (search.turn()) {
      return;
    }
  }
}

}  // namespace ferry::testing
