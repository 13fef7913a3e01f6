#include "worker/inbox/bundle.h"

namespace ferry {

size_t Bundle::growth_for(const Ticket& ticket, size_t bytes) const {
  return max(rays_.size() + bytes, rays_.capacity()) - rays_.capacity() +
         (share_capacity_for(ticket) - shares_.capacity()) * sizeof(Share);
}

size_t Bundle::share_capacity_for(const Ticket& ticket) const {
  if (shares_.empty()) return max<size_t>(shares_.capacity(), 1);
  const bool must_grow = shares_.size() == shares_.capacity() && shares_.back().ticket != ticket;
  return must_grow ? 2 * shares_.size() : shares_.capacity();
}

void Bundle::add(const Ticket& ticket, ByteView records, size_t count, size_t spare_bytes) {
  const size_t size = rays_.size() + records.size();
  if (size > rays_.capacity()) rays_.reserve(size + spare_bytes);
  append(rays_, records);
  note_added(ticket, records.size(), count);
}

void Bundle::add(const Ticket& ticket, const PathRay& path, const Hit& hit,
                 const CarriedInstance* instance) {
  const size_t before = rays_.size();
  RayRecord::write(rays_, path, hit, {}, {.hit = instance});
  note_added(ticket, rays_.size() - before, 1);
}

void Bundle::note_added(const Ticket& ticket, size_t bytes, size_t count) {
  FERRY_ASSERT(starts_.paths == 0);
  shares_.reserve(share_capacity_for(ticket));
  if (shares_.empty() || shares_.back().ticket != ticket) shares_.push_back({ticket});
  shares_.back().bytes += static_cast<uint32_t>(bytes);
  ray_count_ += count;
}

void Bundle::drop_if(const std::function<bool(const Ticket&)>& is_useless) {
  if (std::ranges::none_of(shares_, is_useless, &Share::ticket)) return;
  Bundle kept;
  kept.rays_.reserve(rays_.size());
  for_each_share([&](const Ticket& ticket, ByteView records) {
    if (!is_useless(ticket))
      kept.add(ticket, records, RayRecord::measure(records, records.size()).rays);
  });
  kept.rays_.shrink_to_fit();
  *this = std::move(kept);
}

}  // namespace ferry
