#include "render/ray_caster.h"

namespace ferry {
namespace {

constexpr int kSlots = 64;

constexpr uint64_t bit(int place) { return uint64_t{1} << place; }

}  // namespace

RayCaster::RayCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate)
    : map_(map), regions_(regions), gate_(gate), slots_(new Slot[kSlots]) {}

void RayCaster::cast(std::span<Cast> casts) {
  stages_ = {};
  for (size_t next = 0; next < casts.size() || stages_.in_use() != 0;) {
    for (const int place : Bits(~stages_.in_use())) {
      if (next == casts.size()) break;
      start(place, casts[next++]);
    }
    step_through_map();
    step_through_sites(enter_sites());
  }
}

void RayCaster::start(int place, Cast& cast) {
  Slot& slot = slots_[place];
  slot.cast = &cast;
  slot.hit = cast.hit;
  slot.ray = TriangleRay(cast.ray);
  slot.itinerary.start(map_, slot.ray);
  (slot.itinerary.is_node_due() ? stages_.at_map_node : stages_.choosing) |= bit(place);
}

void RayCaster::step_through_map() {
  Slot* const slots = slots_.get();
  const Slots still_due = bits_where(stages_.at_map_node, [&](int place) {
    slots[place].itinerary.open(slots[place].hit.distance);
    return slots[place].itinerary.is_node_due();
  });
  const Slots choosing = stages_.choosing | (stages_.at_map_node & ~still_due);
  const Slots chose_node = bits_where(choosing, [&](int place) {
    slots[place].itinerary.choose(slots[place].hit.distance);
    return slots[place].itinerary.is_node_due();
  });
  stages_.at_map_node = still_due | chose_node;
  stages_.choosing = 0;

  for (const int place : Bits(choosing & ~chose_node)) {
    Slot& slot = slots[place];
    Site& cursor = slot.cast->cursor;
    if (!slot.itinerary.arrive(slot.hit.distance, slot.site)) {
      stages_.choosing |= bit(place);
    } else if (slot.site == kNoSite) {
      if (cursor != kNoSite) throw Failure("a ray names a region that is not on its way");
      finish(slot, kNoSite);
    } else if (cursor != kNoSite && cursor != slot.site) {
      stages_.choosing |= bit(place);
    } else {
      cursor = kNoSite;
      stages_.at_site |= bit(place);
    }
  }
}

// Evicted regions can be let go only while no ray is inside any, so until then none may enter.
RayCaster::Slots RayCaster::enter_sites() {
  if (stages_.searching() == 0) regions_.release();
  Slots entered = 0;
  for (const int place : Bits(stages_.at_site)) {
    if (regions_.is_stale() && (stages_.searching() | entered) != 0) break;
    stages_.at_site &= ~bit(place);
    Slot& slot = slots_[place];
    const SceneMap::Location location = map_.locate(slot.site);
    const ResidentRegion* region = gate_.enter(location.region);
    if (region == nullptr) {
      finish(slot, slot.site);
      continue;
    }
    slot.search.start({slot.site, location.instance, *region}, slot.ray, slot.cast->goal, slot.hit);
    entered |= bit(place);
  }
  return entered;
}

// Returns those that are still searching.
RayCaster::Slots RayCaster::test_leaves() {
  Slot* const slots = slots_.get();
  Slots measuring = bits_where(stages_.at_leaf, [&](int place) {
    slots[place].search.test_edges();
    return slots[place].search.has_candidates();
  });
  Slots blocked = 0;
  while (measuring != 0) {
    const Slots near =
        bits_where(measuring, [&](int place) { return slots[place].search.measure_candidate(); });
    blocked |= bits_where(near, [&](int place) { return slots[place].search.offer_candidate(); });
    measuring = bits_where(measuring & ~blocked,
                           [&](int place) { return slots[place].search.has_candidates(); });
  }
  for (const int place : Bits(blocked)) finish(slots[place], kNoSite);
  return stages_.at_leaf & ~blocked;
}

void RayCaster::step_through_sites(Slots entered) {
  Slot* const slots = slots_.get();
  for (const int place : Bits(stages_.at_leaf)) slots[place].search.fetch_vertices();
  for (const int place : Bits(stages_.at_node)) slots[place].search.open_node();
  const Slots ended =
      bits_where(stages_.at_turning, [&](int place) { return slots[place].search.turn(); });
  stages_.choosing |= ended;

  const Slots moving = entered | stages_.at_node | (stages_.at_turning & ~ended) | test_leaves();
  Slots at_node = 0;
  Slots at_leaf = 0;
  for (const int place : Bits(moving)) {
    SiteSearch& search = slots[place].search;
    search.advance();
    at_node |= Slots{search.is_at_node()} << place;
    at_leaf |= Slots{search.is_at_leaf()} << place;
  }
  stages_.at_node = at_node;
  stages_.at_leaf = at_leaf;
  stages_.at_turning = moving & ~at_node & ~at_leaf;
}

void RayCaster::finish(const Slot& slot, Site cursor) {
  slot.cast->hit = slot.hit;
  slot.cast->cursor = cursor;
}

}  // namespace ferry
