#include "bake/bake_task.h"

#include <cstring>

#include "bake/bake_options.h"
#include "bake/partition.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

using ChunkReader = std::function<Bytes(size_t)>;

// A chunk is in memory twice: as bytes, and parsed into items.
constexpr uint64_t kChunkMemory = 2 * kMaxChunkBytes;
// This is far beyond any memory, and yet far from overflowing.
constexpr uint64_t kMaxCount = uint64_t{1} << 40;

uint64_t texels_of(const BakeTask& task) { return uint64_t{task.shape.width} * task.shape.height; }

uint64_t room_of(const BakeTask& task) {
  uint64_t room = 0;
  for (const uint64_t count : task.items.each) room += room_to_collect(count, task.most_distinct);
  return room;
}

bool makes_sense(const BakeTask& task) {
  if (task.kind == BakeTask::Kind::kGenerated) return true;  // The generator checks its recipe.
  if (task.is_image()) {
    return texels_of(task) > 0 && max(task.shape.width, task.shape.height) <= kMaxTextureSide &&
           task.shape.format <= kLastTexelFormat;
  }
  if (max(std::ranges::max(task.items.each), task.most_distinct) > kMaxCount ||
      room_of(task) >= kMaxBvhItems) {
    return false;
  }
  if (task.kind == BakeTask::Kind::kPrototype)
    return task.items.total() > 0 && task.items.instances() == 0;
  return task.kind == BakeTask::Kind::kCell && task.region_size > 0 && !task.cell.bounds.empty() &&
         task.cell.overlaps <= Cell::kMaxOverlaps;
}

void require_match(bool matches) {
  if (!matches) throw BadInput("a part of it changed while it was being read");
}

ScenePart bake_image(const BakeTask& task, size_t chunks, const ChunkReader& read,
                     BlobSink& blobs) {
  const auto pour = [&](const std::function<void(std::span<const uint32_t>)>& take) {
    BlobHasher hasher;
    uint64_t left = texels_of(task);
    for (size_t index = 0; index < chunks; ++index) {
      const Bytes chunk = read(index);
      std::vector<uint32_t> texels(chunk.size() / sizeof(uint32_t));
      require_match(!texels.empty() && texels.size() <= left);
      std::memcpy(texels.data(), chunk.data(), bytes_of(texels).size());
      hasher.add(bytes_of(texels));
      left -= texels.size();
      take(texels);
    }
    require_match(left == 0 && hasher.id() == task.digest);
  };
  if (task.is_mask()) return {.assets = {bake_mask(0, task.shape, pour, blobs)}};
  const uint64_t fingerprint = texture_fingerprint(task.shape, task.digest);
  return {.assets = {bake_texture(0, task.shape, fingerprint, pour, blobs)}};
}

ScenePart bake_items(const BakeTask& task, size_t chunks, const ChunkReader& read,
                     BlobSink& blobs) {
  ChunkDecoder decoder(task.most_records);
  Items items;
  ItemKinds::for_each([&]<typename T>() {
    items.of<T>().reserve(
        room_to_collect(task.items.each[ItemKinds::kNumber<T>], task.most_distinct));
  });
  const Box bounds = task.kind == BakeTask::Kind::kCell ? task.cell.bounds : Box::everything();
  const auto is_outside = [&](const auto& item) {
    return intersection(box_of(item), bounds).empty();
  };
  for (size_t index = 0; index < chunks; ++index) {
    decoder.decode(read(index)).for_each([&]<typename T>(const std::vector<T>& more) {
      require_match(std::ranges::none_of(more, is_outside));
      collect<T>(items.of<T>(), more);
    });
  }
  const ItemDigest& seen = decoder.digest();
  require_match(seen.sum == task.digest && seen.counts == task.items);

  BakeContext context{decoder.materials(), blobs, task.region_size};
  for (const auto& [key, prototype] : decoder.prototypes()) context.prototypes[key] = &prototype;
  if (task.kind == BakeTask::Kind::kCell) return {bake_cell(items, task.cell, context)};
  return {{RegionBuilder(items, pieces_of(items, {}), context).store()}};
}

}  // namespace

BakeTask BakeTask::decode(ByteView bytes) {
  BakeTask task;
  if (bytes.size() == sizeof(task)) std::memcpy(&task, bytes.data(), sizeof(task));
  if (!makes_sense(task)) throw BadInput("that is no task of a bake");
  return task;
}

BlobId BakeTask::key() const {
  return BlobId::of(encoded().first(offsetof(BakeTask, most_records)));
}

uint64_t BakeTask::memory() const {
  if (kind == Kind::kGenerated) return kGeneratorMemory;
  if (kind == Kind::kTexture) return kChunkMemory + TextureEncoder::memory(shape);
  // Its coverage and its tiles, or else those and its blob.
  if (is_mask()) return kChunkMemory + 2 * texels_of(*this) + texels_of(*this) / 16;
  const uint64_t room = room_of(*this) * items.heft();
  const uint64_t beside = kChunkMemory + most_records * kRecordMemory;
  if (kind == Kind::kPrototype) return beside + memory_to_bake_whole(room, items.any_moves());
  // Triangles that share nothing, in regions that are half full.
  constexpr uint64_t kMostItemBytes = 256;
  const uint64_t regions = min(room, room * kMostItemBytes / region_size) + 1;
  return beside + memory_to_bake(room, region_size, items.any_moves()) +
         2 * regions * kRecordMemory;
}

uint64_t BakeTask::weight() const {
  if (kind == Kind::kGenerated) return generated_bytes;
  if (is_image()) return shape.blob_bytes();
  return items.primitives() * items.heft() * kTypicalTriangleBytes +
         items.instances() * kTypicalInstanceBytes;
}

ScenePart run_task(const BakeTask& task, size_t chunks, const ChunkReader& read, BlobSink& blobs,
                   const Generator& generator) {
  if (task.kind == BakeTask::Kind::kGenerated) {
    if (!generator) throw BadInput("there is no generator to run the task");
    return generator(task, blobs);
  }
  return task.is_image() ? bake_image(task, chunks, read, blobs)
                         : bake_items(task, chunks, read, blobs);
}

std::vector<BlobId> blobs_of(const ScenePart& part) {
  std::vector<BlobId> ids;
  for (const RegionSummary& region : part.regions) ids.push_back(region.blob);
  for (const Asset& asset : part.assets) ids.push_back(asset.blob);
  return ids;
}

}  // namespace ferry
