#include "scene/merged/merged_tree_cache.h"
#include "base/lab.h"
#include <time.h>
namespace ferry {
MergedTreeCache::MergedTreeCache(const SceneIndex& scene, uint64_t most_bytes, TreeArena::MayTake may_take)
 : scene_(scene), arena_(std::make_shared<TreeArena>(most_bytes, may_take)), entries_(scene.regions().size()) {}
std::shared_ptr<const MergedTree> MergedTreeCache::tree() const { return tree_; }
void MergedTreeCache::update(std::span<const RegionVisits> visits, RegionFinder& regions) {
  if (tree_ || !knob("K", 0)) return;
  std::vector<MergedTree::Member> members; Expansion::Prototypes all;
  double t0 = clock();
  for (uint32_t r = 0; r < entries_.size(); ++r) { auto* res = regions.find(r); Expansion::Prototypes p;
    for (auto& i : res->geometry().instances) { auto& e = all[i.prototype]; if (!e) e = Expansion::make(*arena_, res->prototype(i.prototype), 0); p[i.prototype] = e; }
    members.push_back({r, Expansion::make(*arena_, res->geometry(), r, p), uint32_t(knob("K", 0))}); }
  double t1 = clock();
  tree_ = MergedTree::build(scene_.map(), arena_, members);
  fprintf(stderr, "expand %.3f top %.3f\n", (t1 - t0) / 1e6, (clock() - t1) / 1e6); (void)visits;
}
}
