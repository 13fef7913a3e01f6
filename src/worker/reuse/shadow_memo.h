#pragma once

#include "render/cast/cast.h"
#include "worker/reuse/cast_table.h"

namespace ferry {

// Stands between one tracer's shadow rays and its caster. It answers the casts that a CastTable
// knows, and gives the table what the caster finds for the rest. Afterwards a cast that was
// answered looks just like one that the caster has finished.
//
// Shadow rays stay the same only if their lights do not move. So at first it deals only with those
// of a few pixels, and with the rest once enough of those have been answered. A ray that leaves
// a step of a trail is always kept, in that step, where the tracer looks for it.
class ShadowMemo {
 public:
  // With no table, every ray is cast.
  ShadowMemo(CastTable* table, uint32_t job, CarriedInstances& carried)
      : table_(table), job_(job), carried_(carried) {}

  // Returns the casts that are left to do. Call `keep` with the same `casts` once they are done.
  std::span<Cast> recall(std::span<const ShadowRay> rays, std::span<const Lineage> lineages,
                         std::span<Cast> casts);
  void keep(std::span<const Lineage> lineages, std::span<Cast> casts);

  // How many casts it has answered since the last call.
  uint64_t take_answered() { return std::exchange(answered_, 0); }
  size_t memory() const { return allocated_bytes(names_, open_, copies_); }

 private:
  struct Named {
    CastName name;
    uint32_t cast = 0;
  };

  void name(std::span<const ShadowRay> rays, std::span<const Lineage> lineages);
  void answer(std::span<const ShadowRay> rays, std::span<Cast> casts);

  CastTable* const table_;
  const uint32_t job_;
  CarriedInstances& carried_;
  std::vector<Named> names_;    // The casts whose answers are to be kept.
  std::vector<uint32_t> open_;  // The casts that were not answered, unless none was.
  std::vector<Cast> copies_;    // Of those.
  uint64_t trials_ = 0;
  uint64_t answered_trials_ = 0;
  uint64_t answered_ = 0;
};

}  // namespace ferry
