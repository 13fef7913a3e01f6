#include "bake/plan/outboxes.h"

#include "bake/source_chunk.h"

namespace ferry {
namespace {

constexpr uint64_t kLeastChunkItems = 64;
constexpr uint64_t kAmpleChunks = 4096;  // Of one task.

// In one chunk, unless they have very many materials.
void encode_chunks(Items items, const Survey& survey, const std::function<void(Bytes)>& take) {
  if (Bytes chunk = encode_chunk(items, survey); chunk.size() <= kMaxChunkBytes) {
    return take(std::move(chunk));
  }
  Items half;
  items.for_each([&]<typename T>(std::vector<T>& list) {
    half.of<T>().assign(list.end() - std::ssize(list) / 2, list.end());
    list.resize(list.size() - list.size() / 2);
  });
  encode_chunks(std::move(half), survey, take);
  encode_chunks(std::move(items), survey, take);
}

}  // namespace

Outboxes::Outboxes(std::span<const uint64_t> expected, uint64_t memory, const Survey& survey,
                   TaskPlan::TakeChunk take, TaskPlan::TaskSent sent)
    : survey_(survey), take_(std::move(take)), sent_(std::move(sent)), outboxes_(expected.size()) {
  const uint64_t room = memory / max<size_t>(1, expected.size() - std::ranges::count(expected, 0));
  for (size_t task = 0; task < expected.size(); ++task) {
    if (expected[task] == 0) continue;
    const uint64_t items =
        max(room / most_item_bytes(survey.has_motion()), expected[task] / kAmpleChunks);
    outboxes_[task].full = std::bit_floor(clamp<uint64_t>(items, kLeastChunkItems, kMaxChunkItems));
    outboxes_[task].unseen = static_cast<int64_t>(expected[task]);
    outboxes_[task].untaken = expected[task];
  }
}

void Outboxes::hand_over(size_t task, Items items) {
  const uint64_t count = items.size();
  encode_chunks(std::move(items), survey_, [&](Bytes chunk) { take_(task, std::move(chunk)); });
  if ((outboxes_[task].untaken -= count) == 0) sent_(task);
}

bool Outboxes::are_complete() const {
  return std::ranges::all_of(outboxes_, [](const Outbox& outbox) { return outbox.unseen == 0; });
}

}  // namespace ferry
