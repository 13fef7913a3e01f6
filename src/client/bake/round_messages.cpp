#include "client/bake/round_messages.h"

#include "base/formats.h"
#include "base/sections.h"

namespace ferry {
namespace {

struct DealtTask {
  uint32_t task;
  uint32_t worker;
};

void write(const Dealt& dealt, SectionWriter& writer) {
  std::vector<DealtTask> listed;
  for (const auto& [task, worker] : dealt) listed.push_back({static_cast<uint32_t>(task), worker});
  writer.add(listed);
}

Dealt read_dealt(SectionReader& reader) {
  Dealt dealt;
  for (const auto& [task, worker] : reader.next<DealtTask>()) dealt[task] = worker;
  return dealt;
}

template <typename T>
std::set<T> read_set(SectionReader& reader) {
  const std::span<const T> listed = reader.next<T>();
  return {listed.begin(), listed.end()};
}

}  // namespace

Bytes RoundOrders::encode() const {
  SectionWriter writer(kOrdersTag);
  writer.add_one(round);
  writer.add_one(plan);
  write(geometry, writer);
  write(images, writer);
  writer.add(std::vector(unread.begin(), unread.end()));
  return std::move(writer).finish();
}

RoundOrders RoundOrders::decode(ByteView bytes) {
  SectionReader reader(bytes, kOrdersTag, "a round's orders");
  return {reader.next_one<uint64_t>(), reader.next_one<uint64_t>(), read_dealt(reader),
          read_dealt(reader), read_set<size_t>(reader)};
}

Bytes Delivered::encode() const {
  SectionWriter writer(kDeliveredTag);
  writer.add(std::vector(failed_workers.begin(), failed_workers.end()));
  writer.add_one(chunks.size());
  for (const auto& [task, ids] : chunks) {
    writer.add_one(task);
    writer.add(ids);
  }
  return std::move(writer).finish();
}

Delivered Delivered::decode(ByteView bytes) {
  SectionReader reader(bytes, kDeliveredTag, "a reader's list of chunks");
  Delivered delivered{.failed_workers = read_set<uint32_t>(reader)};
  for (size_t left = reader.next_one<size_t>(); left > 0; --left) {
    const size_t task = reader.next_one<size_t>();
    delivered.chunks[task] = reader.next_copy<BlobId>();
  }
  return delivered;
}

uint64_t hash_of_plan(const TaskPlan& plan) {
  uint64_t hash = plan.tasks().size();
  for (const BakeTask& task : plan.tasks()) {
    if (!task.is_image()) hash = hash_of(hash, task.key().low);
  }
  return hash;
}

}  // namespace ferry
