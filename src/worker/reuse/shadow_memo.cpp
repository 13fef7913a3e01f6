#include "worker/reuse/shadow_memo.h"

namespace ferry {
namespace {

// An answer saves about eight times what it costs to look for one and to keep it.
constexpr uint64_t kTrialsForAnAnswer = 8;

bool is_on_trial(RayKey key) { return key.pixel.x % 32 == key.pixel.y % 32; }

}  // namespace

std::span<Cast> ShadowMemo::recall(std::span<const ShadowRay> rays,
                                   std::span<const Lineage> lineages, std::span<Cast> casts) {
  if (table_ == nullptr) return casts;
  open_.clear();
  copies_.clear();
  name(rays, lineages);
  const size_t named = names_.size();
  if (table_->is_shared_by(job_)) answer(rays, casts);
  if (names_.size() == named) return casts;
  for (const uint32_t i : open_) copies_.push_back(casts[i]);
  return copies_;
}

void ShadowMemo::name(std::span<const ShadowRay> rays, std::span<const Lineage> lineages) {
  const bool wants_all = answered_trials_ * kTrialsForAnAnswer > trials_;
  names_.clear();
  for (uint32_t i = 0; i < rays.size(); ++i) {
    if (lineages[i].from) continue;
    if ((wants_all || is_on_trial(rays[i].key)) && table_->covers(rays[i].key.sample))
      names_.push_back({CastName::of(rays[i]), i});
  }
}

void ShadowMemo::answer(std::span<const ShadowRay> rays, std::span<Cast> casts) {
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
    carried_.remove_errands_of(std::exchange(casts[named.cast].cursor, {}));
    ++answered_;
    while (next < named.cast) open_.push_back(next++);
    ++next;
  }
  while (next > 0 && next < casts.size()) open_.push_back(next++);
  names_.resize(unanswered);
}

void ShadowMemo::keep(std::span<const Lineage> lineages, std::span<Cast> casts) {
  if (table_ == nullptr) return;
  for (size_t i = 0; i < copies_.size(); ++i) casts[open_[i]] = copies_[i];
  for (size_t i = 0; i < casts.size(); ++i) {
    if (lineages[i].from && casts[i].cursor.site == kNoSite && casts[i].hit.cut_threads() == 0)
      lineages[i].from.keep_shadow(lineages[i].fingerprint, casts[i].hit.kind);
  }
  CastTable::Access table(*table_, job_);
  for (const auto& [name, i] : names_) {
    if (casts[i].cursor.site == kNoSite) table.keep(name, casts[i].hit, nullptr);
  }
}

}  // namespace ferry
