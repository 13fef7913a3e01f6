#pragma once

#include <algorithm>
#include <functional>

#include "protocol/wire/ray_batch.h"
#include "protocol/wire/ray_record.h"

namespace ferry {

// The memory that a queued ray takes, with its share of the bookkeeping.
inline constexpr uint64_t kTypicalRayBytes = 64;

// A range of paths that have not started. Paths are numbered pixel by pixel, then by sample.
struct PathRange {
  PixelRect tile;
  uint32_t first_sample = 0;
  uint32_t samples = 0;
  uint32_t first_path = 0;
  uint32_t paths = 0;
};

// An entry of the inbox. It holds either encoded rays of one job, from any of the job's attempts,
// or a range of one attempt's paths to start.
class Bundle {
 public:
  Bundle() = default;
  Bundle(const Ticket& ticket, const PathRange& starts)
      : shares_{{ticket}}, starts_(starts), ray_count_(starts.paths) {}

  // What a bundle of one ticket's rays takes besides them.
  static constexpr size_t overhead() { return kEmptyBytes + sizeof(Share); }
  // How much `memory` would grow with so many bytes of records, and no spare room.
  size_t growth_for(const Ticket& ticket, size_t bytes) const;
  // If the bundle must grow for the records, it makes room for `spare_bytes` more.
  void add(const Ticket& ticket, ByteView records, size_t count, size_t spare_bytes = 0);
  // Adds a path whose hit is final. `instance` is given if the hit is in a part of a cut prototype.
  void add(const Ticket& ticket, const PathRay& path, const Hit& hit,
           const CarriedInstance* instance = nullptr);
  // The bundle's memory does not grow.
  void drop_if(const std::function<bool(const Ticket&)>& is_useless);

  // Calls `visit(ticket, records)` for each stretch of rays that have the same ticket.
  template <typename Visit>
  void for_each_share(Visit visit) const {
    ByteReader rays(rays_);
    for (const Share& share : shares_) visit(share.ticket, rays.take(share.bytes));
  }

  uint32_t job() const { return shares_.front().ticket.job; }
  uint32_t pass() const { return shares_.front().ticket.pass(); }
  const PathRange& starts() const { return starts_; }
  size_t ray_count() const { return ray_count_; }
  size_t ray_bytes() const { return rays_.size(); }
  size_t memory() const { return allocated_bytes(rays_, shares_) + kEmptyBytes; }

 private:
  static constexpr size_t kEmptyBytes = 200;

  struct Share {
    Ticket ticket;
    uint32_t bytes = 0;
  };

  size_t share_capacity_for(const Ticket& ticket) const;
  void note_added(const Ticket& ticket, size_t bytes, size_t count);

  Bytes rays_;  // RayRecords.
  std::vector<Share> shares_;
  PathRange starts_;
  size_t ray_count_ = 0;
};

}  // namespace ferry
