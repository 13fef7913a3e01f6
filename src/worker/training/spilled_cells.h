#pragma once

#include <atomic>
#include <mutex>

#include "store/disk.h"
#include "worker/training/cell_run.h"

namespace ferry {

// The runs of a fold that do not fit in memory, in files on the worker's disk. A file has one run
// in blocks, so it can be read from any place on. Files are merged eight at a time, which keeps
// them few, so a reader needs little memory however many cells there are.
//
// The files take half of the disk's free space at most. `add` and `read` block, and any thread may
// call them. If they throw, because the disk is full, failing or has damaged a block, some cells
// may be lost, and nothing can be read any more.
class SpilledCells {
 public:
  // `number` names its files. Its blocks and its merges are a small part of `room`.
  SpilledCells(Disk& disk, uint64_t number, uint32_t sums_per_cell, uint64_t room);

  // The runs must have all their places.
  void add(std::vector<CellRun> runs);
  // Returns about `most_bytes` of runs, which together have all the cells from that place to the
  // first of their last places. They may have earlier cells too.
  std::vector<CellRun> read(uint32_t first_place, uint64_t most_bytes);
  bool is_empty() const { return files_made_ == 0; }
  bool has_failed() const { return has_failed_; }

  // These block too. They remove its own files, and those of all that have used the disk.
  void clear();
  static void remove_all(Disk& disk);

 private:
  struct Block {
    uint64_t offset;
    uint64_t checksum;
    uint32_t bytes;
    uint32_t last_place;
  };
  struct SpillFile {
    std::string name;
    std::vector<Block> blocks;
  };
  using Write = std::function<bool(CellRun)>;

  std::string name_of(uint64_t file) const;
  template <typename Work>
  auto alone(Work work);
  SpillFile write(const std::function<void(const Write&)>& give_blocks);
  std::vector<CellRun> read(std::span<const SpillFile> files, uint32_t first_place,
                            uint64_t most_bytes) const;
  void merge_the_last();

  Disk& disk_;
  const uint64_t number_;
  const uint32_t sums_per_cell_;
  const uint64_t room_;
  std::mutex mutex_;
  std::vector<SpillFile> files_;
  uint64_t bytes_ = 0;
  uint64_t runs_added_ = 0;
  std::atomic<uint64_t> files_made_ = 0;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace ferry
