#include "worker/reuse/kept_views.h"

#include <map>

#include "base/units.h"
#include "worker/reuse/cast_table.h"

namespace ferry {
namespace {

// A table in use may grow by this part of the room between two divisions, or by kLeastStep.
constexpr uint64_t kSteps = 8;
constexpr uint64_t kLeastStep = 16 * kMegabyte;
// A view leaves this part of its artist's share to the older ones, if they need it. That is enough
// for the coarse frames of `ferry live`, which each come just before the fine one.
constexpr uint64_t kOlderShare = 8;

uint64_t need_of(const auto& views, uint64_t step) {
  uint64_t bytes = 0;
  for (const auto* view : views)
    bytes += sizeof(CastTable) + view->table->bytes() + (view->is_in_use() ? step : 0);
  return bytes;
}

}  // namespace

std::shared_ptr<CastTable> KeptViews::open(const std::string& artist, const ViewKey& key) {
  if (const auto found = std::ranges::find(views_, key, &View::key); found != views_.end()) {
    views_.splice(views_.begin(), views_, found);
    found->idle_since.reset();
  } else {
    views_.push_front({artist, key, std::make_shared<CastTable>()});
  }
  return views_.front().table;
}

uint64_t KeptViews::divide(uint64_t room) {
  const uint64_t step = max(room / kSteps, kLeastStep);
  std::map<std::string_view, std::vector<View*>> by_artist;
  for (View& view : views_) by_artist[view.artist].push_back(&view);
  std::multimap<uint64_t, std::span<View* const>> by_need;
  for (const auto& [artist, views] : by_artist) by_need.emplace(need_of(views, step), views);

  uint64_t given = 0;
  size_t artists = by_need.size();
  for (const auto& [need, views] : by_need)
    given += divide_among(views, (room - given) / artists--, step);
  std::erase_if(views_,
                [](const View& view) { return !view.is_in_use() && view.table->bytes() == 0; });
  return given;
}

uint64_t KeptViews::divide_among(std::span<View* const> views, uint64_t share, uint64_t step) {
  uint64_t given = 0;
  for (size_t i = 0; i < views.size(); ++i) {
    const uint64_t left = i < kMostViewsOfAnArtist ? share - given : 0;
    const uint64_t for_older = min(need_of(views.subspan(i + 1), step), left / kOlderShare);
    const uint64_t bytes = min(need_of(views.subspan(i, 1), step), left - for_older);
    const uint64_t limit = bytes - min<uint64_t>(bytes, sizeof(CastTable));
    has_freed_ |= limit < views[i]->table->bytes();
    views[i]->table->set_limit(limit);
    given += bytes;
  }
  return given;
}

bool KeptViews::expire(Instant now) {
  for (View& view : views_) {
    if (!view.is_in_use() && !view.idle_since) view.idle_since = now;
  }
  const auto is_old = [&](const View& view) {
    return view.idle_since && now - *view.idle_since >= kLifetime;
  };
  has_freed_ |= std::erase_if(views_, is_old) > 0;
  return std::exchange(has_freed_, false);
}

}  // namespace ferry
