#include "worker/reuse/walk_memo.h"

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

constexpr size_t kMostBegun = 4096;
// A shorter walk is not worth its record, which is as long as four hits.
constexpr uint32_t kLeastSteps = 3;

}  // namespace

PathRay WalkMemo::begin(const PathRay& first) {
  if (table_ == nullptr || !table_->covers(first.key.sample)) return first;
  // The last ray has the first one's passes too, so every field counts but the lights' links.
  PathRay unlit = first;
  unlit.unlinked = 0;
  record_.clear();
  RayRecord::write_path(record_, unlit);
  const uint64_t fingerprint = hash_bytes(record_, grid_);
  if (table_->is_shared_by(job_) &&
      CastTable::Access(*table_, job_).recall(CastName::of_walk(first, fingerprint), record_)) {
    PathRay last;
    RayRecord::read_path(record_, last);
    last.unlinked = first.unlinked;
    return last;
  }
  entry_for(first) = {first.key, first.bounce, first.caught, fingerprint};
  return first;
}

void WalkMemo::end(const PathRay& last) {
  if (begun_.empty() || last.walk.step < kLeastSteps) return;
  Begun& begun = entry_for(last);
  if (begun.key != last.key || begun.bounce != last.bounce || begun.caught != last.caught ||
      begun.fingerprint == 0)
    return;
  record_.clear();
  RayRecord::write_path(record_, last);
  CastTable::Access(*table_, job_).keep(CastName::of_walk(last, begun.fingerprint), record_);
  begun = {};
}

// The paths of one turn nearly all get entries of their own.
WalkMemo::Begun& WalkMemo::entry_for(const PathRay& path) {
  const auto [pixel, sample] = path.key;
  const size_t place = pixel.x + 32 * size_t{sample} + 1056 * size_t{pixel.y};
  begun_.resize(kMostBegun);
  return begun_[(place + kMostBegun / 3 * static_cast<size_t>(path.caught)) % kMostBegun];
}

}  // namespace ferry
