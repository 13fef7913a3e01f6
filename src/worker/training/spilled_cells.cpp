#include "worker/training/spilled_cells.h"

#include "base/units.h"

namespace ferry {
namespace {

constexpr const char* kSpillFolder = "folds";
constexpr std::string_view kSpillSuffix = ".cells";
constexpr size_t kFilesInAMerge = 8;
constexpr uint64_t kBlocksInTheRoom = 256;
constexpr uint64_t kLeastBlockBytes = 2 * kKilobyte;
constexpr uint64_t kBytesInAWrite = 256 * kKilobyte;

uint64_t block_bytes_for(uint64_t room) { return max(room / kBlocksInTheRoom, kLeastBlockBytes); }

}  // namespace

SpilledCells::SpilledCells(Disk& disk, uint64_t number, uint32_t sums_per_cell, uint64_t room)
    : disk_(disk), number_(number), sums_per_cell_(sums_per_cell), room_(room) {}

std::string SpilledCells::name_of(uint64_t file) const {
  return fmt::format("{}/{}-{}{}", kSpillFolder, number_, file, kSpillSuffix);
}

template <typename Work>
auto SpilledCells::alone(Work work) {
  const std::lock_guard lock(mutex_);
  if (has_failed_) throw Failure("its disk has not kept some cells");
  try {
    return work();
  } catch (const std::exception&) {
    has_failed_ = true;
    throw;
  }
}

void SpilledCells::add(std::vector<CellRun> runs) {
  alone([&] {
    files_.push_back(write([&](const Write& take) {
      merge_in_pieces(runs, sums_per_cell_, {}, block_bytes_for(room_), take);
    }));
    runs.clear();
    // As in counting, each carry makes one file of the last eight, which are of like size.
    for (uint64_t count = ++runs_added_; count % kFilesInAMerge == 0; count /= kFilesInAMerge)
      merge_the_last();
  });
}

std::vector<CellRun> SpilledCells::read(uint32_t first_place, uint64_t most_bytes) {
  return alone([&] { return read(files_, first_place, most_bytes); });
}

// The commit is only to take the end of the file out of the page cache.
SpilledCells::SpillFile SpilledCells::write(const std::function<void(const Write&)>& give_blocks) {
  const std::string draft = name_of(files_made_++);
  SpillFile file{name_of(files_made_++)};
  uint64_t written = 0;
  Bytes pending;
  give_blocks([&](const CellRun& block) {
    file.blocks.push_back({written + pending.size(), hash_bytes(block.bytes),
                           static_cast<uint32_t>(block.bytes.size()), block.last_place});
    append(pending, block.bytes);
    if (pending.size() < kBytesInAWrite && block.last_place != kLastPlace) return true;
    bytes_ += pending.size();
    disk_.require_room(kDiskFloor + bytes_ + pending.size());
    disk_.write_at(draft, written, pending);
    written += pending.size();
    pending.clear();
    return true;
  });
  disk_.commit(draft, file.name);
  return file;
}

// The next block is always of the file that has got least far, so little is read in vain.
std::vector<CellRun> SpilledCells::read(std::span<const SpillFile> files, uint32_t first_place,
                                        uint64_t most_bytes) const {
  std::vector<std::span<const Block>> chosen;
  for (const SpillFile& file : files)
    chosen.emplace_back(std::ranges::lower_bound(file.blocks, first_place, {}, &Block::last_place),
                        1);
  const auto reach = [](std::span<const Block> blocks) { return blocks.back().last_place; };
  for (uint64_t bytes = 0; bytes < most_bytes && !chosen.empty();) {
    std::span<const Block>& behind = *std::ranges::min_element(chosen, {}, reach);
    if (reach(behind) == kLastPlace) break;
    behind = {behind.data(), behind.size() + 1};
    bytes += behind.back().bytes;
  }

  std::vector<CellRun> runs;
  for (size_t i = 0; i < files.size(); ++i) {
    for (const Block& block : chosen[i]) {
      Bytes& bytes = runs.emplace_back(CellRun{Bytes(block.bytes), reach(chosen[i])}).bytes;
      disk_.read_at(files[i].name, block.offset, bytes);
      if (hash_bytes(bytes) != block.checksum) throw Failure("its disk has damaged some cells");
    }
  }
  return runs;
}

void SpilledCells::merge_the_last() {
  const std::span<const SpillFile> last = std::span(files_).last(kFilesInAMerge);
  SpillFile merged = write([&](const Write& take) {
    for (uint64_t next = 0; next <= kLastPlace;) {
      const auto place = static_cast<uint32_t>(next);
      next = uint64_t{1} + merge_in_pieces(read(last, place, room_ / 8), sums_per_cell_,
                                           {.first_place = place}, block_bytes_for(room_), take);
    }
  });
  for (const SpillFile& file : last) {
    disk_.remove(file.name);
    bytes_ -= file.blocks.back().offset + file.blocks.back().bytes;
  }
  files_.resize(files_.size() - kFilesInAMerge);
  files_.push_back(std::move(merged));
}

// The last two names may be of a file that was not finished.
void SpilledCells::clear() {
  const std::lock_guard lock(mutex_);
  for (const SpillFile& file : std::exchange(files_, {})) disk_.remove(file.name);
  if (!has_failed_) return;
  for (const uint64_t back : {1, 2}) disk_.remove(name_of(files_made_ - back));
}

// The folder may have a user's files too.
void SpilledCells::remove_all(Disk& disk) {
  for (const Disk::Entry& entry : disk.list(kSpillFolder)) {
    if (entry.name.ends_with(kSpillSuffix))
      disk.remove(fmt::format("{}/{}", kSpillFolder, entry.name));
  }
}

}  // namespace ferry
