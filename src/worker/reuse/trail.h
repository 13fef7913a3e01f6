#pragma once

#include <atomic>
#include <cstring>
#include <optional>

#include "base/system/reserved_array.h"
#include "render/frame.h"

// A trail is a run of a path's vertices at which it met no light, and which one turn shaded. Each
// step has a kept surface and the ray that left it. Its first ray decides them all, so a later
// frame has only to sample its own lights at each. See journal/trails.md.
namespace ferry {

// A hash of what a frame's lights do to paths that never meet them. A trail is of use only to the
// frames of its view that have the same. relit_keys.h says which terms there are.
uint64_t terms_of_trails(const Frame& frame);

// It points into a TrailChunk, and is followed there by its surface and then its next ray.
class TrailStep {
 public:
  static size_t bytes_for(ByteView surface, ByteView ray) {
    return divide_up(kHeadBytes + surface.size() + ray.size(), alignof(Head)) * alignof(Head);
  }

  TrailStep() = default;
  explicit TrailStep(uint8_t* start) : start_(start) {}
  // Writes one. `ray` is a RayRecord, or is empty if the path ends here.
  TrailStep(uint8_t* start, float distance, ByteView surface, ByteView ray);

  explicit operator bool() const { return start_ != nullptr; }
  const uint8_t* start() const { return start_; }
  void prefetch() const {
    for (int line = 0; line < 3; ++line) __builtin_prefetch(start_ + ptrdiff_t{64} * line);
  }

  float distance() const { return head().distance; }  // From the step before.
  const uint8_t* surface() const { return start_ + kHeadBytes; }
  void read_ray(std::optional<PathRay>& ray) const;

  // What that ray meets in the scene: nothing, another step, or neither if it is not known.
  bool leaves_the_scene() const { return head().next == kNothing; }
  TrailStep next() const {
    return head().next > kNothing ? TrailStep(start_ + head().next) : TrailStep();
  }
  void lead_out_of_the_scene() const { head().next = kNothing; }
  void lead_to(TrailStep later) const {
    head().next = static_cast<uint32_t>(later.start_ - start_);
  }

  // A step also remembers what its latest shadow ray met, under that ray's fingerprint. Any thread
  // may use these.
  std::optional<Hit::Kind> recall_shadow(uint64_t fingerprint) const {
    const uint64_t kind = head().shadow.load(std::memory_order_relaxed) ^ fingerprint;
    if (kind > static_cast<uint64_t>(Hit::Kind::kBlocked)) return std::nullopt;
    return static_cast<Hit::Kind>(kind);
  }
  void keep_shadow(uint64_t fingerprint, Hit::Kind met) const {
    head().shadow.store(fingerprint ^ static_cast<uint64_t>(met), std::memory_order_relaxed);
  }

 private:
  static constexpr uint32_t kNothing = 1;

  struct Head {
    std::atomic<uint64_t> shadow;
    uint32_t next;
    float distance;
    uint16_t surface_bytes;
    uint16_t ray_bytes;
  };
  static constexpr size_t kHeadBytes = offsetof(Head, ray_bytes) + sizeof(Head::ray_bytes);

  Head& head() const { return *reinterpret_cast<Head*>(start_); }

  uint8_t* start_ = nullptr;
};

// What the memos need to know of a ray, from its launch until its end in that turn.
struct Lineage {
  TrailStep from;            // The step that it left. For a path, only if this turn wrote that.
  uint64_t fingerprint = 0;  // Of a shadow ray that has a step.
  bool is_recalled = false;  // A path's hit is known already.
};

// Memory for whole trails, which one tracer fills. Others learn of a trail only once it has ended.
class TrailChunk {
 public:
  static constexpr size_t kLeastBytes = 32 << 10;
  static constexpr size_t kMostBytes = 2 << 20;  // A huge page.

  TrailChunk(uint32_t its_number, uint64_t its_terms, size_t its_bytes);

  // Has the system give it all its memory at once, which costs far less than page by page.
  void populate();
  uint8_t* at(size_t offset) const { return start_ + offset; }
  size_t offset_of(TrailStep step) const {
    return reinterpret_cast<uintptr_t>(step.start()) - reinterpret_cast<uintptr_t>(start_);
  }
  bool has(TrailStep step) const { return offset_of(step) < bytes; }

  const uint32_t number;  // Among all that its table has ever had.
  const uint64_t terms;
  const size_t bytes;

 private:
  Reservation memory_;
  uint8_t* const start_;
};

// Where a trail begins. A CastTable has it in the place of its first ray's hit, as a kind of hit
// that no cast finds.
struct TrailStart {
  static std::optional<TrailStart> of(const Hit& hit) {
    if (hit.kind != Hit::Kind::kSky) return std::nullopt;
    return TrailStart{hit.site, hit.primitive};
  }
  Hit as_hit() const { return {.site = chunk, .primitive = offset, .kind = Hit::Kind::kSky}; }

  uint32_t chunk;
  uint32_t offset;
};

}  // namespace ferry
