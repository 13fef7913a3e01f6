#include "store/tile_store.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/hash.h"
#include "base/system/activity.h"
#include "base/units.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr Duration kUrgentScrubGap = 1ms;
// A file is a count, that many rows, their checksum, and then the states in the same order.
struct Row {
  TileStateName name;
  uint64_t bytes;
};

constexpr size_t kMaxRows = 256;
constexpr size_t kMaxFileBytes = 2 * kMegabyte;
// Most sparse files would soon go by themselves, so a little waste is left.
constexpr uint64_t kBearableWaste = kMegabyte;
constexpr const char* kDraft = "tiles/draft";

std::string file_name(uint64_t file) { return fmt::format("tiles/{:016x}", file); }
uint32_t head_bytes(size_t rows) {
  return static_cast<uint32_t>(sizeof(uint64_t) * 2 + rows * sizeof(Row));
}

}  // namespace

TileStore::TileStore(Runtime& runtime, Disk& disk, std::function<void(uint64_t)> on_change)
    : runtime_(runtime), disk_(disk), on_change_(std::move(on_change)) {
  disk.remove(kDraft);
  for (const Disk::Entry& entry : disk.list("tiles")) {
    uint64_t file = 0;
    std::from_chars(entry.name.data(), entry.name.data() + entry.name.size(), file, 16);
    if ("tiles/" + entry.name != file_name(file)) continue;
    add_file(file, entry.bytes);
    try {
      recover(file, entry.bytes);
    } catch (const BadInput& error) {
      runtime.warn("{} is lost: {}", file_name(file), error.what());
    } catch (const Failure& error) {
      runtime.warn("{} cannot be read: {}", file_name(file), error.what());
      unreadable_.insert(file);
      continue;
    }
    release(file);
  }
  scrub(kUrgentScrubGap);
}

TileStore::Entries TileStore::read_rows(const Disk& disk, uint64_t file, uint64_t bytes) {
  Bytes head(min<uint64_t>(bytes, head_bytes(kMaxRows)));
  disk.read_at(file_name(file), 0, head);
  ByteReader reader(head);
  const size_t count = min<uint64_t>(reader.get<uint64_t>(), kMaxRows);
  ByteReader rows(reader.take(count * sizeof(Row)));
  if (reader.get<uint64_t>() != hash_bytes(rows.rest())) throw BadInput("it fails its checksum");

  Entries entries;
  for (uint64_t offset = head_bytes(count); !rows.empty();) {
    const Row row = rows.get<Row>();
    if (offset > bytes || row.bytes > bytes - offset) break;
    entries[row.name] = {nullptr, file, static_cast<uint32_t>(offset),
                         static_cast<uint32_t>(row.bytes)};
    offset += row.bytes;
  }
  return entries;
}

void TileStore::recover(uint64_t file, uint64_t bytes) {
  for (const auto& [name, entry] : read_rows(disk_, file, bytes)) {
    // A state is in two files if one copy was found damaged, and replaced.
    const auto [known, is_new] = entries_.emplace(name, entry);
    if (!is_new && !read(disk_, name, entry)) continue;
    use(file, entry.bytes);
    if (is_new) continue;
    release(known->second.file, known->second.bytes);
    known->second = entry;
  }
}

TileStore::Entries TileStore::read_intact(const Disk& disk, uint64_t file) {
  for (const Disk::Entry& listed : disk.list("tiles")) {
    if ("tiles/" + listed.name != file_name(file)) continue;
    try {
      Entries entries = read_rows(disk, file, listed.bytes);
      std::erase_if(entries, [&](const auto& row) { return !read(disk, row.first, row.second); });
      return entries;
    } catch (const BadInput&) {
      break;
    }
  }
  return {};
}

void TileStore::reread() {
  if (compaction_ == Compaction::kRefused) compaction_ = Compaction::kIdle;
  compact();
  if (rereading_ > 0) return;
  rereading_ = unreadable_.size();
  for (const uint64_t file : unreadable_) {
    runtime_.offload(
        Runtime::Pool::kDisk, [&disk = disk_, file] { return read_intact(disk, file); },
        [this, file](const Result<Entries>& result) {
          --rereading_;
          if (!result.value) return;
          unreadable_.erase(file);
          for (const auto& [name, entry] : *result.value) {
            if (!entries_.emplace(name, entry).second) continue;
            use(file, entry.bytes);
            on_change_(name.job);
          }
          release(file);
        });
  }
}

TileStore::State TileStore::read(const Disk& disk, const TileStateName& name, const Entry& entry) {
  const ScopedActivity doing(Activity::kFilm);
  auto state = std::make_shared<Bytes>(entry.bytes);
  try {
    disk.read_at(file_name(entry.file), entry.offset, *state);
  } catch (const BadInput&) {
    return nullptr;
  }
  return check_tile_state(*state) == name ? state : nullptr;
}

void TileStore::scrub(Duration gap) {
  if (scrub_gap_ && *scrub_gap_ <= gap) {
    owes_a_round_ |= gap <= kUrgentScrubGap;
    return;
  }
  scrub_gap_ = gap;
  scrub_after({}, ++scrub_round_);
}

void TileStore::scrub_after(const TileStateName& name, uint64_t round) {
  if (round != scrub_round_) return;
  const auto next = entries_.upper_bound(name);
  if (next == entries_.end()) {
    if (!owes_a_round_) return scrub_gap_.reset();
    owes_a_round_ = false;
    return scrub_after({}, round);
  }
  get(next->first, [this, round, gap = *scrub_gap_, checked = next->first](const State&) {
    runtime_.after(gap, [this, round, checked] { scrub_after(checked, round); });
  });
}

void TileStore::put(const TileStateName& name, State state) {
  if (!entries_.emplace(name, Entry{state}).second) return;
  unsynced_bytes_ += state->size();
  waiting_.push_back({name, std::move(state)});
  write_next();
  on_put_(name);
}

void TileStore::write_next() {
  if (writing_) return;
  if (!moving_.empty()) return write(std::exchange(moving_, {}));
  Batch batch;
  for (size_t bytes = 0; !waiting_.empty() && batch.size() < kMaxRows && bytes < kMaxFileBytes;) {
    bytes += waiting_.front().state->size();
    batch.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  }
  if (!batch.empty()) write(batch);
}

void TileStore::write(const Batch& batch) {
  writing_ = true;
  const uint64_t file = runtime_.random() | 1;
  const auto work = [&disk = disk_, file, batch] {
    const ScopedActivity doing(Activity::kFilm);
    Bytes content;
    ferry::put(content, uint64_t{batch.size()});
    for (const Write& one : batch) ferry::put(content, Row{one.name, one.state->size()});
    ferry::put(content, hash_bytes(ByteView(content).subspan(sizeof(uint64_t))));
    for (const Write& one : batch) append(content, *one.state);
    disk.remove(kDraft);
    if (batch.front().moved_from == 0) disk.require_room(content.size() + kDiskFloor);
    disk.write_at(kDraft, 0, content);
    disk.verify(kDraft, 0, content);
    disk.commit(kDraft, file_name(file));
    return true;
  };
  runtime_.offload(Runtime::Pool::kDisk, work, [this, file, batch](const Result<bool>& result) {
    if (!result.value) runtime_.warn("cannot keep tiles: {}", result.error);
    finish_write(file, batch, result.value.has_value());
  });
}

void TileStore::finish_write(uint64_t file, const Batch& batch, bool succeeded) {
  writing_ = false;
  write_failures_ += succeeded ? 0 : 1;
  uint32_t offset = head_bytes(batch.size());
  uint64_t file_bytes = offset;
  for (const Write& one : batch) file_bytes += one.state->size();
  add_file(file, file_bytes);
  const bool is_compaction = batch.front().moved_from != 0;
  for (const Write& one : batch) {
    const auto bytes = static_cast<uint32_t>(one.state->size());
    if (!is_compaction) unsynced_bytes_ -= bytes;
    const auto entry = entries_.find(one.name);
    if (entry != entries_.end() && entry->second.file == one.moved_from) {
      if (succeeded) {
        entry->second = {nullptr, file, offset, bytes};
        use(file, bytes);
        if (is_compaction) release(one.moved_from, bytes);
      } else if (!is_compaction) {
        entries_.erase(entry);
      }
    }
    offset += bytes;
  }
  release(file);
  if (is_compaction) compaction_ = succeeded ? Compaction::kIdle : Compaction::kRefused;
  write_next();
  compact();
  for (size_t i = 0; i < batch.size() && !is_compaction; ++i) {
    if (i == 0 || batch[i].name.job != batch[i - 1].name.job) on_change_(batch[i].name.job);
  }
}

// Returns the emptiest sparse files, as many as have about one file's worth of states.
std::set<uint64_t> TileStore::files_to_compact() const {
  std::vector<uint64_t> candidates;
  uint64_t waste = 0;
  for (const uint64_t file : sparse_) {
    if (unreadable_.contains(file)) continue;
    candidates.push_back(file);
    waste += files_.at(file).bytes - files_.at(file).live_bytes;
  }
  if (waste <= kBearableWaste) return {};
  std::ranges::stable_sort(candidates, {}, [&](uint64_t file) {
    return static_cast<double>(files_.at(file).live_bytes) /
           static_cast<double>(files_.at(file).bytes);
  });
  std::set<uint64_t> chosen;
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (const uint64_t file : candidates) {
    rows += files_.at(file).uses;
    bytes += files_.at(file).live_bytes;
    if (!chosen.empty() && (rows > kMaxRows || bytes > kMaxFileBytes)) break;
    chosen.insert(file);
  }
  return chosen;
}

// A state counts as kept all the while, since its old file goes only after the new one is synced.
void TileStore::compact() {
  if (compaction_ != Compaction::kIdle) return;
  const std::set<uint64_t> files = files_to_compact();
  if (files.empty()) return;
  compaction_ = Compaction::kUnderWay;
  const auto batch = std::make_shared<Batch>();
  for (const auto& [name, entry] : entries_) {
    if (files.contains(entry.file)) batch->push_back({name, nullptr, entry.file});
  }
  FERRY_ASSERT(!batch->empty());
  const auto count_one = countdown(batch->size(), [this, batch] {
    std::erase_if(*batch, [&](const Write& one) { return !one.state || !has(one.name); });
    moving_ = std::move(*batch);
    if (!moving_.empty()) return write_next();
    compaction_ = Compaction::kIdle;
    compact();
  });
  for (Write& one : *batch) {
    get(one.name, [&one, count_one](State state) {
      one.state = std::move(state);
      count_one();
    });
  }
}

void TileStore::get(const TileStateName& name, std::function<void(State)> done) {
  const auto found = entries_.find(name);
  if (found == entries_.end() || found->second.unsynced) {
    const State state = found == entries_.end() ? nullptr : found->second.unsynced;
    runtime_.after({}, [state, done = std::move(done)] { done(state); });
    return;
  }
  const Entry entry = found->second;
  runtime_.offload(
      Runtime::Pool::kDisk, [&disk = disk_, name, entry] { return read(disk, name, entry); },
      [this, name, entry, done = std::move(done)](const Result<State>& result) {
        const State state = result.value.value_or(nullptr);
        const auto still = entries_.find(name);
        if (!state && still != entries_.end()) {
          // It has been moved meanwhile.
          if (still->second.file != entry.file) return get(name, done);
          runtime_.warn("a state of tile {} is lost: {}", LogField("tile", name.tile),
                        result.value ? "it is damaged" : result.error);
          // A failed read does not show that the file is damaged, so the file is kept and tried
          // again.
          if (!result.value && unreadable_.insert(entry.file).second) use(entry.file);
          drop(still, std::next(still));
          ++losses_;
          // Damage comes in clusters, and only damage that is found gets repaired, so scrub at
          // once.
          scrub(kUrgentScrubGap);
        }
        done(state);
      });
}

uint64_t TileStore::size_of(const TileStateName& name) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return 0;
  return found->second.unsynced ? found->second.unsynced->size() : found->second.bytes;
}

uint32_t TileStore::highest(uint64_t job, uint32_t tile) const {
  const auto after = entries_.upper_bound({job, tile, ~0U});
  if (after == entries_.begin()) return 0;
  const TileStateName& last = std::prev(after)->first;
  return last.job == job && last.tile == tile ? last.samples : 0;
}

uint32_t TileStore::highest_synced(uint64_t job, uint32_t tile) const {
  uint32_t samples = 0;
  for (auto i = entries_.lower_bound({job, tile});
       i != entries_.end() && i->first.job == job && i->first.tile == tile; ++i) {
    if (!i->second.unsynced) samples = i->first.samples;
  }
  return samples;
}

std::vector<TileStateName> TileStore::synced(uint64_t job) const {
  std::vector<TileStateName> names;
  for (auto i = entries_.lower_bound({job}); i != entries_.end() && i->first.job == job; ++i) {
    if (!i->second.unsynced) names.push_back(i->first);
  }
  return names;
}

std::vector<uint64_t> TileStore::jobs() const {
  std::vector<uint64_t> jobs;
  for (auto i = entries_.begin(); i != entries_.end();
       i = entries_.upper_bound({jobs.back(), ~0U, ~0U})) {
    jobs.push_back(i->first.job);
  }
  return jobs;
}

void TileStore::drop_below(const TileStateName& name) {
  drop(entries_.lower_bound({name.job, name.tile}), entries_.lower_bound(name));
}

void TileStore::drop_job(uint64_t job) {
  drop(entries_.lower_bound({job}), entries_.upper_bound({job, ~0U, ~0U}));
}

void TileStore::drop(Entries::iterator first, Entries::iterator last) {
  if (first == last) return;
  const uint64_t job = first->first.job;
  for (auto i = first; i != last; ++i) {
    if (!i->second.unsynced) release(i->second.file, i->second.bytes);
  }
  entries_.erase(first, last);
  on_change_(job);
}

void TileStore::add_file(uint64_t file, uint64_t bytes) {
  files_[file] = {bytes};
  bytes_ += bytes;
}

void TileStore::use(uint64_t file, uint64_t state_bytes) {
  FileUse& used = files_.at(file);
  ++used.uses;
  if (state_bytes > 0) used.live_bytes += sizeof(Row) + state_bytes;
}

void TileStore::release(uint64_t file, uint64_t state_bytes) {
  FileUse& released = files_.at(file);
  if (state_bytes > 0) released.live_bytes -= sizeof(Row) + state_bytes;
  sparse_.erase(file);
  if (--released.uses > 0) {
    if (3 * (head_bytes(0) + released.live_bytes) < 2 * released.bytes) sparse_.insert(file);
    return;
  }
  bytes_ -= released.bytes;
  files_.erase(file);
  runtime_.run_in(
      Runtime::Pool::kDisk, [&disk = disk_, file] { disk.remove(file_name(file)); }, [] {});
}

}  // namespace ferry
