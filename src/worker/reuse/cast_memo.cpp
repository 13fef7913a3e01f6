#include "worker/reuse/cast_memo.h"

namespace ferry {
namespace {

// An answer saves about eight times what it costs to look for one and to keep it.
constexpr uint64_t kTrialsForAnAnswer = 8;

bool is_on_trial(RayKey key) { return key.pixel.x % 32 == key.pixel.y % 32; }

// A WalkMemo keeps those.
bool is_step(const PathRay& path) { return path.role == PathRay::Role::kWalk; }
bool is_step(const ShadowRay& /*shadow*/) { return false; }

}  // namespace

template <typename Record>
std::span<Cast> CastMemo<Record>::recall(std::span<const Record> rays, std::span<Cast> casts) {
  if (table_ == nullptr) return casts;
  open_.clear();
  copies_.clear();
  name(rays);
  const size_t named = names_.size();
  if (table_->is_shared_by(job_)) answer(rays, casts);
  if (names_.size() == named) return casts;
  for (const uint32_t i : open_) copies_.push_back(casts[i]);
  return copies_;
}

template <typename Record>
void CastMemo<Record>::name(std::span<const Record> rays) {
  const bool wants_all =
      std::is_same_v<Record, PathRay> || answered_trials_ * kTrialsForAnAnswer > trials_;
  names_.clear();
  for (uint32_t i = 0; i < rays.size(); ++i) {
    if (is_step(rays[i])) continue;
    if ((wants_all || is_on_trial(rays[i].key)) && table_->covers(rays[i].key.sample))
      names_.push_back({CastName::of(rays[i]), i});
  }
}

template <typename Record>
void CastMemo<Record>::answer(std::span<const Record> rays, std::span<Cast> casts) {
  CastTable::Access table(*table_, job_);
  for (const Named& named : names_) table.prefetch(named.name);
  uint32_t next = 0;
  size_t unanswered = 0;
  for (const Named& named : names_) {
    const uint64_t trial = is_on_trial(rays[named.cast].key) ? 1 : 0;
    trials_ += trial;
    if (!table.recall(named.name, casts[named.cast].hit, carried_)) {
      names_[unanswered++] = named;
      continue;
    }
    answered_trials_ += trial;
    finish(casts[named.cast]);
    while (next < named.cast) open_.push_back(next++);
    ++next;
  }
  while (next > 0 && next < casts.size()) open_.push_back(next++);
  names_.resize(unanswered);
}

// The hit's region is still needed, to shade it, and so is still worth a replica.
template <typename Record>
void CastMemo<Record>::finish(Cast& cast) {
  carried_.remove_errands_of(cast.cursor);
  cast.cursor = {};
  if (cast.hit.is_primitive()) visits_.count(cast.hit.site);
  ++answered_;
}

template <typename Record>
void CastMemo<Record>::keep(std::span<Cast> casts) {
  if (table_ == nullptr) return;
  for (size_t i = 0; i < copies_.size(); ++i) casts[open_[i]] = copies_[i];
  CastTable::Access table(*table_, job_);
  for (const auto& [name, i] : names_) {
    const Hit& hit = casts[i].hit;
    if (casts[i].cursor.site == kNoSite && hit.site < map_.region_count())
      table.keep(name, hit, carried_.instance_of(hit, map_));
  }
}

template <typename Record>
void CastMemo<Record>::keep(const Record& ray, const Hit& hit) {
  if (table_ == nullptr || is_step(ray) || !table_->covers(ray.key.sample) ||
      hit.site >= map_.region_count())
    return;
  CastTable::Access(*table_, job_).keep(CastName::of(ray), hit, carried_.instance_of(hit, map_));
}

template class CastMemo<PathRay>;
template class CastMemo<ShadowRay>;

}  // namespace ferry
