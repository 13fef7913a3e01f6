#include "worker/reuse/trail.h"

#include <sys/mman.h>

#include <set>

#include "protocol/wire/ray_record.h"
#include "worker/reuse/relit_keys.h"

namespace ferry {
namespace {

uint64_t hash_of_receivers(const Shot& shot) {
  const LinkSets receivers(shot.lights, &Light::illuminates);
  uint64_t hash = 0;
  for (const ObjectPatterns* list : receivers.lists()) {
    hash = hash_of(hash, list->size() + 1);
    for (const std::string& pattern : *list) hash = hash_of(hash, hash_text(pattern));
  }
  return hash;
}

// A row that is not sampled is nobody's twin.
uint64_t hash_of_dark_rows(const Frame& frame) {
  uint64_t hash = 1;
  for (const EmissiveTriangle& row : frame.scene->lights()) {
    const float glow = average(frame.lights.baked().emission(row.emission, row.object));
    hash = hash_of(hash, uint64_t{glow > 0 && glow < kInfinity});
  }
  return hash;
}

uint64_t value_of(TrailTerm term, const Frame& frame) {
  switch (term) {
    case TrailTerm::kNone: break;
    case TrailTerm::kGrid: return std::bit_cast<uint64_t>(double{frame.grid.spacing});
    case TrailTerm::kLobeFactors: return uint64_t{frame.lights.has_lobe_factors()};
    case TrailTerm::kUnshadedLights: return uint64_t{frame.has_unshaded_lights};
    case TrailTerm::kBlockers: return uint64_t{frame.lights.has_blockers()};
    case TrailTerm::kReceivers: return hash_of_receivers(frame.shot);
    case TrailTerm::kDarkRows: return hash_of_dark_rows(frame);
  }
  return 0;
}

}  // namespace

uint64_t terms_of_trails(const Frame& frame) {
  std::set<TrailTerm> terms;
  for (const std::span<const RelitKey> keys : relit_keys::kAll) {
    for (const RelitKey& key : keys) terms.insert(key.term);
  }
  uint64_t hash = 1;
  for (const TrailTerm term : terms) hash = hash_of(hash, value_of(term, frame));
  return hash;
}

TrailStep::TrailStep(uint8_t* start, float distance, ByteView surface, ByteView ray)
    : start_(start) {
  new (start) Head{0, 0, distance, static_cast<uint16_t>(surface.size()),
                   static_cast<uint16_t>(ray.size())};
  std::memcpy(start + kHeadBytes, surface.data(), surface.size());
  if (!ray.empty()) std::memcpy(start + kHeadBytes + surface.size(), ray.data(), ray.size());
}

void TrailStep::read_ray(std::optional<PathRay>& ray) const {
  static const PathRay kBlank{};  // To copy it is quicker than to clear one.
  const Head& own = head();
  if (own.ray_bytes == 0) return ray.reset();
  RayRecord::read_path({surface() + own.surface_bytes, own.ray_bytes}, ray.emplace(kBlank));
}

// It is aligned to its size, which is a power of two.
TrailChunk::TrailChunk(uint32_t its_number, uint64_t its_terms, size_t its_bytes)
    : number(its_number),
      terms(its_terms),
      bytes(its_bytes),
      memory_(2 * bytes),
      start_(static_cast<uint8_t*>(memory_.start()) +
             -reinterpret_cast<uintptr_t>(memory_.start()) % bytes) {}

void TrailChunk::populate() {
  madvise(memory_.start(), 2 * bytes, bytes == kMostBytes ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  madvise(start_, bytes, MADV_POPULATE_WRITE);
}

}  // namespace ferry
