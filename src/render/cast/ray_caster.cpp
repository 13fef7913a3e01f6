#include "render/cast/ray_caster.h"

#include <utility>

#include "render/cast/leaf_tests.h"

namespace ferry {
namespace {

// An itinerary this short is cheaper to go through again than to skip, and its cursor is smaller.
constexpr size_t kSitesToReplay = 3;

constexpr uint64_t bit(int place) { return uint64_t{1} << place; }

uintptr_t address_of(const auto& object) { return reinterpret_cast<uintptr_t>(&object); }

void require_region(const SceneMap& map, Site site) {
  if (site >= map.region_count()) throw ImpossibleRay("a ray names a region that the scene lacks");
}

}  // namespace

RayCaster::RayCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate)
    : map_(map),
      regions_(regions),
      gate_(gate),
      slots_(new Slot[kRaysAtOnce]),
      walks_(new InstanceWalk[kRaysAtOnce]) {}

[[gnu::flatten]] void RayCaster::cast(std::span<Cast> casts, std::span<Cast> more,
                                      const MergedTree* merged) {
  merged_ = merged;
  stages_ = {};
  const size_t count = casts.size() + more.size();
  for (size_t next = 0; next < count || stages_.in_use() != 0;) {
    for (const int place : Bits(~stages_.in_use())) {
      if (next == count) break;
      start(place, next < casts.size() ? casts[next] : more[next - casts.size()]);
      ++next;
    }
    meter_.count(std::popcount(stages_.in_use()));
    step_through_map();
    if (stages_.at_instances != 0) step_through_instances();
    step_through_sites(enter_sites());
  }
}

void RayCaster::start(int place, Cast& cast) {
  Slot& slot = slots_[place];
  slot.cast = &cast;
  slot.cursor = slot.site = cast.cursor.site;
  slot.hit = cast.hit;
  slot.ray.aim(cast.ray);
  slot.itinerary.start(map_, slot.ray);
  const uint32_t instances = std::exchange(cast.cursor.instances, Cursor::kNoInstances);
  if (slot.cursor == kNoSite) return take_to_map(place);
  stages_.resuming |= bit(place);
  if (instances != Cursor::kNoInstances) return resume_walk(place, instances);
  require_region(map_, slot.cursor);
  stages_.at_site |= bit(place);
}

[[gnu::noinline]] void RayCaster::resume_walk(int place, uint32_t instances) {
  Slot& slot = slots_[place];
  const PendingInstances& pending = carried_.pending(instances);
  for (const Crossing& crossing : pending.crossings()) require_region(map_, crossing.part);
  if (slot.cursor != Cursor::kOwnInstance || pending.rest.place != InstanceCursor::kEnd)
    require_region(map_, slot.cursor);
  if (pending.is_unstarted) {
    const Crossing& own = pending.slots[0];
    walks_[place].start(map_, slot.ray, own.instance, map_.tree_of_region(own.part));
  } else {
    walks_[place].resume(map_, slot.ray, slot.cast->cursor.own_instance, pending);
  }
  carried_.remove(instances);
  stages_.at_instances |= bit(place);
  stages_.walking |= bit(place);
}

Cursor RayCaster::start_in_instance(const CarriedInstance& instance, Site part) {
  PendingInstances pending{.count = 1, .is_unstarted = true};
  pending.slots[0] = {instance, part};
  return {.site = Cursor::kOwnInstance,
          .instances = carried_.add(pending),
          .own_instance = instance.id};
}

Site RayCaster::next_site(const Cast& cast) const {
  if (cast.cursor.instances == Cursor::kNoInstances) return cast.cursor.site;
  const std::span<const Crossing> crossings = carried_.pending(cast.cursor.instances).crossings();
  return crossings.empty() ? cast.cursor.site : crossings.front().part;
}

inline void RayCaster::take_to_map(int place) {
  (slots_[place].itinerary.is_node_due() ? stages_.at_map_node : stages_.choosing) |= bit(place);
}

// These have done all that there is to do in their sites.
inline void RayCaster::pass_sites(Slots done) {
  stages_.choosing |= done & ~stages_.resuming;
  for (const int place : Bits(done & stages_.resuming)) resume(place);
  stages_.resuming &= ~done;
}

// The cursor's site has been searched.
void RayCaster::resume(int place) {
  Slot& slot = slots_[place];
  const Cursor& cursor = slot.cast->cursor;
  if (cursor.site == Cursor::kOwnInstance) {
    slot.cursor = kNoSite;
    return take_to_map(place);
  }
  if (cursor.settles(slot.hit.distance)) return finish(slot, {});
  if (cursor.passed > 0) slot.itinerary.skip_to(cursor.passed, slot.hit.distance);
  take_to_map(place);
}

// The ray needs a region that it cannot have here. If it came with a cursor for this site, that
// still holds. Otherwise it looks for the site after, to make one.
void RayCaster::leave(int place) {
  Slot& slot = slots_[place];
  if ((stages_.walking & bit(place)) != 0) {
    slot.cast->cursor.instances = carried_.add(walks_[place].pending());
    stages_.walking &= ~bit(place);
  }
  if ((stages_.resuming & bit(place)) != 0) {
    stages_.resuming &= ~bit(place);
    return finish(slot, slot.cast->cursor);
  }
  const bool is_far = slot.cast->cursor.passed > 0 || slot.itinerary.sites_met() > kSitesToReplay;
  slot.passed = is_far ? slot.itinerary.entry() : 0;
  stages_.leaving |= bit(place);
  stages_.choosing |= bit(place);
}

void RayCaster::step_through_map() {
  Slot* const slots = slots_.get();
  const Slots still_due = bits_where(stages_.at_map_node, [&](int place) {
    slots[place].itinerary.open_node(slots[place].hit.distance);
    return slots[place].itinerary.is_node_due();
  });
  const Slots choosing = std::exchange(stages_.choosing, 0) | (stages_.at_map_node & ~still_due);
  Slots going_on = 0;
  const Slots chose_node = bits_where(choosing, [&](int place) {
    going_on |= Slots{slots[place].itinerary.choose(slots[place].hit.distance)} << place;
    return slots[place].itinerary.is_node_due();
  });
  stages_.at_map_node = still_due | chose_node;
  for (const int place : Bits(stages_.at_map_node)) slots[place].itinerary.fetch_node();

  for (const int place : Bits(choosing & ~going_on)) {
    if (slots[place].cursor != kNoSite)
      throw ImpossibleRay("a ray names a region that is not on its way");
    if ((stages_.leaving & bit(place)) != 0) {
      stop(slots[place], kInfinity, 0);
    } else {
      finish(slots[place], {});
    }
  }
  stages_.leaving &= ~choosing | going_on;
  for (const int place : Bits(going_on & ~chose_node)) arrive(place);
}

inline void RayCaster::arrive(int place) {
  Slot& slot = slots_[place];
  const Site site = slot.itinerary.arrive();
  if ((stages_.leaving & bit(place)) != 0) {
    // The cursor says how far off the next site is. One that the merged tree has searched can hold
    // no nearer hit, so it does not count.
    if (site == kNoSite || (slot.cast->skips_merged && merged_->has(site))) {
      stages_.choosing |= bit(place);
      return;
    }
    stages_.leaving &= ~bit(place);
    return stop(slot, slot.itinerary.entry(), slot.passed);
  }
  slot.site = site;
  (site != kNoSite && slot.cursor == kNoSite ? stages_.at_site : stages_.choosing) |= bit(place);
  if (slot.cursor == site) slot.cursor = kNoSite;
}

// It is kept out of line, so that the loop stays small for scenes that have no cut prototypes.
[[gnu::noinline]] void RayCaster::step_through_instances() {
  using Need = InstanceWalk::Need;
  for (const int place : Bits(stages_.at_instances)) {
    const Need need = walks_[place].step(slots_[place].hit.distance);
    if (need == Need::kStep) continue;
    stages_.at_instances &= ~bit(place);
    if (need == Need::kToLeave) {
      leave(place);
    } else if (need == Need::kNothing) {
      stages_.walking &= ~bit(place);
      pass_sites(bit(place));
    } else {
      stages_.at_site |= bit(place);
      if (need == Need::kPart) stages_.in_part |= bit(place);
    }
  }
}

// Evicted regions can be let go only while no ray is inside any, so until then none may enter.
RayCaster::Slots RayCaster::enter_sites() {
  if (stages_.in_regions() == 0 && regions_.is_stale()) {
    for (const int place : Bits(stages_.walking)) walks_[place].close_list();
    regions_.let_go();
  }
  Slots entered = 0;
  for (const int place : Bits(stages_.at_site)) {
    if (regions_.is_stale() && (stages_.in_regions() | entered) != 0) break;
    stages_.at_site &= ~bit(place);
    Slot& slot = slots_[place];
    if (slot.cast->skips_merged && merged_->has(slot.site)) {
      stages_.choosing |= bit(place);
      continue;
    }
    const bool is_part = (stages_.in_part & bit(place)) != 0;
    slot.region = gate_.enter(is_part ? walks_[place].crossing().part : slot.site);
    if (slot.region == nullptr && is_part) {
      walks_[place].set_aside();
      stages_.in_part &= ~bit(place);
      stages_.at_instances |= bit(place);
    } else if (slot.region == nullptr) {
      leave(place);
    } else if ((stages_.walking & ~stages_.in_part & bit(place)) != 0) {
      walks_[place].open_list(slot.region->geometry());
      stages_.at_instances |= bit(place);
    } else {
      prefetch_all<sizeof(RegionView)>(slot.region);
      entered |= bit(place);
    }
  }
  return entered;
}

// Each fetch comes as long as it can before its use.
void RayCaster::step_through_sites(Slots entered) {
  Slot* const slots = slots_.get();
  for (const int place : Bits(stages_.at_leaf)) slots[place].search.fetch_lanes();
  for (const int place : Bits(stages_.at_node)) slots[place].search.open_node();
  const Slots ended =
      bits_where(stages_.at_turning, [&](int place) { return slots[place].search.turn(); });
  end_searches(ended);
  const Slots blocked = test_leaves();
  for (const int place : Bits(blocked)) finish(slots[place], {});
  stages_.resuming &= ~blocked;
  stages_.walking &= ~blocked;
  stages_.in_part &= ~blocked;
  for (const int place : Bits(entered & ~stages_.in_part)) {
    Slot& slot = slots[place];
    slot.search.start(slot.cast->query(), slot.site, *slot.region, slot.ray, slot.hit);
  }
  for (const int place : Bits(entered & stages_.in_part)) {
    Slot& slot = slots[place];
    slot.search.start(slot.cast->query(), walks_[place].crossing(), *slot.region,
                      walks_[place].aim_at_part(), slot.hit);
  }
  advance(entered | (stages_.searching() & ~ended & ~blocked));
}

// A search of a part goes back to its walk. One of the world starts a walk, if there is any to do.
void RayCaster::end_searches(Slots ended) {
  for (const int place : Bits(ended & stages_.in_part)) {
    if (slots_[place].search.has_found())
      slots_[place].hit.instance = carried_.add(walks_[place].crossing().instance);
  }
  const Slots starting = bits_where(ended & ~stages_.in_part, [&](int place) {
    return !slots_[place].region->geometry().cut_instances.empty();
  });
  for (const int place : Bits(starting))
    walks_[place].start(map_, slots_[place].ray, slots_[place].cast->cursor.own_instance,
                        slots_[place].region->geometry());
  stages_.in_part &= ~ended;
  stages_.walking |= starting;
  stages_.at_instances |= ended & stages_.walking;
  pass_sites(ended & ~stages_.walking);
}

// Returns those whose search that ends. A search is known by the slot that it lies in.
RayCaster::Slots RayCaster::test_leaves() {
  std::array<SiteSearch*, kRaysAtOnce> searches;
  size_t count = 0;
  for (const int place : Bits(stages_.at_leaf)) searches[count++] = &slots_[place].search;
  Slots ended = 0;
  ferry::test_leaves(std::span(searches.data(), count), [&](const SiteSearch& search) {
    ended |= bit(static_cast<int>((address_of(search) - address_of(slots_[0])) / sizeof(Slot)));
  });
  return ended;
}

void RayCaster::advance(Slots moving) {
  Slot* const slots = slots_.get();
  Slots at_node = 0;
  const Slots at_leaf = bits_where(moving, [&](int place) {
    SiteSearch& search = slots[place].search;
    search.advance();
    at_node |= Slots{search.is_at_node()} << place;
    return search.is_at_leaf();
  });
  stages_.at_node = at_node;
  stages_.at_leaf = at_leaf;
  stages_.at_turning = moving & ~at_node & ~at_leaf;
  for (const int place : Bits(at_leaf)) slots[place].search.fetch_leaf();
  for (const int place : Bits(at_node)) slots[place].search.fetch_node();
}

void RayCaster::stop(const Slot& slot, float clear, float passed) {
  const Cursor& before = slot.cast->cursor;
  finish(slot, {slot.site, clear, passed, before.instances, before.own_instance});
}

void RayCaster::finish(const Slot& slot, Cursor cursor) {
  slot.cast->hit = slot.hit;
  slot.cast->cursor = cursor;
}

}  // namespace ferry
