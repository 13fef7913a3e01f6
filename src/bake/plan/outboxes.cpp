#include "bake/plan/outboxes.h"

#include "bake/source_chunk.h"

namespace ferry {
namespace {

constexpr uint64_t kLeastChunkItems = 64;
constexpr uint64_t kAmpleChunks = 4096;  // Of one task.

void add_item(Items& items, const LooseTriangle& triangle) { items.triangles.push_back(triangle); }
void add_item(Items& items, const Instance& instance) { items.instances.push_back(instance); }

// In one chunk, unless they have very many materials.
void encode_chunks(Items items, const Survey& survey, const std::function<void(Bytes)>& take) {
  if (Bytes chunk = encode_chunk(items, survey); chunk.size() <= kMaxChunkBytes) {
    return take(std::move(chunk));
  }
  const auto middle = items.triangles.begin() + std::ssize(items.triangles) / 2;
  encode_chunks({{middle, items.triangles.end()}}, survey, take);
  items.triangles.erase(middle, items.triangles.end());
  encode_chunks(std::move(items), survey, take);
}

}  // namespace

Outboxes::Outboxes(std::span<const uint64_t> expected, uint64_t memory, const Survey& survey,
                   TaskPlan::TakeChunk take)
    : survey_(survey), take_(std::move(take)), outboxes_(expected.size()) {
  const uint64_t room = memory / max<size_t>(1, expected.size() - std::ranges::count(expected, 0));
  for (size_t task = 0; task < expected.size(); ++task) {
    if (expected[task] == 0) continue;
    const uint64_t items = max(room / sizeof(Instance), expected[task] / kAmpleChunks);
    outboxes_[task].full = std::bit_floor(clamp<uint64_t>(items, kLeastChunkItems, kMaxChunkItems));
    outboxes_[task].unseen = static_cast<int64_t>(expected[task]);
  }
}

template <typename T>
void Outboxes::add(size_t task, const T& item) {
  Outbox& outbox = outboxes_[task];
  if (outbox.full == 0) return;
  std::unique_lock lock(outbox.mutex);
  if (--outbox.unseen < 0) return;
  add_item(outbox.waiting, item);
  if (outbox.unseen > 0 && outbox.waiting.size() < outbox.full) return;
  Items items = std::exchange(outbox.waiting, {});
  lock.unlock();
  encode_chunks(std::move(items), survey_, [&](Bytes chunk) { take_(task, std::move(chunk)); });
}
template void Outboxes::add(size_t, const LooseTriangle&);
template void Outboxes::add(size_t, const Instance&);

bool Outboxes::are_complete() const {
  return std::ranges::all_of(outboxes_, [](const Outbox& outbox) { return outbox.unseen == 0; });
}

}  // namespace ferry
