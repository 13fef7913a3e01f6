#include "render/cast/gaps.h"

#include <algorithm>

namespace ferry {
namespace {

bool has(const auto& sites, Site site) { return std::ranges::find(sites, site) != sites.end(); }

}  // namespace

Gaps::Meeting Gaps::meet(Rank box) {
  const Site site = box.number();
  if (box > second_ || has(searched_, site)) return Meeting::kNeedless;
  if (box >= sites_from_) return Meeting::kNew;
  searched_.push_back(site);
  if (site != nearest_.number() && site != second_.number()) return Meeting::kNeedless;
  nearest_ = second_ = Rank::none();
  return Meeting::kMistaken;
}

void Gaps::note_absent(Rank box) {
  if (box.number() != nearest_.number()) second_ = min(second_, max(box, nearest_));
  nearest_ = min(nearest_, box);
}

void Gaps::cut_short(Site site, Rank from) {
  horizon_ = min(horizon_, from);
  if (!has(cut_short_, site)) cut_short_.push_back(site);
}

Errand Gaps::sum_up(const SceneMap& map, uint32_t map_tree, const SlabRay& ray, float limit) {
  if (!horizon_.is_within(limit)) cut_short_.clear();
  // The ray may have come to these by the top, so their ranks are still to be found.
  if (!cut_short_.empty()) {
    map.for_each_box(map_tree, ray, min(limit, reach()), [&](Site site, float entry) {
      if (Rank(entry, site) >= sites_from_ && has(cut_short_, site)) note_absent({entry, site});
      return reach();
    });
  }
  if (!nearest_.is_within(limit)) return {};
  Errand errand{.site = nearest_.number(), .entry = nearest_.distance()};
  if (second_.is_within(limit)) errand.clear = std::nextafter(second_.distance(), errand.entry);
  if (has(cut_short_, errand.site)) {
    errand.entry = horizon_.distance();
    errand.place = horizon_.number();
  }
  return errand;
}

}  // namespace ferry
