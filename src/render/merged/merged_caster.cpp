#include "render/merged/merged_caster.h"

#include "render/cast/leaf_tests.h"

namespace ferry {

MergedCaster::MergedCaster(RegionFinder& regions, CarriedInstances& carried, VisitCounter& visits,
                           CastMeter& meter)
    : scene_{nullptr, regions},
      carried_(carried),
      visits_(visits),
      meter_(meter),
      slots_(new MergedSearch[kRaysAtOnce]) {}

[[gnu::flatten]] void MergedCaster::cast(const MergedTree& tree, std::span<Cast* const> casts,
                                         std::vector<Cast*>& unfinished) {
  tree_ = &tree;
  scene_.records = tree.arena().start();
  const MergedScene scene = scene_;  // A copy can stay in registers.
  found_.clear();
  std::array<std::array<MergedSearch*, kRaysAtOnce + 1>, 6> lists;
  Stages now = {{lists[0].data()}, {lists[1].data()}, {lists[2].data()}};
  Stages next = {{lists[3].data()}, {lists[4].data()}, {lists[5].data()}};
  size_t started = 0;
  const auto start = [&](MergedSearch& search) {
    if (started == casts.size()) return;
    search.start(*casts[started++], tree.root());
    next.at_node.add_if(search, true);
  };
  for (size_t slot = 0; slot < kRaysAtOnce; ++slot) start(slots_[slot]);

  while (next.at_node.size + next.at_leaf.size + next.elsewhere.size != 0) {
    std::swap(now, next);
    next.at_node.size = next.at_leaf.size = next.elsewhere.size = 0;
    meter_.count(now.at_node.size + now.at_leaf.size + now.elsewhere.size);
    sample_visit(casts.size());
    for (const MergedSearch* search : now.elsewhere.all()) tree.fetch_if_map_node(search->at());
    for (MergedSearch* search : now.at_node.all()) search->open(scene.at<MergedNode>(search->at()));
    for (MergedSearch* search : now.at_node.all()) queue(*search, search->advance(), next);
    for (MergedSearch* search : now.elsewhere.all()) {
      if (search->at().bits == MergedLink::kEnd) {
        finish(*search, unfinished);
        start(*search);
      } else {
        turn(*search);
        queue(*search, search->advance(), next);
      }
    }
    test_leaves(now.at_leaf.all(), std::mem_fn(&MergedSearch::stop), scene);
    for (MergedSearch* search : now.at_leaf.all()) queue(*search, search->advance(), next);
  }
  name_hits(unfinished);
}

// It does not branch on the kind of link. One that leads outside the arena fetches the arena's
// start.
inline void MergedCaster::queue(MergedSearch& search, MergedLink link, Stages& next) const {
  const MergedLink::Kind kind = link.kind();
  const char* const record = &scene_.at<char>({link.bits & -uint32_t{link.is_in_arena()}});
#pragma GCC unroll 4
  for (size_t offset = 0; offset < sizeof(MergedNode); offset += 64) prefetch(record + offset);
  prefetch(record + size_t{kind == MergedLink::kLeaf} * sizeof(MergedNode));
  next.at_node.add_if(search, kind == MergedLink::kNode);
  next.at_leaf.add_if(search, kind == MergedLink::kLeaf);
  next.elsewhere.add_if(search, kind > MergedLink::kLeaf);
}

// The rays that pass through the first slot stand for those of all the slots.
inline void MergedCaster::sample_visit(size_t rays) {
  const MergedSearch& search = slots_[0];
  if (search.at().kind() == MergedLink::kEnd) last_visited_ = kNoSite;
  if (search.at().kind() != MergedLink::kLeaf) return;
  const MergedPrimitive any{&scene_.at<MergedLeaf>(search.at()), 0, search.instance()};
  const uint32_t region = any.region(scene_);
  if (region != last_visited_) visits_.count(region, min(rays, kRaysAtOnce));
  last_visited_ = region;
}

inline void MergedCaster::turn(MergedSearch& search) {
  const MergedLink link = search.at();
  if (link.is_in_arena()) {
    const MergedInstance& placed = scene_.at<MergedInstance>(link);
    const bool is_cut = link.kind() == MergedLink::kCutInstance;
    search.enter_instance(placed.instance, is_cut ? tree_->root(placed.map_tree) : placed.root);
  } else if (link.kind() == MergedLink::kEndOfInstance) {
    search.leave_instance();
  } else if (link.kind() == MergedLink::kMapNode) {
    search.open_map_node(*tree_);
  } else {
    search.note_unmerged();
  }
}

inline void MergedCaster::finish(const MergedSearch& search, std::vector<Cast*>& unfinished) {
  Cast& cast = search.cast();
  if (search.has_failed()) return unfinished.push_back(&cast);
  if (search.has_hit() && cast.goal == Goal::kAnyHit) {
    cast.hit.distance = search.distance();
    cast.hit.kind = Hit::Kind::kBlocked;
    return;
  }
  const bool is_unfinished = search.may_hit_unmerged_site() || search.may_hit_unmerged_part();
  if (search.has_hit()) {
    // Filled in place: copying a temporary would stall on the narrow stores that made it.
    Found& found = found_.emplace_back();
    found.cast = &cast;
    found.primitive = search.best();
    found.distance = search.distance();
    found.is_unfinished = is_unfinished;
  }
  if (!is_unfinished) return;
  cast.skips_merged = !search.may_hit_unmerged_part();
  unfinished.push_back(&cast);
}

// In two passes, so that the reads of the primitives overlap.
void MergedCaster::name_hits(std::vector<Cast*>& unfinished) {
  for (Found& found : found_) {
    found.where = found.primitive.locate(scene_);
    if (found.where.resident == nullptr) continue;
    Primitives::with(found.primitive.leaf->kind, [&]<typename Kind>() {
      Kind::fetch_leaf(*found.where.region, found.primitive.place());
    });
  }
  for (const auto& [cast, primitive, distance, is_unfinished, where] : found_) {
    if (where.resident == nullptr) {
      if (!is_unfinished) unfinished.push_back(cast);
      cast->skips_merged = false;
      continue;
    }
    cast->hit = primitive.hit(where, distance, is_unfinished);
    if (where.placement == Hit::Placement::kCarried) {
      cast->hit.instance =
          carried_.add(CarriedInstance::of(scene_.at<MergedInstance>(primitive.instance).instance));
    }
  }
}

}  // namespace ferry
