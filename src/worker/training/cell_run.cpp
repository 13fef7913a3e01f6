#include "worker/training/cell_run.h"

#include <algorithm>

#include "render/cache/settling.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kCellsAtOnce = 1024;

class RunWriter {
 public:
  // The keys must rise.
  void add(CacheCell cell, ByteView sums) {
    put_sum(run_.bytes, cell.key() - std::exchange(last_key_, cell.key()));
    put_varints<1>(run_.bytes, {static_cast<uint32_t>(sums.size())});
    append(run_.bytes, sums);
  }
  void add(CacheCell cell, std::span<const Sum> sums) {
    encoded_.clear();
    for (const Sum sum : sums) put_sum(encoded_, sum);
    add(cell, encoded_);
  }
  void add(const CellSums& cells) {
    for (size_t row = 0; row < cells.size(); ++row) add(cells.cell(row), cells.sums(row));
  }
  size_t size() const { return run_.bytes.size(); }
  CellRun finish(uint32_t last_place) { return {std::move(run_.bytes), last_place}; }

 private:
  CellRun run_;
  uint64_t last_key_ = 0;
  Bytes encoded_;
};

// Goes through the chosen cells of several runs together, in the order of their keys.
class RunMerger {
 public:
  RunMerger(std::span<const CellRun> runs, uint32_t sums_per_cell, const CellChoice& choice)
      : choice_(choice), sums_(sums_per_cell) {
    for (const CellRun& run : runs) last_place_ = min(last_place_, run.last_place);
    readers_.reserve(runs.size());
    for (const CellRun& run : runs) queue_next(readers_.emplace_back(run.bytes), 0);
  }

  uint32_t last_place() const { return last_place_; }
  bool has_next() const { return !heads_.empty(); }
  CacheCell next_cell() const { return CacheCell(heads_.front().key); }

  // Moves past the next cell, and returns its encoded sums in each run that has it.
  std::span<const ByteView> take() {
    parts_.clear();
    for (const uint64_t key = heads_.front().key; has_next() && heads_.front().key == key;) {
      std::ranges::pop_heap(heads_, std::greater(), &Head::key);
      const Head head = heads_.back();
      heads_.pop_back();
      parts_.push_back(head.sums);
      queue_next(*head.reader, key);
    }
    return parts_;
  }

  std::span<const Sum> total_of(std::span<const ByteView> parts) {
    std::ranges::fill(sums_, 0);
    for (const ByteView part : parts) {
      ByteReader reader(part);
      for (Sum& sum : sums_) add_sum(reader, sum);
      if (!reader.empty()) throw BadInput("a cell has too many sums");
    }
    return sums_;
  }

 private:
  struct Head {
    uint64_t key;
    ByteView sums;
    ByteReader* reader;
  };

  void queue_next(ByteReader& reader, uint64_t key) {
    while (!reader.empty()) {
      const Sum rise = get_sum(reader);
      if (rise < 0 || rise > ~key) throw BadInput("some cells are out of order");
      key += static_cast<uint64_t>(rise);
      const ByteView sums = reader.take(reader.get_varint());
      const uint32_t place = CacheCell(key).place();
      if (place > last_place_) return;
      if (place < choice_.first_place || place % choice_.shards != choice_.shard) continue;
      heads_.push_back({key, sums, &reader});
      std::ranges::push_heap(heads_, std::greater(), &Head::key);
      return;
    }
  }

  const CellChoice choice_;
  uint32_t last_place_ = kLastPlace;
  std::vector<ByteReader> readers_;
  std::vector<Head> heads_;
  std::vector<ByteView> parts_;
  std::vector<Sum> sums_;
};

}  // namespace

CellRun run_of(const CellSums& cells) {
  RunWriter writer;
  writer.add(cells);
  return writer.finish(kLastPlace);
}

uint32_t merge_in_pieces(std::span<const CellRun> runs, uint32_t sums_per_cell,
                         const CellChoice& choice, uint64_t piece_bytes,
                         const std::function<bool(CellRun)>& take) {
  RunMerger merger(runs, sums_per_cell, choice);
  RunWriter writer;
  while (merger.has_next()) {
    const CacheCell cell = merger.next_cell();
    if (const std::span<const ByteView> parts = merger.take(); parts.size() == 1) {
      writer.add(cell, parts[0]);
    } else {
      writer.add(cell, merger.total_of(parts));
    }
    if (writer.size() < piece_bytes || !merger.has_next() ||
        merger.next_cell().place() == cell.place())
      continue;
    if (!take(writer.finish(cell.place()))) return cell.place();
    writer = {};
  }
  take(writer.finish(merger.last_place()));
  return merger.last_place();
}

CellRun merge_runs(std::span<const CellRun> runs, uint32_t sums_per_cell, const CellChoice& choice,
                   uint64_t most_bytes) {
  CellRun first;
  merge_in_pieces(runs, sums_per_cell, choice, most_bytes, [&](CellRun piece) {
    first = std::move(piece);
    return false;
  });
  return first;
}

uint32_t unpack_runs(std::span<const CellRun> runs, uint32_t sums_per_cell,
                     const CellChoice& choice, const std::function<bool(CellSums)>& take) {
  RunMerger merger(runs, sums_per_cell, choice);
  while (merger.has_next()) {
    CellSums cells(sums_per_cell);
    uint32_t place = 0;
    while (merger.has_next() &&
           (cells.size() < kCellsAtOnce || merger.next_cell().place() == place)) {
      const CacheCell cell = merger.next_cell();
      place = cell.place();
      cells.add(cell, merger.total_of(merger.take()));
    }
    if (!take(std::move(cells)) && merger.has_next()) return place;
  }
  return merger.last_place();
}

CellRun settle_runs(std::span<const CellRun> runs, uint32_t sums_per_cell, const CellChoice& choice,
                    uint64_t most_bytes) {
  RunWriter writer;
  const uint32_t last_place = unpack_runs(runs, sums_per_cell, choice, [&](CellSums complete) {
    writer.add(settle_cells(std::move(complete)));
    return writer.size() < most_bytes;
  });
  return writer.finish(last_place);
}

}  // namespace ferry
