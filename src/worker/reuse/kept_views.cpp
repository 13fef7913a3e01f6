#include "worker/reuse/kept_views.h"

#include <map>

#include "base/units.h"
#include "worker/reuse/cast_table.h"

namespace ferry {
namespace {

// Between two divisions a table in use may double at the cost of others, by no less and no more
// than these parts of the room. It may also have kFreeStep that nobody needs.
constexpr uint64_t kLeastStepShare = 32;
constexpr uint64_t kMostStepShare = 8;
constexpr uint64_t kFreeStep = 16 * kMegabyte;
// A view leaves this part of its artist's share to the older ones, if they need it. That is enough
// for the coarse frames of `ferry live`, which each come just before the fine one.
constexpr uint64_t kOlderShare = 8;
// A byte saves more time in a hit than in a trail. So trails have only the room that would be left
// if all of a view were kept as hits.
constexpr uint64_t kHitBytesPerPath = 100;

uint64_t need_of(const auto& views) {
  uint64_t bytes = 0;
  for (const auto* view : views) bytes += view->need;
  return bytes;
}

}  // namespace

std::shared_ptr<CastTable> KeptViews::open(const std::string& artist, const ViewKey& key,
                                           const Framing& framing) {
  const auto found = std::ranges::find(views_, key, &View::key);
  const auto edited = std::ranges::find_if(views_, [&](const View& view) {
    return view.artist == artist && view.framing == framing && !view.is_in_use();
  });
  // An artist who comes back to a view is comparing it with another, and needs both.
  const bool succeeds = found == views_.end() && edited != views_.end();
  if (found != views_.end()) {
    views_.splice(views_.begin(), views_, found);
  } else {
    views_.push_front({artist, key, std::make_shared<CastTable>(memory_)});
  }
  View& view = views_.front();
  view.idle_since.reset();
  view.framing = framing;
  view.table->succeed(succeeds ? edited->table : nullptr);
  return view.table;
}

uint64_t KeptViews::divide(uint64_t room) {
  std::map<std::string_view, std::vector<View*>> by_artist;
  for (View& view : views_) {
    view.need = view.table->bytes_when_empty() + view.table->bytes();
    if (view.is_in_use())
      view.need += clamp(view.need, room / kLeastStepShare, room / kMostStepShare);
    by_artist[view.artist].push_back(&view);
  }
  std::multimap<uint64_t, std::span<View* const>> by_need;
  for (const auto& [artist, views] : by_artist) by_need.emplace(need_of(views), views);
  uint64_t left = room;
  size_t artists = by_need.size();
  for (const auto& [need, views] : by_need) left -= divide_among(views, left / artists--);

  for (View& view : views_) {
    const uint64_t more = view.is_in_use() ? min(left, kFreeStep) : 0;
    left -= more;
    const uint64_t empty = view.table->bytes_when_empty();
    const uint64_t limit = max(view.share + more, empty) - empty;
    const uint64_t held = view.table->bytes();
    holes_ += held - min(held, limit);
    const uint64_t for_hits = view.most / 4 + view.framing.paths * kHitBytesPerPath;
    view.table->set_limit(limit, view.most - min(view.most, for_hits));
    holes_ += view.table->take_freed_bytes();
  }
  has_freed_ |= holes_ > room / kMostStepShare;
  std::erase_if(views_,
                [](const View& view) { return !view.is_in_use() && view.table->bytes() == 0; });
  return room - left;
}

uint64_t KeptViews::divide_among(std::span<View* const> views, uint64_t room) {
  uint64_t given = 0;
  for (size_t i = 0; i < views.size(); ++i) {
    const uint64_t left = i < kMostViewsOfAnArtist ? room - given : 0;
    const uint64_t for_older = min(need_of(views.subspan(i + 1)), left / kOlderShare);
    views[i]->most = left - for_older;
    given += views[i]->share = min(views[i]->need, views[i]->most);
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
  if (has_freed_) holes_ = 0;
  return std::exchange(has_freed_, false);
}

}  // namespace ferry
