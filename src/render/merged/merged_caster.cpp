#include "render/merged/merged_caster.h"

namespace ferry {
namespace {

template <typename Record>
const Record& record_at(const char* records, MergedLink link) {
  return *reinterpret_cast<const Record*>(records + link.index() * MergedLink::kLineBytes);
}

}  // namespace

MergedCaster::MergedCaster(RegionFinder& regions, CarriedInstances& carried, VisitCounter& visits,
                           CastMeter& meter)
    : regions_(regions),
      carried_(carried),
      visits_(visits),
      meter_(meter),
      slots_(new MergedSearch[kSlots]) {}

[[gnu::flatten]] void MergedCaster::cast(const MergedTree& tree, std::span<Cast* const> casts,
                                         std::vector<Cast*>& unfinished) {
  tree_ = &tree;
  const char* const records = records_ = tree.arena().start();
  found_.clear();
  std::array<std::array<MergedSearch*, kSlots + 1>, 6> lists;
  Stages now = {{lists[0].data()}, {lists[1].data()}, {lists[2].data()}};
  Stages next = {{lists[3].data()}, {lists[4].data()}, {lists[5].data()}};
  size_t started = 0;
  const auto start = [&](MergedSearch& search) {
    if (started == casts.size()) return;
    search.start(*casts[started++], tree.root());
    next.at_node.add_if(search, true);
  };
  for (size_t slot = 0; slot < kSlots; ++slot) start(slots_[slot]);

  while (next.at_node.size + next.at_leaf.size + next.elsewhere.size != 0) {
    std::swap(now, next);
    next.at_node.size = next.at_leaf.size = next.elsewhere.size = 0;
    meter_.count(now.at_node.size + now.at_leaf.size + now.elsewhere.size);
    sample_visit(casts.size());
    for (const MergedSearch* search : now.elsewhere.all()) tree.fetch_if_map_node(search->at());
    for (MergedSearch* search : now.at_node.all())
      search->open(record_at<MergedNode>(records, search->at()));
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
    test_leaves(now.at_leaf.all());
    for (MergedSearch* search : now.at_leaf.all()) queue(*search, search->advance(), next);
  }
  name_hits(unfinished);
}

// It does not branch on the kind of link. One that leads outside the arena fetches the arena's
// start.
inline void MergedCaster::queue(MergedSearch& search, MergedLink link, Stages& next) const {
  const MergedLink::Kind kind = link.kind();
  const char* const record =
      &record_at<char>(records_, {link.bits & -uint32_t{link.is_in_arena()}});
#pragma GCC unroll 4
  for (size_t offset = 0; offset < sizeof(MergedNode); offset += 64) prefetch(record + offset);
  prefetch(record + size_t{kind == MergedLink::kLeaf} * sizeof(MergedNode));
  next.at_node.add_if(search, kind == MergedLink::kNode);
  next.at_leaf.add_if(search, kind == MergedLink::kLeaf);
  next.elsewhere.add_if(search, kind > MergedLink::kLeaf);
}

// Each test passes a shorter list on to the next. An entry is a search's place and a lane.
void MergedCaster::test_leaves(std::span<MergedSearch* const> searches) {
  const char* const records = records_;
  const auto leaf_of = [&](uint32_t place) -> const MergedLeaf& {
    return record_at<MergedLeaf>(records, searches[place]->at());
  };
  std::array<uint32_t, kSlots * 8> entries;
  size_t count = 0;
  for (int place = 0; place < std::ssize(searches); ++place) {
    const __m256i all = _mm256_set1_epi32(place * 8) | _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    count += store_lanes(all, searches[place]->test_edges(leaf_of(place)), &entries[count]);
  }
  std::array<MergedSearch::Candidate, kSlots * 8> candidates;
  size_t in_box = 0;
  for (const uint32_t entry : std::span(entries.data(), count)) {
    entries[in_box] = entry;
    const CornerLanes corners = leaf_of(entry / 8).triangle(entry % 8);
    in_box += size_t{searches[entry / 8]->test_box(corners, candidates[in_box])};
  }
  std::array<float, kSlots * 8> distances;
  for (size_t i = 0; i < in_box; ++i)
    distances[i] = searches[entries[i] / 8]->distance_to(candidates[i]);
  size_t in_reach = 0;
  for (size_t i = 0; i < in_box; ++i) {
    const uint32_t entry = entries[in_reach] = entries[i];
    const float distance = distances[in_reach] = distances[i];
    in_reach += size_t{searches[entry / 8]->is_in_reach(distance)};
  }
  for (size_t i = 0; i < in_reach; ++i) {
    const uint32_t place = entries[i] / 8;
    searches[place]->offer(leaf_of(place), entries[i] % 8, distances[i], *tree_, regions_);
  }
}

// The rays that pass through the first slot stand for those of all the slots.
inline void MergedCaster::sample_visit(size_t rays) {
  const MergedSearch& search = slots_[0];
  if (search.at().kind() == MergedLink::kEnd) last_visited_ = kNoSite;
  if (search.at().kind() != MergedLink::kLeaf) return;
  const MergedTriangle any{&record_at<MergedLeaf>(records_, search.at()), 0, search.instance()};
  const uint32_t region = any.region(*tree_);
  if (region != last_visited_) visits_.count(region, min(rays, kSlots));
  last_visited_ = region;
}

inline void MergedCaster::turn(MergedSearch& search) {
  const MergedLink link = search.at();
  if (link.is_in_arena()) {
    const MergedInstance& placed = record_at<MergedInstance>(records_, link);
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
    cast.hit.site = 0;  // Which site blocked it is of no interest.
    return;
  }
  const bool is_unfinished = search.may_hit_unmerged_site() || search.may_hit_unmerged_part();
  if (search.has_hit()) {
    // Filled in place: copying a temporary would stall on the narrow stores that made it.
    Found& found = found_.emplace_back();
    found.cast = &cast;
    found.triangle = search.best();
    found.distance = search.distance();
    found.is_unfinished = is_unfinished;
  }
  if (!is_unfinished) return;
  cast.skips_merged = !search.may_hit_unmerged_part();
  unfinished.push_back(&cast);
}

// In two passes, so that the reads of the triangles overlap.
void MergedCaster::name_hits(std::vector<Cast*>& unfinished) {
  for (Found& found : found_) {
    found.location = found.triangle.locate(*tree_, regions_);
    if (found.location.resident != nullptr) prefetch(&found.location.triangle());
  }
  for (const auto& [cast, triangle, distance, is_unfinished, location] : found_) {
    if (location.resident == nullptr) {
      if (!is_unfinished) unfinished.push_back(cast);
      cast->skips_merged = false;
      continue;
    }
    cast->hit = location.hit;
    cast->hit.id = location.id();
    if (is_unfinished) cast->hit.shape = location.shape();
    cast->hit.distance = distance;
    if (triangle.instance.kind() == MergedLink::kCutInstance) {
      cast->hit.instance = carried_.add(
          CarriedInstance::of(record_at<MergedInstance>(records_, triangle.instance).instance));
    }
  }
}

}  // namespace ferry
