#include "import/usd/nest_plan.h"

#include <algorithm>
#include <unordered_map>

#include "base/error.h"
#include "scene/scene_part.h"

namespace ferry::usd {
namespace {

// A nest costs a region, and its rays a step, so it must save more instances than this.
constexpr double kLeastSaving = 1024;
// A farm places only so many regions.
constexpr size_t kMostNests = 20'000;
// How many instances may be added to make the nests narrow, shallow or few enough.
constexpr double kMostForWidth = 0x1p24;
constexpr double kMostForDepth = 0x1p24;
constexpr double kMostForNumber = 0x1p36;

struct Facts {
  double listed =
      0;             // Its instances, as the source gives them once what is wide is multiplied out.
  double shown = 0;  // Those multiplied out.
  uint32_t levels = 0;  // Of instances, from one of its own down to a mesh.
};
using AllFacts = std::unordered_map<const Prototype*, Facts>;

AllFacts count_uses(std::span<Prototype* const> prototypes) {
  AllFacts facts;
  for (size_t index = prototypes.size(); index-- > 0;) {
    const Prototype* const outer = prototypes[index];
    Facts& own = facts[outer];
    own.listed += static_cast<double>(outer->in_world);
    own.shown += static_cast<double>(outer->in_world);
    if (own.shown == 0) continue;
    for (const Prototype::Copies& copies : outer->copies) {
      facts[copies.prototype].listed +=
          static_cast<double>(copies.count) * (outer->is_wide() ? own.listed : 1);
      facts[copies.prototype].shown += static_cast<double>(copies.count) * own.shown;
    }
  }
  return facts;
}

// Only the world's instances have rows in the light table. The rarest emitters go first.
void lift_emitters(std::span<Prototype* const> prototypes, const AllFacts& facts) {
  std::vector<Prototype*> emitters;
  for (Prototype* prototype : prototypes) {
    if (prototype->emits) emitters.push_back(prototype);
  }
  std::ranges::sort(emitters, {},
                    [&](const Prototype* one) { return std::pair(facts.at(one).shown, one->key); });
  double lifted = 0;
  for (Prototype* emitter : emitters) {
    lifted += facts.at(emitter).shown;
    emitter->is_lifted = lifted <= kMaxTableLights;
  }
}

struct Outcome {
  size_t nests = 0;
  double added = 0;  // By multiplying the others out.
  const Prototype* too_deep = nullptr;
  const Prototype* one_too_many = nullptr;
};

Outcome choose_nests(std::span<Prototype* const> prototypes, AllFacts& facts, double least_saving) {
  Outcome outcome;
  for (Prototype* outer : prototypes) {
    Facts& own = facts.at(outer);
    if (own.shown == 0) continue;
    own.levels = 1;
    outer->holds_lifted = outer->is_lifted;
    outer->members = outer->has_meshes && !outer->is_lifted ? 1 : 0;
    for (const Prototype::Copies& copies : outer->copies) {
      const Prototype* const inner = copies.prototype;
      own.levels = max(own.levels, facts.at(inner).levels);
      outer->holds_lifted = outer->holds_lifted || inner->holds_lifted;
      outer->members += static_cast<double>(copies.count) * (inner->is_nest ? 1 : inner->members);
    }
    const double saving = (own.listed - 1) * max(outer->members - 1, 0.0);
    outer->is_nest = outer->members > Prototype::kFewInstances && saving > least_saving &&
                     (!outer->is_wide() || saving > kMostForWidth);
    if (!outer->is_nest) {
      outcome.added += saving;
      continue;
    }
    if (++own.levels > kMaxInstanceDepth) outcome.too_deep = outer;
    if (++outcome.nests > kMostNests) outcome.one_too_many = outer;
  }
  return outcome;
}

}  // namespace

void plan_nests(std::span<Prototype* const> prototypes) {
  AllFacts facts = count_uses(prototypes);
  lift_emitters(prototypes, facts);
  double least_saving = kLeastSaving;
  const Outcome best = choose_nests(prototypes, facts, least_saving);
  Outcome last = best;
  while (last.too_deep != nullptr || last.one_too_many != nullptr) {
    least_saving *= 2;
    const Outcome next = choose_nests(prototypes, facts, least_saving);
    if (last.too_deep != nullptr && next.added - best.added > kMostForDepth) {
      throw BadInput("{}: instances are nested more than {} deep, and are too many to multiply out",
                     last.too_deep->place, kMaxInstanceDepth);
    }
    if (last.one_too_many != nullptr && next.added - best.added > kMostForNumber) {
      throw BadInput(
          "{}: more than {} prototypes hold instances, and those are too many to multiply out",
          last.one_too_many->place, kMostNests);
    }
    last = next;
  }
}

}  // namespace ferry::usd
