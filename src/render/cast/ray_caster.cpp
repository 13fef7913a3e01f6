#include "render/cast/ray_caster.h"

#include "base/system/instruction_sets.h"
#include "render/cast/curve_tests.h"

namespace ferry {
namespace {

constexpr auto kSteps = static_cast<size_t>(Step::kCount);

// The searches of one round, by the step that each takes next.
class Round {
 public:
  void clear() {
    for (size_t step = 0; step < kSteps; ++step) ends_[step] = lists_[step].data();
  }
  std::span<const Arrival> at(Step step) const {
    const auto number = static_cast<size_t>(step);
    return {lists_[number].data(), static_cast<const Arrival*>(ends_[number])};
  }

  void add(Step step, const Arrival& arrival) { *ends_[static_cast<size_t>(step)]++ = arrival; }
  // Takes a search to its next link, without a branch, and prefetches what that leads to.
  void advance(Search& search, const OpenTree* trees) {
    const auto [link, tree] = search.stack().pop();
    const OpenTree::Records& records = trees[tree].records_of(link);
    const char* const record = &records.at<char>(link);
    const size_t apart = records.fetch_stride;
    add(records.step, {&search, record});
#pragma GCC unroll 4
    for (size_t i = 0; i < 4; ++i) prefetch(record + i * apart);
  }

 private:
  std::array<Arrival*, kSteps> ends_;
  std::array<std::array<Arrival, kRaysAtOnce + 4>, kSteps> lists_;  // An odd number of lines each.
};

}  // namespace

RayCaster::RayCaster(const SceneMap& map, RegionFinder& regions, VisitCounter& visits)
    : scene_{map, regions, visits}, searches_(new Search[kRaysAtOnce]) {
  for (size_t slot = 0; slot < kRaysAtOnce; ++slot) searches_[slot].join(scene_, slot);
}

void RayCaster::cast(std::span<Cast> casts, std::span<Cast> more) {
  if (releases_ != scene_.regions.releases()) {
    scene_.trees.close_members();
    scene_.shapes.forget();
  }
  releases_ = scene_.regions.releases();
  scene_.hits.clear();
  sampled_casts_.clear();
  run_with_best_instructions([&] { search_all(casts, more); });
  name_hits();
  for (const Cast* cast : sampled_casts_)
    scene_.traffic.rays.push_back({cast->ray.origin, cast->ray.direction, cast->hit.distance});
}

inline void RayCaster::search_all(std::span<Cast> casts, std::span<Cast> more) {
  const OpenTree* const trees = scene_.trees.zero();
  TriangleTests triangle_tests;
  CurveTests curve_tests;
  std::array<Round, 2> rounds;
  Round* now = &rounds[0];
  Round* next = &rounds[1];

  const size_t slots = min(casts.size() + more.size(), kRaysAtOnce);
  beams_.clear(scene_.trees);
  Beams::Start from{};
  const auto start = [&](Search& search) {
    if (from.casts == 0) {
      if (casts.empty()) std::swap(casts, more);
      from = beams_.start_of(casts, scene_.trees);
    }
    sample_ray(casts.front(), from.root);
    search.start(casts.front(), from.root);
    prefetch_all<sizeof(Cast)>(&casts[min<size_t>(casts.size() - 1, 4)]);
    casts = casts.subspan(1);
    --from.casts;
  };
  const auto advance = [&](Step step) {
    for (const Arrival& arrival : now->at(step)) next->advance(*arrival.search, trees);
  };
  const auto take = [&](Step step, auto take_one) {
    for (const Arrival& arrival : now->at(step)) take_one(*arrival.search, arrival);
    advance(step);
  };
  // These steps interleave their rays themselves, so rays wait there for company.
  const auto take_together = [&](Step step, size_t busy, auto take_all) {
    constexpr size_t kCompany = 24;
    const std::span<const Arrival> all = now->at(step);
    if (all.empty()) [[likely]]
      return;
    if (all.size() < min(kCompany, busy / 2)) {
      for (const Arrival& arrival : all) next->add(step, arrival);
      return;
    }
    take_all(all);
    advance(step);
  };
  // A ray's next record is fetched a few nodes later, so that the fetches are spread among work.
  const auto open = [&](Step step, auto open_one) {
    constexpr size_t kLag = 4;
    const std::span<const Arrival> all = now->at(step);
    const size_t lag = min(all.size(), kLag);
    for (size_t i = 0; i < all.size(); ++i) {
      open_one(*all[i].search, all[i]);
      if (i >= kLag) next->advance(*all[i - kLag].search, trees);
    }
    for (const Arrival& arrival : all.last(lag)) next->advance(*arrival.search, trees);
  };

  next->clear();
  for (Search& search : std::span(searches_.get(), slots)) {
    start(search);
    next->advance(search, trees);
  }
  for (size_t busy = slots; busy > 0;) {
    std::swap(now, next);
    next->clear();
    meter_.count(busy);
    sample_visit(slots);
    for (const Arrival& leaf : now->at(Step::kTriangleWords)) {
      PackedTriangle(&leaf.at<uint32_t>()).fetch_lanes(leaf.search->stack().last().link.count());
      next->add(Step::kTriangles, leaf);
    }
    for (const Arrival& leaf : now->at(Step::kTopLeaf)) prefetch(leaf.record + sizeof(TopLeaf) - 1);
    for (const Arrival& node : now->at(Step::kMapNode))
      scene_.map.fetch_links(node.search->stack().last().link.index());
    for (const Arrival& node : now->at(Step::kMovingNode))
      prefetch_all<sizeof(BvhNode)>(&node.search->node());

    for (const Arrival& leaf : now->at(Step::kSegmentRefs)) {
      CurveRay::fetch(leaf.search->curve_points(), CurveTests::segments_of(leaf));
      next->add(Step::kSegments, leaf);
    }
    for (const Arrival& leaf : now->at(Step::kOtherRecords)) {
      leaf.search->fetch_other_leaf();
      next->add(Step::kOtherLeaf, leaf);
    }
    for (const Arrival& leaf : now->at(Step::kCurveTree)) {
      const CurveView& curves = leaf.search->leaf_tree().region->curves;
      prefetch_all<sizeof(CurveView)>(&curves);
    }
    curve_tests.screen(now->at(Step::kSegments));

    open(Step::kTopNode,
         [](Search& search, const Arrival& node) { search.stack().open(node.at<TopNode>()); });
    open(Step::kNode,
         [](Search& search, const Arrival& node) { search.stack().open(node.at<BvhNode>()); });
    open(Step::kCurveNode, [](Search& search, const Arrival& node) {
      search.stack().open(search.curve_ray().cross(node.at<CurveNode>(), search.stack().limit()));
    });
    take(Step::kListNode,
         [](Search& search, const Arrival& node) { search.open_list_node(node.at<BvhNode>()); });
    take(Step::kMovingNode, [](Search& search, const Arrival& node) {
      search.open_moving_node(node.at<NodeMotion>());
    });
    take(Step::kMapNode, [](Search& search, const Arrival&) { search.open_map_node(); });
    take(Step::kSite, [](Search& search, const Arrival&) { search.enter_site(); });
    take(Step::kInstance, [](Search& search, const Arrival& leaf) {
      search.enter_instance(leaf.at<StoredInstance>());
    });
    take(Step::kTurning, [](Search& search, const Arrival&) { search.turn(); });
    take(Step::kOtherLeaf, [](Search& search, const Arrival&) { search.search_other_leaf(); });
    take(Step::kCurveTree, [](Search& search, const Arrival& leaf) {
      search.enter_curves(leaf.at<TimedCurveTree>());
    });
    curve_tests.meet();
    advance(Step::kSegments);
    take_together(Step::kMacrocell, busy, Search::search_macrocells);
    triangle_tests.run(now->at(Step::kTriangles), now->at(Step::kTopLeaf));
    advance(Step::kTopLeaf);
    advance(Step::kTriangles);
    for (const Arrival& arrival : now->at(Step::kEndOfSpace)) {
      if (arrival.search->end_space()) {
        if (casts.empty() && more.empty()) {
          --busy;
          continue;
        }
        start(*arrival.search);
      }
      next->advance(*arrival.search, trees);
    }
  }
}

// In two passes, so that the reads overlap.
void RayCaster::name_hits() {
  for (const auto& [cast, hit] : scene_.hits) hit.fetch();
  for (const auto& [cast, hit] : scene_.hits)
    cast->hit = hit.named(cast->hit.distance, cast->cursor.site != kNoSite);
}

// The top is fitted only to rays that start at its root.
inline void RayCaster::sample_ray(const Cast& cast, TreeLink root) {
  constexpr size_t kRaysPerSample = 251;
  constexpr size_t kMostSamples = 256;  // Nobody may come for them.
  if (++rays_since_sample_ < kRaysPerSample) return;
  rays_since_sample_ = 0;
  if (root.tree == TreeLink::kBeams || cast.cursor.site != kNoSite) return;
  if (scene_.traffic.rays.size() + sampled_casts_.size() < kMostSamples)
    sampled_casts_.push_back(&cast);
}

// A ray in the top enters no region by its root. So the rays that pass through the first slot stand
// for those of all the slots.
inline void RayCaster::sample_visit(size_t slots) {
  Search& search = searches_[0];
  const int32_t tree = scene_.trees.source_of(search.stack().last()).tree;
  if (search.stack().is_empty()) sampled_sites_.fill(kNoSite);
  if (tree < TreeLink::kFirstMember) return;
  const Site site = scene_.trees[tree].site;
  Site& sampled = sampled_sites_[site % sampled_sites_.size()];
  if (site == sampled || site == kNoSite) return;
  sampled = site;
  scene_.visits.count(site, static_cast<uint32_t>(slots));
}

Cursor RayCaster::start_in_instance(const CarriedInstance& instance, Site part) {
  if (instance.bounds.empty() || instance.place != CarriedInstance::kCut) return {};
  const Errand whole{.site = part, .depth = 1, .is_unstarted = true, .instance = instance};
  return {.site = part, .errands = carried().add({&whole, 1}), .own_instance = instance.id};
}

size_t RayCaster::memory() const {
  // Each search also has a few spaces and errands.
  return 2 * kRaysAtOnce * sizeof(Search) + beams_.memory() + scene_.trees.memory() +
         scene_.carried.memory() + allocated_bytes(scene_.hits);
}

}  // namespace ferry
