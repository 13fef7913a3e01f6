#include "worker/reuse/cast_memo.h"

namespace ferry {

template <typename Record>
std::span<Cast> CastMemo<Record>::recall(std::span<const Record> rays, std::span<Cast> casts) {
  if (table_ == nullptr) return casts;
  names_.assign(rays.size(), std::nullopt);
  for (size_t i = 0; i < rays.size(); ++i) {
    if (table_->covers(rays[i].key.sample)) names_[i] = CastName::of(rays[i]);
  }
  open_.clear();
  copies_.clear();
  const bool may_know = table_->is_shared_by(job_);
  CastTable::Access table(*table_, job_);
  for (uint32_t i = 0; i < casts.size(); ++i) {
    if (may_know && names_[i] && table.recall(*names_[i], casts[i].hit, carried_)) {
      finish(casts[i]);
    } else {
      open_.push_back(i);
    }
  }
  if (open_.size() == casts.size()) return casts;
  for (const uint32_t i : open_) copies_.push_back(casts[i]);
  return copies_;
}

// The hit's region is still needed, to shade it, and so is still worth a replica.
template <typename Record>
void CastMemo<Record>::finish(Cast& cast) {
  if (cast.cursor.instances != Cursor::kNoInstances) carried_.remove(cast.cursor.instances);
  cast.cursor = {};
  if (cast.hit.is_primitive()) visits_.count(cast.hit.site);
  ++answered_;
}

template <typename Record>
void CastMemo<Record>::keep(std::span<Cast> casts) {
  if (table_ == nullptr) return;
  for (size_t i = 0; i < copies_.size(); ++i) casts[open_[i]] = copies_[i];
  CastTable::Access table(*table_, job_);
  for (const uint32_t i : open_) {
    const Hit& hit = casts[i].hit;
    if (names_[i] && casts[i].cursor.site == kNoSite && hit.site < map_.region_count())
      table.keep(*names_[i], hit, carried_.instance_of(hit, map_));
  }
}

template <typename Record>
void CastMemo<Record>::keep(const Record& ray, const Hit& hit) {
  if (table_ == nullptr || !table_->covers(ray.key.sample) || hit.site >= map_.region_count()) return;
  CastTable::Access(*table_, job_).keep(CastName::of(ray), hit, carried_.instance_of(hit, map_));
}

template class CastMemo<PathRay>;
template class CastMemo<ShadowRay>;

}  // namespace ferry
