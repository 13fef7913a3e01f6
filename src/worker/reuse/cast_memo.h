#pragma once

#include "render/cast/ray_caster.h"
#include "scene/visit_counter.h"
#include "worker/reuse/cast_table.h"

namespace ferry {

// Stands between one tracer and its caster, for one kind of ray. It answers the casts that a
// CastTable knows, and gives the table what the caster finds for the rest. Afterwards a cast that
// was answered looks just like one that the caster has finished.
template <typename Record>
class CastMemo {
 public:
  // With no table, every ray is cast.
  CastMemo(CastTable* table, uint32_t job, const SceneMap& map, CarriedInstances& carried, VisitCounter& visits)
      : table_(table), job_(job), map_(map), carried_(carried), visits_(visits) {}

  // Returns the casts that are left to do. Call `keep` with the same `casts` once they are done.
  std::span<Cast> recall(std::span<const Record> rays, std::span<Cast> casts);
  void keep(std::span<Cast> casts);
  // For an answer that another worker has found.
  void keep(const Record& ray, const Hit& hit);

  // How many casts it has answered since the last call.
  uint64_t take_answered() { return std::exchange(answered_, 0); }
  size_t memory() const { return allocated_bytes(names_, open_, copies_); }

 private:
  void finish(Cast& cast);

  CastTable* const table_;
  const uint32_t job_;
  const SceneMap& map_;
  CarriedInstances& carried_;
  VisitCounter& visits_;
  std::vector<std::optional<CastName>> names_;  // Of each cast, if the table covers it.
  std::vector<uint32_t> open_;                  // The casts that were not answered.
  std::vector<Cast> copies_;                    // Of those, unless they are all.
  uint64_t answered_ = 0;
};

}  // namespace ferry
