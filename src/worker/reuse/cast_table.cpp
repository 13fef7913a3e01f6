#include "worker/reuse/cast_table.h"

namespace ferry {
namespace {

// This part of the limit is left free, for a block that is being sorted.
constexpr uint64_t kSortingShare = 8;
constexpr uint64_t kMapEntryBytes = 48;
// Each tracer leaves a chunk partly empty, so none is larger than this part of the room for trails.
constexpr uint64_t kLeastChunks = 64;

}  // namespace

void CastTable::Access::switch_to(uint64_t block) {
  number_ = block;
  shard_ = &table_.shards_[scramble(block) % table_.shards_.size()];
  lock_ = {};
  lock_ = std::unique_lock(shard_->mutex);
  const auto found = shard_->blocks.find(block);
  block_ = found == shard_->blocks.end() ? nullptr : &found->second;
}

void CastTable::Access::prefetch(const CastName& name) {
  enter(name.block);
  if (block_ != nullptr) block_->prefetch(name);
}

std::optional<CastRecord> CastTable::Access::find(const CastName& name) {
  enter(name.block);
  if (block_ != nullptr && block_->sorted_for != job_) sort_block();
  return block_ == nullptr ? std::nullopt : block_->find(name);
}

bool CastTable::Access::recall(const CastName& name, Bytes& ray) {
  const std::optional<CastRecord> record = find(name);
  if (!record) return false;
  ray.clear();
  append(ray, record->ray());
  return true;
}

bool CastTable::Access::recall(const CastName& name, Hit& hit, CarriedInstances& carried) {
  const std::optional<CastRecord> record = find(name);
  if (!record) return false;
  hit = record->hit();
  if (hit.is_primitive() && hit.placement == Hit::Placement::kCarried)
    hit.instance = carried.add(shard_->instances.at(hit.instance));
  return true;
}

// Two jobs that run together must not have it sorted by turns, so the older one waits until that is
// worth while. A block that there is no room to sort makes room for the others.
void CastTable::Access::sort_block() {
  const uint64_t before = block_->bytes();
  if (job_ < block_->sorted_for && block_->log_bytes() < before / 4) return;
  block_->sorted_for = job_;
  if (block_->log_bytes() == 0) return;
  table_.freed_bytes_ += before;
  const uint64_t loan = block_->bytes_to_sort();
  if (table_.take_for_hits(*shard_, loan, table_.limit_)) {
    block_->sort();
    table_.give_back(*shard_, before + loan - block_->bytes());
  } else {
    shard_->blocks.erase(number_);
    block_ = nullptr;
    table_.give_back(*shard_, before + sizeof(Block) + kMapEntryBytes);
  }
}

void CastTable::Access::keep(const CastName& name, const Hit& hit,
                             const CarriedInstance* instance) {
  if (!hit.is_primitive() || hit.placement != Hit::Placement::kCarried) return store(name, hit);
  enter(name.block);
  if (const auto number = instance != nullptr ? keep_instance(*instance) : std::nullopt) {
    Hit own = hit;
    own.instance = *number;
    store(name, own);
  }
}

void CastTable::Access::keep(const CastName& name, ByteView ray) {
  if (CastRecord::room_for(ray) <= CastRecord::kMostWords) store(name, ray);
}

template <typename Answer>
void CastTable::Access::store(const CastName& name, const Answer& answer) {
  enter(name.block);
  if (block_ == nullptr) {
    if (!table_.grow(*shard_, sizeof(Block) + kMapEntryBytes)) return;
    block_ = &shard_->blocks[number_];
    block_->sorted_for = job_;
  }
  std::array<uint32_t, CastRecord::kMostWords> buffer;
  if (block_->has_sorted() && block_->replace({name, answer, buffer.data()})) return;
  if (!block_->append(name, answer)) {
    if (block_->bytes_to_sort() + 2 * block_->next_chunk_bytes() > table_.limit_ / kSortingShare ||
        !table_.grow(*shard_, block_->next_chunk_bytes()))
      return;
    block_->add_chunk();
    block_->append(name, answer);
  }
  if (name.sample >= table_.end_sample_ && !table_.is_full_) table_.end_sample_ = name.sample + 1;
}

std::optional<uint32_t> CastTable::Access::keep_instance(const CarriedInstance& instance) {
  const auto bytes = [](const CarriedInstance& one) { return bytes_of(std::span(&one, 1)); };
  const auto number = static_cast<uint32_t>(hash_bytes(bytes(instance)));
  if (const auto found = shard_->instances.find(number); found != shard_->instances.end()) {
    if (!std::ranges::equal(bytes(found->second), bytes(instance))) return std::nullopt;
  } else {
    if (!table_.grow(*shard_, sizeof instance + kMapEntryBytes)) return std::nullopt;
    shard_->instances.emplace(number, instance);
  }
  return number;
}

bool CastTable::is_shared_by(uint32_t job) {
  uint64_t user = user_;
  if (user == kSeveralJobs) return true;
  if (user == job || (user == kNoJob && (user_.compare_exchange_strong(user, job) || user == job)))
    return false;
  user_ = kSeveralJobs;
  return true;
}

bool CastTable::take_memory(uint64_t& account, uint64_t bytes, uint64_t limit) {
  uint64_t before = bytes_;
  while (before + bytes <= limit) {
    if (!bytes_.compare_exchange_weak(before, before + bytes)) continue;
    account += bytes;
    return true;
  }
  return false;
}

// The newest go first, as a frame's last samples do.
void CastTable::drop_chunks_while(auto must_go) {
  const std::lock_guard lock(chunks_mutex_);
  while (!chunks_.empty() && must_go(*chunks_.rbegin()->second)) {
    const size_t bytes = chunks_.extract(std::prev(chunks_.end())).mapped()->bytes;
    chunk_bytes_ -= bytes;
    bytes_ -= bytes;
  }
}

// Trails give way, as they must once other artists have taken some of a view's share.
bool CastTable::take_for_hits(Shard& shard, uint64_t bytes, uint64_t limit) {
  if (take_memory(shard.bytes, bytes, limit)) return true;
  drop_chunks_while(
      [&](const TrailChunk&) { return chunk_bytes_ > trail_limit_ && bytes_ + bytes > limit; });
  return take_memory(shard.bytes, bytes, limit);
}

bool CastTable::grow(Shard& shard, uint64_t bytes) {
  const uint64_t limit = limit_;
  if (take_for_hits(shard, bytes, limit - limit / kSortingShare)) return true;
  if (!is_full_) is_full_ = true;
  return false;
}

void CastTable::give_back(Shard& shard, uint64_t bytes) {
  shard.bytes -= bytes;
  bytes_ -= bytes;
}

std::shared_ptr<TrailChunk> CastTable::add_chunk(uint64_t terms, size_t wanted_bytes) {
  drop_chunks_while([&](const TrailChunk& chunk) { return chunk.terms != terms; });
  const uint64_t limit = limit_;
  const size_t bytes = clamp(std::bit_floor(min(wanted_bytes, trail_limit_ / kLeastChunks)),
                             TrailChunk::kLeastBytes, TrailChunk::kMostBytes);
  std::unique_lock lock(chunks_mutex_);
  // It leaves room for the names of its trails.
  if (chunk_bytes_ + bytes > trail_limit_ ||
      !take_memory(chunk_bytes_, bytes, limit - min(limit, limit / kSortingShare + bytes)))
    return nullptr;
  auto chunk = std::make_shared<TrailChunk>(next_chunk_++, terms, bytes);
  chunks_.emplace(chunk->number, chunk);
  const std::shared_ptr<CastTable> older = predecessor_.lock();
  lock.unlock();
  size_t freed = 0;
  if (older)
    older->drop_chunks_while([&](const TrailChunk& last) {
      freed += last.bytes;
      return freed - last.bytes < bytes;
    });
  chunk->populate();
  return chunk;
}

void CastTable::succeed(const std::shared_ptr<CastTable>& older) {
  const std::lock_guard lock(chunks_mutex_);
  predecessor_ = older;
}

std::shared_ptr<TrailChunk> CastTable::find_chunk(uint32_t number) {
  const std::lock_guard lock(chunks_mutex_);
  const auto found = chunks_.find(number);
  return found == chunks_.end() ? nullptr : found->second;
}

void CastTable::set_limit(uint64_t bytes, uint64_t for_trails) {
  if (bytes > limit_.exchange(bytes)) is_full_ = false;
  trail_limit_ = for_trails;
  drop_chunks_while([&](const TrailChunk&) { return bytes_ > bytes; });
  for (Shard& shard : shards_) {
    if (bytes_ > bytes) clear(shard);
  }
}

void CastTable::clear() {
  drop_chunks_while([](const TrailChunk&) { return true; });
  for (Shard& shard : shards_) clear(shard);
}

void CastTable::clear(Shard& shard) {
  const std::lock_guard lock(shard.mutex);
  shard.blocks = decltype(shard.blocks)();
  shard.instances = decltype(shard.instances)();
  give_back(shard, shard.bytes);
  is_full_ = false;
}

}  // namespace ferry
