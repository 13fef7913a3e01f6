#include "worker/reuse/trail.h"

#include <sys/mman.h>

#include "protocol/wire/ray_record.h"

namespace ferry {

uint64_t terms_of_trails(const Frame& frame) {
  uint64_t terms =
      hash_of(std::bit_cast<uint64_t>(double{frame.grid.spacing}),
              uint64_t{frame.lights.has_lobe_factors()}, uint64_t{frame.has_unshaded_lights},
              uint64_t{frame.lights.has_blockers()});
  const LinkSets receivers(frame.shot.lights, &Light::illuminates);
  for (const ObjectPatterns* list : receivers.lists()) {
    terms = hash_of(terms, list->size());
    for (const std::string& pattern : *list) terms = hash_of(terms, hash_text(pattern));
  }
  // A row that is not sampled is nobody's twin.
  for (const EmissiveTriangle& row : frame.scene->lights()) {
    const float glow = average(frame.lights.baked().emission(row.emission, row.object));
    terms = hash_of(terms, uint64_t{glow > 0 && glow < kInfinity});
  }
  return terms;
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
