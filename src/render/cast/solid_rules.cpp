#include "render/cast/solid_rules.h"

#include "render/path/unfit_ray.h"

namespace ferry {
namespace {

const Solid& remembered(const Solid& solid) {
  if (solid.index != Solid::kForgotten) return solid;
  throw UnfitRay(
      "solids of glass lie deeper in one another than a ray can remember; lower \"bounces\", or "
      "let more of them share a material");
}

// The solid that fills the place, or the air.
Solid winner_of(const SolidStack& stack) {
  return stack.empty() ? Solid{} : remembered(stack.solids[stack.size() - 1]);
}

void erase_solid(SolidStack& stack, size_t place) {
  std::shift_left(stack.solids.begin() + place, stack.solids.end(), 1);
  stack.solids.back() = {};
}

}  // namespace

void SolidRules::count_kinds() {
  class_count_ = static_cast<uint32_t>(blockers_.class_count());
  if (materials_.medium_count() * class_count_ <= std::numeric_limits<uint16_t>::max()) return;
  throw BadInput(
      "the shot has too many materials with a \"transmission_color\" for so many lists of "
      "\"shadowed_by\"");
}

GlassPriority SolidRules::find_priority(const Region& region, const RegionSurface& surface) const {
  const RegionMaterial& material = region.materials[surface.material];
  SurfaceParameters parameters = material.parameters;
  SurfaceExtras extras = region.is_extended() ? region.extras[surface.material] : SurfaceExtras{};
  // Importers give a priority only to glass, whose weight may be left to a shading network.
  if (extras.glass_priority != 0) parameters.transmission_weight = 1;
  if (!materials_.empty()) materials_.apply(material.name, parameters);
  if (!is_solid_glass(parameters)) return kNoGlassPriority;
  if (materials_.sets_extras()) materials_.apply(material.name, extras);
  return extras.hair != 0 ? kNoGlassPriority : glass_priority_of(extras.glass_priority);
}

std::span<const Solid> SolidRules::up_to_blocker(const SolidStack& stack, LinkSet blockers) const {
  size_t count = stack.size();
  while (count > 0 && blockers_.lacking(class_of(stack.solids[count - 1])).has(blockers)) --count;
  return {stack.solids.data(), count};
}

// A forgotten entry has the highest priority of the solids that it stands for.
GlassPriority SolidRules::priority_within(const SolidStack& stack, LinkSet blockers) const {
  const std::span<const Solid> solids = up_to_blocker(stack, blockers);
  return solids.empty() ? kNoGlassPriority : solids.back().priority;
}

Medium SolidRules::find_medium(const SolidStack& stack, LinkSet blockers) const {
  const std::span<const Solid> solids = up_to_blocker(stack, blockers);
  const auto absorbs = [&](const Solid& solid) { return medium_of(solid) != kClearMedium; };
  return std::ranges::any_of(solids, absorbs) ? medium_of(remembered(solids.back())) : 0;
}

SolidRules::Sides SolidRules::sides_of(const SolidStack& stack, Solid solid,
                                       bool from_outside) const {
  const Solid winner = winner_of(stack);
  const std::optional<size_t> place = from_outside ? std::nullopt : place_to_leave(stack, solid);
  if (place && *place + 1 == stack.size()) {
    if (winner.repeats > 0) return {solid.ior(), winner.ior()};
    return {solid.ior(), *place > 0 ? remembered(stack.solids[*place - 1]).ior() : 1};
  }
  // A solid that the ray leaves without having entered it has held the ray from the start.
  const bool wins =
      from_outside ? solid.priority >= winner.priority : solid.priority > winner.priority;
  return {wins ? solid.ior() : winner.ior(), winner.ior()};
}

void SolidRules::leave(SolidStack& stack, Solid solid) const {
  const std::optional<size_t> place = place_to_leave(stack, solid);
  if (!place) return;
  if (stack.solids[*place].repeats > 0) {
    --stack.solids[*place].repeats;
  } else {
    erase_solid(stack, *place);
  }
}

// A ray leaves the last solid of the same priority, medium and index that it entered. The faces of
// one solid may differ in their textures or their materials, so the same medium will do instead,
// and failing that the same index.
std::optional<size_t> SolidRules::place_to_leave(const SolidStack& stack, Solid solid) const {
  constexpr int kSameMedium = 2;
  constexpr int kSameIndex = 1;
  std::optional<size_t> best;
  int best_likeness = kSameIndex;
  for (size_t place = 0, size = stack.size(); place < size; ++place) {
    const Solid& entered = stack.solids[place];
    if (entered.index == Solid::kForgotten && entered.priority >= solid.priority) {
      best_likeness = kSameMedium + (solid.index != Solid::kNoIndex ? kSameIndex : 0);
      continue;
    }
    if (entered.priority != solid.priority) continue;
    const int likeness =
        (medium_of(entered) == medium_of(solid) ? kSameMedium : 0) +
        (entered.index == solid.index && solid.index != Solid::kNoIndex ? kSameIndex : 0);
    if (likeness < best_likeness) continue;
    best = place;
    best_likeness = likeness;
  }
  return best;
}

void SolidRules::enter(SolidStack& stack, Solid solid) const {
  size_t place = stack.size();
  while (place > 0 && stack.solids[place - 1].priority > solid.priority) --place;
  if (place > 0) {
    Solid& below = stack.solids[place - 1];
    if (below.is_like(solid) && below.repeats < Solid::kMostRepeats) {
      ++below.repeats;
      return;
    }
  }
  if (place == 0 && stack.solids[0].index == Solid::kForgotten) return forget(stack, solid);
  if (stack.size() == SolidStack::kCapacity) {
    const Solid lowest = stack.solids[0];
    erase_solid(stack, 0);
    forget(stack, lowest);
    return enter(stack, solid);
  }
  std::shift_right(stack.solids.begin() + place, stack.solids.end(), 1);
  stack.solids[place] = solid;
}

// Makes the stack's first entry a forgotten one, which stands for a lower solid too. That entry
// absorbs if either of the two does, and it blocks every light unless they are of one class.
void SolidRules::forget(SolidStack& stack, Solid lower) const {
  Solid& first = stack.solids[0];
  const LinkClass unblocked = class_of(first) == class_of(lower) ? class_of(first) : 0;
  first = solid_of(max(medium_of(first), medium_of(lower)), unblocked, {}, first.priority);
  first.index = Solid::kForgotten;
}

bool SolidRules::is_possible(const SolidStack& stack) const {
  const size_t size = stack.size();
  for (size_t place = 0; place < SolidStack::kCapacity; ++place) {
    const Solid& solid = stack.solids[place];
    if (place < size ? medium_of(solid) > materials_.medium_count() : !solid.is_air()) return false;
  }
  return true;
}

}  // namespace ferry
