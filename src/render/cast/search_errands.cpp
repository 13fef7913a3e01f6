// The part of a search that deals with what is not in memory.
//
// A ray does all that it can before it leaves, and then goes from holder to holder with its
// errands. Each errand that is run gets further in its space, and leaves only deeper errands beside
// its own remainder, so the search ends. A ray with no room runs only its deepest errands, and so
// gains at most one for each level.

#include <algorithm>

#include "render/cast/search.h"

namespace ferry {
namespace {

size_t count_in_instances(const Errands& errands) {
  return std::ranges::count_if(errands, [](const Errand& errand) { return errand.depth > 0; });
}

void check(const Errand& errand, const SceneMap& map) {
  if (errand.site >= map.region_count())
    throw ImpossibleRay("a ray names a region that the scene lacks");
  if (map.is_part(errand.site) != (errand.depth > 0) || errand.depth > kMaxInstanceDepth)
    throw ImpossibleRay("a ray names a region that is not on its way");
  // A node's children are sorted by the bits of their distances, which must have no sign.
  if (std::signbit(errand.entry)) throw ImpossibleRay("a ray has an errand that starts behind it");
}

}  // namespace

void Search::resume() {
  Cursor& cursor = cast_->cursor;
  const std::span<const Errand> carried = scene_->carried.errands_of(cursor);
  errands_.assign(carried.begin(), carried.end());
  if (carried.empty()) errands_.push_back({cursor.site, cursor.clear});
  scene_->carried.remove_errands_of(cursor);
  cursor.errands = Cursor::kNoErrands;
  for (Errand& errand : errands_) {
    check(errand, scene_->map);
    if (!errand.instance.bounds.empty())
      errand.inside = world_.ray.slab.cross(errand.instance.bounds);
  }
  if (errands_.front().is_unstarted) {
    const Errand own = errands_.front();
    errands_.clear();
    is_world_due_ = own.is_within(distance_);
    if (is_world_due_) return run(own, nullptr);
    aim_at(world_);
    walk_from_root();
  } else if (!run_next_errand()) {
    outermost_ = nullptr;
    stack_.push({.tree = OpenTrees::kEndOfSpace});
  }
}

// Gives the errand, unless it has no site, to the space that the ray is in.
void Search::add_errand(Errand errand) {
  if (errand.site == kNoSite) return;
  errand.depth = space_->depth;
  errand.inside = space_->inside;
  errand.instance = space_->instance;
  // The bounds are larger than the interval, and only a hit that is shaded has a use for them.
  if (goal_ == Goal::kAnyHit) errand.instance.bounds = {};
  errands_.push_back(errand);
}

// The ray has just left an instance with new errands. If it now has too many, it takes back those
// of this space's farthest instances, and will come to them again by their lists.
void Search::make_room_for_errands() {
  const Space& left = *space_->inner;
  origins_.resize(left.first_errand);
  origins_.resize(errands_.size(), {left.site, left.rank});
  const size_t first = space_->first_errand;
  const auto take_back_if = [&](auto condition) {
    for (size_t i = errands_.size(); i-- > first;) {
      if (!condition(errands_[i], origins_[i])) continue;
      errands_[i] = errands_.back();
      origins_[i] = origins_.back();
      errands_.pop_back();
      origins_.pop_back();
    }
  };
  take_back_if([&](const Errand& errand, Origin) { return !errand.is_within(distance_); });
  while (errands_.size() > first && count_in_instances(errands_) > Errand::kMostByChoice) {
    const auto ends = std::ranges::minmax(std::span(origins_).subspan(first), {}, &Origin::rank);
    if (is_at_errands_site_ && space_ == outermost_ && ends.min.rank == ends.max.rank) return;
    take_back_if([&](const Errand&, Origin origin) {
      if (origin.rank == ends.max.rank) space_->gaps.cut_short(origin.site, origin.rank);
      return origin.rank == ends.max.rank;
    });
  }
}

// Starts the nearest errand that can be run here. If there is none, it sets the cast's cursor and
// returns false.
bool Search::run_next_errand() {
  std::erase_if(errands_, [&](const Errand& errand) { return !errand.is_within(distance_); });
  if (errands_.empty()) {
    cast_->cursor = {};
    return false;
  }
  const uint8_t deepest = std::ranges::max_element(errands_, {}, &Errand::depth)->depth;
  const bool has_room = count_in_instances(errands_) < Errand::kMostByChoice;
  Errand* chosen = nullptr;
  const ResidentRegion* chosen_region = nullptr;
  std::pair<bool, float> least;
  for (Errand& errand : errands_) {
    if (errand.depth < deepest && (!has_room || errand.is_partly_done())) continue;
    const bool needs_site = errand.needs_site(distance_);
    const ResidentRegion* resident = needs_site ? scene_->regions.find(errand.site) : nullptr;
    const std::pair cost(needs_site && resident == nullptr, errand.inside.clamp(errand.entry));
    if (chosen != nullptr && !(cost < least)) continue;
    chosen = &errand;
    chosen_region = resident;
    least = cost;
  }
  if (const bool is_elsewhere = least.first; is_elsewhere) {
    stop_at(*chosen);
    return false;
  }
  const Errand errand = *chosen;
  *chosen = errands_.back();
  errands_.pop_back();
  run(errand, chosen_region);
  return true;
}

// The region is null if the errand's site need not be searched.
void Search::run(const Errand& errand, const ResidentRegion* resident) {
  space_ = outermost_ = &world_;
  if (errand.depth > 0) {
    Space& space = *(outermost_ = &inner_space());
    space.instance = errand.instance;
    space.ray.aim(errand.instance.in_object_space(cast_->ray));
    space.inside = errand.inside;
    space.placement = Hit::Placement::kCarried;
    space.depth = errand.depth;
    space.has_sites = true;
    space.map_tree = scene_->map.tree_of_region(errand.site);
  }
  aim_at(*outermost_);
  if (errand.is_unstarted) return walk_from_root();
  space_->gaps.start_at(errand);
  space_->first_errand = static_cast<uint32_t>(errands_.size());
  running_ = {errand.site, errand.clear};
  is_at_errands_site_ = true;
  if (resident == nullptr) return end_site();
  scene_->visits.count(errand.site);
  const uint32_t wanted = errand.is_partly_done() ? 1U << RegionTrees::kCutInstances : ~0U;
  stack_.push({.tree = OpenTrees::kEndOfSite});
  enter_region(errand.site, *resident, resident->geometry(), resident->trees() & wanted);
}

// The sites after an errand's own are found by the map and not the top, since only the map can say
// which of them have been searched elsewhere.
void Search::end_site() {
  is_at_errands_site_ = false;
  stack_.push({.tree = OpenTrees::kEndOfSpace});
  const Rank horizon = space_->gaps.horizon();
  space_->gaps.start_after(running_.site, running_.clear);
  space_->first_errand = static_cast<uint32_t>(errands_.size());
  if (horizon.is_within(stack_.limit())) {
    add_errand({running_.site, running_.clear, horizon.distance(), horizon.number()});
  } else if (running_.clear != kInfinity && running_.clear <= stack_.limit()) {
    stack_.push(root_of(scene_->map, space_->map_tree));
  }
}

void Search::stop_at(const Errand& errand) {
  if (errands_.size() > Errand::kMost) throw ImpossibleRay("a ray has too many errands");
  Cursor& cursor = cast_->cursor;
  cursor = {.site = errand.site, .own_instance = cursor.own_instance};
  if (errands_.size() == 1 && errand.depth == 0 && !errand.is_partly_done()) {
    if (errand.needs_later_sites(distance_)) cursor.clear = errand.clear;
  } else {
    cursor.errands = scene_->carried.add(errands_);
  }
}

}  // namespace ferry
