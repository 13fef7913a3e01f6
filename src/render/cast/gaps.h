#pragma once

#include <vector>

#include "render/cast/carried_instances.h"

namespace ferry {

// A place along a ray: a distance that is not negative, and a number to settle ties.
class Rank {
 public:
  constexpr Rank(float distance, uint32_t number)
      : bits_(uint64_t{std::bit_cast<uint32_t>(distance)} << 32 | number) {}
  static constexpr Rank first() { return {0, 0}; }
  static constexpr Rank none() { return {kInfinity, ~0U}; }

  float distance() const { return std::bit_cast<float>(static_cast<uint32_t>(bits_ >> 32)); }
  uint32_t number() const { return static_cast<uint32_t>(bits_); }
  bool is_within(float limit) const { return *this != none() && distance() <= limit; }
  friend auto operator<=>(Rank, Rank) = default;

 private:
  uint64_t bits_;
};

// What one walk of a ray through one space has had to leave out: sites that are not in memory, and
// cut instances for whose errands the ray had no room. It sums them up as one errand.
class Gaps {
 public:
  enum class Meeting : uint8_t {
    kNew,
    kNeedless,
    // The site was taken for a gap, and this nearer box shows that it has been searched. What was
    // passed over for lying behind it must be looked at again.
    kMistaken,
  };

  // For a space in which nothing has been searched.
  void start() {
    sites_from_ = instances_from_ = Rank::first();
    nearest_ = second_ = horizon_ = Rank::none();
    searched_.clear();
    cut_short_.clear();
  }
  // For the site of an errand, and for the sites after that.
  void start_at(const Errand& errand) {
    start();
    if (errand.is_partly_done()) instances_from_ = {errand.entry, errand.place};
  }
  void start_after(Site site, float clear) {
    start();
    sites_from_ = {clear, site + 1};
    searched_.push_back(site);
  }
  bool is_resumed() const { return sites_from_ != Rank::first(); }

  // Sites rank by (entry, site). Only the two nearest gaps matter, and so no box beyond this.
  float reach() const { return CrossedChildren::rounded_up(second_.distance()); }
  Meeting meet(Rank box);
  void note_searched(Site site) { searched_.push_back(site); }
  void note_absent(Rank box);

  // Cut instances rank by (where the ray enters the bounds, place in the list). Those from the
  // horizon on are left for later, and the sites that list them are cut short.
  Rank instances_from() const { return instances_from_; }
  Rank horizon() const { return horizon_; }
  void cut_short(Site site, Rank from);

  bool has_any(float limit) const { return min(nearest_, horizon_).is_within(limit); }
  // The errand for all of them that are within the limit. It has no site if there are none.
  Errand sum_up(const SceneMap& map, uint32_t map_tree, const SlabRay& ray, float limit);

 private:
  Rank sites_from_ = Rank::first();  // A site with any box before this has been searched.
  Rank instances_from_ = Rank::first();
  Rank nearest_ = Rank::none();
  Rank second_ = Rank::none();  // Of another site.
  Rank horizon_ = Rank::none();
  std::vector<Site> searched_;
  std::vector<Site> cut_short_;
};

}  // namespace ferry
